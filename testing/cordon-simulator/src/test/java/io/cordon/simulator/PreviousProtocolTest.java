package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts from the genesis of an earlier release. {@code bin/upgrade-trial} uses its real data. */
class PreviousProtocolTest {
  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void replacementsAndRestartsLoseNoWriteAfterTheActivation(int initialVersion) {
    simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setProtocolVersion(initialVersion)
                .setDomains(7, 1)
                .setObjects(2, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          assertThat(simulation.getClusterState().getGlobalState().getProtocolVersion())
              .isEqualTo(Limits.MAX_PROTOCOL_VERSION);
          replaceMemberAndRestartCluster();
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
