package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StateChunk;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.StateOffer;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** New copies are limited by the host's disk, and downloads by its load. */
class HostResourceTest {
  private static final int SHARD_COUNT = 3;
  private static final int CANDIDATE = 8;
  private static final long COPY_BYTES =
      (long) INITIAL_STATE.getChunkCount() * StateChunk.SPAN_BYTES;

  private ReplicaHarness harness = createHarness(INITIAL_STATE);

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void aCandidateThatDoesNotFitOnTheDiskResigns(long missingBytes, boolean resigns) {
    harness.runLoad(0, 1_500);
    setLimits(CANDIDATE, COPY_BYTES - missingBytes);
    // The limit is checked once a tick, so the download must last longer than that.
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(100, 100));
    long replicaId = harness.group.addCandidate(CANDIDATE);
    harness.cluster.runForMs(2_000);
    assertThat(harness.log.resignedIds.contains(replicaId)).isEqualTo(resigns);
    assertThat(harness.getReplicas(CANDIDATE).getStatuses()).hasSize(resigns ? 0 : 1);
    assertThat(
            harness.log.submissions.stream()
                .flatMap(submission -> submission.payload().getMemoryReportsList().stream())
                .distinct())
        .hasSize(resigns ? 1 : 0)
        .allMatch(report -> report.getHost() == CANDIDATE && report.getCopyLimit() == 0);
  }

  @Test
  void membersServeBeyondTheLimits() {
    setLimits(4, 1);
    assertThat(harness.runLoad(4, 3_000)).isPositive();
    assertThat(listLoadedShards(4)).hasSize(SHARD_COUNT);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void retiredCopiesBeyondTheLimitsStayOpenUntilAllAreDeletable() {
    retireCopiesOfHost4();
    assertThat(harness.getReplicas(4).getStatuses()).hasSize(SHARD_COUNT);
    assertThat(listLoadedShards(4)).hasSize(SHARD_COUNT);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      harness.sendRequest(0, harness.createRequest(0, shard, ""));
    }
    harness.waitUntil(() -> harness.getReplicas(4).getStatuses().isEmpty(), 3_000);
  }

  @Test
  void aGroupIsRebuiltFromARetiredCopyBeyondTheLimits() {
    ScriptedGroup group = harness.log.groups.getLast();
    int shard = SHARD_COUNT - 1;
    harness.waitForCount(harness.sendRequest(0, harness.createRequest(0, shard, "")));
    retireCopiesOfHost4();

    for (int host = 0; host < 4; host++) {
      harness.getHost(host).crash();
      group.removeReplica(group.findMember(host).getReplicaId());
      group.addCandidate(host + 5);
    }
    harness.waitUntil(() -> group.getView().getMembersCount() == 4, 3_000);
    harness.cluster.runForMs(100);
    assertThat(harness.waitForCount(harness.sendRequest(5, harness.createRequest(0, shard, ""))))
        .isEqualTo(2);
  }

  @Test
  void aHostWithoutAFeedOffersEachCopyToABackup() {
    harness.waitUntil(() -> harness.getMetric(4, "replica_snapshots") == SHARD_COUNT, 10_000);
    List<StateOffer> expectedOffers = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      harness.waitForCount(harness.sendRequest(4, harness.createRequest(0, shard, "")));
      harness.cluster.runForMs(3_000);
      expectedOffers.add(
          harness.getReplicas(4).getLocalStates().listOffers(shard, shard).getOffers(0));
    }
    harness.log.hostsWithoutFeed.add(4);
    harness.stateMemoryBytesAtStart = 0;
    harness.getHost(4).restart();

    for (int shard : List.of(0, 1, 2, 0, 1)) {
      harness.waitUntil(
          () -> !harness.getReplicas(4).getLocalStates().listOffers(shard, shard).getLoading(),
          15_000);
      assertThat(harness.getReplicas(4).getLocalStates().listOffers(shard, shard).getOffersList())
          .startsWith(expectedOffers.get(shard));
    }

    harness.log.hostsWithoutFeed.clear();
    harness.cluster.runForMs(3_000);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(harness.waitForCount(harness.sendRequest(4, harness.createRequest(0, shard, ""))))
          .isEqualTo(2);
    }
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void aCompleteSpareBeyondTheLimitsSurvivesARestart() {
    harness.waitUntil(() -> harness.getMetric(4, "replica_snapshots") == SHARD_COUNT, 10_000);
    harness.group.removeReplica(harness.group.findMember(4).getReplicaId());
    harness.group.acceptsJoins = false;
    harness.group.spareReplicaId = harness.group.addCandidate(4);
    harness.cluster.runForMs(1_000);

    // The feed must show the roles before the states are loaded.
    harness.getHost(4).setComputeLatency(Latency.ofMs(500, 500));
    harness.getHost(4).crash();
    harness.getHost(4).restart();
    harness.cluster.runForMs(1);
    setLimits(4, StateChunk.SPAN_BYTES);
    harness.cluster.runForMs(5_000);

    assertThat(harness.log.resignedIds).isEmpty();
    assertThat(listLoadedShards(4)).hasSize(SHARD_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "vacancy, 1, 0, 200",
    "spare, 1, 300, 700",
    "move, 1, 300, 700",
    "vacancy, 250, 800, 1500"
  })
  void aDownloadIsPacedWithoutAVacancyAndOnABusyHost(
      String reason, long computeMs, long minMs, long maxMs) {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(computeMs, computeMs));
    long startMs = harness.getTimeMs();
    long replicaId = harness.group.addCandidate(CANDIDATE);
    harness.group.spareReplicaId = reason.equals("spare") ? replicaId : 0;
    harness.group.movesReplica = reason.equals("move");
    harness.waitUntil(() -> harness.getMetric(CANDIDATE, "replica_snapshots") > 0, maxMs);
    assertThat(harness.getTimeMs() - startMs).isGreaterThanOrEqualTo(minMs);
  }

  @Test
  void theDownloadOfAGroupWithoutAQuorumPrecedesOneThatStartedEarlier() {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(30, 30));
    ScriptedGroup lastGroup = harness.log.groups.getLast();
    lastGroup.removeReplica(lastGroup.findMember(3).getReplicaId());
    lastGroup.removeReplica(lastGroup.findMember(4).getReplicaId());
    harness.group.addCandidate(CANDIDATE);
    lastGroup.addCandidate(CANDIDATE);
    harness.waitUntil(() -> !listLoadedShards(CANDIDATE).isEmpty(), 3_000);
    assertThat(listLoadedShards(CANDIDATE)).containsExactly(SHARD_COUNT - 1);
    harness.waitUntil(() -> listLoadedShards(CANDIDATE).size() == 2, 3_000);
  }

  @Test
  void theDownloadOfABestRankedCandidatePrecedesThatOfAnotherGroupsSecond() {
    startWithLargeStates();
    harness.group.addCandidate(CANDIDATE - 1);
    harness.group.addCandidate(CANDIDATE);
    harness.log.groups.getLast().addCandidate(CANDIDATE);
    harness.waitUntil(() -> !listLoadedShards(CANDIDATE).isEmpty(), 3_000);
    assertThat(listLoadedShards(CANDIDATE)).containsExactly(SHARD_COUNT - 1);
  }

  @Test
  void theCandidateForASecondVacancyPrecedesAnotherGroupsAlternative() {
    startWithLargeStates();
    ScriptedGroup last = harness.log.groups.getLast();
    for (ScriptedGroup group : List.of(harness.group, last)) {
      // One and two members are missing for the quorum of four.
      for (int host = 0; host < (group == last ? 3 : 2); host++) {
        group.removeReplica(group.findMember(host).getReplicaId());
      }
      group.addCandidate(CANDIDATE - 1);
      group.addCandidate(CANDIDATE);
    }

    harness.waitUntil(() -> !listLoadedShards(CANDIDATE).isEmpty(), 3_000);

    assertThat(listLoadedShards(CANDIDATE)).containsExactly(SHARD_COUNT - 1);
  }

  @Test
  void downloadsOfEqualPriorityFinishOneAfterTheOther() {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(30, 30));
    harness.log.groups.forEach(group -> group.addCandidate(CANDIDATE));
    harness.waitUntil(() -> !listLoadedShards(CANDIDATE).isEmpty(), 3_000);
    assertThat(listLoadedShards(CANDIDATE)).hasSize(1);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isLessThan(COPY_BYTES * 5 / 2);
    harness.waitUntil(() -> listLoadedShards(CANDIDATE).size() == SHARD_COUNT, 3_000);
  }

  private void startWithLargeStates() {
    // A download with a quarter of its chunks has precedence, so its first burst must be smaller.
    StateBuilder largeState = new StateBuilder();
    byte[] value = new byte[1_000];
    for (int key = 0; key < 40_000; key++) {
      largeState.put(Digests.encodeLong(key).toByteArray(), value);
    }
    harness = createHarness(largeState.buildState());
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(30, 30));
    harness.group.acceptsJoins = false;
  }

  private static ReplicaHarness createHarness(ObjectState initialState) {
    ReplicaHarness created =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(5)
                .setObjects(SHARD_COUNT, 5)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getObjectsBuilderList()
                            .forEach(shard -> shard.setInitialStateRoot(initialState.getRoot()))),
            host ->
                InitialStateSource.createFromStates(
                    _ -> Optional.of(initialState).filter(_ -> host != CANDIDATE)),
            1);
    created.waitUntil(
        () ->
            IntStream.range(0, 5)
                .allMatch(host -> created.getMetric(host, "replica_snapshots") == SHARD_COUNT),
        500);
    return created;
  }

  private void retireCopiesOfHost4() {
    harness.waitUntil(() -> harness.getMetric(4, "replica_snapshots") == SHARD_COUNT, 10_000);
    setLimits(4, COPY_BYTES);
    harness.log.groups.forEach(group -> group.removeReplica(group.findMember(4).getReplicaId()));
    harness.cluster.runForMs(500);
  }

  private void setLimits(int host, long byteCount) {
    harness.getHost(host).getHandler(TestHost.class).stateMemoryBytes = byteCount;
    harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = byteCount;
  }

  private List<Integer> listLoadedShards(int host) {
    return harness.getReplicas(host).getStatuses().stream()
        .filter(status -> status.getStateBytes() > 0)
        .map(ReplicaStatus::getShard)
        .toList();
  }
}
