package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.node.proto.HistoryMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of seven members report wrong roots, and no standby serves a report of several heights. */
class UnprovableRangeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liarsAreExcludedForAWrongStepOrRemovedForAMissingOne(boolean reportsSteps) {
    CoreLogging.disableLogging();
    // Outside a captured group, this behavior only keeps its hosts from accusing each other.
    Scenario scenario =
        new Attack("forge-receipt", 10, 1, 7, List.of(3), false, 1).createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    simulation.addBehavior(_ -> new RangeLiar(reportsSteps));
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, message) ->
                channel != Channel.HISTORY
                    || Messages.parseTrusted(HistoryMessage.parser(), message)
                        .getRecordReply()
                        .getRecordsList()
                        .stream()
                        .allMatch(record -> isStep(record.getReport())));

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(2_000);
              scenario.compromisedDomains().forEach(simulation::compromiseDomain);
              simulation.runForMs(reportsSteps ? 12_000 : 27_000);
              simulation.monitor.checkFinalState();
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts()).containsEntry("requests_failed", 0L);
    assertThat(result.counts().getOrDefault("excluded_domains", 0L))
        .isEqualTo(reportsSteps ? 3 : 0);
    Group group = simulation.getClusterState().getGroup(0);
    assertThat(group.getDisputedHeightsList()).isEmpty();
    assertThat(group.getView().getMembersList())
        .extracting(Member::getDomain)
        .hasSize(7)
        .doesNotContainAnyElementsOf(scenario.compromisedDomains());
  }

  private static boolean isStep(CheckpointReport report) {
    return report.getHeight() == report.getStartHeight() + 1;
  }

  /** Alters every root from the end of its first range of several heights on. */
  private static final class RangeLiar implements Behavior {
    private final boolean reportsSteps;
    private long firstWrongHeight = Long.MAX_VALUE;

    RangeLiar(boolean reportsSteps) {
      this.reportsSteps = reportsSteps;
    }

    @Override
    public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
      if (channel != Channel.SUBMISSION) {
        next.acceptMessage(host, channel, message);
        return;
      }
      Payload original = Messages.parseTrusted(Payload.parser(), message);
      Payload.Builder altered = original.toBuilder().clearCheckpointReports();
      for (CheckpointReport report : original.getCheckpointReportsList()) {
        if (!isStep(report)) {
          firstWrongHeight = Math.min(firstWrongHeight, report.getHeight());
        }
        if (reportsSteps || !isStep(report) || report.getHeight() != firstWrongHeight) {
          altered.addCheckpointReports(
              report.toBuilder()
                  .setStartStateRoot(alterRoot(report.getStartHeight(), report.getStartStateRoot()))
                  .setStateRoot(alterRoot(report.getHeight(), report.getStateRoot())));
        }
      }
      next.acceptMessage(host, channel, altered.build().toByteString());
    }

    private ByteString alterRoot(long height, ByteString root) {
      return height < firstWrongHeight ? root : Digests.computeDigest(Purpose.RESULT, root);
    }
  }
}
