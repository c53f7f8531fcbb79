package io.cordon.simulator.checks;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Genesis;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The objects of each shard at each height, from the genesis and the recorded splits. It does not
 * use the production {@code ShardMap}, whose mistakes the checkers must detect.
 */
public final class ShardLineage {
  /** {@code parent} is -1 for a shard of the genesis, whose {@code startHeight} is 0. */
  private record Shard(int parent, long startHeight, NavigableMap<Long, BitSet> objectsByHeight) {}

  private final List<Shard> shards = new ArrayList<>();
  private final int[] ownersByObject;

  ShardLineage(ClusterIdentity cluster) {
    Genesis genesis = cluster.getGenesis();
    ownersByObject = new int[cluster.getObjectCount()];
    if (genesis.getShardsCount() == 0) {
      IntStream.range(0, ownersByObject.length)
          .forEach(object -> addShard(-1, 0, decodeObjects(object, List.of())));
    }
    genesis
        .getShardsList()
        .forEach(spec -> addShard(-1, 0, decodeObjects(shards.size(), spec.getObjectRangesList())));
  }

  static BitSet decodeObjects(int shard, List<Integer> objectRanges) {
    BitSet objects = new BitSet();
    objects.set(shard, objectRanges.isEmpty());
    for (int index = 0; index < objectRanges.size(); index += 2) {
      objects.set(objectRanges.get(index), objectRanges.get(index + 1));
    }
    return objects;
  }

  /** Moves {@code objects} to a new shard, for the heights above {@code height}. */
  void splitShard(int parent, long height, BitSet objects) {
    BitSet remainder = getObjects(parent);
    remainder.andNot(objects);
    shards.get(parent).objectsByHeight.put(height + 1, remainder);
    addShard(parent, height, objects);
  }

  public int getShardCount() {
    return shards.size();
  }

  public int getOwner(int object) {
    return ownersByObject[object];
  }

  public BitSet getObjects(int shard) {
    return getObjectsAt(shard, Long.MAX_VALUE);
  }

  /** Returns the objects that the entry at {@code height} in the history of {@code shard} binds. */
  BitSet getObjectsAt(int shard, long height) {
    Shard orderingShard = shards.get(findOrderingShard(shard, height));
    return (BitSet) orderingShard.objectsByHeight.floorEntry(height).getValue().clone();
  }

  /** Returns the height above which {@code shard} orders its own entries. */
  public long getStartHeight(int shard) {
    return shards.get(shard).startHeight;
  }

  /** Returns {@code shard} or the ancestor from which it has inherited {@code height}. */
  int findOrderingShard(int shard, long height) {
    Shard entry = shards.get(shard);
    return entry.parent >= 0 && height <= entry.startHeight
        ? findOrderingShard(entry.parent, height)
        : shard;
  }

  /** Returns the shard of the genesis from which {@code shard} descends. */
  public int getInitialAncestor(int shard) {
    return findOrderingShard(shard, 0);
  }

  /** Returns whether both shards have the same entries up to {@code height}. */
  boolean haveSameHistory(int firstShard, int secondShard, long height) {
    return findOrderingShard(firstShard, height) == findOrderingShard(secondShard, height);
  }

  private void addShard(int parent, long startHeight, BitSet objects) {
    objects.stream().forEach(object -> ownersByObject[object] = shards.size());
    NavigableMap<Long, BitSet> objectsByHeight = new TreeMap<>();
    objectsByHeight.put(startHeight, objects);
    shards.add(new Shard(parent, startHeight, objectsByHeight));
  }
}
