package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.OperatorAction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Wrong clocks in three of nine domains: more than f, and too few to move log time. */
class MinorityClockTest {
  @Test
  void aConfirmationEndsTheRefusalAlthoughTheirClocksStayAMinuteAhead() {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(9, 1)
                .setParameters(
                    Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.workload.stopLoad();
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          hosts.subList(1, 4).forEach(host -> host.setClockSkewMs(60_000));
          simulation.runForMs(2 * Limits.MAX_CLOCK_STEP_MS);
          hosts.forEach(SimulatedHost::restart);
          simulation.runForMs(8_000);
          assertThat(simulation.getClusterState().getGlobalState().getTimeUnconfirmed()).isTrue();

          long wallTimeMs = simulation.cluster.getScheduler().getWallTimeMs();
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setConfirmTimeMs(wallTimeMs).build());
          simulation.runForMs(3_000);

          assertThat(simulation.getClusterState().getLogTimeMs() - wallTimeMs)
              .isBetween(0L, 3_000L);
          assertThat(simulation.getClusterState().getGlobalState().getTimeUnconfirmed()).isFalse();
        });
  }
}
