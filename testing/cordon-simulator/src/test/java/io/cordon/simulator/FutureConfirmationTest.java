package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OperatorAction;
import org.junit.jupiter.api.Test;

class FutureConfirmationTest {
  private static final long HOUR_MS = 3_600_000;

  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setObjects(1, 4)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());

  @Test
  void aLaterClockStepBelowTheConfirmedTimeDoesNotStepLogTime() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setConfirmTimeMs(getWallTimeMs() + 3 * HOUR_MS).build());
          simulation.runForMs(3_000);
          assertThat(simulation.getClusterState().getGlobalState().getOperatorSequence()).isOne();

          simulation.cluster.getHosts().forEach(host -> host.setClockSkewMs(2 * HOUR_MS));
          simulation.runForMs(3_000);
          simulation.cluster.getHosts().forEach(host -> host.setClockSkewMs(0));

          assertThat(simulation.getClusterState().getLogTimeMs() - getWallTimeMs())
              .as("log time error")
              .isLessThan(1_000);
        });
  }

  private long getWallTimeMs() {
    return simulation.cluster.getScheduler().getWallTimeMs();
  }
}
