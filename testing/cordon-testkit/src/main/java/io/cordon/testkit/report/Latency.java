package io.cordon.testkit.report;

import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.load.HistoryClock;
import io.cordon.testkit.load.LoadRunner;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Latency percentiles in milliseconds, by nearest rank. A failed request counts as the timeout. */
public record Latency(double p50, double p99, double p999, double max) {
  static final long TIMEOUT_NS = LoadRunner.TIMEOUT_MS * HistoryClock.NANOS_PER_MILLI;

  /** Returns null if there are no entries. */
  static @Nullable Latency computeLatency(List<HistoryEntry> entries) {
    long[] sorted =
        entries.stream()
            .mapToLong(
                entry -> hasSucceeded(entry) ? entry.completeNs() - entry.invokeNs() : TIMEOUT_NS)
            .sorted()
            .toArray();
    return sorted.length == 0
        ? null
        : new Latency(
            getPermille(sorted, 500),
            getPermille(sorted, 990),
            getPermille(sorted, 999),
            getPermille(sorted, 1000));
  }

  static boolean hasSucceeded(HistoryEntry entry) {
    return entry.execution() != null && entry.completeNs() - entry.invokeNs() < TIMEOUT_NS;
  }

  /** Converts to milliseconds, truncated to microseconds. */
  static double toMillis(long durationNs) {
    long durationUs = durationNs / 1000;
    return durationUs / 1000.0;
  }

  private static double getPermille(long[] sorted, int permille) {
    return toMillis(sorted[(int) Math.ceilDiv((long) sorted.length * permille, 1000) - 1]);
  }
}
