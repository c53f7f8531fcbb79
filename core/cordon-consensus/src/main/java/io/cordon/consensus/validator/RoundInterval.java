package io.cordon.consensus.validator;

import io.cordon.protocol.proto.Parameters;
import java.util.Arrays;

/**
 * Adapts the interval between rounds to the validators' processors. Without it the fastest Q
 * validators would set the pace, and the others would fall behind until they count as silent.
 *
 * <p>Each validator requests the interval at which its event loop would be busy for {@link
 * #TARGET_BUSY_PERCENT} of the time. All ignore the f + f / 4 longest requests and use the next,
 * which hostile domains cannot move outside the range of the correct ones. For a validator that is
 * close to saturation they extend it, to at most 4/3 of the (f + 1)-th shortest request. See
 * journal/round-pacing.md.
 */
public final class RoundInterval {
  static final int TARGET_BUSY_PERCENT = 70;
  static final int SAMPLE_INTERVAL_MS = 250;

  /**
   * A round's idle time absorbs pauses, which do not grow with it. So a long round needs only this
   * much, up to the next share. A fixed share would let work that is not per round, as in an
   * attack, multiply the interval. See journal/constant-log.md.
   */
  private static final int SUFFICIENT_IDLE_MS = 10;

  private static final int LONG_ROUND_BUSY_PERCENT = 85;

  /**
   * A request follows the peaks of its samples. One of a single round would follow each snapshot,
   * and slow rounds would stay slow. So a sample waits for this many rounds, up to the next limit.
   */
  private static final int SAMPLE_ROUNDS = 8;

  private static final int MAX_SAMPLE_INTERVAL_MS = 1_000;

  /**
   * Bounds the request of a loop that also serves replicas, whose load longer rounds only delay. A
   * round's own cost grows with the number of domains.
   */
  static final int MAX_MS_PER_DOMAIN = 3;

  /** A loop that stays busy at any interval must still leave a failover this many rounds. */
  private static final int MIN_ROUNDS_PER_SUSPICION_TIMEOUT = 16;

  /** The interval grows if the slowest validator would be busier than this. */
  static final int MAX_BUSY_PERCENT = 90;

  private static final int WARM_UP_FACTOR = 3;

  /** Beside f hostile requests, the slowest correct validator would otherwise set the pace. */
  private static final int FAULTY_PER_OUTLIER = 4;

  /**
   * Each {@link #SAMPLE_INTERVAL_MS} closes this share of the gap to the request, so a request
   * falls more slowly.
   */
  private static final double INCREASE_WEIGHT = 0.3;

  private static final double DECREASE_WEIGHT = 0.1;
  private static final double MAX_WEIGHT = 0.5;

  /** The loop's cumulative busy time, and the DAG's quorum round, at one time. */
  record Sample(long timeMs, long busyTimeMs, long round) {}

  private final Parameters parameters;
  private Sample previous;
  private double requestedMs;
  private long intervalMs;
  private long longestRequestMs;
  private boolean warm;

  RoundInterval(Parameters parameters, Sample first) {
    this.parameters = parameters;
    this.previous = first;
    this.intervalMs = parameters.getRoundIntervalMs();
  }

  boolean isSampleDue(long nowMs, long round) {
    return nowMs - previous.timeMs()
        >= (round - previous.round() >= SAMPLE_ROUNDS
            ? SAMPLE_INTERVAL_MS
            : MAX_SAMPLE_INTERVAL_MS);
  }

  /** Updates the own request. A stalled log or a new epoch says nothing about a round's cost. */
  void addSample(Sample sample, int domainCount, boolean loopShared) {
    long roundCount = sample.round() - previous.round();
    if (roundCount > 0) {
      // A validator that catches up passes many rounds at once, at no lower cost for the next ones.
      double pacedRoundCount =
          Math.min(roundCount, (double) (sample.timeMs() - previous.timeMs()) / intervalMs);
      double busyMsPerRound = (sample.busyTimeMs() - previous.busyTimeMs()) / pacedRoundCount;
      int limitMs =
          loopShared
              ? Math.min(MAX_MS_PER_DOMAIN * domainCount, parameters.getIdleRoundIntervalMs())
              : parameters.getSuspicionTimeoutMs() / MIN_ROUNDS_PER_SUSPICION_TIMEOUT;
      double neededMs = Math.min(computeNeededMs(busyMsPerRound), limitMs);
      double weight =
          (neededMs > requestedMs ? INCREASE_WEIGHT : DECREASE_WEIGHT)
              * (double) (sample.timeMs() - previous.timeMs())
              / SAMPLE_INTERVAL_MS;
      requestedMs += (neededMs - requestedMs) * Math.min(MAX_WEIGHT, weight);
    }
    previous = sample;
  }

  /** Keeps the lower share during the warm-up, in which the compilers need the idle time. */
  private double computeNeededMs(double busyMs) {
    double neededMs = busyMs * 100 / TARGET_BUSY_PERCENT;
    return warm
        ? Math.min(
            neededMs, Math.max(busyMs + SUFFICIENT_IDLE_MS, busyMs * 100 / LONG_ROUND_BUSY_PERCENT))
        : neededMs;
  }

  void endWarmUp() {
    warm = true;
  }

  /**
   * Selects the interval.
   *
   * @param requestsMs one untrusted request for each active domain, 0 for a silent one
   */
  void selectInterval(long[] requestsMs, int maxFaulty) {
    long[] sorted = requestsMs.clone();
    Arrays.sort(sorted);
    long baseMs = sorted[sorted.length - 1 - maxFaulty - maxFaulty / FAULTY_PER_OUTLIER];
    longestRequestMs = sorted[sorted.length - 1];
    long slowestMs = longestRequestMs * TARGET_BUSY_PERCENT / MAX_BUSY_PERCENT;
    // Beside f long hostile requests, this is the median of the correct ones.
    long typicalMs = sorted[maxFaulty];
    long neededMs = Math.max(baseMs, Math.min(slowestMs, typicalMs * 4 / 3));
    intervalMs = Math.max(parameters.getRoundIntervalMs(), neededMs);
  }

  /**
   * Follows {@link #selectInterval} after a start, when validators compile at different speeds and
   * late ones must catch up. The slowest then gets its whole request, and one that has had no block
   * gets the limit: {@link #WARM_UP_FACTOR} times the own request.
   */
  void extendForWarmUp(boolean allDomainsStarted) {
    long limitMs =
        Math.min(
            WARM_UP_FACTOR * (long) getRequestedMs(),
            parameters.getSuspicionTimeoutMs() / MIN_ROUNDS_PER_SUSPICION_TIMEOUT);
    intervalMs =
        Math.max(intervalMs, allDomainsStarted ? Math.min(longestRequestMs, limitMs) : limitMs);
  }

  /** Returns whether this validator requests longer rounds than the configured ones. */
  public boolean isLimitedByProcessor() {
    return requestedMs > parameters.getRoundIntervalMs();
  }

  public int getRequestedMs() {
    return (int) Math.round(requestedMs);
  }

  public long getIntervalMs() {
    return intervalMs;
  }
}
