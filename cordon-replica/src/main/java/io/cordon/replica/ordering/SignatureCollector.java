package io.cordon.replica.ordering;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.ReplicaRole;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Collects valid signatures of one header, and verifies no more than it needs: those of q members
 * and, where {@link Endorsements} are required, of f + 2 domains in all.
 */
public final class SignatureCollector {
  /** Each host that delivers headers has one attempt for each signer. */
  private record Attempt(long replicaId, int source) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderEntry entry;
  private final int quorum;

  /** Receives a receipt that has only the signatures and endorsements. */
  private final Consumer<Receipt> onComplete;

  private final Set<Attempt> attempts = new HashSet<>();
  private final ArrayDeque<SignedHeader> unverifiedHeaders = new ArrayDeque<>();
  private final List<HeaderSignature> signatures = new ArrayList<>();
  private final ArrayDeque<SignedHeader> unverifiedEndorsements = new ArrayDeque<>();
  private final List<HeaderSignature> endorsements = new ArrayList<>();
  private int verifyingCount;
  private int verifyingEndorsementCount;
  private boolean complete;

  SignatureCollector(
      ReplicaContext context, ReplicaRole role, OrderEntry entry, Consumer<Receipt> onComplete) {
    this.context = context;
    this.role = role;
    this.entry = entry;
    this.quorum = Views.getQuorum(role.findViewAt(entry));
    this.onComplete = onComplete;
  }

  /** Takes a header that equals this host's, with a signature that is not verified yet. */
  public void addUnverified(SignedHeader header, int source) {
    HeaderSignature signature = header.getSignature();
    Member signer = role.findSigner(entry, signature.getReplicaId());
    if (signer != null
        && signer.getHost() == signature.getHost()
        && attempts.add(new Attempt(signer.getReplicaId(), source))) {
      unverifiedHeaders.addLast(header);
      verifyNeeded();
    }
  }

  public void addVerified(HeaderSignature signature) {
    if (!complete && !hasSigner(signature.getReplicaId())) {
      signatures.add(signature);
      completeIfSufficient();
    }
  }

  /** Takes an endorsement of this host's header, with a signature that is not verified yet. */
  public void addEndorsement(SignedHeader endorsement) {
    unverifiedEndorsements.addLast(endorsement);
    verifyNeeded();
  }

  public boolean isComplete() {
    return complete;
  }

  /** Returns the hosts of the verified signatures and endorsements. */
  public List<Integer> listSignerHosts() {
    return listVerified().stream().map(HeaderSignature::getHost).toList();
  }

  /** Returns how many domains will still be missing once q members have signed. */
  public int countMissingEndorsements() {
    return countMissingDomains() - Math.max(0, quorum - signatures.size());
  }

  /** Returns the current members that may sign the entry and have no verified signature here. */
  List<Long> listMissingSigners() {
    if (signatures.size() >= quorum) {
      return List.of();
    }
    return role.getGroup().getView().getMembersList().stream()
        .map(Member::getReplicaId)
        .filter(id -> role.findSigner(entry, id) != null && !hasSigner(id))
        .toList();
  }

  private void verifyNeeded() {
    Roster roster = context.clusterState.getRoster();
    while ((signatures.size() + verifyingCount < quorum || needsFurtherDomain())
        && unverifiedHeaders.pollFirst() instanceof SignedHeader header) {
      if (hasSigner(header.getSignature().getReplicaId())) {
        continue;
      }
      verifyingCount++;
      context.headerQueue.addJob(
          header.getSignature().getHost(),
          () -> context.isValidHeader(roster, header),
          valid -> {
            verifyingCount--;
            if (valid) {
              addVerified(header.getSignature());
            } else {
              context.metrics.rejectedItems.accept(1);
            }
            verifyNeeded();
          },
          () -> verifyingCount--);
    }
    while (needsFurtherDomain()
        && unverifiedEndorsements.pollFirst() instanceof SignedHeader endorsement) {
      verifyingEndorsementCount++;
      context.headerQueue.addJob(
          endorsement.getSignature().getHost(),
          () -> context.isValidEndorsement(roster, endorsement),
          valid -> {
            verifyingEndorsementCount--;
            if (valid) {
              endorsements.add(endorsement.getSignature());
              completeIfSufficient();
            } else {
              context.metrics.rejectedItems.accept(1);
            }
            verifyNeeded();
          },
          () -> verifyingEndorsementCount--);
    }
  }

  private boolean needsFurtherDomain() {
    return !complete && countMissingDomains() > verifyingCount + verifyingEndorsementCount;
  }

  private int countMissingDomains() {
    Roster roster = context.clusterState.getRoster();
    return Endorsements.isRequired(context.clusterState, role.findViewAt(entry))
        ? Endorsements.getRequiredDomainCount(roster)
            - Endorsements.collectDomains(roster, listVerified()).cardinality()
        : 0;
  }

  private List<HeaderSignature> listVerified() {
    List<HeaderSignature> verified = new ArrayList<>(signatures);
    verified.addAll(endorsements);
    return verified;
  }

  /** Call it periodically too, because an exclusion can lower f. */
  public void completeIfSufficient() {
    if (!complete && signatures.size() >= quorum && countMissingDomains() <= 0) {
      complete = true;
      List<HeaderSignature> verified = listVerified();
      onComplete.accept(
          Receipt.newBuilder()
              .addAllSignatures(verified.subList(0, quorum))
              .addAllEndorsements(verified.subList(quorum, verified.size()))
              .build());
    }
  }

  private boolean hasSigner(long replicaId) {
    for (HeaderSignature collected : signatures) {
      if (collected.getReplicaId() == replicaId) {
        return true;
      }
    }
    return false;
  }
}
