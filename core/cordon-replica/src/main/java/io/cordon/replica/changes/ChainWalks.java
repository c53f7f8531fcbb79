package io.cordon.replica.changes;

import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.replica.execution.ExecutionPipeline;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The walks of a host, one for each object of its copies. The walk of a complete chain is inactive
 * until its next audit read, so timers visit only the chains that lack or await something.
 */
final class ChainWalks {
  private record Copy(ExecutionPipeline execution, ObjectSet objects) {}

  private record AuditTurn(long timeMs, ChainWalk walk) {}

  private final Map<Integer, Copy> copiesByShard = new HashMap<>();
  private final Map<Integer, ChainWalk> walksByObject = new HashMap<>();

  /** The walk that had the last turn comes last. */
  private final SequencedSet<ChainWalk> activeWalks = new LinkedHashSet<>();

  private final NavigableSet<AuditTurn> auditTurns =
      new TreeSet<>(
          Comparator.comparingLong(AuditTurn::timeMs).thenComparingInt(turn -> turn.walk.object));

  /** A copy keeps the walks of the objects that a split leaves to it. */
  void updateCopies(Map<Integer, ExecutionPipeline> executionsByShard, ShardMap map, long nowMs) {
    Map<Integer, Copy> copies = new HashMap<>();
    executionsByShard.forEach(
        (shard, execution) -> copies.put(shard, new Copy(execution, map.getObjects(shard))));
    if (copies.equals(copiesByShard)) {
      return;
    }
    copiesByShard.clear();
    copiesByShard.putAll(copies);
    walksByObject
        .values()
        .removeIf(
            walk -> !walk.execution.equals(executionsByShard.get(map.getShardOf(walk.object))));
    activeWalks.removeIf(walk -> !walk.equals(walksByObject.get(walk.object)));
    auditTurns.removeIf(turn -> !turn.walk.equals(walksByObject.get(turn.walk.object)));
    executionsByShard.forEach(
        (shard, execution) ->
            map.getObjects(shard)
                .streamObjects()
                .filter(object -> !walksByObject.containsKey(object))
                .forEach(object -> addWalk(new ChainWalk(object, execution, nowMs))));
  }

  private void addWalk(ChainWalk walk) {
    walksByObject.put(walk.object, walk);
    activeWalks.add(walk);
  }

  @Nullable ChainWalk findWalk(int object) {
    return walksByObject.get(object);
  }

  /** Returns the worst state of the copy's chains, and the sum of their missing intervals. */
  ReplicaStatus createStatus(int shard, ExecutionPipeline execution, ChangeStore store) {
    ReplicaStatus.Builder status =
        ReplicaStatus.newBuilder()
            .setShard(shard)
            .setChangeHistory(ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING);
    if (!(copiesByShard.get(shard) instanceof Copy copy && copy.execution.equals(execution))) {
      return status.setMissingChangeMs(store.getRetentionMs()).build();
    }
    List<ChainWalk> walks =
        activeWalks.stream().filter(walk -> walk.execution.equals(execution)).toList();
    // A walk also accepts blocks that are only in memory. The copy's replay restores only those
    // that it has executed. A retired copy, an endorser or the parent of a split can have added
    // those up to its base height.
    if (walks.stream().allMatch(walk -> walk.checked)
        && store.areBlocksDurable(copy.objects, execution.getBaseHeight())) {
      List<Integer> sources = walks.stream().flatMap(ChainWalk::streamGapSources).toList();
      return status
          .addAllGapSourceHosts(new TreeSet<>(sources))
          .setMissingChangeMs(sources.size())
          .setChangeHistory(
              walks.stream().allMatch(ChainWalk::isComplete)
                  ? ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE
                  : ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE)
          .build();
    }
    long expiryTimeMs = store.getExpiryTimeMs();
    long missingMs = 0;
    for (ChainWalk walk : walks) {
      if (!walk.checked) {
        missingMs +=
            walk.position instanceof ChainWalk.Position position
                ? Math.max(0, position.timeMs() - expiryTimeMs)
                : store.getRetentionMs();
      }
    }
    return status.setMissingChangeMs(missingMs).build();
  }

  /** Includes every walk whose chain is not complete. */
  List<ChainWalk> listActiveWalks() {
    return List.copyOf(activeWalks);
  }

  void moveToEnd(ChainWalk walk) {
    activeWalks.addLast(walk);
  }

  /** Deactivates the walk of a complete chain. */
  void scheduleAudit(ChainWalk walk, long nowMs) {
    activeWalks.remove(walk);
    auditTurns.add(new AuditTurn(Math.max(nowMs, walk.nextReadMs), walk));
  }

  /** Activates the walk whose audit read has been due for longest, or returns null. */
  @Nullable ChainWalk takeDueAudit(long nowMs) {
    if (auditTurns.isEmpty() || auditTurns.first().timeMs > nowMs) {
      return null;
    }
    ChainWalk walk = auditTurns.removeFirst().walk;
    activeWalks.add(walk);
    return walk;
  }
}
