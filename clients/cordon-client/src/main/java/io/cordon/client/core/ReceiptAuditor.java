package io.cordon.client.core;

import com.google.protobuf.ByteString;
import io.cordon.client.DomainExclusion;
import io.cordon.client.RevokedReceipt;
import io.cordon.client.VerifiedState;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.AuditResult;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.HeaderReference;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptAudit;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has every accepted receipt confirmed by the members that did not sign it. A correct member signs
 * no wrong header, so if a captured group has one, it is asked, gets the signatures, and proves
 * them wrong.
 *
 * <p>A query names headers by digest, and one message covers all that are due for a host.
 */
public final class ReceiptAuditor {
  /** Neither a request's call id, which is odd, nor a state query's, which is positive. */
  private static final long CALL_ID = 0;

  /** Beyond this many unconfirmed headers, the oldest is forgotten. */
  private static final int MAX_AUDITS = 1 << 14;

  /** Members that were slower than the quorum have executed a height by then. */
  private static final long INTERVAL_MS = 500;

  private static final long CLOSING_INTERVAL_MS = 20;

  /** Covers the last query, the exclusion and its certificate. */
  private static final long LIFETIME_MS = 2 * Limits.AUDIT_WINDOW_MS;

  /** One wrong header convicts its signers, so a lagging member is not sent all that it lacks. */
  private static final int MAX_SAMPLES_PER_REPLY = 4;

  private static final class Audit {
    /** Without the result, which a member does not need. */
    final Receipt sample;

    /** The first send of a request of the header, which precedes every signature. */
    final long requestedAtMs;

    /** The receipt's arrival, or the end of the last stall. */
    long receivedAtMs;

    /** The log stalled during the audit, so a member may have been unable to dispute the header. */
    boolean interrupted;

    final List<Integer> unconfirmedHosts = new ArrayList<>(2);

    /** The signers and all hosts that have been asked. */
    final BitSet knownHosts = new BitSet();

    /** Members that joined later. One that started above the height can never confirm it. */
    final List<Integer> successorHosts = new ArrayList<>();

    /** The members that the view lacked, for each of which a successor must confirm. */
    int vacancyCount;

    final List<RevokedReceipt> receipts = new ArrayList<>(1);
    long nextQueryMs;

    /** The epoch of the state against which the receipt was verified. */
    long epoch;

    /** An exclusion has been pending since then. */
    boolean alarmObserved;

    /** The revocation became due at the last sweep, which asked the members a last time. */
    boolean signersExcluded;

    /** Each query allows one sample, which bounds what a host can make the client send. */
    List<Integer> queriedHosts = List.of();

    Audit(Receipt receipt, long requestedAtMs, long nowMs) {
      this.requestedAtMs = requestedAtMs;
      sample = receipt.toBuilder().clearResult().clearPath().build();
      receivedAtMs = nowMs;
      nextQueryMs = nowMs + INTERVAL_MS / 2;
    }

    boolean isConfirmed() {
      return unconfirmedHosts.isEmpty() && vacancyCount <= 0;
    }

    void recordConfirmation(int host) {
      unconfirmedHosts.remove(Integer.valueOf(host));
      vacancyCount -= successorHosts.remove(Integer.valueOf(host)) ? 1 : 0;
    }

    void addUnknownHosts(View view, List<Integer> hosts) {
      for (Member member : view.getMembersList()) {
        addUnknownHost(member.getHost(), hosts);
      }
    }

    void addUnknownHost(int host, List<Integer> hosts) {
      if (!knownHosts.get(host)) {
        knownHosts.set(host);
        hosts.add(host);
      }
    }
  }

  private final ClientEnvironment environment;
  private final Supplier<Roster> roster;
  private final Supplier<@Nullable VerifiedState> latestState;
  private final BooleanSupplier isLogRunning;
  private final BooleanSupplier hasExclusionAlarm;

  /** The first epoch of each domain's latest exclusion, which the roster may no longer show. */
  private final Map<Integer, Integer> exclusionEpochsByDomain = new TreeMap<>();

