package io.cordon.backup;

import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps a restore from discarding writes that a running host still has. */
public final class NewerCopies {
  private NewerCopies() {}

  static String describeShard(View view) {
    return view.getObjectRangesCount() == 0
        ? "object " + view.getShard()
        : "shard %d (objects %s)".formatted(view.getShard(), Views.getObjects(view));
  }

  /** A member shows that the group can recover without a backup. */
  public static void checkNoMember(View view) throws IOException {
    if (view.getMembersCount() > 0) {
      throw new IOException(
          "%s has %d members, from which it should recover by itself; see --discard-members"
              .formatted(describeShard(view), view.getMembersCount()));
    }
  }

  /** Throws if a host stores a copy of the shard above {@code backupHeight}, loaded or not. */
  public static void checkNoNewerCopy(
      Roster roster, Map<Integer, HostStatus> statuses, View view, long backupHeight)
      throws IOException {
    Map<String, Long> heightsByHost = new TreeMap<>();
    Set<String> replayingHosts = new TreeSet<>();
    statuses.forEach(
        (host, status) -> {
          for (ReplicaStatus copy : status.getReplicasList()) {
            long loadedHeight = copy.getStateBytes() > 0 ? copy.getExecutedHeight() : 0;
            long height = Math.max(loadedHeight, copy.getReplayableHeight());
            if (hasObjects(copy, view) && height > backupHeight) {
              String name = roster.getHost(host).getName();
              heightsByHost.merge(name, height, Math::max);
              if (height > loadedHeight) {
                replayingHosts.add(name);
              }
            }
          }
        });
    if (!heightsByHost.isEmpty()) {
      throw new IOException(
          "the backup has %s at height %d, but hosts have newer copies: %s; save one with 'cordon backup --allow-stale --object %s --source %s', naming those that you trust, or see --discard-members%s"
              .formatted(
                  describeShard(view),
                  backupHeight,
                  heightsByHost,
                  Views.getObjects(view),
                  String.join(",", heightsByHost.keySet()),
                  replayingHosts.isEmpty()
                      ? ""
                      : "; %s must first finish a replay, which needs the service jar and enough heap"
                          .formatted(replayingHosts)));
    }
  }

  /** A copy of a parent from before its split also has the child's objects, at the same heights. */
  private static boolean hasObjects(ReplicaStatus copy, View view) {
    return copy.getShard() == view.getShard()
        || !ObjectSet.decodeRanges(copy.getObjectRangesList())
            .intersect(Views.getObjects(view))
            .isEmpty();
  }
}
