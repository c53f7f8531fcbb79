package io.cordon.consensus.log;

import io.cordon.consensus.proto.AnchorScore;
import io.cordon.consensus.proto.ConsensusState;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Membership;
import org.jspecify.annotations.Nullable;

/** Applies {@link EpochTransition} to the epoch changes that a host creates or receives. */
final class EpochChanges {
  private EpochChanges() {}

  /** Returns {@code chain} with {@code next}, or null if {@code unverified} is insufficient. */
  static @Nullable EpochChain tryAppendChange(
      ClusterIdentity cluster, EpochChain chain, CommitCertificate unverified, Membership next) {
    if (unverified.getAttestationsCount()
        < EpochTransition.getAttesterCount(cluster, chain.getRoster())) {
      return null;
    }
    EpochChange.Builder change = EpochChange.newBuilder().setMembership(next);
    try {
      change.setCertificate(
          new EpochTransition(chain.getRoster(), new Roster(next))
              .minimizeCertificate(cluster.createSanctionIdentity(), unverified));
    } catch (InvalidMessageException _) {
      return null;
    }
    try {
      return chain.appendTrusted(change.build());
    } catch (InvalidMessageException e) {
      throw new IllegalStateException("the application's next membership is invalid", e);
    }
  }

  /**
   * Returns the state from which the epoch after {@code last} starts. It keeps the demotions, or
   * each exclusion would let the remaining hostile domains delay commits as anchors again.
   */
  static ConsensusState createFirstState(ConsensusState last, int protocolVersion) {
    ConsensusState.Builder first =
        ConsensusState.newBuilder()
            .setEpoch(last.getEpoch() + 1)
            .setCommitIndex(last.getCommitIndex())
            .setLogTimeMs(last.getLogTimeMs())
            .setTimelineState(last.getTimelineState());
    if (ProtocolFeature.LASTING_DEMOTIONS.isEnabled(protocolVersion)) {
      for (AnchorScore score : last.getScoresList()) {
        first.addScores(
            score.toBuilder()
                .setDemotedUntilRound(Math.max(0, score.getDemotedUntilRound() - last.getRound())));
      }
    }
    return first.build();
  }

  /** Checks the attesters of the changes in {@code chain} after {@code knownEpoch}. */
  static void checkAttesters(EpochChain chain, long knownEpoch) throws InvalidMessageException {
    for (EpochChange change : chain.getChangesAfter(knownEpoch)) {
      long epoch = change.getMembership().getEpoch();
      new EpochTransition(chain.getRoster(epoch - 1), chain.getRoster(epoch))
          .checkAttesters(change.getCertificate());
    }
  }
}
