package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.adversary.Behaviors;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Role;
import io.cordon.simulator.faults.FaultKind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cluster is down for longer than its hosts keep the change history, which is three days. */
class DowntimeRetentionTest {
  private final FeedSimulation feed =
      new FeedSimulation(
          new Scenario(
              1,
              TestCluster.newBuilder()
                  .setDomains(4, 1)
                  .setObjects(1, 4)
                  .addClientRole(Role.ROLE_CHANGEFEED)
                  .build(),
              0,
              List.of(FaultKind.CRASH),
              0,
              0,
              List.of(),
              List.of(Behaviors.FORGE_CHANGES),
              false),
          TraceOptions.SILENT);
  private final Simulation simulation = feed.simulation;

  @Test
  void aConsumerReadsTheChangesFromBeforeTheDowntimeAfterTheTimeIsConfirmed() {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(20);
              simulation.runForMs(2_000);
              simulation.workload.stopLoad();
              simulation.runForMs(10_000);
              long stopTimeMs = simulation.getClusterState().getLogTimeMs();

              simulation.cluster.getHosts().forEach(SimulatedHost::crash);
              simulation.runForMs(Duration.ofDays(4).toMillis());
              simulation.cluster.getHosts().forEach(SimulatedHost::restart);
              simulation.runForMs(6_000);
              simulation.faults.sendOperatorChange(
                  OperatorAction.newBuilder()
                      .setConfirmTimeMs(simulation.cluster.getScheduler().getWallTimeMs())
                      .build());
              simulation.runForMs(25_000);

              assertThat(simulation.getClusterState().getLogTimeMs() - stopTimeMs)
                  .isGreaterThan(Duration.ofDays(4).toMillis());
              feed.readAllChanges(feed.createConsumer());
            });

    assertThat(result.failure()).isNull();
  }
}
