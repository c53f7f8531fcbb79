package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetReplicaCount;
import org.junit.jupiter.api.Test;

class GrowthGaugeTest {
  @Test
  void aMajorityOfDomainsReportsAGroupUntilItHasItsNewSize() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(7, 1)
            .setObjects(1, 4)
            // The default learners would fill the group in the commit of the change.
            .setParameters(FailureCaseTest.PARAMETERS.toBuilder().setCopyCount(5).build())
            .build();
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(cluster),
        simulation -> {
          assertThat(countReports(simulation)).isZero();
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder()
                  .setSetReplicaCount(SetReplicaCount.newBuilder().setReplicaCount(7))
                  .build());
          simulation.cluster.runUntil(() -> countReports(simulation) >= 4, 10_000);
          assertThat(countReports(simulation)).isGreaterThanOrEqualTo(4);
          simulation.cluster.runUntil(() -> countReports(simulation) == 0, 30_000);
          assertThat(countReports(simulation)).isZero();
        });
  }

  private static long countReports(Simulation simulation) {
    return simulation.cluster.getHosts().stream()
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue("growing_objects"))
        .sum();
  }
}
