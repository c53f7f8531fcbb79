package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedEnvironment;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The service of object 0 fails, and one member asks every witness for what no member can give. */
class FailedObjectProbeTest {
  private static final List<Integer> HOSTS = IntStream.range(0, 7).boxed().toList();

  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(HOSTS.size(), 1)
              .setObjects(1, 5)
              .addClientRole(Role.ROLE_BACKUP)
              .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).build())
              .build());

  @ParameterizedTest
  @EnumSource(names = {"OUT_OF_MEMORY", "NO_RETURN", "RESULT_PER_CALL"})
  void probesOfAFailedObjectChangeNoViewAndCauseNoPurgatory(FaultyServices.Mode mode) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(10);
              simulation.runForMs(5_000);
              View view = simulation.getClusterState().getGroup(0).getView();
              long startTimeMs = simulation.getClusterState().getLogTimeMs();
              simulation.faultyServices.setFault(mode, 0, startTimeMs, Long.MAX_VALUE);
              simulation.monitor.setDivergent(0, mode != FaultyServices.Mode.OUT_OF_MEMORY);

              runProbes(view, 12_000);
              RecoveryQueries.queryHosts(simulation, HOSTS);
              runProbes(view, 20_000);
            });

    assertThat(result.failure()).isNull();
  }

  /** Both learners are hostile, and give no stop reason. */
  @Test
  @ExpectedFailure(
      reason =
          "With fewer than f + 2 correct copies, probes displace the members of a failed object",
      messagePattern = "correct members")
  void probesDisplaceNoCorrectMemberOfAFailedObjectWithThreeCorrectCopies() {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(7, 3)
                .setParameters(RankedCluster.PARAMETERS.toBuilder().setCopyCount(5).build()),
            IntStream.of(3, 4));
    cluster.readsBackWrites = false;
    cluster.runSteps(
        () -> {
          List<Member> correctMembers =
              cluster.getGroup().getView().getMembersList().stream()
                  .filter(member -> !cluster.isHostile(member.getHost()))
                  .toList();
          cluster.addFilter(
              (sender, _, channel, message) ->
                  !cluster.isHostile(sender)
                      || channel != Channel.PROBE
                      || Messages.parseTrusted(ProbeMessage.parser(), message).getAnswersCount()
                          == 0);
          long startTimeMs = cluster.simulation.getClusterState().getLogTimeMs();
          cluster.simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, Long.MAX_VALUE);
          for (int step = 0; step < 80; step++) {
            ByteString probe = createProbe(correctMembers, cluster.getHeight());
            HOSTS.forEach(witness -> cluster.sendMessage(3, witness, Channel.PROBE, probe));
            cluster.simulation.runForMs(250);

            assertThat(cluster.getGroup().getView().getMembersList())
                .as("correct members")
                .containsAll(correctMembers);
          }
        });
  }

  private static ByteString createProbe(List<Member> members, long height) {
    ProbeRequest.Builder request = ProbeRequest.newBuilder();
    for (Member member : members) {
      request
          .addUnreportedReplicaIds(member.getReplicaId())
          .addMissingHeadersBuilder()
          .setReplicaId(member.getReplicaId())
          .addHeights(height);
    }
    return ProbeMessage.newBuilder().addRequests(request).build().toByteString();
  }

  private void runProbes(View view, long durationMs) {
    SimulatedEnvironment requester =
        simulation.cluster.getHost(view.getMembers(0).getHost()).getEnvironment();
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 250) {
      ByteString probe =
          createProbe(view.getMembersList(), simulation.getClusterState().getHead(0).getHeight());
      HOSTS.forEach(witness -> requester.send(witness, Channel.PROBE, probe));
      simulation.runForMs(250);

      assertThat(simulation.getClusterState().getGlobalState().getPurgatoryList()).isEmpty();
      assertThat(simulation.getClusterState().getGroup(0).getView()).isEqualTo(view);
    }
  }
}
