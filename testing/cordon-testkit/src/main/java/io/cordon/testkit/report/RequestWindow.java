package io.cordon.testkit.report;

import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.load.HistoryClock;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The timed requests that were scheduled in one period, which starts at {@code startMs}. */
public record RequestWindow(
    long startMs,
    long requestsSent,
    long requestsFailed,
    double failedPercent,
    @Nullable Latency latencyMs) {
  private static final long STEP_MS = 5_000;

  /** Returns the periods of {@link #STEP_MS} that have requests. */
  static List<RequestWindow> listSteps(TimedRequests requests) {
    long startNs = requests.getStartNs();
    long stepNs = STEP_MS * HistoryClock.NANOS_PER_MILLI;
    return requests.getEntries().stream()
        .collect(
            Collectors.groupingBy(
                entry -> (entry.invokeNs() - startNs) / stepNs, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(step -> summarizeEntries(step.getKey() * STEP_MS, step.getValue()))
        .toList();
  }

  /** Returns the period from {@code fromNs} up to, but without, {@code toNs}. */
  static RequestWindow summarizePeriod(TimedRequests requests, long fromNs, long toNs) {
    return summarizeEntries(
        (fromNs - requests.getStartNs()) / HistoryClock.NANOS_PER_MILLI,
        requests.getEntries().stream()
            .filter(entry -> entry.invokeNs() >= fromNs && entry.invokeNs() < toNs)
            .toList());
  }

  private static RequestWindow summarizeEntries(long startMs, List<HistoryEntry> entries) {
    long failedCount = entries.stream().filter(entry -> !Latency.hasSucceeded(entry)).count();
    return new RequestWindow(
        startMs,
        entries.size(),
        failedCount,
        100.0 * failedCount / Math.max(1, entries.size()),
        Latency.computeLatency(entries));
  }
}
