package io.cordon.cluster.operator;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.ShardSpec;
import java.util.BitSet;

/** Checks that the shards of a genesis file partition its objects. */
final class ShardValidator {
  private ShardValidator() {}

  static void validateShards(Genesis genesis) throws InvalidMessageException {
    if (genesis.getShardsCount() == 0) {
      return;
    }
    if (!ProtocolFeature.SHARDS.isEnabled(genesis.getFormatVersion())) {
      throw new InvalidMessageException(
          "format_version %d has no shards", genesis.getFormatVersion());
    }
    BitSet listedObjects = new BitSet();
    for (int shard = 0; shard < genesis.getShardsCount(); shard++) {
      BitSet objects = validateShard(genesis, shard).toBits();
      if (listedObjects.intersects(objects)) {
        throw new InvalidMessageException("shard %d has an object of an earlier shard", shard);
      }
      listedObjects.or(objects);
    }
    if (listedObjects.cardinality() < genesis.getObjectsCount()) {
      throw new InvalidMessageException("object %d is in no shard", listedObjects.nextClearBit(0));
    }
  }

  private static ObjectSet validateShard(Genesis genesis, int shard)
      throws InvalidMessageException {
    ShardSpec spec = genesis.getShards(shard);
    ObjectSet objects = ObjectSet.decodeRanges(shard, spec.getObjectRangesList());
    if (spec.getObjectRangesCount() == 0
        || objects.isEmpty()
        || objects.toBits().length() > genesis.getObjectsCount()) {
      throw new InvalidMessageException(
          "object_ranges of shard %d must be pairs of ascending indexes from 0 to %d",
          shard, genesis.getObjectsCount());
    }
    ObjectSpec first = genesis.getObjects(objects.getFirstObject());
    boolean hasData = false;
    for (int object : objects.streamObjects().toArray()) {
      ObjectSpec other = genesis.getObjects(object);
      hasData |= !other.getInitialStateRoot().isEmpty();
      if (other.getReplicaCount() != first.getReplicaCount()
          || !other.getPinnedDomainsList().equals(first.getPinnedDomainsList())) {
        throw new InvalidMessageException(
            "objects %d and %d share shard %d, but differ in replica_count or pinned_domains",
            objects.getFirstObject(), object, shard);
      }
    }
    int rootBytes = spec.getInitialStateRoot().size();
    if (rootBytes != Digests.DIGEST_BYTES && (hasData || rootBytes != 0)) {
      throw new InvalidMessageException(
          "initial_state_root of shard %d has %d bytes, expected %d",
          shard, rootBytes, Digests.DIGEST_BYTES);
    }
    return objects;
  }
}
