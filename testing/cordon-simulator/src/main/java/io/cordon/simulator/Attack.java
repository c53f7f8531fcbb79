package io.cordon.simulator;

import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quorums;
import io.cordon.simulator.faults.FaultKind;
import io.cordon.simulator.faults.RandomChoices;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One run of one behavior by f compromised domains, which the seed selects.
 *
 * @param hostileMemberCounts one object each, with that many compromised members at the start
 * @param withFaults whether correct hosts also crash, pause and lose messages
 * @param copyCount the parameter {@code copy_count}
 */
public record Attack(
    String behavior,
    int domainCount,
    int hostsPerDomain,
    int groupSize,
    List<Integer> hostileMemberCounts,
    boolean withFaults,
    long seed,
    Conditions conditions,
    int copyCount) {
  /** The {@code copyCount} that selects the default learners. */
  static final int DEFAULT_LEARNERS = 0;

  /** A {@code copyCount} of at most the group size leaves only the members. */
  static final int NO_LEARNERS = 1;

  /** The behavior of a control run, in which no domain is compromised. */
  static final String NO_BEHAVIOR = "none";

  /** A fault of correct hosts that must cause no sanction. */
  public enum Interruption {
    NONE,
    /** A pause of 2 s. */
    PAUSE,
    /** The same for the first two hosts of one domain instead, which are its standbys. */
    PAUSE_STANDBYS,
    /** One such pause, in a domain whose processors are 2.5 times slower than the others. */
    PAUSE_SLOW_STANDBYS,
    /** A crash and an immediate restart. */
    RESTART
  }

  /**
   * The load and the machines.
   *
   * @param cpuSlowdown the factor on the CPU cost of correct hosts' events; 0 makes them free
   * @param interruption what happens to 5% of the correct hosts every 5 s
   */
  public record Conditions(
      int requestsPerSecondPerObject,
      long durationMs,
      int cpuSlowdown,
      long floodIntervalMs,
      Interruption interruption) {
    static final Conditions DEFAULT =
        new Conditions(10, 22_000, 0, Simulation.DEFAULT_FLOOD_INTERVAL_MS, Interruption.NONE);
  }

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

  public Attack(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      List<Integer> hostileMemberCounts,
      boolean withFaults,
      long seed) {
    this(
        behavior,
        domainCount,
        hostsPerDomain,
        groupSize,
        hostileMemberCounts,
        withFaults,
        seed,
        Conditions.DEFAULT);
  }

  /** Gives even seeds the default learners, and odd seeds none. */
  public Attack(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      List<Integer> hostileMemberCounts,
      boolean withFaults,
      long seed,
      Conditions conditions) {
    this(
        behavior,
        domainCount,
        hostsPerDomain,
        groupSize,
        hostileMemberCounts,
        withFaults,
        seed,
        conditions,
        seed % 2 == 0 ? DEFAULT_LEARNERS : NO_LEARNERS);
  }

  Attack withCopyCount(int newCopyCount) {
    return new Attack(
        behavior,
        domainCount,
        hostsPerDomain,
        groupSize,
        hostileMemberCounts,
        withFaults,
        seed,
        conditions,
        newCopyCount);
  }

  /** Splits a combination of behaviors, such as {@code feign-gap+large-batches}. */
  static List<String> listBehaviorNames(String combination) {
    return List.of(combination.split("\\+", -1));
  }

  Scenario createScenario() {
    return createScenario(/* objectsPerShard= */ 1);
  }

  /** With more than one object for each, the groups are shards that the genesis lists. */
  Scenario createScenario(int objectsPerShard) {
    return createScenario(objectsPerShard, /* hostileLearnersFirst= */ false);
  }

  /** With {@code hostileLearnersFirst}, the other hostile domains rank next after the members. */
  Scenario createScenario(int objectsPerShard, boolean hostileLearnersFirst) {
    RandomGenerator random = new SplittableRandom(seed).split();
    List<Integer> domains = IntStream.range(0, domainCount).boxed().toList();
    List<Integer> hostile =
        RandomChoices.drawSubset(random, domains, Quorums.getMaxFaulty(domainCount));
    List<Integer> correct = domains.stream().filter(domain -> !hostile.contains(domain)).toList();
    int shardCount = hostileMemberCounts.size();
    int objectCount = shardCount * objectsPerShard;
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(domainCount, hostsPerDomain)
            .setObjects(objectCount, groupSize)
            .setShardCount(objectsPerShard == 1 ? 0 : shardCount)
            .setCapacity(2 * objectCount)
            .setPlacementSeed(seed)
            .setServiceRevision(PrescriptionService.REVISION)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder()
                    .setRoundIntervalMs(ROUND_INTERVAL_MS)
                    .setIdleRoundIntervalMs(ROUND_INTERVAL_MS)
                    .setCopyCount(copyCount)
                    .build())
            .customizeGenesis(
                genesis -> {
                  for (int shard = 0; shard < shardCount; shard++) {
                    int hostileCount = hostileMemberCounts.get(shard);
                    List<Integer> pinned =
                        new ArrayList<>(RandomChoices.drawSubset(random, hostile, hostileCount));
                    pinned.addAll(
                        RandomChoices.drawSubset(random, correct, groupSize - hostileCount));
                    if (hostileLearnersFirst) {
                      pinned.addAll(
                          hostile.stream().filter(Predicate.not(pinned::contains)).toList());
                    }
                    genesis
                        .getObjectsBuilderList()
                        .subList(shard * objectsPerShard, (shard + 1) * objectsPerShard)
                        .forEach(object -> object.addAllPinnedDomains(pinned));
                  }
                })
            .build();
    return new Scenario(
        seed,
        cluster,
        conditions.requestsPerSecondPerObject() * shardCount,
        withFaults ? FAULT_KINDS : List.of(),
        conditions.durationMs(),
        MEAN_FAULT_GAP_MS,
        behavior.equals(NO_BEHAVIOR) ? List.of() : hostile,
        behavior.equals(NO_BEHAVIOR) ? List.of() : listBehaviorNames(behavior),
        /* outage= */ conditions.interruption() != Interruption.NONE);
  }
}
