package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An upgraded cluster runs protocol version 2 until operators activate version 3. */
class PreviousProtocolTest {
  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setProtocolVersion(2)
              .setDomains(7, 1)
              .setObjects(2, 4)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());

  @Test
  void replacementsAndRestartsLoseNoWriteBeforeOrAfterTheActivation() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          replaceMemberAndRestartCluster();
          assertThat(simulation.getClusterState().getStanding().getProtocolVersion()).isEqualTo(2);

          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setSetProtocolVersion(3).build());
          simulation.runForMs(2_000);
          assertThat(simulation.getClusterState().getStanding().getProtocolVersion()).isEqualTo(3);
          replaceMemberAndRestartCluster();
        });
  }

  private void replaceMemberAndRestartCluster() {
    Member member = listMembers().getFirst();
    simulation.cluster.getHost(member.getHost()).crash();
    simulation.runForMs(10_000);
    assertThat(listMembers()).hasSize(4).doesNotContain(member);

    simulation.cluster.getHosts().forEach(SimulatedHost::crash);
    simulation.runForMs(3_000);
    simulation.cluster.getHosts().forEach(SimulatedHost::restart);
    simulation.waitUntilServing("the restart", /* outage= */ false);
  }

  private List<Member> listMembers() {
    return simulation.getClusterState().getGroup(0).getView().getMembersList();
  }
}
