package io.cordon.cluster.operator;

import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.SplitRequest;
import io.cordon.protocol.proto.SplitShard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The group sizes and the splits that one operator change asks for. */
final class ShardPlan {
  /** Bounds the cluster state, and the work of a sweep. */
  private static final int MAX_SPLIT_REQUESTS = 256;

  /** By shard, the sizes that take effect at once. */
  final TreeMap<Integer, Integer> replicaCounts = new TreeMap<>();

  /** The requests that follow the pending ones. */
  final List<SplitRequest> splitRequests = new ArrayList<>();

  private final TreeMap<Integer, Integer> replicaCountsByObject = new TreeMap<>();
  private final ChangeContext context;

  ShardPlan(ChangeContext context) {
    this.context = context;
  }

  void setReplicaCount(int object, int replicaCount) throws InvalidMessageException {
    context.getShardOf(object);
    replicaCountsByObject.put(object, replicaCount);
  }

  void splitShard(SplitShard action) throws InvalidMessageException {
    ObjectSet movedObjects =
        switch (action.getTargetCase()) {
          case OBJECT -> selectObject(action.getObject());
          case SHARD -> selectLastObjects(action.getShard(), action.getFirstMovedObject());
          case TARGET_NOT_SET ->
              throw new InvalidMessageException("split_shard needs an object or a shard");
        };
    addRequest(movedObjects, /* replicaCount= */ 0);
  }

  /** Follows the last action. A size for only some objects of a shard becomes a split request. */
  void resolveReplicaCounts() throws InvalidMessageException {
    Map<Integer, BitSet> objectsByCount = new TreeMap<>();
    replicaCountsByObject.forEach(
        (object, count) -> objectsByCount.computeIfAbsent(count, _ -> new BitSet()).set(object));
    BitSet requestedObjects = new BitSet();
    streamRequestedSets().forEach(objects -> requestedObjects.or(objects.toBits()));
    for (Map.Entry<Integer, BitSet> entry : objectsByCount.entrySet()) {
      ObjectSet objects = ObjectSet.ofBits(entry.getValue());
      for (ShardStatus status : context.shards()) {
        ObjectSet shardObjects = Views.getObjects(status.view());
        ObjectSet namedObjects = shardObjects.intersect(objects);
        // A shard with a pending request keeps the order of the changes.
        boolean isPending = requestedObjects.intersects(shardObjects.toBits());
        if (!isPending && namedObjects.equals(shardObjects)) {
          replicaCounts.put(status.view().getShard(), entry.getKey());
          objects = objects.subtract(namedObjects);
        } else if (!isPending && entry.getKey() == status.targetCount() && isOnlyCount(status)) {
          objects = objects.subtract(namedObjects);
        }
      }
      if (!objects.isEmpty()) {
        addRequest(objects, entry.getKey());
      }
    }
    validateLimits();
  }

  /**
   * Returns the sizes that the objects of a shard will have, and with each its first object,
   * preferably one that the change names.
   */
  Map<Integer, Integer> listPlannedCounts(ShardStatus status) {
    Map<Integer, Integer> firstObjectsByCount = new TreeMap<>();
    Views.getObjects(status.view())
        .streamObjects()
        .boxed()
        .sorted(Comparator.comparing(object -> !setsReplicaCountOf(object)))
        .forEach(
            object ->
                firstObjectsByCount.putIfAbsent(
                    replicaCountsByObject.getOrDefault(object, status.targetCount()), object));
    return firstObjectsByCount;
  }

  boolean setsReplicaCountOf(int object) {
    return replicaCountsByObject.containsKey(object);
  }

  private boolean isOnlyCount(ShardStatus status) {
    return listPlannedCounts(status).size() == 1;
  }

  private ObjectSet selectObject(int object) throws InvalidMessageException {
    if (Views.getObjects(context.getShardOf(object).view()).getObjectCount() == 1) {
      throw new InvalidMessageException("object %d already has a shard of its own", object);
    }
    return ObjectSet.ofObject(object);
  }

  private ObjectSet selectLastObjects(int shard, int firstObject) throws InvalidMessageException {
    if (shard < 0 || shard >= context.shards().size()) {
      throw new InvalidMessageException("shard %d does not exist", shard);
    }
    ObjectSet objects = Views.getObjects(context.shards().get(shard).view());
    if (!objects.contains(firstObject) || firstObject == objects.getFirstObject()) {
      throw new InvalidMessageException(
          "first_moved_object is %d, expected an object of shard %d after its first; it has %s",
          firstObject, shard, objects);
    }
    return objects.subtract(ObjectSet.ofRange(0, firstObject));
  }

  private void addRequest(ObjectSet objects, int replicaCount) {
    splitRequests.add(
        SplitRequest.newBuilder()
            .addAllObjectRanges(objects.encodeRanges())
            .setReplicaCount(replicaCount)
            .build());
  }

  private Stream<ObjectSet> streamRequestedSets() {
    return Stream.concat(
            context.globalState().getSplitRequestsList().stream(), splitRequests.stream())
        .map(request -> ObjectSet.decodeRanges(request.getObjectRangesList()));
  }

  private void validateLimits() throws InvalidMessageException {
    if (splitRequests.isEmpty()) {
      return;
    }
    int requestCount = context.globalState().getSplitRequestsCount() + splitRequests.size();
    if (requestCount > MAX_SPLIT_REQUESTS) {
      throw new InvalidMessageException(
          "%d splits would be pending, limit %d", requestCount, MAX_SPLIT_REQUESTS);
    }
    List<ObjectSet> shards =
        context.shards().stream().map(status -> Views.getObjects(status.view())).toList();
    for (ObjectSet moved : streamRequestedSets().toList()) {
      shards =
          shards.stream()
              .flatMap(objects -> Stream.of(objects.intersect(moved), objects.subtract(moved)))
              .filter(objects -> !objects.isEmpty())
              .toList();
    }
    if (shards.size() > context.maxShardCount()) {
      throw new InvalidMessageException(
          "the cluster would have %d shards, limit %d; 'cordon restore cluster --shards' creates one with more",
          shards.size(), context.maxShardCount());
    }
  }
}
