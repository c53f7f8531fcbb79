package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readiness of a host with a new disk, in a group whose learners keep the view full. */
class LearnerReadinessTest {
  private static final int COPY_COUNT = 4;

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "2, true"})
  void aHostWithANewDiskIsNotReadyBeforeAllCopiesAreComplete(int hostsPerDomain, boolean member) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(COPY_COUNT, hostsPerDomain)
                .setObjects(1, 3)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    FailureCaseTest.runUnderLoad(simulation, _ -> checkReadiness(simulation, member));
  }

  private static void checkReadiness(Simulation simulation, boolean member) {
    Group group = simulation.getClusterState().getGroup(0);
    Member replica = member ? group.getView().getMembers(0) : group.getCandidates(0);
    SimulatedHost host = simulation.cluster.getHost(replica.getHost());
    SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
    simulation.cluster.getNetwork().addFilter(noTransfers);
    host.eraseDisk();
    host.restart();

    assertThat(simulation.cluster.runUntil(() -> getReason(host).isEmpty(), 15_000)).isFalse();
    assertThat(getReason(host)).endsWith("shard 0 has only 3 of 4 complete copies");

    simulation.cluster.getNetwork().removeFilter(noTransfers);
    assertThat(simulation.cluster.runUntil(() -> getReason(host).isEmpty(), 90_000)).isTrue();
    assertThat(Views.countCompleteCopies(host.getHandler(Node.class).getClusterState().getGroup(0)))
        .isEqualTo(COPY_COUNT);
  }

  private static String getReason(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getNotReadyReason();
  }
}
