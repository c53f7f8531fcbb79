package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.HOSTILE_DOMAINS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The f hostile domains hold every member of an object, so only its learners are correct. */
class WhollyHostileGroupTest {
  @Test
  void writesReadBackAfterOperatorsTryToRemoveEveryLearnerAndTheMembersEraseTheirDisks() {
    Simulation simulation = createSimulation(/* hostsPerDomain= */ 2);
    simulation.addBehavior(_ -> StagedAttack.dropMessages(Channel.TRANSFER::equals));
    StagedAttack.runStages(
        simulation,
        () -> {
          Roster roster = simulation.getClusterState().getRoster();
          simulation.faults.sendOperatorChange(
              simulation.getClusterState().getGroup(0).getCandidatesList().stream()
                  .map(learner -> roster.getHost(learner.getHost()).getName())
                  .map(name -> OperatorAction.newBuilder().setRemoveHost(name).build())
                  .toArray(OperatorAction[]::new));
          StagedAttack.waitUntil(
              simulation,
              () -> simulation.getClusterState().getGlobalState().getOperatorSequence() > 0,
              5_000);

          eraseMembersAndReadBack(simulation);
        });
  }

  /** A complete copy resigns only for damage, and its replacement for a lack of space. */
  @Test
  void writesReadBackAfterEveryLearnerResigns() {
    Simulation simulation = createSimulation(/* hostsPerDomain= */ 2);
    List<SimulatedHost> correctHosts =
        simulation.cluster.getHosts().stream()
            .filter(host -> !HOSTILE_DOMAINS.contains(host.getDomain()))
            .toList();
    StagedAttack.runStages(
        simulation,
        () -> {
          List<Member> learners = simulation.getClusterState().getGroup(0).getCandidatesList();
          for (SimulatedHost host : correctHosts) {
            host.getEnvironment().setStateMemoryBytes(1);
            host.getEnvironment().setStateCapacityBytes(1);
            host.getStateDisk().setFailsReads(true);
          }
          assertResignedLearnersStayListed(simulation, learners, 85_000);
          correctHosts.forEach(host -> host.getStateDisk().setFailsReads(false));
          correctHosts.forEach(SimulatedHost::restart);

          eraseMembersAndReadBack(simulation);
        });
  }

  /** Only endorsers can supply the batches that the former learners have missed. */
  @ParameterizedTest
  @ValueSource(longs = {0, 65_000})
  void learnersThatWereDownRestoreTheCopiesThatTheMembersWithhold(long partitionMs) {
    Simulation simulation = createSimulation(/* hostsPerDomain= */ 2);
    simulation.addBehavior(_ -> StagedAttack.dropMessages(Channel.TRANSFER::equals));
    StagedAttack.runStages(
        simulation,
        () -> {
          List<SimulatedHost> learners =
              simulation.getClusterState().getGroup(0).getCandidatesList().stream()
                  .map(learner -> simulation.cluster.getHost(learner.getHost()))
                  .toList();
          learners.forEach(SimulatedHost::crash);
          simulation.runForMs(12_000);
          SimulatedNetwork.Filter partition =
              (sender, receiver, _, _) ->
                  !learners.contains(simulation.cluster.getHost(receiver))
                      || simulation.cluster.getHost(sender).getDomain()
                          == simulation.cluster.getHost(receiver).getDomain();
          simulation.cluster.getNetwork().addFilter(partition);
          learners.forEach(SimulatedHost::restart);
          simulation.runForMs(partitionMs);
          simulation.cluster.getNetwork().removeFilter(partition);
          long height = simulation.getClusterState().getHead(0).getHeight();

          simulation.cluster.runUntil(
              () -> simulation.getClusterState().getGroup(0).getSettledHeight() >= height, 30_000);

          long settledHeight = simulation.getClusterState().getGroup(0).getSettledHeight();
          eraseMembersAndReadBack(simulation);
          assertThat(settledHeight)
              .as("settled height before the erasure")
              .isGreaterThanOrEqualTo(height);
        });
  }

  @ParameterizedTest
  @CsvSource({"100", "50"})
  void requestsThatEveryMemberDropsGetReceipts(int censoredPercent) {
    assertCensoredRequestsGetReceipts(censoredPercent, RefusalReason.REFUSAL_REASON_UNSPECIFIED);
  }

