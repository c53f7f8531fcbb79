package io.cordon.node;

import io.cordon.node.proto.Heartbeat;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GroupUpdate;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A standby's record of one host's position in the feed and of the shards that it follows. */
final class FeedCursor {
  final int host;

  /** The commit of the last update sent. */
  long sentIndex;

  /** The last commit examined; those after {@link #sentIndex} held nothing for the host. */
  long scannedIndex;

  /** The commit of the last history proof sent. */
  long proofIndex;

  long lastHeartbeatMs;
  long lastPageMs = Long.MIN_VALUE / 2;

  /** When the last page with an update was sent. An empty page carries no log time. */
  long lastUpdateMs = Long.MIN_VALUE / 2;

  private final BitSet shards = new BitSet();

  /** The commit of each placement on the host that its last heartbeat did not yet reflect. */
  private final Map<Integer, Long> recentPlacements = new HashMap<>();

  FeedCursor(int host) {
    this.host = host;
  }

  /** Makes the next page continue from {@code commitIndex}. */
  void rewindTo(long commitIndex) {
    sentIndex = commitIndex;
    scannedIndex = commitIndex;
    proofIndex = 0;
    lastPageMs = Long.MIN_VALUE / 2;
    lastUpdateMs = Long.MIN_VALUE / 2;
  }

  void applyHeartbeat(Heartbeat heartbeat, long nowMs) {
    lastHeartbeatMs = nowMs;
    recentPlacements.values().removeIf(commitIndex -> commitIndex <= heartbeat.getCommitIndex());
    shards.clear();
    heartbeat.getShardsList().forEach(shards::set);
    recentPlacements.keySet().forEach(shards::set);
  }

  /** Returns {@code update} without the groups that do not concern the host. */
  ClusterUpdate filterUpdate(ClusterUpdate update) {
    ClusterUpdate.Builder filtered = update.toBuilder().clearGroups();
    for (GroupUpdate group : update.getGroupsList()) {
      int shard = group.getHead().getShard();
      boolean broadcast = update.getFull() || group.getPlacementChanged();
      if (broadcast && Views.isPlacedOn(group.getGroup(), host)) {
        shards.set(shard);
        recentPlacements.put(shard, update.getCommitIndex());
      }
      if (shards.get(shard)) {
        filtered.addGroups(group);
      } else if (broadcast) {
        filtered.addGroups(group.toBuilder().clearEntries());
      }
    }
    return filtered.build();
  }
}
