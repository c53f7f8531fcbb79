package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransientServiceFailureTest {
  @Test
  void anObjectServesAgainWithoutARestartOnceItsHostsHaveMemory() {
    TestCluster keys =
        TestCluster.newBuilder()
            .setDomains(5, 1)
            .setObjects(2, 4)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
            .build();
    Simulation simulation =
        new Simulation(
            new Scenario(1, keys, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
          simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, Long.MAX_VALUE);
          simulation.runForMs(500);
          simulation.workload.probeObject(0);
          simulation.runForMs(5_000);
          long stoppedHeight = simulation.getClusterState().getHead(0).getHeight();
          assertThat(getCertifiedHeight(simulation)).isLessThan(stoppedHeight);

          simulation.faultyServices.clearFault();
          simulation.runForMs(15_000);

          assertThat(getCertifiedHeight(simulation)).isGreaterThanOrEqualTo(stoppedHeight);
        });
  }

  private static long getCertifiedHeight(Simulation simulation) {
    return simulation.getClusterState().getGroup(0).getCheckpointsList().getLast().getHeight();
  }
}
