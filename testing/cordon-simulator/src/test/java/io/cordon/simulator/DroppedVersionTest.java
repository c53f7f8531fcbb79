package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Members that are short of memory have dropped the state version that candidates download. */
class DroppedVersionTest {
  @Test
  void twoIntactMembersRebuildTheirGroup() {
    TestCluster cluster =
        TestCluster.newBuilder()
            // With f = 4, the four holders cannot confirm a checkpoint that the first member
            // missed.
            .setDomains(13, 1)
            .setObjects(1, 4)
            .setParameters(
                FailureCaseTest.PARAMETERS.toBuilder()
                    .setSuspicionTimeoutMs(4_000)
                    .setGracePeriodMs(4_000)
                    .setCopyCount(1)
                    .build())
            .build();
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(cluster),
        simulation -> {
          List<SimulatedHost> members = listMemberHosts(simulation);
          members.forEach(host -> host.getEnvironment().setStateMemoryBytes(200_000));
          members.getFirst().crash();
          // The quorum ends while the checkpoints that the first member missed are being settled.
          simulation.runForMs(18_500);
          members.get(1).crash();
          listMemberHosts(simulation).getLast().crash();
          StagedAttack.waitUntil(simulation, () -> listMemberHosts(simulation).size() == 2, 10_000);
          Group group = simulation.getClusterState().getGroup(0);
          assertThat(Views.getLastUndisputed(group))
              .isNotEqualTo(group.getCheckpointsList().getLast());

          simulation.runForMs(30_000);

          assertThat(listMemberHosts(simulation)).as("members after the rebuild").hasSize(4);
        });
  }

  private static List<SimulatedHost> listMemberHosts(Simulation simulation) {
    return StagedAttack.listMembers(simulation, 0).stream()
        .map(member -> simulation.cluster.getHost(member.getHost()))
        .toList();
  }
}
