package io.cordon.simulator;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quorums;
import io.cordon.simulator.faults.FaultKind;
import io.cordon.simulator.faults.RandomChoices;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One run of one behavior by f compromised domains, which the seed selects.
 *
 * @param hostileMemberCounts one object each, with that many compromised members at the start
 * @param withFaults whether correct hosts also crash, pause and lose messages
 */
public record Attack(
    String behavior,
    int domainCount,
    int hostsPerDomain,
    int groupSize,
    List<Integer> hostileMemberCounts,
    boolean withFaults,
    long seed) {
  private static final int REQUESTS_PER_SECOND_PER_OBJECT = 10;
  private static final long DURATION_MS = 22_000;
  private static final long MEAN_FAULT_GAP_MS = 3_000;
  private static final int ROUND_INTERVAL_MS = 50;
  private static final List<FaultKind> FAULT_KINDS =
      List.of(
          FaultKind.CRASH,
          FaultKind.CRASH_AFTER_SEND,
          FaultKind.PAUSE,
          FaultKind.PARTITION,
          FaultKind.LOSSY_NETWORK,
          FaultKind.SLOW_HOST,
          FaultKind.EMPTY_DISK);

  public Attack {
    int maxFaulty = Quorums.getMaxFaulty(domainCount);
    for (int count : hostileMemberCounts) {
      if (count < 0
          || count > Math.min(maxFaulty, groupSize)
          || groupSize - count > domainCount - maxFaulty) {
        throw new IllegalArgumentException(
            "%d domains, %d of them compromised, cannot form a group of %d with %d hostile members"
                .formatted(domainCount, maxFaulty, groupSize, count));
      }
    }
  }

  Scenario createScenario() {
    RandomGenerator random = new SplittableRandom(seed).split();
    List<Integer> domains = IntStream.range(0, domainCount).boxed().toList();
    List<Integer> hostile =
        RandomChoices.drawSubset(random, domains, Quorums.getMaxFaulty(domainCount));
    List<Integer> correct = domains.stream().filter(domain -> !hostile.contains(domain)).toList();
    int objectCount = hostileMemberCounts.size();
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(domainCount, hostsPerDomain)
            .setObjects(objectCount, groupSize)
            .setCapacity(2 * objectCount)
            .setPlacementSeed(seed)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder()
                    .setRoundIntervalMs(ROUND_INTERVAL_MS)
                    .setIdleRoundIntervalMs(ROUND_INTERVAL_MS)
                    .setSpareCount(seed % 2 == 0 ? 1 : 0)
                    .build())
            .customizeGenesis(
                genesis -> {
                  for (int object = 0; object < objectCount; object++) {
                    int hostileCount = hostileMemberCounts.get(object);
                    genesis
                        .getObjectsBuilder(object)
                        .addAllPinnedDomains(
                            RandomChoices.drawSubset(random, hostile, hostileCount))
                        .addAllPinnedDomains(
                            RandomChoices.drawSubset(random, correct, groupSize - hostileCount));
                  }
                })
            .build();
    return new Scenario(
        seed,
        cluster,
        REQUESTS_PER_SECOND_PER_OBJECT * objectCount,
        withFaults ? FAULT_KINDS : List.of(),
        DURATION_MS,
        MEAN_FAULT_GAP_MS,
        hostile,
        List.of(behavior),
        /* outage= */ false);
  }
}
