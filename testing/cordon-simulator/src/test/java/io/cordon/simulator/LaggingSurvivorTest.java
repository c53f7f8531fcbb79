package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last copy of an object has missed heights whose batches only endorsers store. */
class LaggingSurvivorTest {
  @Test
  void itCatchesUpBeyondTheRecentEntriesAfterARestartOfAllHosts() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setHostCounts(2, 2, 2, 2, 1, 1, 1, 1, 1, 1)
            .setObjects(1, 4)
            .setParameters(
                FailureCaseTest.PARAMETERS.toBuilder()
                    .setRoundIntervalMs(40)
                    .setSuspicionTimeoutMs(10_000)
                    .setCopyCount(1)
                    .build())
            .customizeGenesis(
                genesis -> genesis.getObjectsBuilder(0).addAllPinnedDomains(List.of(0, 1, 2, 3)))
            .build();
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(cluster),
        simulation -> {
          // A younger log would send a restarted host every update since its start.
          StagedAttack.waitUntil(
              simulation, () -> simulation.getClusterState().getCommitIndex() > 1_100, 120_000);
          eraseCurrentCopies(simulation);
          simulation.cluster.getHosts().forEach(SimulatedHost::restart);
        });
  }

  @Test
  void itCatchesUpAsAFormerMemberBehindAConfirmedCheckpoint() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setHostCounts(2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1)
            .setObjects(1, 7)
            .setParameters(
                FailureCaseTest.PARAMETERS.toBuilder()
                    .setSuspicionTimeoutMs(15_000)
                    .setCopyCount(1)
                    .build())
            .customizeGenesis(
                genesis ->
                    genesis.getObjectsBuilder(0).addAllPinnedDomains(List.of(0, 1, 2, 3, 4, 5, 6)))
            .build();
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(cluster),
        simulation -> {
          int survivor = StagedAttack.listMembers(simulation, 0).getFirst().getHost();
          // The emptied hosts resign before the survivor's removal can settle the checkpoint.
          eraseCurrentCopies(simulation).forEach(SimulatedHost::restart);
          StagedAttack.waitUntil(
              simulation, () -> StagedAttack.listMembers(simulation, 0).isEmpty(), 60_000);
          Group group = simulation.getClusterState().getGroup(0);
          assertThat(Views.getLastUndisputed(group).getHeight())
              .isGreaterThan(group.getSettledHeight());
          simulation.cluster.getHost(survivor).restart();
        });
  }

  /** Returns the emptied hosts. */
  private static List<SimulatedHost> eraseCurrentCopies(Simulation simulation) {
    List<SimulatedHost> members =
        StagedAttack.listMembers(simulation, 0).stream()
            .map(member -> simulation.cluster.getHost(member.getHost()))
            .toList();
    members.getFirst().crash();
    long crashHeight = simulation.getClusterState().getHead(0).getHeight();
    for (int index = 0; index < 85; index++) {
      simulation.workload.probeObject(0);
      simulation.runForMs(40);
    }
    simulation.workload.stopLoad();
    simulation.runForMs(5_500);
    assertThat(simulation.getClusterState().getGroup(0).getCheckpointsList().getLast().getHeight())
        .isEqualTo(simulation.getClusterState().getHead(0).getHeight())
        .isGreaterThan(crashHeight + 32);
    List<SimulatedHost> emptiedHosts = members.subList(1, members.size());
    for (SimulatedHost member : emptiedHosts) {
      member.crash();
      member.eraseDisk();
    }
    return emptiedHosts;
  }
}
