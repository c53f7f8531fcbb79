package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StandbyPromotionTest {
  @Test
  void aDiskLossBeforeThePromotionIsNoLostStateOfTheDomain() {
    promoteAfterDiskLoss(/* initialClockSkewMs= */ 0);
  }

  @Test
  void aClockThatWasAheadAtTheStartDoesNotKeepTheDiskLoss() {
    promoteAfterDiskLoss(/* initialClockSkewMs= */ 3_600_000);
  }

  @Test
  void aHostReportsADiskWithWhichItCannotBeAStandby() {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          List<SimulatedHost> hosts =
              IntStream.of(1, 3, 5).mapToObj(simulation.cluster::getHost).toList();
          assertThat(hosts)
              .map(StandbyPromotionTest::getStatus)
              .noneMatch(status -> status.getLogStorageFailed() || status.getPromotionUnsafe());
          hosts.get(0).getLogStorage().setFull(true);
          assertThat(getStatus(hosts.get(0)).getLogStorageFailed()).isTrue();
          hosts.get(0).getLogStorage().setFull(false);

          hosts.get(1).getLogStorage().setSyncLatency(Latency.ofMs(6_000, 6_000));
          assertThat(
                  simulation.cluster.runUntil(
                      () -> getStatus(hosts.get(1)).getLogStorageFailed(), 6_000))
              .isTrue();
          hosts.get(1).resetLatencies();
          simulation.runForMs(6_000);

          hosts.get(2).eraseDisk();
          hosts.get(2).setClockSkewMs(3_600_000);
          hosts.get(2).restart();
          simulation.runForMs(2_000);
          assertThat(getStatus(hosts.get(2)).getPromotionUnsafe()).isTrue();
          hosts.get(2).setClockSkewMs(0);
          simulation.runForMs(1_000);
          assertThat(getStatus(hosts.get(2)).getPromotionUnsafe()).isFalse();
        });
  }

  private static HostStatus getStatus(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus();
  }

  private static void promoteAfterDiskLoss(long initialClockSkewMs) {
    Simulation simulation =
        FailureCaseTest.createSimulation(TestCluster.newBuilder().setDomains(4, 2).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Roster roster = simulation.getClusterState().getRoster();
          simulation.cluster.getHost(1).eraseDisk();
          simulation.cluster.getHost(1).setClockSkewMs(initialClockSkewMs);
          simulation.cluster.getHost(1).restart();
          simulation.runForMs(1_000);
          simulation.cluster.getHost(1).setClockSkewMs(0);
          simulation.runForMs(9_000);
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
