package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.fixtures.SimulatedStorage;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
  /** Enough load for a snapshot, and for the history before it to be deleted. */
  private static final long COMPACTION_MS = Limits.AUDIT_WINDOW_MS + 10_000;

  /** The listed checkpoints, and four older ones that cover the audit window. */
  private static final int MAX_STATE_VERSIONS = 8;

  private ReplicaHarness harness = new ReplicaHarness(4);

  @AfterEach
  void checkThatNoCorrectReplicaWasAccused() {
    assertThat(harness.accusations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void killingEveryProcessUnderLoadLosesNoCertifiedWrite(long seed) {
    harness =
        new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, seed);
    for (int cycle = 0; cycle < 4; cycle++) {
      List<Long> callIds = new ArrayList<>();
      for (int i = 0; i < 400 + seed * 7; i++) {
        callIds.add(harness.sendIncrement(i % 4));
        harness.cluster.runForMs(7);
      }
      harness.cluster.getHosts().forEach(SimulatedHost::crash);
      long certifiedCount =
          callIds.stream()
              .filter(harness::hasReply)
              .mapToLong(harness::waitForCount)
              .max()
              .orElseThrow();
      harness.cluster.runForMs(200);
      harness.cluster.getHosts().forEach(SimulatedHost::restart);
      IntStream.range(0, 4).forEach(host -> harness.waitForJoin(host, 1_000));
      assertThat(harness.incrementCounter(cycle)).isGreaterThan(certifiedCount);
    }
    assertThat(harness.getHost(0).getSnapshotStorage().listKeys(Table.REPLICA_STATE)).hasSize(1);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void diskUseStaysFlatUnderSteadyLoad() {
    harness.runLoad(0, COMPACTION_MS);

    int earlierCount = countLogKeys();
    harness.runLoad(0, COMPACTION_MS);
    assertThat(countLogKeys()).isLessThan(earlierCount * 11 / 10);
    assertThat(harness.getHost(1).getStateDisk().countBytes())
        .isLessThan(MAX_STATE_VERSIONS * harness.getMetric(1, "replica_state_bytes"));
    assertThat(harness.getMetric(1, "replica_state_versions"))
        .isLessThanOrEqualTo(MAX_STATE_VERSIONS);
  }

  @Test
  void aReplayKeepsNoMoreStateVersionsThanSteadyLoad() {
    runBursts();
    harness.getHost(1).crash();
    harness.getHost(1).setComputeLatency(Latency.ofMs(5, 5));
    harness.getHost(1).restart();

    for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
      harness.cluster.runForMs(1);
      assertThat(harness.getMetric(1, "replica_state_versions"))
          .isLessThanOrEqualTo(MAX_STATE_VERSIONS);
    }
    assertThat(harness.getStatus(1).getPhase()).isEqualTo("serving");
  }

  @Test
  void aReplayThatPrecedesTheFeedEndsWithEveryListedState() {
    harness.group.listedCheckpointCount = 30;
    runBursts();
    harness.getHost(1).crash();
    harness.getHost(1).restart();
    harness.cluster.runForMs(2_000);

    assertThat(harness.getMetric(1, "replica_state_versions")).isGreaterThanOrEqualTo(30);
    assertThat(harness.getStatus(1).getPhase()).isEqualTo("serving");
  }

  @Test
  void aCandidateAsksToJoinOnlyAfterItsSecondReplay() {
    harness.group.listedCheckpointCount = 30;
    harness.group.acceptsJoins = false;
    harness.group.addCandidate(4);
    runBursts();
    harness.getHost(4).crash();
    int payloadCount = harness.listPayloads(4).size();
    harness.getHost(4).restart();
    harness.waitUntil(
        () ->
            harness.listPayloads(4).stream()
                .skip(payloadCount)
                .flatMap(payload -> payload.getJoinsList().stream())
                .anyMatch(join -> join.getHeight() > 0),
        2_000);

    for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
      assertThat(harness.getStatus(4).getExecutedHeight())
          .as("executed height after the join request")
          .isEqualTo(harness.group.getHead().getHeight());
      harness.cluster.runForMs(1);
    }
  }

  /** One tick casts the vote, and finds that the replay has dropped a listed state. */
  @Test
  void aVoteIsSubmittedBeforeItsCopyIsReopened() {
    harness.group.listedCheckpointCount = 30;
    runBursts();
    List<String> phasesAtVotes = new ArrayList<>();
    harness.log.filter =
        (host, payload) -> {
          if (host == 1 && payload.getVotesCount() > 0) {
            phasesAtVotes.add(harness.getStatus(1).getPhase());
          }
          return payload.getVotesCount() == 0;
        };
    harness.log.hostsWithoutFeed.add(1);
    harness.unconfirmedHosts.add(1);
    harness.getHost(1).restart();
    harness.cluster.runForMs(10 * ReplicaContext.TICK_MS + 1);
    harness.log.hostsWithoutFeed.clear();
    harness.cluster.runForMs(harness.log.roundIntervalMs);
    harness.sendIncrement(0);
    harness.cluster.runForMs(ReplicaContext.TICK_MS - harness.log.roundIntervalMs - 2);
    harness.unconfirmedHosts.clear();
    long stateCount = harness.getMetric(1, "replica_state_versions");

    harness.cluster.runForMs(3);

    assertThat(phasesAtVotes).containsExactly("serving");
    harness.cluster.runForMs(1_000);
    assertThat(harness.getMetric(1, "replica_state_versions")).isGreaterThan(stateCount);
  }

  /** Each burst has a checkpoint, and all of them are too small for a snapshot. */
  private void runBursts() {
    for (int burst = 0; burst < 40; burst++) {
      harness.runLoad(0, 100);
      harness.cluster.runForMs(1_000);
    }
  }

  @Test
  void aFormerMemberPinsNeitherHistoryNorState() {
    harness.runLoad(0, COMPACTION_MS);
    int earlierCount = countLogKeys();
    harness.removeMember(3);
    harness.runLoad(0, 2 * Limits.AUDIT_WINDOW_MS + 2_000);
    assertThat(countLogKeys()).isLessThan(earlierCount * 12 / 10);
    assertThat(harness.getMetric(1, "replica_state_versions"))
        .isLessThanOrEqualTo(MAX_STATE_VERSIONS);
  }

  @Test
  void replayDoesNotVerifyClientSignaturesAgain() {
    harness.runLoad(0, 2_000);
    harness.cluster.runForMs(1_000);
    harness.getHost(1).crash();
    long verificationCount = harness.testCluster.getIdentity().getVerificationCount();
    harness.getHost(1).restart();
    harness.waitForJoin(1, 500);
    assertThat(harness.getMetric(1, "replica_executed_batches")).isGreaterThan(90);
    assertThat(harness.testCluster.getIdentity().getVerificationCount() - verificationCount)
        .isLessThan(10);
  }

  @Test
  void memberWithAnOldDiskCatchesUpUnderItsIdBeforeItVotes() {
    harness.runLoad(0, 500);
    SimulatedHost.DiskImage oldDisk = harness.getHost(3).copyDisk();
    long count = harness.runLoad(0, 3_000);
    harness.getHost(3).crash();
    harness.getHost(3).restoreDisk(oldDisk);
    harness.getHost(3).restart();
    harness.waitForJoin(3, 500);
    assertThat(harness.getStatus(3).getExecutedHeight()).isEqualTo(harness.group.entries.size());
    assertThat(harness.incrementCounter(3)).isEqualTo(count + 1);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void memberWhoseMissingHistoryIsDeletedResignsAndReturnsUnderANewId() {
    harness.runLoad(0, 500);
    SimulatedHost.DiskImage oldDisk = harness.getHost(3).copyDisk();
    long count = harness.runLoad(0, COMPACTION_MS);
    harness.getHost(3).crash();
    harness.getHost(3).restoreDisk(oldDisk);
    assertResignsAndReturns(count);
    harness.runLoad(0, 2_500);
    assertThat(harness.getReplicas(3).getStatuses()).hasSize(1);
  }

  @Test
  void memberWithAnErasedDiskResignsAndReturnsUnderANewId() {
    long count = harness.runLoad(0, 500);
    harness.getHost(3).crash();
    harness.getHost(3).eraseDisk();
    assertResignsAndReturns(count);
  }

  @Test
  void memberWithAnAlteredSnapshotResignsAndReturnsUnderANewId() {
    long count = harness.runLoad(0, 10_000);
    harness.getHost(3).crash();
    SimulatedStorage snapshots = harness.getHost(3).getSnapshotStorage();
    SnapshotManifest manifest =
        Messages.parseTrusted(
            SnapshotManifest.parser(),
            snapshots.get(snapshots.listKeys(Table.REPLICA_STATE).getFirst()));
    assertThat(
            harness
                .getHost(3)
                .getStateDisk()
                .flipBits(manifest.getCheckpoint().getStateRoot().toByteArray()))
        .isPositive();
    assertResignsAndReturns(count);
  }

  @Test
  void joinedMemberWhoseDiskPredatesItsJoinResigns() {
    long count = harness.runLoad(0, 1_500);
    SimulatedHost.DiskImage diskOfOldId = harness.getHost(3).copyDisk();
    harness.removeMember(3);
    harness.group.addCandidate(3);
    harness.waitForJoin(3, 1_000);
    harness.getHost(3).crash();
    harness.getHost(3).restoreDisk(diskOfOldId);
    assertResignsAndReturns(count);
  }

  @Test
  void lateStarterReportsOverdueCheckpointsInsteadOfResigning() {
    harness.getHost(3).crash();
    harness.runLoad(0, 6_000);
    harness.getHost(3).setComputeLatency(Latency.ofMs(100, 100));
    harness.getHost(3).restart();
    harness.waitUntil(harness.group::hasAllReports, 2_000);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void feedThatIsOlderThanTheDiskCausesNoResignationAndNoSignature() {
    harness.runLoad(0, 500);
    harness.cluster.runForMs(300);
    ClusterUpdate oldUpdate = createOldUpdate(2);
    harness.removeMember(3);
    harness.group.addCandidate(3);
    long count = harness.runLoad(0, 2_000);
    harness.getHost(3).crash();
    harness.log.hostsWithoutFeed.add(3);
    harness.log.submissions.clear();
    harness.getHost(3).restart();
    harness.getHost(3).getHandler(TestHost.class).applyUpdate(oldUpdate);
    harness.cluster.runForMs(500);
    assertThat(harness.listPayloads(3)).isEmpty();
    harness.log.hostsWithoutFeed.clear();
    harness.waitForJoin(3, 500);
    assertThat(harness.incrementCounter(3)).isEqualTo(count + 1);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void erasedHostWhoseFeedReplaysItsPlacementDoesNotSignWithASecondCopy() {
    harness.runLoad(0, 1_500);
    harness.removeMember(3);
    ClusterUpdate beforePlacement = createOldUpdate(1);
    long replicaId = harness.group.addCandidate(7);
    ClusterUpdate placement = createOldUpdate(2);
    harness.waitForJoin(7, 1_000);
    harness.getHost(7).crash();
    harness.getHost(7).eraseDisk();
    harness.log.hostsWithoutFeed.add(7);
    harness.getHost(7).restart();
    TestHost host = harness.getHost(7).getHandler(TestHost.class);
    harness.getHost(7).getEnvironment().runEvent(() -> host.applyUpdate(beforePlacement));
    harness.getHost(7).getEnvironment().runEvent(() -> host.applyUpdate(placement));
    harness.cluster.runForMs(500);
    assertThat(harness.getStatus(7).getPhase()).isEqualTo("joining");
    harness.log.submissions.clear();
    harness.log.hostsWithoutFeed.clear();
    harness.runLoad(0, 1_500);
    assertThat(harness.log.resignedIds).containsExactly(replicaId);
    assertThat(harness.listPayloads(7))
        .allMatch(p -> p.getVotesCount() + p.getCheckpointReportsCount() == 0);
  }

  @Test
  void checkpointThatIsCertifiedLateCausesNoReplay() {
    harness.runLoad(0, 1_500);
    long lastHeight = harness.group.entries.size() + 60L;
    harness.log.filter = (host, payload) -> payload.getCheckpointReportsCount() == 0;
    harness.runLoad(0, 25_000);
    long executedCount = harness.getMetric(1, "replica_executed_batches");
    List<Payload> withheld =
        harness.log.submissions.stream().map(ScriptedLog.Submission::payload).toList();
    harness.log.filter =
        (host, payload) ->
            payload.getCheckpointReportsList().stream()
                .allMatch(report -> report.getHeight() <= lastHeight);
    withheld.forEach(
        payload ->
            harness.log.submitPayload(
                0,
                Payload.newBuilder()
                    .addAllCheckpointReports(payload.getCheckpointReportsList())
                    .build()));
    int checkpointCount = harness.group.checkpoints.size();
    harness.cluster.runForMs(1_000);
    assertThat(harness.group.checkpoints).hasSizeGreaterThan(checkpointCount);
    assertThat(harness.getMetric(1, "replica_executed_batches")).isEqualTo(executedCount);
  }

  @Test
  void erasedSpareResignsWithoutAFurtherUpdateOfItsGroup() {
    harness.runLoad(0, 1_500);
    ClusterUpdate beforePlacement = createOldUpdate(1);
    long replicaId = harness.group.addCandidate(7);
    harness.group.spareReplicaId = replicaId;
    harness.group.acceptsJoins = false;
    harness.cluster.runForMs(1_500);
    harness.getHost(7).crash();
    harness.getHost(7).eraseDisk();

    harness.log.omitsGroups = true;
    harness.getHost(7).restart();
    TestHost host = harness.getHost(7).getHandler(TestHost.class);
    harness.getHost(7).getEnvironment().runEvent(() -> host.applyUpdate(beforePlacement));

    harness.waitUntil(() -> harness.log.resignedIds.contains(replicaId), 500);
  }

  @Test
  void memberServesOnceAnOldFeedPassesItsDiskWithoutAnUpdateOfItsGroup() {
    harness.runLoad(0, 500);
    harness.removeMember(3);
    harness.group.addCandidate(3);
    harness.waitForJoin(3, 1_000);
    harness.getHost(3).crash();

    harness.log.omitsGroups = true;
    harness.getHost(3).restart();
    TestHost host = harness.getHost(3).getHandler(TestHost.class);
    host.needsFullUpdate = false;
    harness.getHost(3).getEnvironment().runEvent(() -> host.applyUpdate(createOldUpdate(1)));

    harness.waitForJoin(3, 500);
  }

  @Test
  void memberFromWhichAQuorumWithholdsBatchesDoesNotResign() {
    harness.group.listedCheckpointCount = Integer.MAX_VALUE;
    harness.runLoad(0, 500);
    SimulatedNetwork.Filter filter = (_, receiver, _, _) -> receiver != 3;
    harness.cluster.getNetwork().addFilter(filter);

    long count = harness.runLoad(0, 3 * RetirementPolicy.MEMBER_STALL_MS);

    assertThat(harness.log.resignedIds).isEmpty();
    harness.cluster.getNetwork().removeFilter(filter);
    harness.cluster.runForMs(3_000);
    assertThat(harness.incrementCounter(3)).isEqualTo(count + 1);
  }

  @Test
  void gapInTheFeedIsFilledFromPeers() {
    harness.runLoad(0, 200);
    harness.log.hostsWithoutFeed.add(3);
    long count = harness.runLoad(0, 2_500);
    harness.log.hostsWithoutFeed.clear();
    harness.waitUntil(
        () -> harness.getStatus(3).getExecutedHeight() == harness.group.entries.size(), 500);
    assertThat(harness.incrementCounter(3)).isEqualTo(count + 1);
  }

  private void assertResignsAndReturns(long count) {
    long oldId = harness.group.findMember(3).getReplicaId();
    harness.log.submissions.clear();
    harness.getHost(3).restart();
    harness.waitUntil(() -> harness.log.resignedIds.contains(oldId), 3_500);
    assertThat(harness.listPayloads(3))
        .allMatch(p -> p.getVotesCount() + p.getCheckpointReportsCount() == 0);
    harness.group.addCandidate(3);
    harness.waitForJoin(3, 1_000);
    assertThat(harness.incrementCounter(3)).isEqualTo(count + 1);
  }

  private ClusterUpdate createOldUpdate(long commitIndex) {
    return ClusterUpdate.newBuilder()
        .setFull(true)
        .setCommitIndex(commitIndex)
        .addConfigs(harness.testCluster.getIdentity().getInitialConfig())
        .addGroups(harness.group.createFullUpdate())
        .build();
  }

  private int countLogKeys() {
    SimulatedStorage storage = harness.getHost(1).getLogStorage();
    return storage.listKeys(Table.REPLICA_BATCHES).size()
        + storage.listKeys(Table.REPLICA_ORDER).size();
  }
}
