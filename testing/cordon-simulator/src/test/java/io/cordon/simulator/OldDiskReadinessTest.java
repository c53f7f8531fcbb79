package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.runtime.Channel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Readiness of a host whose copy is too old to catch up, at every step until it is replaced. */
class OldDiskReadinessTest {
  /**
   * The feed replays up to 1,024 commits to a restarted host, and otherwise sends a full update.
   */
  @ParameterizedTest
  @CsvSource({"1, 40000, true", "2, 40000, true", "2, 110000, true", "2, 40000, false"})
  void aHostIsNeverReadyBeforeItsOldCopyIsReplaced(
      int hostsPerDomain, long ageMs, boolean restoresDisk) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, hostsPerDomain)
                .setObjects(1, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    FailureCaseTest.runUnderLoad(simulation, _ -> checkReadiness(simulation, ageMs, restoresDisk));
  }

  private static void checkReadiness(Simulation simulation, long ageMs, boolean restoresDisk) {
    SimulatedHost host =
        simulation.cluster.getHost(StagedAttack.listMembers(simulation, 0).getFirst().getHost());
    SimulatedNetwork.Filter noTransfers = (_, _, channel, _) -> channel != Channel.TRANSFER;
    if (restoresDisk) {
      // The old copy is current for the first commits that its host replays.
      simulation.workload.stopLoad();
      simulation.runForMs(10_000);
      SimulatedHost.DiskImage oldDisk = host.copyDisk();
      simulation.runForMs(10_000);
      simulation.workload.startLoad(10);
      simulation.runForMs(ageMs);
      simulation.cluster.getNetwork().addFilter(noTransfers);
      host.restoreDisk(oldDisk);
      host.restart();
    } else {
      simulation.cluster.getNetwork().addFilter(noTransfers);
      host.crash();
      simulation.runForMs(ageMs);
      host.restart();
    }
    boolean ready = simulation.cluster.runUntil(() -> isReady(host), 20_000);
    assertThat(ready)
        .as(
            "ready at commit %d with %s",
            simulation.getClusterState().getCommitIndex(), host.getHandler(Node.class).getStatus())
        .isFalse();
    simulation.cluster.getNetwork().removeFilter(noTransfers);
    assertThat(simulation.cluster.runUntil(() -> isReady(host), 90_000)).isTrue();
    assertThat(StagedAttack.listMembers(simulation, 0)).hasSize(4);
  }

  private static boolean isReady(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getNotReadyReason().isEmpty();
  }
}
