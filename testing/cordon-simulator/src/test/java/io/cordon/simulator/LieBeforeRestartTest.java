package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member signs a wrong order in a view from before f + 1 cold starts. f is 2. */
class LieBeforeRestartTest {
  private static final int LIAR_DOMAIN = 2;
  private static final ByteString WRONG_DIGEST =
      ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);

  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(7, 1)
          .setObjects(1, 4)
          .setParameters(FailureCaseTest.PARAMETERS)
          .build();
  private final Simulation simulation =
      new Simulation(
          new Scenario(
              1,
              cluster,
              10,
              List.of(),
              0,
              0,
              List.of(LIAR_DOMAIN),
              /* behaviors= */ List.of(),
              /* outage= */ true),
          TraceOptions.SILENT);

  @Test
  void theLiarLosesItsMemberAndDisplacesNoOther() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.compromiseDomain(LIAR_DOMAIN);
          List<SimulatedHost> restarted = simulation.cluster.getHosts().subList(0, 3);
          restarted.forEach(SimulatedHost::crash);
          restarted.forEach(SimulatedHost::restart);
          simulation.runForMs(6_000);
          assertThat(simulation.getClusterState().getGlobalState().getRestartView()).isPositive();
          List<Member> members = getMembers();
          Member liar = members.getFirst();
          assertThat(liar.getDomain()).isEqualTo(LIAR_DOMAIN);

          sendWrongHeader(liar.getHost(), members.getLast().getReplicaId());
          simulation.runForMs(3_000);
          assertThat(getMembers()).isEqualTo(members);

          sendWrongHeader(liar.getHost(), liar.getReplicaId());
          simulation.cluster.runUntil(() -> !getMembers().contains(liar), 5_000);
          assertThat(getMembers())
              .hasSameSizeAs(members)
              .doesNotContain(liar)
              .containsAll(members.subList(1, members.size()));
          assertThat(simulation.getClusterState().getRoster().getActiveDomains()).hasSize(7);
          assertThat(simulation.getClusterState().getGlobalState().getPurgatoryList())
              .extracting(entry -> entry.getHost())
              .containsExactly(liar.getHost());
        });
  }

  private List<Member> getMembers() {
    return simulation.getClusterState().getGroup(0).getView().getMembersList();
  }

  private void sendWrongHeader(int host, long replicaId) {
    ResultHeader header =
        ResultHeader.newBuilder()
            .setView(0)
            .setHeight(simulation.getClusterState().getHead(0).getHeight())
            .setOrderHash(WRONG_DIGEST)
            .setResultsRoot(WRONG_DIGEST)
            .build();
    ByteString message =
        ReplicaMessage.newBuilder()
            .addAllHeaders(
                ResultHeaders.signHeaders(
                    cluster.createHostSigner(host),
                    host,
                    List.of(new ResultHeaders.Unsigned(replicaId, header))))
            .build()
            .toByteString();
    int receiver = getMembers().getLast().getHost();
    simulation
        .cluster
        .getHost(host)
        .getEnvironment()
        .getNetwork()
        .send(receiver, Channel.REPLICA, message);
  }
}
