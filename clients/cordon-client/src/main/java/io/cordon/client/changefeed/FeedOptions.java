package io.cordon.client.changefeed;

/**
 * How a feed reads.
 *
 * @param follow whether to continue after the writes that were confirmed before the start
 * @param pollIntervalMs between two reads of one object's head, each of which is a request. 0
 *     selects 500 ms, or what gives 300 reads a second if that is longer.
 * @param timeoutMs how long one object may make no progress
 */
public record FeedOptions(boolean follow, long pollIntervalMs, long timeoutMs) {
  public static final FeedOptions FOLLOW = new FeedOptions(true, 0, 600_000);
  public static final FeedOptions CATCH_UP = new FeedOptions(false, 0, 60_000);

  private static final long MIN_DEFAULT_INTERVAL_MS = 500;
  private static final int MAX_DEFAULT_READS_PER_SECOND = 300;

  /**
   * Each object has its own phase, because a burst of reads delays other clients' requests. An
   * object has one pending read at most, so a slow cluster gets fewer.
   */
  long computeNextReadMs(int object, int objectCount, long readStartMs) {
    long intervalMs =
        pollIntervalMs > 0
            ? pollIntervalMs
            : Math.max(
                MIN_DEFAULT_INTERVAL_MS, 1_000L * objectCount / MAX_DEFAULT_READS_PER_SECOND);
    long earliestMs = readStartMs + intervalMs / 2;
    return earliestMs + Math.floorMod(intervalMs * object / objectCount - earliestMs, intervalMs);
  }
}
