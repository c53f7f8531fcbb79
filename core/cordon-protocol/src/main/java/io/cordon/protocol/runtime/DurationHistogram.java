package io.cordon.protocol.runtime;

import java.util.Arrays;
import java.util.List;

/** Counts durations in fixed buckets. It is for one thread; other threads get copies. */
public final class DurationHistogram {
  /** The inclusive upper bounds of the buckets. */
  public static final List<Long> BOUNDS_MS =
      List.of(25L, 50L, 75L, 100L, 150L, 200L, 300L, 500L, 1_000L, 2_000L, 5_000L, Long.MAX_VALUE);

  private final long[] counts = new long[BOUNDS_MS.size()];
  private long sumMs;

  public void addDuration(long durationMs) {
    int index = 0;
    while (durationMs > BOUNDS_MS.get(index)) {
      index++;
    }
    counts[index]++;
    sumMs += durationMs;
  }

  /** Adds the durations of {@code other}, and returns this histogram. */
  public DurationHistogram addAll(DurationHistogram other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    sumMs += other.sumMs;
    return this;
  }

  /** Returns the number of durations up to {@code boundMs}, which is one of {@link #BOUNDS_MS}. */
  public long countUpTo(long boundMs) {
    return Arrays.stream(counts, 0, BOUNDS_MS.indexOf(boundMs) + 1).sum();
  }

  public long getCount() {
    return countUpTo(Long.MAX_VALUE);
  }

  public long getSumMs() {
    return sumMs;
  }

  /** Returns the upper bound of the bucket that holds {@code quantile}, from 0 to 1. */
  public long findQuantileBoundMs(double quantile) {
    return BOUNDS_MS.stream()
        .filter(boundMs -> countUpTo(boundMs) >= quantile * getCount())
        .findFirst()
        .orElseThrow();
  }
}
