package io.cordon.protocol;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.GenesisOrBuilder;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.ShardSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * One shard of a genesis file.
 *
 * @param objectRanges as in the shard's views
 * @param stateRoot the root at height 0, or no bytes for a shard that starts without data
 */
public record InitialShard(
    int shard,
    List<Integer> objectRanges,
    int replicaCount,
    List<Integer> pinnedDomains,
    ByteString stateRoot) {
  private static final int MAX_GROWTH_FACTOR = 4;
  private static final int MIN_SHARD_LIMIT = 64;

  /** Returns the most shards that splits may lead to. The quotas of a block allow for as many. */
  public static int getMaxShardCount(GenesisOrBuilder genesis) {
    return genesis.getShardsCount() == 0
        ? genesis.getObjectsCount()
        : Math.min(
            genesis.getObjectsCount(),
            Math.max(MIN_SHARD_LIMIT, MAX_GROWTH_FACTOR * genesis.getShardsCount()));
  }

  /** Returns the shards by index. The genesis must have valid {@code object_ranges}. */
  public static List<InitialShard> listShards(GenesisOrBuilder genesis) {
    List<InitialShard> shards = new ArrayList<>();
    if (genesis.getShardsCount() == 0) {
      for (ObjectSpec object : genesis.getObjectsList()) {
        shards.add(createShard(shards.size(), List.of(), object, object.getInitialStateRoot()));
      }
    }
    for (ShardSpec spec : genesis.getShardsList()) {
      ObjectSpec firstObject = genesis.getObjects(spec.getObjectRanges(0));
      shards.add(
          createShard(
              shards.size(), spec.getObjectRangesList(), firstObject, spec.getInitialStateRoot()));
    }
    return List.copyOf(shards);
  }

  private static InitialShard createShard(
      int shard, List<Integer> objectRanges, ObjectSpec spec, ByteString stateRoot) {
    return new InitialShard(
        shard, objectRanges, spec.getReplicaCount(), spec.getPinnedDomainsList(), stateRoot);
  }

  public ObjectSet getObjects() {
    return ObjectSet.decodeRanges(shard, objectRanges);
  }
}
