package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.proto.OperatorAction;
import org.junit.jupiter.api.Test;

class RemovedHostTest {
  @Test
  void aHostThatMissesTheEndOfItsLastEpochStillReportsItsRemoval() {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder().setDomains(5, 1).setObjects(1, 4).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Node node = simulation.cluster.getHost(4).getHandler(Node.class);
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (_, receiver, _, _) ->
                      receiver != 4 || node.getClusterState().getRoster().isActiveHost(4));
          String domainName = simulation.getClusterState().getRoster().getDomain(4).getName();
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setRemoveDomain(domainName).build());
          simulation.runForMs(4_000);

          assertThat(node.getStatus().getNotReadyReason())
              .contains("removes this host", "cordon status");
        });
  }
}
