package io.cordon.operations.status;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Names the wall clocks that differ from log time. */
final class ClockWarnings {
  private ClockWarnings() {}

  /** {@code localOffsetMs} is this machine's wall clock minus log time. */
  static List<String> listWarnings(
      Roster roster, Map<Integer, HostStatus> statuses, long localOffsetMs) {
    List<Integer> hosts =
        statuses.keySet().stream()
            .filter(
                host ->
                    isExcessive(
                        statuses
                            .getOrDefault(host, HostStatus.getDefaultInstance())
                            .getClockOffsetMs()))
            .toList();
    long[] offsetsMs =
        statuses.values().stream()
            .mapToLong(HostStatus::getClockOffsetMs)
            .filter(ClockWarnings::isExcessive)
            .sorted()
            .toArray();
    List<String> warnings = new ArrayList<>();
    if (!hosts.isEmpty()) {
      long medianMs = offsetsMs[offsetsMs.length / 2];
      boolean majority = 2 * hosts.size() > statuses.size();
      String names =
          majority
              ? hosts.size() + " hosts"
              : hosts.stream()
                  .map(host -> roster.getHost(host).getName())
                  .collect(Collectors.joining(" "));
      String advice =
          majority && medianMs > 0 ? "; if they are right, operators must sign confirm_time" : "";
      warnings.add("the clocks of " + names + " are " + describeOffset(medianMs) + advice);
    }
    if (isExcessive(localOffsetMs)) {
      warnings.add("this machine's clock is " + describeOffset(localOffsetMs));
    }
    return warnings;
  }

  private static boolean isExcessive(long offsetMs) {
    return Math.abs(offsetMs) > Limits.CLOCK_WARNING_OFFSET_MS;
  }

  private static String describeOffset(long offsetMs) {
    return "%d s %s log time"
        .formatted(Math.abs(offsetMs) / 1_000, offsetMs > 0 ? "ahead of" : "behind");
  }
}