  private final LinkedHashMap<ByteString, Audit> auditsByDigest = new LinkedHashMap<>();

  /**
   * Unconfirmed audits after their last query. A stalled log can delay an exclusion without limit.
   */
  private final LinkedHashMap<ByteString, Audit> expiredAudits = new LinkedHashMap<>();

  private int expiredReceiptCount;
  private long lastCheckedEpoch;
  private boolean stalled;
  private boolean alarmRaised;
  private Consumer<RevokedReceipt> listener = _ -> {};
  private boolean timerRunning;
  private @Nullable Runnable finishCallback;

  ReceiptAuditor(
      ClientEnvironment environment,
      Supplier<Roster> roster,
      Supplier<@Nullable VerifiedState> latestState,
      BooleanSupplier isLogRunning,
      BooleanSupplier hasExclusionAlarm) {
    this.hasExclusionAlarm = hasExclusionAlarm;
    this.latestState = latestState;
    this.isLogRunning = isLogRunning;
    this.environment = environment;
    this.roster = roster;
  }

  /** Sets what is told, on the event loop, of each revoked receipt. */
  public void setListener(Consumer<RevokedReceipt> newListener) {
    listener = newListener;
  }

  /**
   * Takes a receipt that was verified against {@code state}. Members of the current view are asked
   * too.
   */
  void addReceipt(VerifiedState state, PendingRequest pending, Receipt receipt) {
    Request request = pending.request.getRequest();
    ResultHeader header = receipt.getHeader();
    startAudit(state, pending, receipt, /* keepsEndorsements= */ false)
        .receipts
        .add(
            new RevokedReceipt(
                request.getClient(),
                request.getRequestId(),
                request.getObject(),
                header.getHeight()));
  }

  /**
   * Audits a receipt with q valid signatures that was not returned, and so is never revoked. Every
   * member may be hostile, so {@code learnerHosts} are asked too.
   */
  void addUnendorsedReceipt(
      VerifiedState state, PendingRequest pending, Receipt receipt, List<Integer> learnerHosts) {
    Audit audit = startAudit(state, pending, receipt, /* keepsEndorsements= */ true);
    learnerHosts.forEach(host -> audit.addUnknownHost(host, audit.unconfirmedHosts));
  }

  private Audit startAudit(
      VerifiedState state, PendingRequest pending, Receipt receipt, boolean keepsEndorsements) {
    Audit audit =
        auditsByDigest.computeIfAbsent(
            MessageDigests.hashResultHeader(receipt.getHeader()),
            _ ->
                createAudit(
                    state,
                    keepsEndorsements ? receipt : receipt.toBuilder().clearEndorsements().build(),
                    pending.attempts.getFirst().firstSendMs));
    if (auditsByDigest.size() > MAX_AUDITS) {
      auditsByDigest.pollFirstEntry();
    }
    startTimer();
    return audit;
  }

  /** The reply has the host's load. */
  void sendEmptyAudit(int host) {
    sendMessage(
        host, ClientMessage.newBuilder().setReceiptAudit(ReceiptAudit.getDefaultInstance()));
  }

  void onResult(int host, AuditResult result) {
    for (ByteString digest : result.getConfirmedDigestsList()) {
      if (auditsByDigest.get(digest) instanceof Audit audit) {
        audit.recordConfirmation(host);
        if (audit.isConfirmed()) {
          auditsByDigest.remove(digest);
        }
      }
    }
    int sampleCount = 0;
    for (ByteString digest : result.getUnconfirmedDigestsList()) {
      if (auditsByDigest.get(digest) instanceof Audit audit
          && audit.queriedHosts.contains(host)
          && sampleCount++ < MAX_SAMPLES_PER_REPLY) {
        audit.queriedHosts = audit.queriedHosts.stream().filter(other -> other != host).toList();
        // Any delay increases only the request's age, so a later start never passes as earlier.
        long requestAgeMs = environment.getMonotonicTimeMs() - audit.requestedAtMs;
        long processId = result.getUptimeMs() > requestAgeMs ? result.getProcessId() : 0;
        sendMessage(
            host,
            ClientMessage.newBuilder()
                .setReceiptSample(audit.sample)
                .setSampleProcessId(processId));
      }
    }
    if (auditsByDigest.isEmpty()) {
      runFinishCallback();
    }
  }

