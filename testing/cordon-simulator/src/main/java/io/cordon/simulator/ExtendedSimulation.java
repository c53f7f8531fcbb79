package io.cordon.simulator;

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
  private static final long LARGE_STATE_BYTES = 9 << 20;

  /** Bounds the memory and the time of a seed with large states. */
  private static final int MAX_LARGE_COPY_COUNT = 16;

  private ExtendedSimulation() {}

  static Simulation createSimulation(Scenario base, TraceOptions traceOptions) {
    if (base.seed() < FIRST_SEED || base.isFaultFree()) {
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
    long stateBytes = SMALL_STATE_BYTES;
    if (objectCount * roster.getDomainCount() <= MAX_LARGE_COPY_COUNT && random.nextInt(3) == 0) {
      stateBytes = LARGE_STATE_BYTES;
      simulation.largeValueTimeFilter = timeMs -> timeMs % 3 == 0;
      simulation.recordLimit("large_states", stateBytes);
    }
    if (random.nextBoolean()) {
      long capacityBytes =
          DISK_OVERHEAD_BYTES + (long) (objectCount * stateBytes * random.nextDouble(1.6, 3));
      resources.limitDisks(capacityBytes);
      simulation.recordLimit("disk_bytes", capacityBytes);
    }
    // A flood would saturate such a link for the whole run.
    if (scenario.compromisedDomains().isEmpty() && random.nextInt(4) == 0) {
      int host = random.nextInt(roster.getHostCount());
      // The host can copy all states in 5 to 15 s.
      long bytesPerSecond = Math.max(750_000, objectCount * stateBytes / random.nextInt(5, 16));
      resources.limitInboundLink(host, bytesPerSecond);
      simulation.recordLimit("link_bytes_per_second", bytesPerSecond);
    }
  }
}
