package io.cordon.setup;

import io.cordon.cluster.state.Placement;
import io.cordon.protocol.Copies;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ObjectSpec;
import io.cordon.protocol.proto.Parameters;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Assigns the objects of a new cluster to shards. */
final class ShardLayout {
  private static final int COPIES_PER_HOST = 2;
  private static final int MIN_DEFAULT_SHARD_COUNT = 8;

  /** A class is the objects with one group size and the same pins, in ascending order. */
  private final List<List<Integer>> objectClasses;

  private final List<ObjectSpec> objects;

  ShardLayout(List<ObjectSpec> objects) {
    this.objects = objects;
    Map<ObjectSpec, List<Integer>> classes = new LinkedHashMap<>();
    for (int object = 0; object < objects.size(); object++) {
      ObjectSpec key = objects.get(object).toBuilder().clearInitialStateRoot().build();
      classes.computeIfAbsent(key, _ -> new ArrayList<>()).add(object);
    }
    objectClasses = List.copyOf(classes.values());
  }

  /**
   * Without learners each object is its own shard, because every replacement of a member then waits
   * for the transfer of a whole shard.
   */
  int getDefaultShardCount(Roster roster, Parameters parameters) {
    int replicaCount = objects.stream().mapToInt(ObjectSpec::getReplicaCount).max().orElseThrow();
    int copyCount = Copies.getCopyCount(parameters, roster, replicaCount);
    if (copyCount == replicaCount) {
      return objects.size();
    }
    int hostCount =
        (int)
            IntStream.range(0, roster.getHostCount())
                .filter(host -> !Placement.isDedicatedStandby(roster, host))
                .count();
    return Math.clamp(
        computeTargetShardCount(hostCount, copyCount), objectClasses.size(), objects.size());
  }

  /** {@code hostCount} counts the hosts that can hold replicas. */
  static int computeTargetShardCount(int hostCount, int copyCount) {
    return Math.max(
        Math.ceilDiv(COPIES_PER_HOST * hostCount, copyCount),
        Math.min(hostCount, MIN_DEFAULT_SHARD_COUNT));
  }

  /**
   * Cuts each class into runs of nearly equal length, and orders the runs by their first objects.
   *
   * @throws IllegalArgumentException if {@code shardCount} is below the number of classes or above
   *     the number of objects
   */
  List<ObjectSet> listShards(int shardCount) {
    if (shardCount < objectClasses.size() || shardCount > objects.size()) {
      throw new IllegalArgumentException(
          "shards is %d, expected %d to %d: at least one for each group size, and at most one for each object"
              .formatted(shardCount, objectClasses.size(), objects.size()));
    }
    int[] runCounts = countRunsByClass(shardCount);
    List<ObjectSet> shards = new ArrayList<>();
    for (int index = 0; index < runCounts.length; index++) {
      List<Integer> members = objectClasses.get(index);
      for (int run = 0; run < runCounts[index]; run++) {
        BitSet shard = new BitSet();
        members
            .subList(
                run * members.size() / runCounts[index],
                (run + 1) * members.size() / runCounts[index])
            .forEach(shard::set);
        shards.add(ObjectSet.ofBits(shard));
      }
    }
    shards.sort(Comparator.comparingInt(ObjectSet::getFirstObject));
    return shards;
  }

  /** Gives each further shard to the class whose shards are largest. */
  private int[] countRunsByClass(int shardCount) {
    int[] runCounts = IntStream.range(0, objectClasses.size()).map(_ -> 1).toArray();
    Comparator<Integer> byRunLength =
        Comparator.comparingDouble(
            index -> (double) objectClasses.get(index).size() / runCounts[index]);
    for (int count = runCounts.length; count < shardCount; count++) {
      runCounts[IntStream.range(0, runCounts.length).boxed().max(byRunLength).orElseThrow()]++;
    }
    return runCounts;
  }
}