  /**
   * Queries at once, and runs {@code callback} when all is confirmed or within {@link
   * #INTERVAL_MS}.
   */
  public void finishAudits(Runnable callback) {
    finishCallback = callback;
    repeatLastQueries(CLOSING_INTERVAL_MS);
  }

  /** Runs {@code callback} when every receipt is confirmed or revoked, or its audit has expired. */
  public void awaitAudits(Runnable callback) {
    if (auditsByDigest.isEmpty()) {
      callback.run();
    } else {
      environment.schedule(CLOSING_INTERVAL_MS, () -> awaitAudits(callback));
    }
  }

  private void repeatLastQueries(long delayMs) {
    if (auditsByDigest.isEmpty() || 2 * delayMs > INTERVAL_MS) {
      runFinishCallback();
    } else {
      sweepAudits(/* queryAll= */ true);
      environment.schedule(delayMs, () -> repeatLastQueries(2 * delayMs));
    }
  }

  private void runFinishCallback() {
    if (finishCallback instanceof Runnable callback) {
      finishCallback = null;
      callback.run();
    }
  }

  private Audit createAudit(VerifiedState state, Receipt receipt, long requestedAtMs) {
    Audit audit = new Audit(receipt, requestedAtMs, environment.getMonotonicTimeMs());
    audit.epoch = state.getRoster().getEpoch();
    receipt.getSignaturesList().forEach(signature -> audit.knownHosts.set(signature.getHost()));
    List<View> views = state.getShardViews(receipt.getHeader().getShard()).getViewsList();
    for (View view : views) {
      if (view.getNumber() == receipt.getHeader().getView()
          || view.getNumber() == views.getLast().getNumber()) {
        audit.addUnknownHosts(view, audit.unconfirmedHosts);
      }
    }
    if (receipt.getSignaturesCount() <= roster.get().getMaxFaulty()) {
      audit.vacancyCount = views.getLast().getReplicaCount() - audit.knownHosts.cardinality();
    }
    return audit;
  }

  private void startTimer() {
    if (!timerRunning && !(auditsByDigest.isEmpty() && expiredAudits.isEmpty())) {
      timerRunning = true;
      environment.schedule(
          INTERVAL_MS,
          () -> {
            timerRunning = false;
            sweepAudits(/* queryAll= */ false);
            startTimer();
          });
    }
  }

  private void sweepAudits(boolean queryAll) {
    long nowMs = environment.getMonotonicTimeMs();
    reopenAudits();
    Map<Integer, List<HeaderReference>> queries = new TreeMap<>();
    List<RevokedReceipt> revoked = new ArrayList<>();
    for (var entries = auditsByDigest.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<ByteString, Audit> entry = entries.next();
      Audit audit = entry.getValue();
      if (audit.interrupted && !stalled) {
        audit.receivedAtMs = nowMs;
        audit.nextQueryMs = nowMs;
      }
      audit.interrupted = stalled;
      audit.alarmObserved |= alarmRaised;
      long ageMs = nowMs - audit.receivedAtMs;
      if (audit.signersExcluded) {
        revoked.addAll(audit.receipts);
      }
      if (audit.signersExcluded || audit.isConfirmed()) {
        entries.remove();
        continue;
      }
      audit.signersExcluded = areSignersExcluded(audit);
      if (!audit.signersExcluded && ageMs > LIFETIME_MS) {
        retainExpiredAudit(entry.getKey(), audit);
        entries.remove();
      } else if (queryAll || audit.signersExcluded || nowMs >= audit.nextQueryMs) {
        audit.nextQueryMs = nowMs + ageMs / 2;
        ResultHeader header = audit.sample.getHeader();
        HeaderReference reference =
            HeaderReference.newBuilder()
                .setShard(header.getShard())
                .setHeight(header.getHeight())
                .setHeaderDigest(entry.getKey())
                .build();
        if (latestState.get() instanceof VerifiedState state) {
          audit.addUnknownHosts(
              state.getShardViews(header.getShard()).getViewsList().getLast(),
              audit.successorHosts);
        }
        audit.queriedHosts =
            Stream.concat(audit.unconfirmedHosts.stream(), audit.successorHosts.stream()).toList();
        audit.queriedHosts.forEach(
            host -> queries.computeIfAbsent(host, _ -> new ArrayList<>()).add(reference));
      }
    }
    queries.forEach(this::sendQueries);
    revoked.forEach(listener);
  }

