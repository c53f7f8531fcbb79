package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.runtime.Table;
import io.cordon.simulator.checks.BoundsChecker;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ordinary faults, and attacks on the endorsers, in clusters without learners. */
class EndorsementTest {
  @Test
  void aGroupOfFPlusTwoMembersNeedsEndorsersOnlyWhileAMemberIsPaused() {
    runWithoutFailedRequest(
        createCluster(16, 7),
        simulation -> {
          assertThat(countEndorsedHeights(simulation)).isZero();
          StagedAttack.pauseHosts(simulation, listMemberHosts(simulation).subList(0, 1), 2_000);
          assertThat(countEndorsedHeights(simulation)).isPositive();
          simulation.runForMs(3_000);
          assertThat(findMaxLatencyMs(simulation)).isLessThan(1_900);
          assertThat(StagedAttack.listSanctionedHosts(simulation)).isEmpty();
        });
  }

  @Test
  void aPauseInAGroupOfFPlusOneMembersFailsNoRequest() {
    runWithoutFailedRequest(
        createCluster(10, 4),
        simulation -> {
          StagedAttack.pauseHosts(simulation, listMemberHosts(simulation).subList(0, 1), 2_000);
          assertThat(countEndorsedHeights(simulation)).isPositive();
          simulation.runForMs(3_000);
          assertThat(findMaxLatencyMs(simulation)).isLessThan(1_900);
          assertThat(StagedAttack.listSanctionedHosts(simulation)).isEmpty();
        });
  }

  @Test
  void endorsersStoreProposalsOnlyWhileAVoteIsMissing() {
    runWithoutFailedRequest(
        createCluster(13, 6),
        simulation -> {
          assertThat(countStorageVotes(simulation)).isZero();
          StagedAttack.pauseHosts(simulation, listMemberHosts(simulation).subList(0, 1), 2_000);
          simulation.runForMs(3_000);
          long voteCount = countStorageVotes(simulation);
          simulation.runForMs(10_000);

          assertThat(countStorageVotes(simulation)).isPositive().isEqualTo(voteCount);
          assertThat(simulation.cluster.getHosts())
              .allMatch(host -> BoundsChecker.countKeys(host, Table.PROPOSED_BATCHES) == 0);
        });
  }

  @Test
  void eachHeightExecutesAtOneEndorserMoreThanIsMissing() {
    runWithoutFailedRequest(
        createCluster(10, 3),
        simulation -> {
          long height = simulation.getClusterState().getHead(0).getHeight();
          assertThat(countEndorsedHeights(simulation)).isBetween(2 * height, 3 * height);
        });
  }

  @Test
  void otherDomainsTakeOverFromACrashedMemberAndEveryActiveEndorser() {
    runWithoutFailedRequest(
        createCluster(13, 4),
        simulation -> {
          listEndorsers(simulation).forEach(SimulatedHost::crash);
          listMemberHosts(simulation).getFirst().crash();
          waitForCheckpoint(simulation);
          simulation.runForMs(8_000);
        });
  }

  @Test
  void anIdleObjectCertifiesItsLastHeightAndItsEndorsersDeleteTheirBatches() {
    runWithoutFailedRequest(
        createCluster(10, 3),
        simulation -> {
          assertThat(countStoredBatches(simulation)).isPositive();
          simulation.workload.stopLoad();
          listEndorsers(simulation).forEach(SimulatedHost::restart);
          simulation.runForMs(8_000);

          assertThat(simulation.getClusterState().getGroup(0).getSettledHeight())
              .isEqualTo(simulation.getClusterState().getHead(0).getHeight());
          assertThat(countStoredBatches(simulation)).isZero();
        });
  }

  @Test
  void endorsersFollowAChangedConfigurationAndARestartOfAllHosts() {
    FailureCaseTest.runUnderLoad(
        FailureCaseTest.createSimulation(createCluster(10, 3).build()),
        simulation -> {
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder()
                  .setPutClient(Client.newBuilder().setId(100).setRevoked(true))
                  .build());
          waitUntil(
              simulation,
              () -> simulation.getClusterState().getClients().getConfig().getVersion() > 0,
              4_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          simulation.runForMs(3_000);
          simulation.cluster.getHosts().forEach(SimulatedHost::restart);
          simulation.waitUntilServing("the restart", /* outage= */ false);
          waitForCheckpoint(simulation);
        });
  }

  @Test
  void aProofAboveTheWaitingLimitIsEndorsedAtOnce() {
    runWithoutFailedRequest(
        createCluster(4, 1), simulation -> assertLargeBatchGetsReceipts(simulation, List.of()));
  }

  @Test
  void aLargeProofLeavesRoomForTheEarlierProofsThatANewEndorserNeeds() {
    runWithoutFailedRequest(
        createCluster(7, 1),
        simulation ->
            assertLargeBatchGetsReceipts(simulation, listEndorsers(simulation).subList(0, 2)));
  }

  @Test
  void endorsementsStartWhenAGroupShrinksToAQuorumOfF() {
    assertChangeStartsEndorsements(
        createCluster(10, 5),
        OperatorAction.newBuilder()
            .setSetReplicaCount(SetReplicaCount.newBuilder().setReplicaCount(3)));
  }

