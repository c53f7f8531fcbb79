package io.cordon.simulator;

import io.cordon.adversary.Behaviors;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Role;
import io.cordon.simulator.checks.Invariant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seed's scenario with a consumer of the change feed, which is killed every few seconds.
 * Compromised hosts also forge blocks. At the end, a new consumer reads the whole history.
 */
final class FeedSimulation {
  private static final long MAX_LIFETIME_MS = 8_000;
  private static final long COMPLETION_TIMEOUT_MS = 120_000;

  final Simulation simulation;
  private final int objectCount;
  private boolean killsConsumer = true;

  FeedSimulation(Scenario scenario, TraceOptions traceOptions) {
    simulation = ExtendedSimulation.createSimulation(scenario, traceOptions);
    objectCount = scenario.cluster().getIdentity().getObjectCount();
  }

  /** Where the seed compromises no domain, an odd one has a domain that only forges blocks. */
  static RunResult runSeed(long seed, TraceOptions traceOptions) {
    Scenario base =
        ExtendedSimulation.generateScenario(
            seed, TestCluster.newBuilder().addClientRole(Role.ROLE_CHANGEFEED));
    Scenario scenario =
        new Scenario(
            seed,
            base.cluster(),
            base.requestsPerSecond(),
            base.faultKinds(),
            base.faultPhaseMs(),
            base.meanFaultGapMs(),
            base.compromisedDomains().isEmpty() && seed % 2 != 0
                ? List.of(0)
                : base.compromisedDomains(),
            Stream.concat(base.behaviors().stream(), Stream.of(Behaviors.FORGE_CHANGES)).toList(),
            base.outage());
    FeedSimulation feed = new FeedSimulation(scenario, traceOptions);
    return feed.simulation.runScenario(feed::runPhases);
  }

  SimulatedConsumer createConsumer() {
    return new SimulatedConsumer(
        simulation.cluster, simulation.monitor.getOutcomeChecker().createFeedChecker());
  }

  /** Runs {@code consumer} without following, until it has finished or failed. */
  void runConsumer(SimulatedConsumer consumer) {
    consumer.restartReader(FeedOptions.CATCH_UP);
    simulation.waitUntilResolved(
        Invariant.PROGRESS,
        () ->
            consumer.isFinished() || consumer.getFailure() != null
                ? null
                : "the feed has not finished",
        COMPLETION_TIMEOUT_MS,
        "its start");
  }

  void readAllChanges(SimulatedConsumer consumer) {
    runConsumer(consumer);
    Invariant.FEED_IS_COMPLETE.checkCondition(
        consumer.getFailure() == null, "the feed failed: %s", consumer.getFailure());
    IntStream.range(0, objectCount).forEach(consumer.checker::checkComplete);
  }

  private void runPhases() {
    SimulatedConsumer consumer = createConsumer();
    restartRepeatedly(consumer);
    simulation.runPhases();
    killsConsumer = false;
    simulation.counts.put("feed.followed_changes", consumer.checker.countChanges());
    // A request without an outcome can execute until its deadline.
    simulation.runForMs(Workload.MAX_RESUBMISSION_DELAY_MS / 2);
    readAllChanges(consumer);
    readAllChanges(createConsumer());
    simulation.counts.put("feed.changes", consumer.checker.countChanges());
  }

  private void restartRepeatedly(SimulatedConsumer consumer) {
    if (killsConsumer) {
      simulation.counts.merge("feed.consumer_starts", 1L, Long::sum);
      consumer.restartReader(FeedOptions.FOLLOW);
      simulation
          .cluster
          .getScheduler()
          .scheduleMs(
              consumer.getRandom().nextLong(MAX_LIFETIME_MS), () -> restartRepeatedly(consumer));
    }
  }
}
