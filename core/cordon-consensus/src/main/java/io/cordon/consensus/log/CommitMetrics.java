package io.cordon.consensus.log;

import io.cordon.consensus.Commit;
import io.cordon.consensus.commit.Committer;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.protocol.runtime.Metrics;
import java.util.function.LongConsumer;

/** Counts how long commits take, and the attestations that contradict them. */
final class CommitMetrics {
  /** An indirect decision needs the certificates of an anchor three rounds later. */
  private static final int INDIRECT_LAG_ROUNDS = 5;

  private final HostContext context;
  private final LogClock clock;
  private final LongConsumer lateCommitCounter;
  private final LongConsumer ownBlockCounter;
  private final LongConsumer ownLatencyCounter;
  private final LongConsumer divergenceCounter;
  private final LongConsumer costCounter;

  CommitMetrics(HostContext context, LogClock clock) {
    this.clock = clock;
    this.context = context;
    Metrics metrics = context.environment().getMetrics();
    lateCommitCounter =
        metrics.registerCounter(
            "consensus_late_commits", "Commits that were applied five or more rounds late");
    costCounter =
        metrics.registerCounter("consensus_commit_cost_us", "CPU time of applying commits");
    ownBlockCounter =
        metrics.registerCounter("consensus_own_blocks", "Committed blocks of this domain");
    ownLatencyCounter =
        metrics.registerCounter(
            "consensus_own_block_latency_ms", "Time from their creation to their commit");
    divergenceCounter =
        metrics.registerCounter(
            "consensus_divergent_attestations",
            "Attestations of a state that this host did not compute");
  }

  LongConsumer getDivergenceCounter() {
    return divergenceCounter;
  }

  /** Runs {@code task}, which applies one commit, and records its CPU time. */
  void measureCost(Runnable task) {
    long startUs = context.environment().getCpuTimeUs();
    task.run();
    long costUs = context.environment().getCpuTimeUs() - startUs;
    costCounter.accept(costUs);
  }

  void recordCommit(Commit commit, Committer committer) {
    if (committer.getDag().getQuorumRound() - committer.getCommittedRound()
        >= INDIRECT_LAG_ROUNDS) {
      lateCommitCounter.accept(1);
    }
    for (Commit.Block block : commit.blocks()) {
      if (block.domain() == context.domain()) {
        ownBlockCounter.accept(1);
        ownLatencyCounter.accept(Math.max(0, clock.getTimeMs() - block.timestampMs()));
      }
    }
  }
}
