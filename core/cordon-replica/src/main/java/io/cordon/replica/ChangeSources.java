package io.cordon.replica;

import io.cordon.protocol.ShardMap;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.replica.changes.ChangeHistory;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Tells the {@link ChangeHistory} which chains the host's present copies define. */
final class ChangeSources {
  private ChangeSources() {}

  static ChangeHistory createHistory(ReplicaContext context, ReplicaSet replicas) {
    ShardMap initialShards = context.cluster.createInitialShardMap();
    return new ChangeHistory(
        context,
        replicas.getDiskPressure(),
        () -> selectActiveCopies(replicas.listCopies()),
        object ->
            streamRelatedShards(context, initialShards, object)
                .anyMatch(
                    shard -> replicas.getCopies(shard).stream().anyMatch(ChangeSources::isBehind)));
  }

  /**
   * Returns the shards that descend from the initial shard of {@code object}. They include each one
   * that had it before a split, whose replay can still compute its blocks.
   */
  private static IntStream streamRelatedShards(
      ReplicaContext context, ShardMap initialShards, int object) {
    ShardMap shards = context.clusterState.getShardMap();
    int initialShard = initialShards.getShardOf(object);
    return IntStream.concat(
        IntStream.of(initialShard),
        IntStream.range(initialShards.getShardCount(), shards.getShardCount())
            .filter(
                shard ->
                    initialShards.getShardOf(shards.getObjects(shard).getFirstObject())
                        == initialShard));
  }

  /**
   * Returns the fields of the copy's status that describe its history. A download precedes the
   * copying of the history, so its chunks count as progress of that. Without a quorum it may have
   * no source, and the removal of a lost shard's hosts must not await it.
   */
  static ReplicaStatus getStatus(ReplicaContext context, Replica copy) {
    if (!copy.changes.isEnabled()) {
      // A command takes CHANGE_HISTORY_STATE_UNAVAILABLE for a gap.
      return ReplicaStatus.getDefaultInstance();
    }
    int shard = copy.role.getShard();
    if (!needsHistory(copy)
        && !(RetirementPolicy.isActive(copy)
            && Views.hasQuorum(context.clusterState.getGroup(shard).getView()))) {
      return ReplicaStatus.getDefaultInstance();
    }
    ReplicaStatus status = copy.changes.getStatus(shard, copy.execution);
    return status.toBuilder()
        .setMissingChangeMs(status.getMissingChangeMs() + copy.loader.getReceivedChunkCount())
        .build();
  }

  private static Map<Integer, ExecutionPipeline> selectActiveCopies(List<Replica> copies) {
    Map<Integer, ExecutionPipeline> executions = new TreeMap<>();
    for (Replica copy : copies) {
      if (needsHistory(copy)) {
        executions.put(copy.role.getShard(), copy.execution);
      }
    }
    return executions;
  }

  private static boolean needsHistory(Replica copy) {
    return RetirementPolicy.isActive(copy) && !copy.loader.isDownloading();
  }

  private static boolean isBehind(Replica copy) {
    return copy.role.isHolder()
        ? !copy.execution.isCaughtUp()
        : copy.execution.hasState() && copy.execution.isReplaying();
  }
}
