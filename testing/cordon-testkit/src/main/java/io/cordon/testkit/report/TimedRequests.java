package io.cordon.testkit.report;

import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.load.HistoryClock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The timed requests of a history, in the order in which they were scheduled. */
public final class TimedRequests {
  private final List<HistoryEntry> entries;
  private final Map<Integer, List<HistoryEntry>> entriesByObject;

  public TimedRequests(List<HistoryEntry> history, int objectCount) {
    entries =
        history.stream()
            .filter(HistoryEntry::isTimed)
            .sorted(Comparator.comparingLong(HistoryEntry::invokeNs))
            .toList();
    entriesByObject =
        entries.stream()
            .collect(Collectors.groupingBy(entry -> entry.request().getObjectIndex(objectCount)));
  }

  /** Returns the time of {@code at_ms} 0, or 0 if there are no timed requests. */
  public long getStartNs() {
    return entries.isEmpty()
        ? 0
        : HistoryClock.addMillis(entries.getFirst().invokeNs(), -entries.getFirst().atMs());
  }

  List<HistoryEntry> getEntries() {
    return entries;
  }

  Map<Integer, List<HistoryEntry>> getEntriesByObject() {
    return entriesByObject;
  }

  /**
   * Returns when the first receipt with a log time from {@code logTimeMs} on arrived, or null. The
   * log had committed that log time by then.
   */
  @Nullable Long findFirstReceiptNs(long logTimeMs) {
    return entries.stream()
        .filter(entry -> entry.execution() != null && entry.getExecution().logTimeMs() >= logTimeMs)
        .map(HistoryEntry::completeNs)
        .min(Long::compare)
        .orElse(null);
  }

  /** Returns the latency of the requests to {@code objects} that were scheduled in a window. */
  @Nullable Latency computeLatency(Set<Integer> objects, long fromNs, long toNs) {
    return Latency.computeLatency(
        objects.stream()
            .flatMap(object -> entriesByObject.getOrDefault(object, List.of()).stream())
            .filter(entry -> entry.invokeNs() >= fromNs && entry.invokeNs() < toNs)
            .toList());
  }
}
