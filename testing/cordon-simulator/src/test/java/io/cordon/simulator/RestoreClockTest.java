package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that was restored from a backup of the previous day. */
class RestoreClockTest {
  private static final long DAY_MS = 86_400_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000 * DAY_MS})
  void theClockOfARestoreConfirmsOnlyTheFirstStart(long restoreSkewMs) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, 1)
                .setObjects(1, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .setMinLogTimeMs(Scheduler.START_WALL_TIME_MS - DAY_MS)
                            .setConfirmedTimeMs(Scheduler.START_WALL_TIME_MS + restoreSkewMs))
                .build());
    simulation.cluster.startAll(simulation::createHandler);
    simulation.waitUntilServing("the start", /* outage= */ false);
    assertLogTimeIsCorrect(simulation);

    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
    simulation.cluster.getHosts().forEach(host -> host.setClockSkewMs(700 * DAY_MS));
    simulation.cluster.getHosts().forEach(SimulatedHost::restart);
    assertLogTimeIsCorrect(simulation);
  }

  private static void assertLogTimeIsCorrect(Simulation simulation) {
    simulation.runForMs(15_000);
    assertThat(
            simulation.getClusterState().getLogTimeMs()
                - simulation.cluster.getScheduler().getWallTimeMs())
        .isBetween(-5_000L, 5_000L);
  }
}
