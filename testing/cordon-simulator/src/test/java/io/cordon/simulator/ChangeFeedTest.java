package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behaviors;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.StoreFiles;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.simulator.faults.FaultKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest {
  private final Parameters.Builder parameters =
      Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(50).setPurgatoryMs(1_000);
  private FeedSimulation feed;
  private Simulation simulation;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aConsumerThatIsKilledUnderRandomFaultsGetsEachChangeOnce(long seed) {
    RunResult result = FeedSimulation.runSeed(seed, TraceOptions.SILENT);

    assertThat(result.failure()).isNull();
    assertThat(result.counts().get("feed.changes")).isPositive();
  }

  @Test
  void forgersInAllTolerableDomainsLeaveTheLagUnderTwoSeconds() {
    runScript(
        10,
        () -> {
          List.of(0, 1, 2).forEach(simulation::compromiseDomain);
          simulation.waitUntilServing("the compromise", /* outage= */ false);
          simulation.workload.startLoad(50);
          SimulatedConsumer consumer = feed.createConsumer();
          // A reader chooses its hosts at random, so the run lasts until forgers have been chosen.
          for (int tick = 0; tick < 100 || (tick < 400 && countForgedReplies() <= 5); tick++) {
            // A new reader has yet to learn which hosts to avoid.
            if (tick % 12 == 0) {
              consumer.restartReader(FeedOptions.FOLLOW);
            }
            simulation.runForMs(250);
            if (tick % 12 > 6) {
              consumer.commitPage();
              assertThat(simulation.getClusterState().getLogTimeMs() - consumer.getWatermarkMs())
                  .isLessThan(1_500);
            }
          }
          stopLoad();
          feed.readAllChanges(consumer);
          assertThat(countForgedReplies()).isGreaterThan(5);
        });
  }

  @Test
  void theHistorySurvivesTheLossOfEveryDiskInTurn() {
    runScript(
        7,
        () -> {
          simulation.compromiseDomain(0);
          sendLoad(10_000);
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            replaceDisk(host);
            simulation.runForMs(30_000);
            simulation.waitUntilServing("the loss of a disk", /* outage= */ false);
          }
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksThatOnlyEndorsersComputedOutlastTheMembers(boolean failsWrites) {
    parameters.setRoundIntervalMs(100);
    runScript(
        TestCluster.newBuilder()
            .setDomains(13, 2)
            .setObjects(1, 4)
            .setCapacity(2)
            .customizeGenesis(
                genesis ->
                    genesis
                        .getObjectsBuilder(0)
                        .addAllPinnedDomains(IntStream.range(0, 13).boxed().toList())),
        () -> {
          simulation.workload.startLoad(20);
          simulation.runForMs(8_000);
          List<SimulatedHost> members = listHosts(getGroup().getView().getMembersList());
          List<SimulatedHost> learners = listHosts(getGroup().getCandidatesList());
          List<SimulatedHost> failingHosts =
              simulation.cluster.getHosts().stream()
                  .filter(
                      host -> failsWrites && !members.contains(host) && !learners.contains(host))
                  .toList();
          failingHosts.forEach(host -> host.getChangeDisk().files.setFull(true));
          learners.forEach(SimulatedHost::crash);
          simulation.runForMs(6_000);
          failingHosts.forEach(host -> host.getChangeDisk().files.setFull(false));
          failingHosts.forEach(SimulatedHost::restart);
          learners.forEach(SimulatedHost::restart);
          members.forEach(this::replaceDisk);
          simulation.runForMs(10_000);
          stopLoad();
          simulation.waitUntilServing("the loss of the members", /* outage= */ false);
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @Test
  void holdersThatAllLackTheHistoryCopyItFromEndorsers() {
    parameters.setCopyCount(4).setRoundIntervalMs(100).setCheckpointIntervalMs(500);
    runScript(
        TestCluster.newBuilder().setDomains(10, 1).setObjects(1, 4),
        () -> {
          simulation.workload.startLoad(40);
          // A replay recomputes the blocks after a snapshot.
          while (countSnapshots() < 8) {
            simulation.runForMs(100);
          }
          simulation.workload.stopLoad();
          List<SimulatedHost> holders = listHosts(Views.listHolders(getGroup()));
          for (SimulatedHost host : holders) {
            host.crash();
            host.getChangeDisk().files.erase();
            host.restart();
          }
          simulation.runForMs(2_000);
          assertThat(listIncompleteCounts(holders)).containsOnly(1L);

          simulation.runForMs(30_000);

          assertThat(listIncompleteCounts(holders)).containsOnly(0L);
          readAllChangesFrom(holders);
          assertThat(listHosts(Views.listHolders(getGroup()))).isEqualTo(holders);
        });
  }

  @Test
  void powerLossesOfAllHostsLoseNoBlockThatASnapshotHasPassed() {
    // Snapshots then follow execution more closely than the writes of blocks do.
    parameters.setRoundIntervalMs(10).setCheckpointIntervalMs(100);
    runScript(
        4,
        () -> {
          simulation.workload.startLoad(400);
          for (int lossCount = 0; lossCount < 3; lossCount++) {
            simulation.waitUntilServing("a power loss", /* outage= */ false);
            simulation.runForMs(2_000);
            long snapshotCount = countSnapshots();
            while (countSnapshots() < snapshotCount + 4) {
              simulation.runForMs(10);
            }
            simulation.cluster.getHosts().forEach(SimulatedHost::restart);
          }
          stopLoad();
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @Test
  void aCopyThatIsRetiredWhileItCopiesTheHistoryContinuesWhenItIsReused() {
    parameters.setPurgatoryMs(15_000);
    runScript(
        4,
        () -> {
          sendLoad(3_000);
          SimulatedHost host = simulation.cluster.getHost(0);
          blockChangeReplies(40_000);
          replaceDisk(host);
          simulation.runForMs(35_000);
          assertThat(listIncompleteCounts(List.of(host))).containsOnly(3L);
          host.crash();
          simulation.runForMs(6_000);
          host.restart();

          simulation.waitUntilServing("the restart", /* outage= */ false);
          simulation.runForMs(10_000);

          readAllChangesFrom(List.of(host));
        });
  }

  @Test
  void aGroupThatHasMovedCopiesTheHistoryFromItsFormerHosts() {
    parameters.setPurgatoryMs(30_000);
    runScript(
        TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4),
        () -> {
          sendLoad(8_000);
          List<SimulatedHost> formerHosts = listHosts(Views.listHolders(getGroup()));
          formerHosts.forEach(SimulatedHost::crash);
          simulation.runForMs(8_000);
          formerHosts.forEach(SimulatedHost::restart);

          simulation.waitUntilServing("the move", /* outage= */ false);
          simulation.runForMs(10_000);

          List<SimulatedHost> holders = listHosts(Views.listHolders(getGroup()));
          assertThat(holders).hasSize(4).doesNotContainAnyElementsOf(formerHosts);
          readAllChangesFrom(holders);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacingEachDiskAsSoonAsThePreviousHostIsReadyLosesNoBlock(int hostsPerDomain) {
    runScript(
        TestCluster.newBuilder().setDomains(4, hostsPerDomain).setObjects(1, 4),
        () -> {
          sendLoad(3_000);
          for (SimulatedHost host : listHosts(Views.listHolders(getGroup()))) {
            blockChangeReplies(20_000);
            replaceDisk(host);
            simulation.waitUntilServing("the loss of a disk", /* outage= */ false);
          }
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @Test
  void aSecondStartAfterEachDiskReplacementLosesNoBlock() {
    runScript(
        TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4),
        () -> {
          sendLoad(3_000);
          for (SimulatedHost host : listHosts(Views.listHolders(getGroup()))) {
            blockChangeReplies(30_000);
            host.crash();
            simulation.runForMs(8_000);
            replaceDisk(host);
            simulation.runForMs(1_000);
            host.restart();
            simulation.waitUntilServing("the second start", /* outage= */ false);
            assertThat(listIncompleteCounts(listHosts(Views.listHolders(getGroup()))))
                .filteredOn(count -> count > 0)
                .hasSizeLessThan(2);
          }
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @Test
  void aHostThatGetsANewCopyStaysReadyWhileItCopiesTheHistory() {
    runScript(
        TestCluster.newBuilder().setDomains(4, 2).setObjects(1, 4),
        () -> {
          sendLoad(3_000);
          blockChangeReplies(60_000);
          listHosts(Views.listHolders(getGroup())).subList(0, 2).forEach(SimulatedHost::crash);

          simulation.waitUntilServing("the crashes", /* outage= */ false);

          assertThat(listIncompleteCounts(listHosts(Views.listHolders(getGroup()))))
              .containsExactlyInAnyOrder(0L, 0L, 1L, 1L);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hostsBecomeReadyIfNoHostHasTheBlocks(boolean hasSilentHost) {
    runScript(
        TestCluster.newBuilder().setDomains(4, 1).setObjects(1, 4),
        () -> {
          sendLoad(3_000);
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          // A new copy computes no block from before its state.
          for (SimulatedHost host : hosts) {
            replaceDisk(host);
            simulation.waitUntilServing("the loss of a disk", /* outage= */ false);
          }
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, _, channel, message) ->
                      !(hasSilentHost && sender == 0 && hasChangeReply(channel, message)));
          for (SimulatedHost host : hosts) {
            host.crash();
            host.getChangeDisk().files.erase();
            host.restart();
          }

          simulation.runForMs(20_000);
          assertThat(listIncompleteCounts(hosts.subList(1, 4)))
              .containsOnly(hasSilentHost ? 1L : 0L);
          simulation.waitUntilServing("the loss of the history", /* outage= */ false);

          assertThat(listIncompleteCounts(hosts)).containsOnly(0L);
        });
  }

  @Test
  void aDamagedRunInsideASpanIsCopiedAgain() {
    runScript(
        TestCluster.newBuilder().setDomains(4, 1).setObjects(1, 4),
        () -> {
          sendLoad(20_000);
          SimulatedHost host = simulation.cluster.getHost(0);
          // The copy that follows the lost disk has no batch to compute the block from.
          replaceDisk(host);
          simulation.runForMs(20_000);
          host.restart();
          simulation.runForMs(12_000);
          damageSealedFile(host);

          host.restart();
          simulation.runForMs(10_000);

          readAllChangesFrom(List.of(host));
        });
  }

  @Test
  void noSnapshotPassesABlockWhoseWriteHasFailed() {
    parameters.setRoundIntervalMs(10).setCheckpointIntervalMs(100);
    runScript(
        4,
        () -> {
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          hosts.forEach(host -> host.getChangeDisk().files.setFull(true));
          simulation.workload.startLoad(400);
          simulation.runForMs(6_000);
          hosts.forEach(host -> host.getChangeDisk().files.setFull(false));
          hosts.forEach(SimulatedHost::restart);
          stopLoad();
          feed.readAllChanges(feed.createConsumer());
        });
  }

  @Test
  void aCursorBehindTheHistoryGetsAnErrorAndNoLaterChange() {
    runScript(
        4,
        () -> {
          simulation.cluster.getHosts().forEach(host -> host.getChangeDisk().retentionMs = 30_000);
          SimulatedConsumer follower = feed.createConsumer();
          follower.restartReader(FeedOptions.FOLLOW);
          sendLoad(40_000);
          SimulatedConsumer late = feed.createConsumer();

          feed.runConsumer(late);

          assertThat(late.getFailure().getReason())
              .isEqualTo(FeedException.Reason.HISTORY_UNAVAILABLE);
          assertThat(late.getFailure())
              .hasMessageContaining("4 of 4 hosts say that they lack block");
          assertThat(late.checker.countChanges()).isZero();
          feed.readAllChanges(follower);
        });
  }

  @Test
  void aStalledClusterGivesATimeoutAndNotAShortFeed() {
    runScript(
        4,
        () -> {
          sendLoad(1_000);
          simulation.cluster.getHost(0).crash();
          simulation.cluster.getHost(1).crash();
          SimulatedConsumer consumer = feed.createConsumer();

          feed.runConsumer(consumer);

          assertThat(consumer.isFinished()).isFalse();
          assertThat(consumer.getFailure().getReason()).isEqualTo(FeedException.Reason.TIMEOUT);
        });
  }

  private void readAllChangesFrom(List<SimulatedHost> hosts) {
    for (SimulatedHost host : simulation.cluster.getHosts()) {
      host.getChangeDisk().files.setFailsReads(!hosts.contains(host));
    }
    feed.readAllChanges(feed.createConsumer());
  }

  /** Makes the copying of the history as slow as that of a large one. */
  private void blockChangeReplies(long durationMs) {
    Scheduler scheduler = simulation.cluster.getScheduler();
    long endMs = scheduler.getTimeMs() + durationMs;
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, message) ->
                scheduler.getTimeMs() >= endMs || !hasChangeReply(channel, message));
  }

  private static boolean hasChangeReply(Channel channel, ByteString message) {
    return channel == Channel.TRANSFER
        && Messages.parseTrusted(TransferMessage.parser(), message).getChangeRepliesCount() > 0;
  }

  private static void damageSealedFile(SimulatedHost host) {
    String name = "0000000000000000.blocks";
    try (StoreFiles files = host.getChangeDisk().openFiles()) {
      // Otherwise a crash deletes the index, and the next start scans the file.
      files.syncDirectory();
      byte[] middleBytes = files.readBytes(name, files.listFiles().get(name) / 2, 200);
      assertThat(host.getChangeDisk().files.flipBits(middleBytes)).isOne();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Group getGroup() {
    return simulation.getClusterState().getGroup(0);
  }

  private List<SimulatedHost> listHosts(List<Member> replicas) {
    return replicas.stream().map(Member::getHost).map(simulation.cluster::getHost).toList();
  }

  private List<Long> listIncompleteCounts(List<SimulatedHost> hosts) {
    return hosts.stream()
        .map(host -> host.getEnvironment().getMetrics().getValue("change_incomplete_objects"))
        .toList();
  }

  private void replaceDisk(SimulatedHost host) {
    host.eraseDisk();
    host.restart();
  }

  private long countSnapshots() {
    return simulation.cluster.getHosts().stream()
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue("replica_snapshots"))
        .sum();
  }

  private void sendLoad(long durationMs) {
    simulation.workload.startLoad(40);
    simulation.runForMs(durationMs);
    stopLoad();
  }

  private void stopLoad() {
    simulation.workload.stopLoad();
    simulation.runForMs(Workload.MAX_RESUBMISSION_DELAY_MS / 2);
  }

  private long countForgedReplies() {
    return simulation.attackCounters.getCounts().getOrDefault("forge-changes.replies_altered", 0L);
  }

  private void runScript(int domainCount, Runnable script) {
    runScript(TestCluster.newBuilder().setDomains(domainCount, 1).setObjects(3, 4), script);
  }

  private void runScript(TestCluster.Builder builder, Runnable script) {
    TestCluster cluster =
        builder.addClientRole(Role.ROLE_CHANGEFEED).setParameters(parameters.build()).build();
    feed =
        new FeedSimulation(
            new Scenario(
                1,
                cluster,
                0,
                List.of(FaultKind.CRASH),
                0,
                0,
                List.of(),
                List.of(Behaviors.FORGE_CHANGES),
                false),
            TraceOptions.SILENT);
    simulation = feed.simulation;
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              script.run();
            });
    assertThat(result.failure()).isNull();
  }
}
