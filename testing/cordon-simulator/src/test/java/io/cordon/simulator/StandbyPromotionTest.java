package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import org.junit.jupiter.api.Test;

class StandbyPromotionTest {
  @Test
  void aDiskLossBeforeThePromotionIsNoLostStateOfTheDomain() {
    Simulation simulation =
        FailureCaseTest.createSimulation(TestCluster.newBuilder().setDomains(4, 2).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Roster roster = simulation.getClusterState().getRoster();
          simulation.cluster.getHost(1).eraseDisk();
          simulation.cluster.getHost(1).restart();
          simulation.runForMs(10_000);
          simulation.cluster.getHostsOfDomain(3).forEach(SimulatedHost::crash);
          SetStandbys.Builder standbys =
              SetStandbys.newBuilder()
                  .setDomain(roster.getDomain(0).getName())
                  .addHosts(roster.getHost(1).getName());
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setSetStandbys(standbys).build());
          simulation.runForMs(4_000);
          assertThat(simulation.getClusterState().getRoster().isStandby(1)).isTrue();

          long commitIndex = simulation.getClusterState().getCommitIndex();
          simulation.runForMs(2_000);

          assertThat(simulation.getClusterState().getCommitIndex()).isGreaterThan(commitIndex);
          simulation.cluster.getHostsOfDomain(3).forEach(SimulatedHost::restart);
        });
  }
}
