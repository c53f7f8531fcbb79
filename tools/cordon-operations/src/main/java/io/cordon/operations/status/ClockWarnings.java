package io.cordon.operations.status;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Names the wall clocks that differ from log time. */
final class ClockWarnings {
  private ClockWarnings() {}

  /** {@code localOffsetMs} is this machine's wall clock minus log time. */
  static List<String> listWarnings(
      Roster roster, Map<Integer, HostStatus> statuses, long localOffsetMs) {
    List<String> warnings = new ArrayList<>();
    for (int sign : List.of(1, -1)) {
      SortedMap<Integer, Long> offsetsMsByHost = new TreeMap<>();
      statuses.forEach(
          (host, status) -> {
            long offsetMs = status.getClockOffsetMs();
            if (isExcessive(offsetMs) && Long.signum(offsetMs) == sign) {
              offsetsMsByHost.put(host, offsetMs);
            }
          });
      if (!offsetsMsByHost.isEmpty()) {
        warnings.add("the clocks of " + describeHosts(roster, offsetsMsByHost, statuses.size()));
      }
    }
    if (isExcessive(localOffsetMs)) {
      warnings.add("this machine's clock is " + describeOffset(localOffsetMs));
    }
    return warnings;
  }

  /** All offsets have one sign. A majority of {@code hostCount} is described by its median. */
  private static String describeHosts(
      Roster roster, SortedMap<Integer, Long> offsetsMsByHost, int hostCount) {
    List<Long> offsetsMs =
        offsetsMsByHost.values().stream().sorted(Comparator.comparingLong(Math::abs)).toList();
    if (2 * offsetsMs.size() > hostCount) {
      long medianMs = offsetsMs.get(offsetsMs.size() / 2);
      String advice = medianMs > 0 ? "; if they are right, operators must sign confirm_time" : "";
      return offsetsMs.size() + " hosts are " + describeOffset(medianMs) + advice;
    }
    String names =
        offsetsMsByHost.keySet().stream()
            .map(host -> roster.getHost(host).getName())
            .collect(Collectors.joining(" "));
    long minSeconds = Math.abs(offsetsMs.getFirst()) / 1_000;
    String rangeStart =
        minSeconds < Math.abs(offsetsMs.getLast()) / 1_000 ? minSeconds + " to " : "";
    return names + " are " + rangeStart + describeOffset(offsetsMs.getLast());
  }

  private static boolean isExcessive(long offsetMs) {
    return Math.abs(offsetMs) > Limits.CLOCK_WARNING_OFFSET_MS;
  }

  private static String describeOffset(long offsetMs) {
    return "%d s %s log time"
        .formatted(Math.abs(offsetMs) / 1_000, offsetMs > 0 ? "ahead of" : "behind");
  }
}
