package io.cordon.simulator;

import io.cordon.adversary.Behaviors;
import io.cordon.simulator.faults.RandomChoices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws the shards, sites and splits of a scenario. Only the seeds from {@link #FIRST_SEED} on get
 * them, so the others keep their schedules.
 */
final class ShardScenarios {
  static final long FIRST_SEED = 100_001;

  private static final int MAX_SHARD_COUNT = 3;
  private static final int MAX_OBJECT_COUNT = 12;

  /**
   * @param shardCount 0 if the genesis lists no shards, as in an upgraded cluster
   * @param replicaCounts the group size of each object
   * @param siteCount 0 if the domains have no site
   */
  record Layout(
      int shardCount, List<Integer> replicaCounts, int maxShardObjectCount, int siteCount) {}

  private ShardScenarios() {}

  /** The shards take their group sizes from the first elements of {@code groupSizes}. */
  static Layout drawLayout(RandomGenerator random, int[] groupSizes, int domainCount) {
    int siteCount = random.nextBoolean() ? 0 : random.nextInt(2, Math.min(domainCount, 5) + 1);
    if (random.nextInt(12) == 0) {
      return new Layout(0, Arrays.stream(groupSizes).boxed().toList(), 1, siteCount);
    }
    int shardCount = Math.min(groupSizes.length, random.nextInt(1, MAX_SHARD_COUNT + 1));
    int objectCount = random.nextInt(shardCount + 1, MAX_OBJECT_COUNT + 1);
    List<Integer> replicaCounts = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      while (replicaCounts.size() < (shard + 1) * objectCount / shardCount) {
        replicaCounts.add(groupSizes[shard]);
      }
    }
    return new Layout(shardCount, replicaCounts, Math.ceilDiv(objectCount, shardCount), siteCount);
  }

  /** A third of the seeds with shards draw from the attacks on them, and from three others. */
  static List<String> selectBehaviors(long seed, List<String> generalBehaviors) {
    return seed < FIRST_SEED || seed % 3 != 2
        ? generalBehaviors
        : Stream.concat(
                Behaviors.SHARD_NAMES.stream(),
                RandomChoices.drawSubset(new SplittableRandom(seed), generalBehaviors, 3).stream())
            .toList();
  }

  /** Returns 0 for a scenario without splits. A cluster that lists no shards must refuse them. */
  static long drawMeanSplitGapMs(Scenario scenario) {
    return scenario.seed() < FIRST_SEED
        ? 0
        : RandomChoices.drawElement(
            new SplittableRandom(-scenario.seed()), List.of(1_000L, 3_000L, 3_000L, 6_000L));
  }
}
