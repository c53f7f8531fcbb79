package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.Test;

class NewMemberLieTest {
  @Test
  void threeMembersThatRejoinAndLieFromTheirFirstReportAreExcluded() {
    CoreLogging.disableLogging();
    Scenario attack = new Attack("silent", 10, 1, 7, List.of(3), false, 1).createScenario();
    Scenario scenario =
        new Scenario(
            attack.seed(),
            attack.cluster(),
            attack.requestsPerSecond(),
            List.of(),
            0,
            0,
            attack.compromisedDomains(),
            /* behaviors= */ List.of(),
            /* outage= */ false);
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    simulation.addBehavior(
        host ->
            new RejoiningLiar(
                Views.findByHost(
                    simulation.getClusterState().getGroup(0).getView().getMembersList(),
                    host.host())));

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(3_000);
              scenario.compromisedDomains().forEach(simulation::compromiseDomain);
              simulation.runForMs(10_000);
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts())
        .containsEntry("excluded_domains", 3L)
        .containsEntry("requests_failed", 0L)
        .doesNotContainKey("purgatory_change");
  }

  /** Resigns its first replica. All later reports have invented roots, and peers get no header. */
  private record RejoiningLiar(Member firstReplica) implements Behavior {
    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel == Channel.SUBMISSION) {
        Payload original = Messages.parseTrusted(Payload.parser(), message);
        Payload.Builder altered =
            original.toBuilder()
                .clearCheckpointReports()
                .addResignedReplicaIds(firstReplica.getReplicaId());
        original.getCheckpointReportsList().stream()
            .filter(report -> report.getReplicaId() != firstReplica.getReplicaId())
            .forEach(
                report ->
                    altered.addCheckpointReports(
                        report.toBuilder()
                            .setStateRoot(
                                Digests.computeDigest(Purpose.RESULT, report.getStateRoot()))));
        next.acceptMessage(host, channel, altered.build().toByteString());
      } else if (channel != Channel.REPLICA) {
        next.acceptMessage(host, channel, message);
      }
    }
  }
}
