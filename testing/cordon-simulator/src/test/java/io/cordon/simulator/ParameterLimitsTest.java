package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Parameters;
import org.junit.jupiter.api.Test;

class ParameterLimitsTest {
  @Test
  void anIdleHostStaysReadyWithLongIdleRounds() {
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setIdleRoundIntervalMs(2_000)
            .setSuspicionTimeoutMs(16_000)
            .build();
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder().setParameters(parameters).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.workload.stopLoad();
          Node node = simulation.cluster.getHost(0).getHandler(Node.class);
          for (int sample = 0; sample < 600; sample++) {
            simulation.runForMs(100);
            assertThat(node.getStatus().getNotReadyReason()).isEmpty();
            assertThat(node.getStatus().getSilentDomainsList()).isEmpty();
          }
          simulation.workload.startLoad(10);
        });
  }

  @Test
  void aHostStaysReadyUnderLoadWithTheLongestSuspicionTimeout() {
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setSuspicionTimeoutMs(Integer.MAX_VALUE)
            .setGracePeriodMs(Integer.MAX_VALUE)
            .build();
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, 1)
                .setObjects(1, 4)
                .setParameters(parameters)
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Node node = simulation.cluster.getHost(0).getHandler(Node.class);
          for (int sample = 0; sample < 20; sample++) {
            simulation.runForMs(100);
            assertThat(node.getStatus().getNotReadyReason()).isEmpty();
          }
        });
  }
}
