package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The time for loading an initial state must not let one member stop its object. */
class FoundingMemberTest {
  @Test
  void aMemberThatNeverReportsIsReplacedLongBeforeItsObjectSlows() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(7, 1)
            .setObjects(1, 5)
            .setServiceRevision(PrescriptionService.REVISION)
            .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
            .customizeGenesis(
                genesis ->
                    genesis
                        .getObjectsBuilder(0)
                        .addPinnedDomains(0)
                        .setInitialStateRoot(PreloadedState.getRoot()))
            .build();
    Simulation simulation =
        new Simulation(
            new Scenario(
                1, cluster, 10, List.of(), 0, 0, List.of(0), List.of(), /* outage= */ true),
            TraceOptions.SILENT);
    simulation.addBehavior(_ -> new ReportWithholder());

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.compromiseDomain(0);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(10);
              simulation.runForMs(55_000);

              assertThat(simulation.getClusterState().getGroup(0).getView().getMembersList())
                  .extracting(Member::getHost)
                  .doesNotContain(0);
              assertThat(simulation.workload.getFailedCount()).isZero();
            });

    assertThat(result.failure()).isNull();
  }

  private static final class ReportWithholder implements Behavior {
    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      next.acceptMessage(
          host,
          channel,
          channel == Channel.SUBMISSION
              ? Messages.parseTrusted(Payload.parser(), message).toBuilder()
                  .clearCheckpointReports()
                  .build()
                  .toByteString()
              : message);
    }
  }
}
