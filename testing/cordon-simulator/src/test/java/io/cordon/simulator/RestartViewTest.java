package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.suspicion.Restarts;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import org.junit.jupiter.api.Test;

/** A lost history can have renumbered its views at any time during the apparent downtime. */
final class RestartViewTest {
  @Test
  void theViewsAfterAClusterRestartExceedTheTimeOfTheRestart() {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, 1)
                .setParameters(
                    Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          for (int restart = 0; restart < 3; restart++) {
            simulation.cluster.getHosts().forEach(SimulatedHost::crash);
            simulation.runForMs(5_000);
            long restartTimeMs = simulation.cluster.getScheduler().getWallTimeMs();
            // With only Q domains, their boot ids are committed before their timestamps count.
            simulation.cluster.getHosts().subList(0, 3).forEach(SimulatedHost::restart);
            simulation.runForMs(3_000);
            simulation.cluster.getHost(3).restart();
            simulation.runForMs(3_030);

            assertThat(simulation.getClusterState().getGlobalState().getRestartView())
                .as("restart_view")
                .isGreaterThan(restartTimeMs * Restarts.VIEWS_PER_MS);
          }
        });
  }
}
