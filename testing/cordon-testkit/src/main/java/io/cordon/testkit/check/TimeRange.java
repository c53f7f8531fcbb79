package io.cordon.testkit.check;

/** The log times, both ends included, at which something may have happened. */
record TimeRange(long minMs, long maxMs) {
  boolean isEmpty() {
    return minMs > maxMs;
  }

  /** Adds a non-negative duration, saturating at the largest long. */
  TimeRange addDuration(long durationMs) {
    return new TimeRange(
        Math.min(minMs, Long.MAX_VALUE - durationMs) + durationMs,
        Math.min(maxMs, Long.MAX_VALUE - durationMs) + durationMs);
  }

  TimeRange limitFrom(long timeMs) {
    return timeMs <= minMs ? this : new TimeRange(timeMs, maxMs);
  }

  TimeRange limitTo(long timeMs) {
    return timeMs >= maxMs ? this : new TimeRange(minMs, timeMs);
  }
}
