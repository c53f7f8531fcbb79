package io.cordon.operations;

import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Applies one {@link ChangeHistoryWait} to the statuses that a command polls. */
public final class ChangeHistoryCheck {
  private static final int MAX_NAMED_HOSTS = 10;

  private final ChangeHistoryWait wait = new ChangeHistoryWait();
  private final IntPredicate isCheckedObject;

  public ChangeHistoryCheck(IntPredicate isCheckedObject) {
    this.isCheckedObject = isCheckedObject;
  }

  /** Returns nothing if the history is stored without the hosts that match {@code isLeaving}. */
  public List<String> listBlockers(
      Roster roster, Map<Integer, HostStatus> statuses, IntPredicate isLeaving) {
    Map<Integer, Map<Integer, ReplicaStatus>> copiesByObject = new TreeMap<>();
    statuses.forEach(
        (host, status) -> {
          for (ReplicaStatus copy : status.getReplicasList()) {
            if (!isLeaving.test(host)
                && isCheckedObject.test(copy.getObject())
                && copy.getChangeHistory() != ChangeHistoryState.CHANGE_HISTORY_STATE_UNSPECIFIED) {
              copiesByObject
                  .computeIfAbsent(copy.getObject(), _ -> new HashMap<>())
                  .put(host, copy);
            }
          }
        });
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    SortedSet<Integer> objects = new TreeSet<>();
    SortedSet<Integer> hosts = new TreeSet<>();
    copiesByObject.forEach(
        (object, copiesByHost) -> {
          for (int host : wait.listAwaitedHosts(roster, object, copiesByHost, nowMs)) {
            objects.add(object);
            hosts.add(host);
          }
        });
    if (objects.isEmpty()) {
      return List.of();
    }
    String names =
        hosts.stream()
            .limit(MAX_NAMED_HOSTS)
            .map(host -> roster.getHost(host).getName())
            .collect(Collectors.joining(" "));
    return List.of(
        "the change history of %d objects, such as object %d, is being copied to %d hosts: %s"
            .formatted(objects.size(), objects.first(), hosts.size(), names));
  }
}
