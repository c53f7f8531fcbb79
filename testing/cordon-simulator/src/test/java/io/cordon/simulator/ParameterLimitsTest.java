package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Parameters;
import org.junit.jupiter.api.Test;

class ParameterLimitsTest {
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
