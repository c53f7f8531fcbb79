package io.cordon.simulator;

import io.cordon.adversary.Behaviors;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.simulator.faults.FaultKind;
import io.cordon.simulator.faults.RandomChoices;
import io.cordon.simulator.faults.ResourceFaults;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Adds {@link FaultKind#EXTENDED_KINDS}, bounded disks, a slow link and large states to a seed's
 * scenario. Only the seeds from {@link #FIRST_SEED} on get them, so the others keep their
 * schedules.
 */
final class ExtendedSimulation {
  static final long FIRST_SEED = 10_001;

  private static final int MAX_BASIC_KIND_COUNT = 3;

  /** The reserve for imports, and the logs and the change history of one run. */
  private static final long DISK_OVERHEAD_BYTES = 28 << 20;

  private static final long SMALL_STATE_BYTES = 2 << 20;
  private static final long LARGE_STATE_BYTES = 7 << 20;

  /** Bounds all values of {@link LargeValueService}. */
  private static final long LARGE_VALUE_BYTES = 8 << 20;

  private static final int SEEDS_PER_LARGE_STATE = 3;

  /** Bounds the memory and the time of a seed with a large state. */
  private static final int MAX_LARGE_STATE_DOMAIN_COUNT = 10;

  private ExtendedSimulation() {}

  /** Returns the scenario of {@code seed}, whose cluster {@code builder} completes. */
  static Scenario generateScenario(long seed, TestCluster.Builder builder) {
    builder.customizeGenesis(
        genesis -> {
          if (isExtended(seed)
              && seed % SEEDS_PER_LARGE_STATE == 0
              && genesis.getMembership().getDomainsCount() <= MAX_LARGE_STATE_DOMAIN_COUNT) {
            PreloadedState.preloadFirstObject(genesis, PreloadedState.getLargeRoot());
          }
        });
    List<String> behaviors =
        Behaviors.getNames().stream()
            .filter(name -> !Behaviors.COSTLY_NAMES.contains(name))
            .toList();
    return ScenarioGenerator.generateScenario(
        seed, ShardScenarios.selectBehaviors(seed, behaviors), builder);
  }

  /** Every fourth seed with shards is also extended. */
  private static boolean isExtended(long seed) {
    return seed >= FIRST_SEED && (seed < ShardScenarios.FIRST_SEED || seed % 4 == 1);
  }

  static Simulation createSimulation(Scenario base, TraceOptions traceOptions) {
    Simulation simulation = extendScenario(base, traceOptions);
    simulation.meanSplitGapMs = ShardScenarios.drawMeanSplitGapMs(base);
    return simulation;
  }

  private static Simulation extendScenario(Scenario base, TraceOptions traceOptions) {
    if (!isExtended(base.seed()) || base.isFaultFree()) {
      return new Simulation(base, traceOptions);
    }
    RandomGenerator random = new SplittableRandom(~base.seed()).split();
    List<FaultKind> kinds =
        Stream.concat(
                base.faultKinds().stream().limit(MAX_BASIC_KIND_COUNT),
                RandomChoices.drawSubset(
                    random,
                    FaultKind.EXTENDED_KINDS,
                    random.nextInt(FaultKind.EXTENDED_KINDS.size()) + 1)
                    .stream())
            .toList();
    Simulation simulation =
        new Simulation(
            new Scenario(
                base.seed(),
                base.cluster(),
                base.requestsPerSecond(),
                kinds,
                base.faultPhaseMs(),
                base.meanFaultGapMs(),
                base.compromisedDomains(),
                base.behaviors(),
                base.outage()),
            traceOptions);
    limitResources(simulation, base, random);
    return simulation;
  }

  private static void limitResources(
      Simulation simulation, Scenario scenario, RandomGenerator random) {
    Roster roster = scenario.cluster().getRoster();
    int objectCount = scenario.cluster().getIdentity().getObjectCount();
    ResourceFaults resources = simulation.faults.getResourceFaults();
    long stateBytes = objectCount * SMALL_STATE_BYTES;
    if (scenario
        .cluster()
        .getGenesis()
        .getObjects(0)
        .getInitialStateRoot()
        .equals(PreloadedState.getLargeRoot())) {
      stateBytes += LARGE_STATE_BYTES;
      simulation.recordLimit("large_states", LARGE_STATE_BYTES);
    }
    if (scenario.seed() % SEEDS_PER_LARGE_STATE == 1
        && roster.getDomainCount() <= MAX_LARGE_STATE_DOMAIN_COUNT) {
      stateBytes += LARGE_VALUE_BYTES;
      simulation.largeValueObjectFilter = object -> object == 0;
      simulation.largeValueTimeFilter = timeMs -> timeMs % 3 == 0;
      simulation.recordLimit("large_requests", LARGE_VALUE_BYTES);
    }
    if (random.nextBoolean()) {
      long capacityBytes = DISK_OVERHEAD_BYTES + (long) (stateBytes * random.nextDouble(1.6, 3));
      resources.limitDisks(capacityBytes);
      simulation.recordLimit("disk_bytes", capacityBytes);
    }
    // A flood would saturate such a link for the whole run.
    if (scenario.compromisedDomains().isEmpty() && random.nextInt(4) == 0) {
      int host = random.nextInt(roster.getHostCount());
      // The host can copy all states in 5 to 15 s.
      long bytesPerSecond = Math.max(750_000, stateBytes / random.nextInt(5, 16));
      resources.limitInboundLink(host, bytesPerSecond);
      simulation.recordLimit("link_bytes_per_second", bytesPerSecond);
    }
  }
}
