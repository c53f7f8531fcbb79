package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Payload;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Has a majority of the domain's standbys store verified evidence, and only then submits the
 * corroboration, repeatedly. An exclusion is repeated until it shows. Most hosts cannot see a
 * checkpoint being voided, so a wrong root is repeated for as long as accusers offer it. So is the
 * complaint about a disputed member, whose evidence no record lists and no standby stores.
 */
final class CorroborationSender {
  static final int MAX_WRONG_ROOTS_PER_ACCUSER = 64;
  static final long WRONG_ROOT_LIFETIME_MS = 15_000;
  private static final long FIRST_RETRY_MS = 200;
  private static final long MAX_RETRY_MS = 3_200;

  private static final class Task {
    final Corroboration claim;
    final int accusingDomain;
    final BitSet storingHosts = new BitSet();

    /** Empty once a majority stores the evidence. */
    ByteString storeRequest;

    long lastOfferMs;

    Task(ClaimedEvidence content, int accusingDomain, long nowMs) {
      this.claim = content.getClaim();
      this.accusingDomain = accusingDomain;
      this.storeRequest =
          claim.hasDisputedMember()
              ? ByteString.EMPTY
              : RelayMessage.newBuilder().setStoreRequest(content).build().toByteString();
      this.lastOfferMs = nowMs;
    }
  }

  private final RelayContext context;
  private final Consumer<Payload> submit;
  private final Map<Subject, Task> tasks = new LinkedHashMap<>();

  CorroborationSender(RelayContext context, Consumer<Payload> submit) {
    this.context = context;
    this.submit = submit;
  }

  boolean hasSubject(Corroboration claim) {
    return tasks.containsKey(getSubject(claim));
  }

  /** Returns whether the claim's subject is being corroborated, and if so extends its lifetime. */
  boolean renewSubject(Corroboration claim) {
    Task task = tasks.get(getSubject(claim));
    if (task != null) {
      task.lastOfferMs = context.getNowMs();
    }
    return task != null;
  }

  /** Exclusions are bounded by the number of domains, and other claims by a quota per accuser. */
  boolean hasCapacity(Offer offer, int accusingDomain) {
    if (Subject.isExclusion(offer.getClaim())) {
      return true;
    }
    int taskCount = 0;
    long byteCount = offer.getEvidenceBytes();
    for (Task task : tasks.values()) {
      if (!Subject.isExclusion(task.claim) && task.accusingDomain == accusingDomain) {
        taskCount++;
        byteCount += task.storeRequest.size();
      }
    }
    return taskCount < MAX_WRONG_ROOTS_PER_ACCUSER
        && byteCount <= EvidenceLimits.MAX_EVIDENCE_BYTES;
  }

  void startCorroboration(ClaimedEvidence content, int accusingDomain) {
    Corroboration claim = content.getClaim();
    if (!hasSubject(claim) && !context.isObsolete(claim)) {
      Task task = new Task(content, accusingDomain, context.getNowMs());
      tasks.put(getSubject(claim), task);
      runAttempt(task, FIRST_RETRY_MS);
    }
  }

  /** Handles an acknowledgement from a host of this domain. */
  void onStored(int host, Corroboration claim) {
    Task task =
        context.getRoster().isKnownHost(claim.getAccusedHost())
            ? tasks.get(getSubject(claim))
            : null;
    if (task == null || !task.claim.equals(claim) || task.storeRequest.isEmpty()) {
      return;
    }
    task.storingHosts.set(host);
    if (isStoredByMajority(task)) {
      task.storeRequest = ByteString.EMPTY;
      submitClaims(List.of(claim));
    }
  }

  /** Repeats at once what a new validator or epoch may have lost. */
  void resubmitClaims() {
    tasks.values().removeIf(task -> context.isObsolete(task.claim));
    // New standbys must store the evidence first. Its holders and accusers start the task again.
    tasks.values().removeIf(task -> task.storeRequest.isEmpty() && !isStoredByMajority(task));
    submitClaims(
        tasks.values().stream()
            .filter(task -> task.storeRequest.isEmpty())
            .map(task -> task.claim)
            .toList());
  }

  private void runAttempt(Task task, long retryMs) {
    Subject subject = getSubject(task.claim);
    if (tasks.get(subject) != task) {
      return;
    }
    if (!Subject.isExclusion(task.claim)
        && context.getNowMs() - task.lastOfferMs > WRONG_ROOT_LIFETIME_MS) {
      tasks.remove(subject);
      return;
    }
    if (task.storeRequest.isEmpty()) {
      submitClaims(List.of(task.claim));
    } else {
      getStandbys().stream()
          .filter(standby -> !task.storingHosts.get(standby))
          .forEach(standby -> context.sendEncoded(standby, task.storeRequest));
    }
    context
        .getEnvironment()
        .schedule(
            retryMs + RelayContext.getTransferTimeMs(task.storeRequest.size()),
            () -> runAttempt(task, Math.min(MAX_RETRY_MS, 2 * retryMs)));
  }

  private void submitClaims(List<Corroboration> claims) {
    if (!claims.isEmpty() && context.validatorHost().get().isPresent()) {
      Payload.Builder payload = Payload.newBuilder();
      for (Corroboration claim : claims) {
        if (claim.hasDisputedMember()) {
          long replicaId = claim.getDisputedMember().getReplicaId();
          payload.addComplaintReplicaIds(
              Complaint.createAboutContradiction(replicaId).encodeComplaint());
        } else {
          payload.addCorroborations(claim);
        }
      }
      submit.accept(payload.build());
    }
  }

  private boolean isStoredByMajority(Task task) {
    List<Integer> standbys = getStandbys();
    return standbys.stream().filter(task.storingHosts::get).count()
        >= Quorums.getMajority(standbys.size());
  }

  private List<Integer> getStandbys() {
    return context.getRoster().getStandbys(context.host().domain());
  }

  private Subject getSubject(Corroboration claim) {
    return Subject.getSubject(claim, context.getRoster());
  }
}
