package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.runtime.Storage;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A standby's durable copies of the evidence that its domain has verified.
 *
 * <p>Evidence for an exclusion is kept while the exclusion is open, and for ever if the exclusion
 * lists it. Liars can produce any number of wrong roots, so those have their own bounded queue.
 */
final class EvidenceArchive {
  static final int MAX_OPEN_CLAIMS_PER_DOMAIN = 4;
  static final int MAX_WRONG_ROOTS = 256;
  private static final long MAX_WRONG_ROOT_BYTES = 64L << 20;

  private final RelayContext context;
  private final CorroborationSender sender;
  private final EvidenceStore exclusions;
  private final EvidenceStore wrongRoots;

  EvidenceArchive(RelayContext context, CorroborationSender sender) {
    this.context = context;
    this.sender = sender;
    exclusions = new EvidenceStore(context.getEnvironment(), EvidenceStore.EXCLUSION_PARTITION);
    wrongRoots = new EvidenceStore(context.getEnvironment(), EvidenceStore.WRONG_ROOT_PARTITION);
  }

  void loadIndexes() {
    exclusions.loadIndex();
    wrongRoots.loadIndex();
  }

  /** Corroborates the open claims, in case their verifier and accusers have stopped. */
  void resumeOpenClaims() {
    for (Corroboration claim : exclusions.listClaims()) {
      if (context.getRoster().isActiveHost(claim.getAccusedHost()) && !sender.hasSubject(claim)) {
        sender.startCorroboration(exclusions.readEvidence(claim), context.host().domain());
      }
    }
  }

  /** Offers the evidence of the open claims, so that hosts that replace its holders get it. */
  void offerOpenClaims(Accuser accuser) {
    Roster roster = context.getRoster();
    for (Corroboration claim : exclusions.listClaims()) {
      int host = claim.getAccusedHost();
      if (roster.isActiveHost(host)
          && !context.isObsolete(claim)
          && !accuser.isAccusing(roster.getDomainOf(host))) {
        accuser.submitAccusation(
            Messages.parseTrusted(Evidence.parser(), exclusions.readEvidence(claim).getEvidence()));
      }
    }
  }

  /**
   * Handles a request from a host of this domain, which is trusted to have verified the evidence.
   */
  void onStoreRequest(int host, ClaimedEvidence content) {
    Corroboration claim = content.getClaim();
    Roster roster = context.getRoster();
    EvidenceStore store = claim.hasWrongRoot() ? wrongRoots : exclusions;
    Storage storage = store.selectStorage(content);
    if (!roster.isKnownHost(claim.getAccusedHost())
        || context.isObsolete(claim)
        || !storage.isWritable()) {
      return;
    }
    if (!claim.hasWrongRoot()
        && !store.hasClaim(claim)
        && countOpenClaims(roster.getDomainOf(claim.getAccusedHost()))
            >= MAX_OPEN_CLAIMS_PER_DOMAIN) {
      // The domain may have corroborated any of them, so none can be evicted; any of them suffices.
      resumeOpenClaims();
      return;
    }
    store.putEvidence(content);
    while (wrongRoots.listClaims().size() > MAX_WRONG_ROOTS
        || wrongRoots.getByteCount() > MAX_WRONG_ROOT_BYTES) {
      wrongRoots.deleteEvidence(wrongRoots.listClaims().getFirst());
    }
    storage.sync(() -> context.sendMessage(host, RelayMessage.newBuilder().setStored(claim)));
  }

  /** Deletes the evidence of settled claims that no exclusion lists. */
  void deleteUnlistedEvidence() {
    Roster roster = context.getRoster();
    EpochChain chain = context.chain().get();
    if (chain.getRoster().getEpoch() + 1 < roster.getEpoch()) {
      // An epoch between the two may list the evidence.
      return;
    }
    for (Corroboration claim : exclusions.listClaims()) {
      if (Subject.isSettled(claim, roster) && !isListed(claim, roster, chain)) {
        exclusions.deleteEvidence(claim);
      }
    }
  }

  @Nullable Evidence findEvidence(ByteString digest) {
    for (EvidenceStore store : List.of(exclusions, wrongRoots)) {
      for (Corroboration claim : store.listClaims()) {
        if (claim.getEvidenceDigest().equals(digest)) {
          return Messages.parseTrusted(Evidence.parser(), store.readEvidence(claim).getEvidence());
        }
      }
    }
    return null;
  }

  private long countOpenClaims(int domain) {
    List<Integer> hosts = context.getRoster().getActiveHosts(domain);
    return exclusions.listClaims().stream()
        .filter(claim -> hosts.contains(claim.getAccusedHost()) && !context.isObsolete(claim))
        .count();
  }

  private static boolean isListed(Corroboration claim, Roster roster, EpochChain chain) {
    int domain = roster.getDomainOf(claim.getAccusedHost());
    return Stream.concat(
            Stream.of(roster),
            chain.getChanges().stream().map(change -> new Roster(change.getMembership())))
        .anyMatch(
            epoch -> ExclusionRecords.listsEvidence(epoch, domain, claim.getEvidenceDigest()));
  }
}
