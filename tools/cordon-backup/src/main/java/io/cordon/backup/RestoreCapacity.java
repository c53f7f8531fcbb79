package io.cordon.backup;

import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.Map;

/** Refuses a restore after which the candidates would resign for lack of disk space. */
public final class RestoreCapacity {
  private RestoreCapacity() {}

  /**
   * Throws unless a quorum of domains each have a host whose state capacity is unknown or at least
   * {@code stateBytes}. The host's other states do not count, because they can move.
   */
  public static void checkStateFits(
      Roster roster, Map<Integer, HostStatus> statuses, View view, long stateBytes)
      throws IOException {
    long domainCount =
        roster.getActiveDomains().stream()
            .filter(
                domain ->
                    roster.getActiveHosts(domain).stream()
                        .map(host -> statuses.getOrDefault(host, HostStatus.getDefaultInstance()))
                        .mapToLong(HostStatus::getStateCapacityBytes)
                        .anyMatch(limitBytes -> limitBytes == 0 || limitBytes >= stateBytes))
            .count();
    if (domainCount < Views.getQuorum(view)) {
      throw new IOException(
          "the state of %s needs %d bytes, which hosts of only %d domains have, and its quorum is %d; free disk space first"
              .formatted(
                  NewerCopies.describeShard(view), stateBytes, domainCount, Views.getQuorum(view)));
    }
  }
}
