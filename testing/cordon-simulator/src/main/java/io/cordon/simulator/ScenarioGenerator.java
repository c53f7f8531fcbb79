package io.cordon.simulator;

import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Parameters;
import io.cordon.simulator.faults.FaultBudget;
import io.cordon.simulator.faults.FaultKind;
import io.cordon.simulator.faults.RandomChoices;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws a scenario from a seed. The cost of a round grows with the square of the number of domains,
 * so large clusters are rare and have slow rounds. Each scenario enables a random subset of the
 * fault kinds, because with all of them enabled every run would be dominated by the same stalls.
 */
public final class ScenarioGenerator {
  /** These seeds have rounds as short as a new cluster's, so a run takes ten times as long. */
  private static final long FIRST_SHORT_ROUND_SEED = 900_001;

  private static final long LAST_SHORT_ROUND_SEED = 1_000_000;

  private static final int CLIENT_COUNT = 3;

  private ScenarioGenerator() {}

  /**
   * Returns the scenario of {@code seed}, whose compromised hosts use some of {@code behaviors}.
   */
  public static Scenario generateScenario(long seed, List<String> behaviors) {
    return generateScenario(seed, behaviors, TestCluster.newBuilder());
  }

  static Scenario generateScenario(long seed, List<String> behaviors, TestCluster.Builder builder) {
    RandomGenerator random = new SplittableRandom(seed).split();
    int[] hostCounts = drawHostCounts(random);
    int[] replicaCounts = drawReplicaCounts(random, hostCounts.length);
    int maxShardObjectCount = 1;
    if (seed >= ShardScenarios.FIRST_SEED) {
      ShardScenarios.Layout layout =
          ShardScenarios.drawLayout(random, replicaCounts, hostCounts.length);
      builder.setShardCount(layout.shardCount()).setSiteCount(layout.siteCount());
      replicaCounts = layout.replicaCounts().stream().mapToInt(Integer::intValue).toArray();
      maxShardObjectCount = layout.maxShardObjectCount();
    }
    int minHostCount = Arrays.stream(hostCounts).min().orElseThrow();
    int tightCapacity = Math.ceilDiv(replicaCounts.length, minHostCount) + maxShardObjectCount - 1;
    TestCluster cluster =
        builder
            .setHostCounts(hostCounts)
            .setReplicaCounts(replicaCounts)
            .setCapacity(random.nextInt(3) == 0 ? tightCapacity : 2 * replicaCounts.length)
            .setClientCount(CLIENT_COUNT)
            .setPlacementSeed(seed)
            .setServiceRevision(PrescriptionService.REVISION)
            .setParameters(drawParameters(random, hostCounts.length, seed))
            .customizeGenesis(
                genesis -> {
                  if (random.nextInt(8) == 0) {
                    PreloadedState.preloadFirstObject(genesis, PreloadedState.getRoot());
                  }
                })
            .build();
    boolean faultFree = random.nextInt(40) == 0;
    List<FaultKind> faultKinds =
        RandomChoices.drawSubset(
            random, FaultKind.BASIC_KINDS, faultFree ? 0 : random.nextInt(1, 7));
    int compromisedCount =
        faultFree || behaviors.isEmpty() || random.nextInt(4) != 0
            ? 0
            : random.nextInt(1, FaultBudget.computeDomainLimit(cluster.getGenesis()) + 1);
    return new Scenario(
        seed,
        cluster,
        RandomChoices.drawElement(random, List.of(2, 5, 5, 10, 10, 30)),
        faultKinds,
        random.nextLong(5_000, 40_000),
        RandomChoices.drawElement(random, List.of(400L, 1_000L, 2_000L, 4_000L)),
        RandomChoices.drawSubset(random, cluster.getRoster().getActiveDomains(), compromisedCount),
        RandomChoices.drawSubset(
            random, behaviors, compromisedCount == 0 ? 0 : random.nextInt(1, 3)),
        !faultFree && random.nextInt(3) == 0);
  }

  private static int[] drawHostCounts(RandomGenerator random) {
    int permille = random.nextInt(1000);
    int domainCount = permille < 640 ? 4 : permille < 910 ? 7 : permille < 996 ? 10 : 40;
    List<Integer> choices =
        switch (random.nextInt(domainCount == 40 ? 2 : 5)) {
          case 0 -> List.of(1);
          case 1 -> List.of(1, 1, 1, 1, 1, 3);
          case 2 -> List.of(3);
          case 3 -> List.of(1, 2, 3, 4);
          default -> domainCount == 4 ? List.of(3, 4, 5, 6) : List.of(1, 1, 3);
        };
    return IntStream.range(0, domainCount)
        .map(domain -> RandomChoices.drawElement(random, choices))
        .toArray();
  }

  private static int[] drawReplicaCounts(RandomGenerator random, int domainCount) {
    List<Integer> choices =
        switch (domainCount) {
          case 4 -> List.of(3, 4, 4);
          case 7 -> List.of(4, 5, 5, 6, 7);
          default -> random.nextBoolean() ? List.of(5, 6, 7) : List.of(4, 5, 6, 7, 10);
        };
    return IntStream.range(
            0, random.nextInt(20) == 0 ? random.nextInt(5, 13) : random.nextInt(1, 5))
        .map(object -> RandomChoices.drawElement(random, choices))
        .toArray();
  }

  private static Parameters drawParameters(RandomGenerator random, int domainCount, long seed) {
    if (domainCount == 4 && random.nextInt(20) == 0) {
      return Limits.DEFAULT_PARAMETERS;
    }
    int roundIntervalMs = domainCount == 4 ? random.nextInt(30, 120) : random.nextInt(80, 150);
    return Limits.DEFAULT_PARAMETERS.toBuilder()
        .setRoundIntervalMs(
            seed < FIRST_SHORT_ROUND_SEED || seed > LAST_SHORT_ROUND_SEED
                ? roundIntervalMs
                : Limits.getDefaultRoundIntervalMs(domainCount))
        .setIdleRoundIntervalMs(random.nextInt(roundIntervalMs, 201))
        .setGracePeriodMs(random.nextInt(5_000, 8_000))
        .setPurgatoryMs(random.nextInt(1_000, 4_000))
        .setCheckpointIntervalMs(RandomChoices.drawElement(random, List.of(500, 1_000, 1_000)))
        // It is derived, not drawn, so that each seed keeps its cluster and its faults.
        // A count of 0 selects the default learners, and 1 none.
        .setCopyCount(1 - roundIntervalMs % 2)
        .build();
  }
}