  private void retainExpiredAudit(ByteString digest, Audit audit) {
    expiredReceiptCount += audit.receipts.size();
    if (expiredAudits.put(digest, audit) instanceof Audit earlier) {
      audit.receipts.addAll(earlier.receipts);
    }
    while (expiredReceiptCount > MAX_AUDITS) {
      expiredReceiptCount -= expiredAudits.pollFirstEntry().getValue().receipts.size();
    }
  }

  /** Resumes each expired audit whose signers are now excluded, or whose stall has ended. */
  private void reopenAudits() {
    boolean wasStalled = stalled;
    stalled = !isLogRunning.getAsBoolean();
    boolean wasAlarmRaised = alarmRaised;
    alarmRaised = hasExclusionAlarm.getAsBoolean();
    if (!(latestState.get() instanceof VerifiedState state)
        || (stalled == wasStalled
            && alarmRaised == wasAlarmRaised
            && state.getRoster().getEpoch() == lastCheckedEpoch)) {
      return;
    }
    lastCheckedEpoch = state.getRoster().getEpoch();
    DomainExclusion.listExclusions(state.getChain())
        .forEach(exclusion -> exclusionEpochsByDomain.put(exclusion.domain(), exclusion.epoch()));
    for (var entries = expiredAudits.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<ByteString, Audit> entry = entries.next();
      Audit audit = entry.getValue();
      audit.alarmObserved |= alarmRaised;
      if ((audit.interrupted && !stalled) || areSignersExcluded(audit)) {
        expiredReceiptCount -= audit.receipts.size();
        if (auditsByDigest.put(entry.getKey(), audit) instanceof Audit later) {
          audit.receipts.addAll(later.receipts);
        }
        entries.remove();
      }
    }
  }

  /**
   * A wrong header convicts all its signers, but the log can leave an exclusion pending, and
   * operators can remove a signer first. The alarm names no domain, so it stands for the other
   * signers of a receipt with an excluded one. Removals alone are no sign of a fault.
   */
  private boolean areSignersExcluded(Audit audit) {
    Roster current = roster.get();
    boolean hasExcludedSigner = false;
    boolean hasRemainingSigner = false;
    for (HeaderSignature signature : audit.sample.getSignaturesList()) {
      int domain = current.getDomainOf(signature.getHost());
      boolean excluded =
          current.getDomain(domain).hasExclusion()
              || exclusionEpochsByDomain.getOrDefault(domain, 0) > audit.epoch;
      hasExcludedSigner |= excluded;
      hasRemainingSigner |= !excluded && current.isActiveHost(signature.getHost());
    }
    return hasRemainingSigner
        ? hasExcludedSigner && alarmRaised
        : hasExcludedSigner || audit.alarmObserved;
  }

  private void sendQueries(int host, List<HeaderReference> references) {
    for (int start = 0; start < references.size(); start += Limits.MAX_AUDITED_HEADERS) {
      int end = Math.min(references.size(), start + Limits.MAX_AUDITED_HEADERS);
      sendMessage(
          host,
          ClientMessage.newBuilder()
              .setReceiptAudit(
                  ReceiptAudit.newBuilder().addAllHeaders(references.subList(start, end))));
    }
  }

  private void sendMessage(int host, ClientMessage.Builder message) {
    if (roster.get().isActiveHost(host)) {
      environment.send(
          host, roster.get().getHost(host), message.setCallId(CALL_ID).build().toByteString());
    }
  }
}
