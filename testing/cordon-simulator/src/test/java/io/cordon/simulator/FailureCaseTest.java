package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Failures of similar systems, on whole nodes. The simulation checks its invariants throughout,
 * among them bounded tables, no conflicting signatures and receipts that respect real time.
 */
class FailureCaseTest {
  static final Parameters PARAMETERS =
      Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(100).setPurgatoryMs(4_000).build();

  @Test
  void hostThatIsPausedForAMinuteUnderLoadCatchesUpAndRejoins() {
    runUnderLoad(
        simulation -> {
          SimulatedHost host = simulation.cluster.getHost(0);
          host.pause();
          simulation.runForMs(60_000);
          long commitIndex = simulation.getClusterState().getCommitIndex();
          host.resume();
          simulation.runForMs(2_000);
          assertThat(getStatus(host).getCommitIndex()).isGreaterThan(commitIndex);
          assertThat(simulation.workload.getFailedCount()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 100})
  void pauseOfThreeMembersOfSevenForTwoSecondsRemovesNoneWithoutLearners(int roundIntervalMs) {
    runUnderLoad(
        createGroupOfSeven(roundIntervalMs, Attack.NO_LEARNERS),
        simulation -> {
          View view = simulation.getClusterState().getGroup(0).getView();
          pauseMembersInTurn(simulation);
          assertThat(simulation.getClusterState().getGroup(0).getView()).isEqualTo(view);
        });
  }

  /** Members and learners may exchange their roles, under their replica ids. */
  @ParameterizedTest
  @ValueSource(ints = {20, 60, 100})
  void pauseOfThreeMembersOfSevenForTwoSecondsCausesNoSanctionOrTransfer(int roundIntervalMs) {
    runUnderLoad(
        createGroupOfSeven(roundIntervalMs, Attack.DEFAULT_LEARNERS),
        simulation -> {
          List<Long> replicaIds = listReplicaIds(simulation);
          pauseMembersInTurn(simulation);
          assertThat(listReplicaIds(simulation)).isEqualTo(replicaIds);
          assertThat(simulation.monitor.getLog().getRecords())
              .noneMatch(ManagementRecord::hasPurgatoryChange)
              .noneMatch(record -> record.getCandidateChange().getCancelled())
              .flatMap(record -> record.getViewChange().getRemovalsList())
              .map(Removal::getCause)
              .isSubsetOf(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);
        });
  }

  private static Simulation createGroupOfSeven(int roundIntervalMs, int copyCount) {
    Parameters parameters =
        PARAMETERS.toBuilder().setRoundIntervalMs(roundIntervalMs).setCopyCount(copyCount).build();
    return createSimulation(
        TestCluster.newBuilder()
            .setDomains(13, 1)
            .setObjects(1, 7)
            .setParameters(parameters)
            .build());
  }

  /** The other four members cannot give a receipt, so the three block the object meanwhile. */
  private static void pauseMembersInTurn(Simulation simulation) {
    for (int firstIndex = 0; firstIndex <= 4; firstIndex += 2) {
      List<SimulatedHost> hosts =
          StagedAttack.listMembers(simulation, 0).subList(firstIndex, firstIndex + 3).stream()
              .map(member -> simulation.cluster.getHost(member.getHost()))
              .toList();
      hosts.forEach(SimulatedHost::pause);
      simulation.runForMs(2_000);
      hosts.forEach(SimulatedHost::resume);
      simulation.runForMs(20_000);
    }
    assertThat(simulation.workload.getFailedCount()).isZero();
  }

  private static List<Long> listReplicaIds(Simulation simulation) {
    Group group = simulation.getClusterState().getGroup(0);
    return Stream.concat(
            group.getView().getMembersList().stream(), group.getCandidatesList().stream())
        .map(Member::getReplicaId)
        .sorted()
        .toList();
  }

  @Test
  void processThatWakesWithReadsInItsSocketsGivesNoStaleAnswer() {
    runUnderLoad(
        simulation -> {
          // Every host takes a turn, so the preferred proposer of the reads is among them.
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            long height = simulation.getClusterState().getHead(0).getHeight();
            host.pause();
            simulation.runForMs(2_000);
            assertThat(simulation.getClusterState().getHead(0).getHeight()).isGreaterThan(height);
            simulation.workload.readBackWrites();
            assertThat(simulation.workload.getPendingReadCount()).isPositive();
            simulation.runForMs(10);
            host.resume();
            simulation.waitForReads("the pause of host " + host.getIndex());
          }
        });
  }

  @Test
  void memberOfAnObjectWithoutAQuorumIsNotReady() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(10, 1)
            .setObjects(1, 5)
            // The default learners would restore the quorum without a transfer.
            .setParameters(PARAMETERS.toBuilder().setCopyCount(6).build())
            .build();
    runUnderLoad(
        createSimulation(cluster),
        simulation -> {
          List<SimulatedHost> members =
              simulation.getClusterState().getGroup(0).getView().getMembersList().stream()
                  .map(member -> simulation.cluster.getHost(member.getHost()))
                  .toList();
          members.subList(0, 3).forEach(SimulatedHost::pause);
          AtomicBoolean transfersBlocked = new AtomicBoolean(true);
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (_, _, channel, _) ->
                      !transfersBlocked.get()
                          || (channel != Channel.TRANSFER && channel != Channel.REPLICA));
          simulation.runForMs(6_000);
          assertThat(getStatus(members.getLast()).getNotReadyReason())
              .containsPattern("shard 0 has [23] members, and its quorum is 4");
          transfersBlocked.set(false);
          members.subList(0, 3).forEach(SimulatedHost::resume);
        });
  }

  @Test
  void hostWithAFullDiskFallsSilentAndResumesWhenSpaceIsFreed() {
    runUnderLoad(
        simulation -> {
          SimulatedHost host = simulation.cluster.getHost(0);
          host.setDiskFull(true);
          simulation.runForMs(1_000);
          List<ReplicaStatus> replicasAtFailure = getStatus(host).getReplicasList();
          simulation.runForMs(5_000);
          assertThat(getStatus(host).getNotReadyReason()).contains("not writable");
          assertThat(replicasAtFailure).isNotEmpty().noneMatch(ReplicaStatus::getServing);
          assertThat(simulation.getClusterState().getGlobalState().getPurgatoryList()).hasSize(1);
          host.setDiskFull(false);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CONSENSUS", "SUBMISSION", "REPLICA"})
  void crashBetweenStoringAndSendingNeedsOnlyARestart(Channel lostChannel) {
    runUnderLoad(
        simulation -> {
          SimulatedHost host = simulation.cluster.getHost(0);
          AtomicInteger armedCount = new AtomicInteger();
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, _, channel, _) -> {
                    if (sender != host.getIndex()
                        || channel != lostChannel
                        || armedCount.get() == 0) {
                      return true;
                    }
                    simulation
                        .cluster
                        .getScheduler()
                        .scheduleUs(
                            0,
                            () -> {
                              if (armedCount.getAndSet(0) > 0) {
                                host.restart();
                              }
                            });
                    return false;
                  });
          for (int crash = 0; crash < 5; crash++) {
            armedCount.set(1);
            simulation.runForMs(4_000);
            assertThat(armedCount).hasValue(0);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void hostsThatStartUpToFifteenSecondsApartAfterAPowerLossAreNotRemoved(int hostsPerDomain) {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(7, hostsPerDomain)
            .setObjects(2, 5)
            .setParameters(PARAMETERS)
            .build();
    runUnderLoad(
        createSimulation(cluster),
        simulation -> {
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(SimulatedHost::crash);
          simulation.runForMs(4_000);
          for (SimulatedHost host : hosts) {
            host.restart();
            simulation.runForMs(15_000 / hosts.size());
          }
          simulation.runForMs(25_000);
          assertThat(simulation.monitor.getLog().getRecords())
              .noneMatch(
                  record ->
                      record.hasPurgatoryChange() || record.getViewChange().getRemovalsCount() > 0);
        });
  }

  @Test
  void idleClusterSuspectsNobodyForAnHour() {
    Simulation simulation =
        createSimulation(PARAMETERS.toBuilder().setIdleRoundIntervalMs(400).build());
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.runForMs(3_600_000);
              simulation.waitUntilServing("an idle hour", /* outage= */ false);
            });
    assertThat(result.failure()).isNull();
    assertThat(simulation.monitor.getLog().getRecords())
        .allMatch(record -> record.getCommitIndex() == 0);
  }

  /** Afterwards every group must be full and serving, and every certified write readable. */
  private static void runUnderLoad(Consumer<Simulation> fault) {
    runUnderLoad(createSimulation(PARAMETERS), fault);
  }

  static void runUnderLoad(Simulation simulation, Consumer<Simulation> fault) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(10);
              simulation.runForMs(5_000);
              fault.accept(simulation);
              simulation.endFaults();
              simulation.waitUntilServing("the fault", /* outage= */ false);
              simulation.workload.stopLoad();
              simulation.workload.readBackWrites();
              simulation.waitForReads("reading back");
              simulation.monitor.checkFinalState();
            });
    assertThat(result.failure()).isNull();
  }

  private static Simulation createSimulation(Parameters parameters) {
    return createSimulation(TestCluster.newBuilder().setParameters(parameters).build());
  }

  static Simulation createSimulation(TestCluster cluster) {
    Scenario scenario =
        new Scenario(1, cluster, 10, List.of(), 0, 0, List.of(), List.of(), /* outage= */ true);
    return new Simulation(scenario, TraceOptions.SILENT);
  }

  private static HostStatus getStatus(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus();
  }
}
