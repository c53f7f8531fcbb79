package io.cordon.operations.change;

import io.cordon.client.CordonClient;
import io.cordon.manager.status.ClusterActivity.ObjectLoad;
import io.cordon.operations.status.ActivityFetcher;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ShardMap;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SplitShard;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the {@code first_moved_object} of the actions that halve a shard. */
record SplitPoints(CordonClient client, Consumer<String> progress) {
  private static final long REPORT_TIMEOUT_MS = 3_000;

  OperatorChange addToChange(OperatorChange change, ShardMap shards) {
    if (change.getActionsList().stream().noneMatch(SplitPoints::lacksSplitPoint)) {
      return change;
    }
    Map<Integer, Double> ratesByObject = fetchRates();
    OperatorChange.Builder result = change.toBuilder();
    for (int index = 0; index < change.getActionsCount(); index++) {
      if (lacksSplitPoint(change.getActions(index))) {
        SplitShard.Builder split = result.getActionsBuilder(index).getSplitShardBuilder();
        ObjectSet objects = getSplittableObjects(shards, split.getShard());
        split.setFirstMovedObject(selectFirstMovedObject(objects, ratesByObject));
        ObjectSet moved = objects.subtract(ObjectSet.ofRange(0, split.getFirstMovedObject()));
        progress.accept(
            "Shard %d keeps %s; a new shard gets %s."
                .formatted(
                    split.getShard(),
                    describeLoad(objects.subtract(moved), ratesByObject),
                    describeLoad(moved, ratesByObject)));
      }
    }
    return result.build();
  }

  /** Balances the request rates of the two parts, and among equal choices their object counts. */
  static int selectFirstMovedObject(ObjectSet shard, Map<Integer, Double> ratesByObject) {
    int[] objects = shard.streamObjects().toArray();
    double[] rateSums =
        shard.streamObjects().mapToDouble(o -> ratesByObject.getOrDefault(o, 0.0)).toArray();
    Arrays.parallelPrefix(rateSums, Double::sum);
    double totalRate = rateSums[objects.length - 1];
    Comparator<Integer> byImbalance =
        Comparator.<Integer>comparingDouble(index -> Math.abs(2 * rateSums[index - 1] - totalRate))
            .thenComparingInt(index -> Math.abs(2 * index - objects.length));
    return objects[IntStream.range(1, objects.length).boxed().min(byImbalance).orElseThrow()];
  }

  /** Object 0 is the first of its shard, so it is never a valid {@code first_moved_object}. */
  private static boolean lacksSplitPoint(OperatorAction action) {
    return action.getSplitShard().hasShard() && action.getSplitShard().getFirstMovedObject() == 0;
  }

  private static ObjectSet getSplittableObjects(ShardMap shards, int shard) {
    if (shard >= shards.getShardCount()) {
      throw new IllegalArgumentException(
          "split_shard: shard is %d, expected 0 to %d"
              .formatted(shard, shards.getShardCount() - 1));
    }
    ObjectSet objects = shards.getObjects(shard);
    if (objects.getObjectCount() == 1) {
      throw new IllegalArgumentException(
          "split_shard: shard %d has only object %s, and an object cannot be split"
              .formatted(shard, objects));
    }
    return objects;
  }

  /** Uncorroborated rates are ignored, so that f domains cannot raise a rate. */
  private Map<Integer, Double> fetchRates() {
    try (ActivityFetcher fetcher = new ActivityFetcher(client, REPORT_TIMEOUT_MS)) {
      return fetcher.fetchActivity().objects().stream()
          .filter(ObjectLoad::corroborated)
          .collect(Collectors.toMap(ObjectLoad::object, ObjectLoad::requestsPerSecond));
    } catch (IOException e) {
      progress.accept("The load is unknown, so shards are halved by count: " + e.getMessage());
      return Map.of();
    }
  }

  private static String describeLoad(ObjectSet objects, Map<Integer, Double> ratesByObject) {
    double rate =
        objects
            .streamObjects()
            .mapToDouble(object -> ratesByObject.getOrDefault(object, 0.0))
            .sum();
    return "objects " + objects + (rate == 0 ? "" : " with %.1f requests/s".formatted(rate));
  }
}
