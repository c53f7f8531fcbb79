package io.cordon.testkit.report;

import io.cordon.testkit.check.HistoryEntry;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What clients saw of the timed requests. */
public record LoadStatistics(
    long requestsSent,
    long requestsCertified,
    long requestsFailed,
    long requestsUnknown,
    SortedMap<Integer, Long> requestsFailedByObject,
    double throughputPerSecond,
    @Nullable Latency latencyMs,
    double maxObjectOutageMs) {

  static LoadStatistics computeStatistics(TimedRequests requests) {
    List<HistoryEntry> entries = requests.getEntries();
    long certified = entries.stream().filter(Latency::hasSucceeded).count();
    double seconds =
        entries.isEmpty() ? 0 : (entries.getLast().invokeNs() - requests.getStartNs()) / 1e9;
    SortedMap<Integer, Long> failedByObject = new TreeMap<>();
    requests
        .getEntriesByObject()
        .forEach(
            (object, objectEntries) ->
                objectEntries.stream()
                    .filter(entry -> !Latency.hasSucceeded(entry))
                    .forEach(_ -> failedByObject.merge(object, 1L, Long::sum)));
    return new LoadStatistics(
        entries.size(),
        certified,
        entries.size() - certified,
        entries.stream().filter(entry -> entry.outcome() == HistoryEntry.Outcome.UNKNOWN).count(),
        failedByObject,
        Math.round(10 * certified / Math.max(1, seconds)) / 10.0,
        Latency.computeLatency(entries),
        Latency.toMillis(
            requests.getEntriesByObject().values().stream()
                .mapToLong(LoadStatistics::computeMaxOutageNs)
                .max()
                .orElse(0)));
  }

  /**
   * Returns the longest time with requests pending and none certified. A failed request is pending
   * until its timeout or the object's next receipt, so that quick refusals do not hide an outage.
   */
  private static long computeMaxOutageNs(List<HistoryEntry> entries) {
    TreeSet<Long> receiptTimesNs =
        entries.stream()
            .filter(Latency::hasSucceeded)
            .map(HistoryEntry::completeNs)
            .collect(Collectors.toCollection(TreeSet::new));
    long maxOutageNs = 0;
    long busyStartNs = 0;
    long busyEndNs = Long.MIN_VALUE;
    for (HistoryEntry entry : entries) {
      if (entry.invokeNs() > busyEndNs) {
        busyStartNs = entry.invokeNs();
      }
      long endNs = entry.completeNs();
      if (!Latency.hasSucceeded(entry)) {
        Long nextReceiptNs = receiptTimesNs.ceiling(endNs);
        endNs = entry.invokeNs() + Latency.TIMEOUT_NS;
        endNs = nextReceiptNs == null ? endNs : Math.min(endNs, nextReceiptNs);
      }
      busyEndNs = Math.max(busyEndNs, endNs);
      // An outage ends where some request stops being pending, and starts at the receipt before
      // that or at the start of the busy period.
      Long previousReceiptNs = receiptTimesNs.lower(endNs);
      long startNs =
          previousReceiptNs == null ? busyStartNs : Math.max(busyStartNs, previousReceiptNs);
      maxOutageNs = Math.max(maxOutageNs, endNs - startNs);
    }
    return maxOutageNs;
  }
}