  @Test
  void falseEndorsementsAndProofsFailNoRequestAndDelayFewRequests() {
    CoreLogging.disableLogging();
    List<RunResult> results =
        Stream.of("false-endorse", Attack.NO_BEHAVIOR)
            .parallel()
            .map(name -> new Attack(name, 13, 1, 4, List.of(0, 1, 2), false, 1))
            .map(attack -> new AttackSimulation(attack, TraceOptions.SILENT).runAttack())
            .toList();

    assertThat(results).allSatisfy(result -> assertThat(result.failure()).isNull());
    assertThat(results.getFirst().counts())
        .containsEntry("requests_failed", 0L)
        .containsKeys("false-endorse.endorsements_withheld", "false-endorse.reports_falsified");
    assertThat(results.getFirst().counts().get("latency_p50_ms"))
        .isLessThan(results.getLast().counts().get("latency_p50_ms") * 5 / 4);
  }

  /** The batch accesses 4.5 MB. A group of one has no hedge that could conceal a blocked proof. */
  private static void assertLargeBatchGetsReceipts(
      Simulation simulation, List<SimulatedHost> crashedHosts) {
    long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
    simulation.largeValueTimeFilter = timeMs -> timeMs >= startTimeMs;
    simulation.runForMs(10_000);
    waitForCheckpoint(simulation);
    simulation.workload.stopLoad();
    simulation.workload.probeObject(0);
    waitUntil(simulation, () -> simulation.workload.getPendingReadCount() == 0, 1_000);
    crashedHosts.forEach(SimulatedHost::crash);
    for (int index = 0; index < 35; index++) {
      simulation.workload.probeObject(0);
    }
    simulation.runForMs(3_000);
    assertThat(simulation.workload.getPendingReadCount()).as("reads without a receipt").isZero();

    // Keeps the final read-back short.
    long endTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
    simulation.largeValueTimeFilter = timeMs -> timeMs >= startTimeMs && timeMs < endTimeMs;
  }

  private static void assertChangeStartsEndorsements(
      TestCluster.Builder cluster, OperatorAction.Builder action) {
    runWithoutFailedRequest(
        cluster,
        simulation -> {
          assertThat(countEndorsedHeights(simulation)).isZero();
          simulation.faults.sendOperatorChange(
              OperatorChange.newBuilder().addActions(action).addAllowLossOfObjects(0));
          waitUntil(simulation, () -> countEndorsedHeights(simulation) > 0, 6_000);
          waitForCheckpoint(simulation);
        });
  }

  private static TestCluster.Builder createCluster(int domainCount, int groupSize) {

    return TestCluster.newBuilder()
        .setDomains(domainCount, 1)
        .setObjects(1, groupSize)
        .setParameters(
            FailureCaseTest.PARAMETERS.toBuilder().setCopyCount(Attack.NO_LEARNERS).build());
  }

  private static void runWithoutFailedRequest(
      TestCluster.Builder cluster, Consumer<Simulation> steps) {
    Simulation simulation = FailureCaseTest.createSimulation(cluster.build());
    // The last requests of the steps have their outcomes after one more timeout.
    FailureCaseTest.runUnderLoad(simulation, steps.andThen(_ -> simulation.runForMs(5_000)));
    assertThat(simulation.workload.getFailedCount()).isZero();
  }

  private static void waitForCheckpoint(Simulation simulation) {
    LocalClusterState state = simulation.getClusterState();
    long height = state.getHead(0).getHeight();
    waitUntil(
        simulation,
        () -> state.getGroup(0).getCheckpointsList().getLast().getHeight() > height,
        6_000);
  }

  private static List<SimulatedHost> listMemberHosts(Simulation simulation) {
    return StagedAttack.listMembers(simulation, 0).stream()
        .map(member -> simulation.cluster.getHost(member.getHost()))
        .toList();
  }

  private static List<SimulatedHost> listEndorsers(Simulation simulation) {
    return simulation.cluster.getHosts().stream()
        .filter(host -> countEndorsedHeights(host) > 0)
        .toList();
  }

  private static long countEndorsedHeights(Simulation simulation) {
    return simulation.cluster.getHosts().stream()
        .mapToLong(EndorsementTest::countEndorsedHeights)
        .sum();
  }

  private static long countEndorsedHeights(SimulatedHost host) {
    return host.getEnvironment().getMetrics().getValue("replica_endorsed_heights");
  }

  private static long countStorageVotes(Simulation simulation) {
    return simulation.cluster.getHosts().stream()
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue("replica_storage_votes"))
        .sum();
  }

  private static long countStoredBatches(Simulation simulation) {
    return simulation.cluster.getHosts().stream()
        .mapToLong(host -> BoundsChecker.countKeys(host, Table.ENDORSED_BATCHES))
        .sum();
  }

  private static long findMaxLatencyMs(Simulation simulation) {
    return simulation.workload.getCompletions().stream()
        .mapToLong(request -> request.endTimeMs() - request.sendTimeMs())
        .max()
        .orElseThrow();
  }
}