  @ParameterizedTest
  @CsvSource({
    "100, REFUSAL_REASON_NOT_AUTHENTIC",
    "50, REFUSAL_REASON_OVERLOADED",
    "100, REFUSAL_REASON_OVERLOADED",
    "50, REFUSAL_REASON_RATE_LIMITED",
    "50, REFUSAL_REASON_UNAVAILABLE",
    "100, REFUSAL_REASON_NOT_MEMBER"
  })
  void requestsThatEveryMemberCensorsGetReceipts(int censoredPercent, RefusalReason reason) {
    assertCensoredRequestsGetReceipts(censoredPercent, reason);
  }

  private void assertCensoredRequestsGetReceipts(int censoredPercent, RefusalReason reason) {
    Simulation simulation = createSimulation(/* hostsPerDomain= */ 1);
    simulation.addBehavior(_ -> new RequestCensor(censoredPercent, reason));
    StagedAttack.runStages(
        simulation,
        () -> {
          simulation.runForMs(9_000);
          long startMs = simulation.cluster.getScheduler().getTimeMs();
          simulation.runForMs(10_000);
          simulation.workload.stopLoad();
          simulation.runForMs(5_500);

          var completions =
              simulation.workload.getCompletions().stream()
                  .filter(request -> request.sendTimeMs() >= startMs)
                  .toList();
          assertThat(completions).hasSizeGreaterThan(50);
          assertThat(completions.stream().filter(request -> !request.certified()).count())
              .as("failed requests of %d, from 15 s after the compromise", completions.size())
              .isZero();
        });
  }

  /** Only a checkpoint that settles above a learner's last height may end its listing. */
  private static void assertResignedLearnersStayListed(
      Simulation simulation, List<Member> learners, long durationMs) {
    Map<Member, Long> removalHeights = new HashMap<>();
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      simulation.runForMs(50);
      Group group = simulation.getClusterState().getGroup(0);
      long height = simulation.getClusterState().getHead(0).getHeight();
      learners.stream()
          .filter(learner -> !group.getCandidatesList().contains(learner))
          .forEach(learner -> removalHeights.putIfAbsent(learner, height));
      assertThat(group.getFormerMembersList())
          .containsAll(
              removalHeights.keySet().stream()
                  .filter(learner -> group.getSettledHeight() <= removalHeights.get(learner))
                  .toList());
    }
    assertThat(removalHeights).containsOnlyKeys(learners);
    // A checkpoint needs f + 2 domains, and the members are f.
    assertThat(simulation.getClusterState().getGroup(0).getFormerMembersList())
        .filteredOn(learners::contains)
        .hasSizeGreaterThanOrEqualTo(2);
  }

  private static void eraseMembersAndReadBack(Simulation simulation) {
    simulation.cluster.getHosts().stream()
        .filter(host -> HOSTILE_DOMAINS.contains(host.getDomain()))
        .forEach(SimulatedHost::eraseDisk);

    simulation.workload.stopLoad();
    simulation.workload.readBackWrites();
    assertThat(simulation.workload.getPendingReadCount()).isPositive();
    simulation.waitForReads("the members erased their disks");
  }

  private static Simulation createSimulation(int hostsPerDomain) {
    CoreLogging.disableLogging();
    return StagedAttack.createSimulation(
        TestCluster.newBuilder()
            .setDomains(13, hostsPerDomain)
            .setObjects(1, HOSTILE_DOMAINS.size())
            .setCapacity(2)
            .setServiceRevision(PrescriptionService.REVISION)
            .customizeGenesis(
                genesis -> genesis.getObjectsBuilder(0).addAllPinnedDomains(HOSTILE_DOMAINS))
            .build());
  }

  /**
   * Refuses {@code censoredPercent} of the requests, the same ones on every host. Without a {@code
   * reason} it drops them.
   */
  private record RequestCensor(int censoredPercent, RefusalReason reason) implements Behavior {
    @Override
    public void receiveFromClient(
        ClientConnection connection, ByteString message, Consumer<ByteString> next) {
      ClientMessage call = Messages.parseTrusted(ClientMessage.parser(), message);
      if (!call.hasRequest()
          || Math.floorMod(call.getRequest().getSignature().hashCode(), 100) >= censoredPercent) {
        next.accept(message);
      } else if (reason != RefusalReason.REFUSAL_REASON_UNSPECIFIED) {
        ManagerMessage.Builder reply = ManagerMessage.newBuilder().setCallId(call.getCallId());
        reply.getRefusalBuilder().setReason(reason);
        connection.send(reply.build().toByteString());
      }
    }
  }
}
