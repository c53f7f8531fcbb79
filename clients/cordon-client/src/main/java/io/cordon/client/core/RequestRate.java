package io.cordon.client.core;

/**
 * Estimates the requests a second that all clients send to one shard, from this client's receipts:
 * the rate of heights times the mean size of a batch.
 */
final class RequestRate {
  private static final long WINDOW_MS = 2_000;
  private static final double WINDOW_WEIGHT = 0.5;

  private long startHeight;
  private long startMs;
  private int receiptCount;

  /** A receipt is more likely to come from a large batch, so it counts as a fraction of one. */
  private double batchCount;

  private double requestsPerSecond;

  /** Returns whether the estimate has been updated. */
  boolean recordReceipt(long height, long nowMs, int batchSize) {
    receiptCount++;
    batchCount += 1.0 / batchSize;
    long elapsedMs = nowMs - startMs;
    if (startHeight > 0 && elapsedMs < WINDOW_MS) {
      return false;
    }
    if (startHeight > 0) {
      double sample =
          (double) (height - startHeight) * receiptCount / batchCount * 1e3 / (double) elapsedMs;
      requestsPerSecond += WINDOW_WEIGHT * (sample - requestsPerSecond);
    }
    startHeight = height;
    startMs = nowMs;
    receiptCount = 0;
    batchCount = 0;
    return true;
  }

  double getRequestsPerSecond() {
    return requestsPerSecond;
  }
}
