package io.cordon.protocol;

import io.cordon.protocol.proto.View;
import java.util.List;

/** The assignment of objects to shards in one cluster state. It is immutable. */
public final class ShardMap {
  private final List<ObjectSet> objectsByShard;
  private final int[] shardsByObject;

  /** {@code objectsByShard} must partition the objects from 0 on. */
  public ShardMap(List<ObjectSet> objectsByShard) {
    this.objectsByShard = List.copyOf(objectsByShard);
    shardsByObject = new int[objectsByShard.stream().mapToInt(ObjectSet::getObjectCount).sum()];
    for (int index = 0; index < objectsByShard.size(); index++) {
      int shard = index;
      objectsByShard.get(shard).streamObjects().forEach(object -> shardsByObject[object] = shard);
    }
  }

  /** {@code currentViews} has the current view of every shard, from a trusted or verified state. */
  public static ShardMap ofViews(List<View> currentViews) {
    return new ShardMap(currentViews.stream().map(Views::getObjects).toList());
  }

  public static ShardMap ofInitialShards(List<InitialShard> shards) {
    return new ShardMap(shards.stream().map(InitialShard::getObjects).toList());
  }

  public int getShardCount() {
    return objectsByShard.size();
  }

  public int getShardOf(int object) {
    return shardsByObject[object];
  }

  public ObjectSet getObjects(int shard) {
    return objectsByShard.get(shard);
  }
}
