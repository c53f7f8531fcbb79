package io.cordon.replica.host;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.runtime.Environment;

/** Estimates from the feed how fast the log is, so that a slow log is not taken for a stall. */
public final class FeedMonitor {
  public static final long STALE_AFTER_MS = 2_000;
  public static final long MIN_STALL_DELAY_MS = 250;
  private static final long MAX_SAMPLE_MS = 2_500;

  /** A batch is ordered in about five rounds, so a wait of fewer than these is no stall. */
  public static final int MIN_STALL_ROUNDS = 8;

  private static final int MAX_REPEAT_FACTOR = 6;
  private static final double SAMPLE_WEIGHT = 0.125;

  private final Environment environment;
  private final LocalClusterState clusterState;

  private long logTimeMs;
  private long advancedAtMs;
  private long commitIndex;
  private double roundIntervalMs;

  FeedMonitor(
      Environment environment, LocalClusterState clusterState, long initialRoundIntervalMs) {
    this.environment = environment;
    this.clusterState = clusterState;
    advancedAtMs = environment.getMonotonicTimeMs();
    roundIntervalMs = initialRoundIntervalMs;
  }

  /** A round has one commit, and the feed skips commits that do not concern the host. */
  public void recordUpdate() {
    if (clusterState.getLogTimeMs() > logTimeMs) {
      if (logTimeMs > 0) {
        long roundCount = Math.max(1, clusterState.getCommitIndex() - commitIndex);
        roundIntervalMs =
            addSample(roundIntervalMs, (clusterState.getLogTimeMs() - logTimeMs) / roundCount);
      }
      logTimeMs = clusterState.getLogTimeMs();
      commitIndex = clusterState.getCommitIndex();
      advancedAtMs = environment.getMonotonicTimeMs();
    }
  }

  public boolean isStale() {
    return environment.getMonotonicTimeMs() - advancedAtMs > STALE_AFTER_MS;
  }

  public long getRoundIntervalMs() {
    return (long) roundIntervalMs;
  }

  /**
   * Returns how long to wait before an item is submitted again, at least {@code minimumMs}. Repeats
   * of items that are still on their way through a slow log would slow it further.
   */
  public long getRepeatIntervalMs(long minimumMs) {
    return Math.clamp(
        MIN_STALL_ROUNDS * getRoundIntervalMs(), minimumMs, MAX_REPEAT_FACTOR * minimumMs);
  }

  private static double addSample(double average, long sampleMs) {
    return average + SAMPLE_WEIGHT * (Math.min(sampleMs, MAX_SAMPLE_MS) - average);
  }
}
