package io.cordon.consensus.validator;

import io.cordon.consensus.BlockForecast;
import io.cordon.consensus.commit.AnchorSchedule;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.Vertex;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Parameters;
import java.util.Arrays;

/**
 * Decides when the validator creates its next block. It affects liveness and latency, never safety.
 *
 * <p>The timeout follows the measured time from the own proposal to Q blocks of that round, which
 * the correct domains bound, and is a fraction of it, so that delays cannot feed back without
 * limit. It doubles while commits lag and first anchors keep failing.
 */
final class Pacer {
  static final int MAX_TIMEOUT_MS = 2_000;

  private static final int SAMPLE_COUNT = 9;

  /** The lag of commits behind rounds when a slot is decided indirectly. */
  private static final int INDIRECT_COMMIT_LAG_ROUNDS = 5;

  /** Only the first anchor gets longer timeouts than this, so that slow domains set no pace. */
  private static final int MAX_SECONDARY_DOUBLINGS = 1;

  private static final int MAX_DOUBLINGS = 12;
  private static final int ROUNDS_PER_DOUBLING = 2;

  /** The number of commits, after a payload arrives, that the fast interval lasts. */
  private static final int PAYLOAD_ROUNDS = 3;

  private final Parameters parameters;
  private final RoundInterval interval;
  private final long[] quorumDelaysMs = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long medianDelayMs;
  private long proposalTimeMs;
  private long quorumTimeMs;
  private boolean quorumReached = true;

  Pacer(Parameters parameters, RoundInterval interval, long nowMs) {
    this.interval = interval;
    this.parameters = parameters;
    this.proposalTimeMs = nowMs - parameters.getIdleRoundIntervalMs();
    this.quorumTimeMs = nowMs;
  }

  void recordProposal(long nowMs) {
    proposalTimeMs = nowMs;
    quorumReached = false;
  }

  /**
   * Returns the time at which to create the block after {@code round}, the DAG's quorum round.
   *
   * @param hasContent whether the block would carry a payload or an attestation
   * @param changesEpoch whether commits wait for the block because an epoch ends or starts
   */
  long computeDueTimeMs(
      Committer committer, long round, boolean hasContent, boolean changesEpoch, long nowMs) {
    recordQuorum(nowMs);
    Dag dag = committer.getDag();
    // Of f + 1 domains in the next round, a correct one has waited for its interval.
    boolean roundStarted =
        dag.getRound(round + 1).getDomainCount() > dag.getRoster().getMaxFaulty();
    long earliestMs =
        roundStarted || changesEpoch
            ? nowMs
            : proposalTimeMs + getIntervalMs(committer, hasContent);
    if (earliestMs > nowMs || round < Committer.FIRST_ANCHOR_ROUND) {
      return earliestMs;
    }
    return quorumTimeMs + computeTimeoutMs(committer, round);
  }

  long getIntervalMs(Committer committer, boolean hasContent) {
    long payloadRound = committer.getDag().getPayloadRound();
    boolean loaded =
        hasContent
            || (payloadRound > 0 && payloadRound + PAYLOAD_ROUNDS > committer.getCommittedRound());
    return Math.max(interval.getIntervalMs(), loaded ? 0 : parameters.getIdleRoundIntervalMs());
  }

  BlockForecast forecastBlocks(Committer committer, long nowMs) {
    long intervalMs = getIntervalMs(committer, /* hasContent= */ false);
    // A round lasts until Q blocks have arrived, however short the interval is.
    long roundMs = Math.max(intervalMs, medianDelayMs);
    return intervalMs > interval.getIntervalMs()
        ? BlockForecast.IDLE
        : new BlockForecast(Math.max(0, proposalTimeMs + roundMs - nowMs), roundMs, intervalMs);
  }

  long getMedianDelayMs() {
    return medianDelayMs;
  }

  private void recordQuorum(long nowMs) {
    if (!quorumReached) {
      quorumReached = true;
      quorumTimeMs = nowMs;
      quorumDelaysMs[sampleIndex] = nowMs - proposalTimeMs;
      sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
      long[] sorted = quorumDelaysMs.clone();
      Arrays.sort(sorted);
      medianDelayMs = sorted[SAMPLE_COUNT / 2];
    }
  }

  /** Returns 0 if the next block would decide as much as waiting can achieve. */
  private long computeTimeoutMs(Committer committer, long round) {
    Dag dag = committer.getDag();
    AnchorSchedule schedule = committer.getSchedule();
    int doublings = countDoublings(committer, round);
    if (doublings > 0
        && (dag.getRound(round).getSlot(schedule.getAnchorDomain(round, 0)).isEmpty()
            || !isSettled(dag, round - 1, schedule.getAnchorDomain(round - 1, 0)))) {
      return scaleTimeoutMs(doublings);
    }
    for (int index = 0; index < schedule.getAnchorCount(); index++) {
      int domain = schedule.getAnchorDomain(round, index);
      // An anchor that has missed the previous round as well is presumed dead.
      boolean awaited =
          dag.getRound(round).getSlot(domain).isEmpty()
              && !dag.getRound(round - 1).getSlot(domain).isEmpty();
      if (awaited || !isSettled(dag, round - 1, domain)) {
        return scaleTimeoutMs(Math.min(doublings, MAX_SECONDARY_DOUBLINGS));
      }
    }
    return 0;
  }

  /**
   * Returns 0 while commits keep up. Otherwise the result grows with the number of rounds since a
   * first anchor was last committed directly, which showed that the timeout was long enough.
   */
  private static int countDoublings(Committer committer, long round) {
    if (round - committer.getCommittedRound() <= INDIRECT_COMMIT_LAG_ROUNDS) {
      return 0;
    }
    Dag dag = committer.getDag();
    int failedCount = 0;
    for (long past = round - 2;
        past > committer.getCommittedRound() && failedCount < MAX_DOUBLINGS * ROUNDS_PER_DOUBLING;
        past--) {
      for (Vertex vertex :
          dag.getRound(past).getSlot(committer.getSchedule().getAnchorDomain(past, 0))) {
        if (vertex.certificateDomains.getSize() >= dag.getRoster().getQuorum()) {
          return 1 + failedCount / ROUNDS_PER_DOUBLING;
        }
      }
      failedCount++;
    }
    return 1 + failedCount / ROUNDS_PER_DOUBLING;
  }

  /**
   * It is at least an interval: a block that arrives around the timeout leaves its slot undecided,
   * which delays commits by three rounds. See journal/validator-cost.md.
   */
  private long scaleTimeoutMs(int doublings) {
    long baseMs = Math.max((interval.getIntervalMs() + 1) / 2, medianDelayMs * 3 / 4);
    return Math.min(Math.max(baseMs << doublings, interval.getIntervalMs()), MAX_TIMEOUT_MS);
  }

  /**
   * Returns whether the slot has Q votes or Q non-votes, or the absent blocks can give it neither.
   */
  private static boolean isSettled(Dag dag, long round, int domain) {
    int count = dag.getRound(round).countNonVotes(domain);
    for (Vertex vertex : dag.getRound(round).getSlot(domain)) {
      count = Math.max(count, vertex.voteDomains.getSize());
    }
    Roster roster = dag.getRoster();
    int absentCount = roster.getActiveDomains().size() - dag.getRound(round + 1).getDomainCount();
    return count >= roster.getQuorum() || count + absentCount < roster.getQuorum();
  }
}
