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
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Collects valid signatures of one header, and verifies no more than it needs: those of q members,
 * and of f + 2 domains in all. Any signature other than that of a member of the entry's view is an
 * endorsement.
 */
public final class SignatureCollector {
  /** Each host that delivers headers has one attempt for each signing host. */
  private record Attempt(int signerHost, int source) {}

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderEntry entry;
  private final int quorum;
  private final boolean requiresEndorsements;

  /** Receives a receipt that has only the signatures and endorsements. */
  private final Consumer<Receipt> onComplete;

  private final Set<Attempt> attempts = new HashSet<>();
  private final ArrayDeque<SignedHeader> unverifiedHeaders = new ArrayDeque<>();
  private final List<HeaderSignature> signatures = new ArrayList<>();
  private final ArrayDeque<SignedHeader> unverifiedEndorsements = new ArrayDeque<>();
  private final List<HeaderSignature> endorsements = new ArrayList<>();
  private final BitSet signerDomains = new BitSet();
  private final BitSet answeredDomains = new BitSet();
  private int verifyingCount;
  private int verifyingEndorsementCount;
  private boolean complete;

  public SignatureCollector(
      ReplicaContext context, ReplicaRole role, OrderEntry entry, Consumer<Receipt> onComplete) {
    this.context = context;
    this.role = role;
    this.entry = entry;
    this.quorum = Views.getQuorum(role.findViewAt(entry));
    requiresEndorsements = Endorsements.isRequired(context.clusterState, role.findViewAt(entry));
    this.onComplete = onComplete;
  }

  /**
   * Takes a replica's header that equals this host's, with a signature that is not verified yet.
   */
  public void addUnverified(SignedHeader header, int source) {
    int host = header.getSignature().getHost();
    boolean isMember = isMemberSignature(header.getSignature());
    answeredDomains.set(context.clusterState.getRoster().getDomainOf(host));
    // Witnesses relay only the headers of members.
    if ((isMember || source == host) && attempts.add(new Attempt(host, source))) {
      (isMember ? unverifiedHeaders : unverifiedEndorsements).addLast(header);
      verifyNeeded();
    }
  }

  public void addVerified(HeaderSignature signature) {
    int domain = context.clusterState.getRoster().getDomainOf(signature.getHost());
    if (isMemberSignature(signature)) {
      if (!hasSigner(signature.getReplicaId())) {
        signatures.add(signature);
      }
    } else if (!signerDomains.get(domain)) {
      endorsements.add(signature);
    }
    signerDomains.set(domain);
    answeredDomains.set(domain);
    completeIfSufficient();
  }

  /** Takes an endorser's signature of this host's header, which is not verified yet. */
  public void addEndorsement(SignedHeader endorsement) {
    unverifiedEndorsements.addLast(endorsement);
    verifyNeeded();
  }

  /** Returns whether the receipt is complete, and needed an endorser without a copy. */
  public boolean hasUsedEndorser() {
    return complete && endorsements.stream().anyMatch(signature -> signature.getReplicaId() == 0);
  }

  /** Returns whether a signature has arrived that this host has yet to verify. */
  public boolean isVerifying() {
    return verifyingCount + verifyingEndorsementCount > 0;
  }

  /** Returns whether any f + 2 domains have answered, which f cannot delay among 2f + 2 copies. */
  boolean hasEnoughDomains() {
    return answeredDomains.cardinality()
        >= Endorsements.getReceiptDomainCount(context.clusterState.getRoster());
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

  /** An exclusion can lower f, or void a signature that another must replace. */
  public void handleTick() {
    verifyNeeded();
    completeIfSufficient();
  }

  private boolean isMemberSignature(HeaderSignature signature) {
    return role.findSigner(entry, signature.getReplicaId()) instanceof Member signer
        && signer.getHost() == signature.getHost();
  }

  private void verifyNeeded() {
    while ((signatures.size() + verifyingCount < quorum || needsFurtherDomain())
        && unverifiedHeaders.pollFirst() instanceof SignedHeader header) {
      if (!hasSigner(header.getSignature().getReplicaId())) {
        verifyingCount++;
        startVerification(header, () -> verifyingCount--);
      }
    }
    while (needsFurtherDomain()
        && unverifiedEndorsements.pollFirst() instanceof SignedHeader endorsement) {
      verifyingEndorsementCount++;
      startVerification(endorsement, () -> verifyingEndorsementCount--);
    }
  }

  private void startVerification(SignedHeader header, Runnable onEnd) {
    Roster roster = context.clusterState.getRoster();
    context.headerQueue.addJob(
        header.getSignature().getHost(),
        () -> context.isValidEndorsement(roster, header),
        valid -> {
          onEnd.run();
          if (valid) {
            addVerified(header.getSignature());
          } else {
            context.metrics.rejectedItems.accept(1);
          }
          verifyNeeded();
        },
        onEnd);
  }

  /** The members that the quorum still lacks will add their domains. */
  private boolean needsFurtherDomain() {
    return !complete
        && countMissingDomains()
            > Math.max(verifyingCount, quorum - signatures.size()) + verifyingEndorsementCount;
  }

  private int countMissingDomains() {
    Roster roster = context.clusterState.getRoster();
    return requiresEndorsements
        ? Endorsements.getReceiptDomainCount(roster) - roster.countActiveDomains(signerDomains)
        : 0;
  }

  private List<HeaderSignature> listVerified() {
    List<HeaderSignature> verified = new ArrayList<>(signatures);
    verified.addAll(endorsements);
    return verified;
  }

  private void completeIfSufficient() {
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
