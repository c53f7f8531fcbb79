package io.cordon.client.audit;

import com.google.errorprone.annotations.FormatMethod;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ShardSplit;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Follows the objects of each shard through a management history. After every commit the shards
 * must partition the objects, and only a recorded split may move objects, from parent to child.
 */
final class ShardAuditor {
  private static final String PROMISE = "shards";

  private final Consumer<Finding> findings;
  private final int objectCount;
  private final boolean hasObjectDirectories;
  private final Map<Integer, ObjectSet> objectsByShard = new TreeMap<>();

  /** The splits of the current commit. */
  private final List<ShardSplit> splits = new ArrayList<>();

  /** The shards whose objects the current commit has changed, with their objects before it. */
  private final Map<Integer, BitSet> earlierObjectsByShard = new TreeMap<>();

  private int shardCount;

  ShardAuditor(Genesis genesis, Consumer<Finding> findings) {
    this.findings = findings;
    objectCount = genesis.getObjectsCount();
    hasObjectDirectories = genesis.getShardsCount() > 0;
    InitialShard.listShards(genesis)
        .forEach(shard -> objectsByShard.put(shard.shard(), shard.getObjects()));
    shardCount = objectsByShard.size();
  }

  void applySplit(ShardSplit split) {
    if (split.getChild() != shardCount
        || split.getParent() < 0
        || split.getParent() >= shardCount) {
      addFinding(
          "shard %d was split from shard %d, expected child %d and a lower parent",
          split.getChild(), split.getParent(), shardCount);
    }
    shardCount++;
    splits.add(split);
  }

  /** Returns whether {@code view} is the first of a shard that the genesis file does not have. */
  boolean applyView(View view) {
    ObjectSet objects = Views.getObjects(view);
    ObjectSet earlier = objectsByShard.put(view.getShard(), objects);
    if (!objects.equals(earlier)) {
      earlierObjectsByShard.putIfAbsent(
          view.getShard(), earlier == null ? new BitSet() : earlier.toBits());
    }
    if (earlier == null && view.getMembersCount() > 0) {
      addFinding(
          "shard %d starts with %d members, expected none",
          view.getShard(), view.getMembersCount());
    }
    return earlier == null;
  }

  void finishCommit(long commitIndex) {
    if (splits.isEmpty() && earlierObjectsByShard.isEmpty()) {
      return;
    }
    // Undoing the splits must give each shard its earlier objects.
    Map<Integer, BitSet> mergedByShard = new TreeMap<>();
    objectsByShard.forEach((shard, objects) -> mergedByShard.put(shard, objects.toBits()));
    for (ShardSplit split : splits.reversed()) {
      BitSet childObjects = mergedByShard.put(split.getChild(), new BitSet());
      if (childObjects == null) {
        addFinding("commit %d has no view of the new shard %d", commitIndex, split.getChild());
      } else {
        mergedByShard.computeIfAbsent(split.getParent(), _ -> new BitSet()).or(childObjects);
      }
    }
    mergedByShard.forEach(
        (shard, merged) -> {
          if (!merged.equals(
              earlierObjectsByShard.getOrDefault(shard, getObjects(shard).toBits()))) {
            addFinding(
                "commit %d gave shard %d the objects %s without a matching split",
                commitIndex, shard, getObjects(shard));
          }
        });
    checkPartition(commitIndex);
    splits.clear();
    earlierObjectsByShard.clear();
  }

  private void checkPartition(long commitIndex) {
    BitSet assignedObjects = new BitSet();
    boolean disjoint = true;
    for (ObjectSet objects : objectsByShard.values()) {
      disjoint &= !objects.isEmpty() && !assignedObjects.intersects(objects.toBits());
      assignedObjects.or(objects.toBits());
    }
    if (!disjoint || !assignedObjects.equals(ObjectSet.ofRange(0, objectCount).toBits())) {
      addFinding(
          "after commit %d, object_ranges do not partition the %d objects",
          commitIndex, objectCount);
    }
  }

  /** Returns the capacity that a copy of the shard takes, which is at least 1. */
  int countObjects(int shard) {
    return Math.max(1, getObjects(shard).getObjectCount());
  }

  /** Returns a finding that names the shard's first object and, in its detail, all of them. */
  Finding createFinding(String promise, int shard, String detail, List<String> unreadyDomains) {
    ObjectSet objects = getObjects(shard);
    return new Finding(
        promise,
        objects.isEmpty() ? null : objects.getFirstObject(),
        hasObjectDirectories
            ? "%s (shard %d, objects %s)".formatted(detail, shard, objects)
            : detail,
        unreadyDomains);
  }

  private ObjectSet getObjects(int shard) {
    return objectsByShard.getOrDefault(shard, ObjectSet.ofRange(0, 0));
  }

  @FormatMethod
  private void addFinding(String format, Object... arguments) {
    findings.accept(new Finding(PROMISE, null, format.formatted(arguments)));
  }
}
