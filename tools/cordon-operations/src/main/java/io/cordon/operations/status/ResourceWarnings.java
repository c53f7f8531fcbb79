package io.cordon.operations.status;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the hosts whose disk or heap is nearly full. */
final class ResourceWarnings {
  private ResourceWarnings() {}

  static List<String> listWarnings(Roster roster, Map<Integer, HostStatus> statuses) {
    return Stream.of(
            findWarning("disk", HostStatus::getDiskUsedPercent, roster, statuses),
            findWarning("heap", HostStatus::getHeapUsedPercent, roster, statuses))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> findWarning(
      String resource,
      ToIntFunction<HostStatus> usedPercent,
      Roster roster,
      Map<Integer, HostStatus> statuses) {
    String hosts =
        new TreeMap<>(statuses)
            .entrySet().stream()
                .filter(
                    entry ->
                        usedPercent.applyAsInt(entry.getValue()) >= Limits.RESOURCE_WARNING_PERCENT)
                .map(
                    entry ->
                        "%s (%d%%)"
                            .formatted(
                                roster.getHost(entry.getKey()).getName(),
                                usedPercent.applyAsInt(entry.getValue())))
                .collect(Collectors.joining(", "));
    return hosts.isEmpty()
        ? Optional.empty()
        : Optional.of("the " + resource + " is nearly full on " + hosts);
  }
}
