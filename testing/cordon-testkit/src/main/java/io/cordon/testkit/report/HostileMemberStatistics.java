package io.cordon.testkit.report;

import io.cordon.testkit.check.HistoryEntry;
import io.cordon.testkit.files.Fault;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The requests, from the first compromise on, to the objects whose largest number of compromised
 * members was {@code hostileMemberCount}.
 *
 * @param lastFailureMs the time from the first compromise to the last failed request's invocation
 */
public record HostileMemberStatistics(
    int hostileMemberCount,
    int objectCount,
    int requestsSent,
    int requestsFailed,
    @Nullable Double lastFailureMs,
    @Nullable Latency latencyMs) {
  static List<HostileMemberStatistics> computeStatistics(
      TimedRequests requests, ManagementChecker checker, List<AppliedFault> faults) {
    OptionalLong startNs =
        faults.stream()
            .filter(applied -> applied.fault().action() == Fault.Action.COMPROMISE)
            .mapToLong(AppliedFault::timeNs)
            .min();
    if (startNs.isEmpty()) {
      return List.of();
    }
    Map<Integer, List<List<HistoryEntry>>> objectsByHostileCount =
        requests.getEntriesByObject().entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    object -> checker.getMaxCompromisedCount(object.getKey()),
                    TreeMap::new,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    return objectsByHostileCount.entrySet().stream()
        .map(group -> summarizeObjects(group.getKey(), group.getValue(), startNs.getAsLong()))
        .toList();
  }

  private static HostileMemberStatistics summarizeObjects(
      int hostileMemberCount, List<List<HistoryEntry>> objects, long startNs) {
    List<HistoryEntry> sent =
        objects.stream()
            .flatMap(List::stream)
            .filter(entry -> entry.invokeNs() >= startNs)
            .toList();
    List<Double> failureTimesMs =
        sent.stream()
            .filter(entry -> !Latency.hasSucceeded(entry))
            .map(entry -> Latency.toMillis(entry.invokeNs() - startNs))
            .toList();
    return new HostileMemberStatistics(
        hostileMemberCount,
        objects.size(),
        sent.size(),
        failureTimesMs.size(),
        failureTimesMs.stream().max(Double::compare).orElse(null),
        Latency.computeLatency(sent));
  }
}
