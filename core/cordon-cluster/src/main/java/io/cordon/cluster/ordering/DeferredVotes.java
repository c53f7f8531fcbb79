package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.DeferredBlock;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.suspicion.Restarts;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Payload;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Keeps a batch from being ordered at a log time long before its requests were sent.
 *
 * <p>Log time is a median of earlier blocks, so the first commits after a stall have the time of
 * its start. The votes of a block that is far ahead of log time therefore wait until log time
 * catches up, or until it is a median of later blocks. A batch needs the vote of a correct domain
 * with a right clock. A wrong timestamp delays only its own domain's votes.
 */
public final class DeferredVotes {
  private static final long MIN_TOLERANCE_MS = 1_000;

  /** In full blocks for each domain. Further votes are dropped, and their senders repeat them. */
  private static final int CAPACITY_BLOCKS = Restarts.LOG_TIME_LAG_COMMITS + 1;

  private final ClusterState state;
  private final BiConsumer<DomainBlock, Payload> voteCollector;

  /** A running log's time is one round behind the blocks of a commit. */
  private final long toleranceMs;

  public DeferredVotes(ClusterState state, BiConsumer<DomainBlock, Payload> voteCollector) {
    this.state = state;
    this.voteCollector = voteCollector;
    toleranceMs =
        Math.max(MIN_TOLERANCE_MS, 2L * state.cluster.getParameters().getIdleRoundIntervalMs());
  }

  /** Passes on the votes that are due. It precedes the blocks of each commit. */
  public void releaseVotes() {
    List<DeferredBlock> blocks = List.copyOf(state.progress.getDeferredBlocksList());
    state.progress.clearDeferredBlocks();
    for (DeferredBlock block : blocks) {
      if (isAhead(block.getTimestampMs())
          && state.progress.getCommitIndex() < block.getDueCommitIndex()) {
        state.progress.addDeferredBlocks(block);
      } else if (state.roster.isActiveDomain(block.getDomain())) {
        voteCollector.accept(
            new DomainBlock(
                block.getDomain(),
                block.getRound(),
                block.getTimestampMs(),
                /* equivocation= */ false,
                ByteString.EMPTY),
            block.getVotes());
      }
    }
  }

  /** Passes on or defers the votes of {@code payload}. */
  public void offerVotes(DomainBlock block, Payload payload) {
    if (!isAhead(block.timestampMs()) || !state.isEnabled(ProtocolFeature.DEFERRED_VOTES)) {
      voteCollector.accept(block, payload);
      return;
    }
    voteCollector.accept(
        block, Payload.newBuilder().addAllBundles(payload.getBundlesList()).build());
    Payload votes =
        Payload.newBuilder()
            .addAllVotes(PackedVotes.listVotes(payload))
            .addAllBundleVotes(payload.getBundleVotesList())
            .build();
    if (countVotes(votes) > 0 && countVotes(votes) <= getFreeCapacity(block.domain())) {
      state.progress.addDeferredBlocks(
          DeferredBlock.newBuilder()
              .setDomain(block.domain())
              .setRound(block.round())
              .setTimestampMs(block.timestampMs())
              .setDueCommitIndex(state.progress.getCommitIndex() + Restarts.LOG_TIME_LAG_COMMITS)
              .setVotes(PackedVotes.packVotes(votes)));
    }
  }

  private boolean isAhead(long timestampMs) {
    return timestampMs > state.getLogTimeMs() + toleranceMs;
  }

  private int getFreeCapacity(int domain) {
    return CAPACITY_BLOCKS
            * state.cluster.getPayloadLimits().getQuota(PayloadSection.VOTES, state.roster)
        - state.progress.getDeferredBlocksList().stream()
            .filter(block -> block.getDomain() == domain)
            .mapToInt(block -> countVotes(block.getVotes()))
            .sum();
  }

  private static int countVotes(Payload payload) {
    return payload.getVotesCount()
        + payload.getVoteColumns().getReplicaIdsCount()
        + payload.getBundleVotesCount();
  }
}
