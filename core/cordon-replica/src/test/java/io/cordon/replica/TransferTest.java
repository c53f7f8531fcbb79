package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.Latency;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.ChunkRequest;
import io.cordon.replica.proto.HistoryRequest;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.ConfigStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferTest {
  private static final int CANDIDATE = 8;
  static final ObjectState INITIAL_STATE = createInitialState();

  private ReplicaHarness harness = createHarness(host -> host < 5);

  @Test
  void candidateFetchesFromAllMembersUnderLoadAndThenSigns() {
    harness.runLoad(0, 1_500);
    Set<Integer> sources = new HashSet<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, _, _, frame) -> {
              if (frame.size() > 100_000) {
                sources.add(from);
              }
              return true;
            });
    harness.removeMember(4);
    harness.group.addCandidate(CANDIDATE);
    long count = harness.runLoad(0, 400);
    assertThat(harness.group.findMember(CANDIDATE)).isNotNull();
    assertThat(sources).contains(0, 1, 2, 3);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isGreaterThanOrEqualTo(INITIAL_STATE.getByteCount());
    harness.getHost(3).crash();
    assertThat(harness.incrementCounter(CANDIDATE)).isEqualTo(count + 1);
  }

  @Test
  void transferSurvivesDeadSilentCorruptAndTricklingSources() {
    harness.runLoad(0, 1_500);
    harness.blockChannel(1, Channel.TRANSFER);
    harness.getHost(2).setComputeLatency(Latency.ofMs(900, 900));
    corruptChunksOf(3);
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(
        () ->
            harness.getMetric(CANDIDATE, "replica_transferred_bytes")
                > INITIAL_STATE.getByteCount() / 4,
        200);
    harness.getHost(4).crash();
    harness.waitForJoin(CANDIDATE, 600);
    assertThat(harness.getMetric(CANDIDATE, "replica_rejected_items")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 8, 10, 16, 25})
  void aDownloadOverASlowLinkTakesAtMostTwiceTheTransmissionTime(int rateMbit) {
    harness.runLoad(0, 1_500);
    long bytesPerMs = 125L * rateMbit;
    limitCandidateLink(bytesPerMs);
    harness.group.addCandidate(CANDIDATE);
    harness.waitForJoin(CANDIDATE, 2 * INITIAL_STATE.getByteCount() / bytesPerMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aSlowDownloadContinuesWhileSourcesKeepItsUnlistedCheckpoint(int rateMbit) {
    harness.runLoad(0, 1_500);
    harness.group.listedCheckpointCount = 1;
    long bytesPerMs = 125L * rateMbit;
    limitCandidateLink(bytesPerMs);
    harness.group.addCandidate(CANDIDATE);
    long endMs = harness.getTimeMs() + 2 * INITIAL_STATE.getByteCount() / bytesPerMs;

    while (harness.group.findMember(CANDIDATE) == null && harness.getTimeMs() < endMs) {
      harness.incrementCounter(0);
      harness.cluster.runForMs(500);
    }

    assertThat(harness.group.findMember(CANDIDATE)).isNotNull();
  }

  @Test
  void aSourceThatReturnsAfterAnOutageTakesOverTheChunksOfSilentOnes() {
    harness = createHarness(createState(1_000), host -> host < 5);
    harness.runLoad(0, 1_500);
    long outageEndMs = harness.getTimeMs() + 20_000;
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, _) ->
                from != CANDIDATE
                    || channel != Channel.TRANSFER
                    || (to == 2 && harness.getTimeMs() >= outageEndMs));
    harness.group.addCandidate(CANDIDATE);
    harness.waitForJoin(CANDIDATE, 24_000);
  }

  @Test
  void groupIsRebuiltFromOneRemovedSurvivor() {
    long count = harness.runLoad(0, 1_500);
    for (int host = 0; host < 5; host++) {
      harness.removeMember(host);
      harness.group.addCandidate(host + 5);
      if (host != 2) {
        harness.getHost(host).crash();
      }
    }
    for (int host = 5; host < 10; host++) {
      harness.waitForJoin(host, 2_000);
    }
    assertThat(harness.getStatus(2).getPhase()).isEqualTo("retired");
    assertThat(harness.incrementCounter(7)).isEqualTo(count + 1);
  }

  @Test
  void sourcesKeepTheFetchedCheckpointWhileNewerOnesAreCertified() {
    harness.runLoad(0, 1_500);
    harness.group.listedCheckpointCount = 1;
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(150, 150));
    for (int host = 1; host < 5; host++) {
      harness.blockChannel(host, Channel.TRANSFER);
    }
    long height = harness.group.checkpoints.getLast().getHeight();
    harness.group.addCandidate(CANDIDATE);
    while (harness.getMetric(CANDIDATE, "replica_snapshots") == 0 && harness.getTimeMs() < 9_000) {
      harness.incrementCounter(0);
    }
    assertThat(harness.group.checkpoints.getLast().getHeight()).isGreaterThan(height);
    assertThat(harness.getMetric(CANDIDATE, "replica_snapshots")).isEqualTo(1);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isLessThan(INITIAL_STATE.getByteCount() * 5 / 4);
  }

  @Test
  void aDownloadThatASaturatedHostPacesKeepsItsCheckpointDespiteSilentSources() {
    ObjectState state = createState(24_000);
    harness = createHarness(state, host -> host < 5);
    harness.runLoad(0, 1_500);
    harness.group.listedCheckpointCount = 1;
    harness.group.movesReplica = true;
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(250, 250));
    harness.blockChannel(0, Channel.TRANSFER);
    harness.blockChannel(1, Channel.TRANSFER);
    harness.group.addCandidate(CANDIDATE);
    harness.runLoad(0, 8_000);
    assertThat(harness.log.resignedIds).isEmpty();
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isBetween(16_000_000L, 22_000_000L);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(1, 1));
    harness.waitForJoin(CANDIDATE, 5_000);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isLessThan(state.getByteCount() * 5 / 4);
  }

  @Test
  void candidateAsksToJoinOnlyAfterItsStateIsDurableAndItHasCaughtUp() {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).getSnapshotStorage().setSyncLatency(Latency.ofMs(700, 700));
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(
        () -> harness.listPayloads(CANDIDATE).stream().anyMatch(p -> p.getJoinsCount() > 0), 3_000);
    Payload payload = harness.listPayloads(CANDIDATE).getLast();
    assertThat(payload.getJoins(0).getHeight()).isEqualTo(harness.group.entries.size());
    harness.getHost(CANDIDATE).crash();
    harness.cluster.runForMs(200);
    harness.getHost(CANDIDATE).restart();
    harness.waitForJoin(CANDIDATE, 1_000);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes")).isZero();
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void candidateAsksToJoinInTimeWhilePageSyncsAreSlow() {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).getSnapshotStorage().setSyncLatency(Latency.ofMs(700, 700));
    harness.getHost(CANDIDATE).getStateDisk().setSyncLatency(Latency.ofMs(700, 700));
    harness.group.addCandidate(CANDIDATE);
    // A join without copy_id only reports progress.
    harness.waitUntil(
        () ->
            harness.listPayloads(CANDIDATE).stream()
                .flatMap(payload -> payload.getJoinsList().stream())
                .anyMatch(join -> join.getCopyId() != 0),
        3_000);
  }

  @Test
  void candidateThatCrashesDuringTheTransferStartsAgain() {
    harness.runLoad(0, 1_500);
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(() -> harness.getMetric(CANDIDATE, "replica_transferred_bytes") > 4e6, 500);
    harness.getHost(CANDIDATE).crash();
    harness.getHost(CANDIDATE).restart();
    harness.waitForJoin(CANDIDATE, 1_000);
    assertThat(harness.getHost(CANDIDATE).getStateDisk().countBytes())
        .isBetween(INITIAL_STATE.getByteCount(), INITIAL_STATE.getByteCount() * 5 / 4);
  }

  @Test
  void candidateThatCrashesLateInALargeTransferFetchesOnlyTheRest() {
    ObjectState state = createState(20_000);
    harness = createHarness(state, host -> host < 5);
    harness.runLoad(0, 1_500);
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(() -> harness.getHost(CANDIDATE).getStateDisk().countBytes() > 13e6, 1_000);
    harness.getHost(CANDIDATE).pause();
    harness.cluster.runForMs(100);
    harness.getHost(CANDIDATE).crash();
    harness.getHost(CANDIDATE).restart();
    harness.waitForJoin(CANDIDATE, 2_000);
    assertThat(harness.getMetric(CANDIDATE, "replica_transferred_bytes"))
        .isBetween(1L, state.getByteCount() / 2);
  }

  @Test
  void candidateWhoseDiskFillsDuringTheLastChunksJoinsOnceItHasSpace() {
    harness.runLoad(0, 1_500);
    harness.getHost(CANDIDATE).setComputeLatency(Latency.ofMs(10, 20));
    harness.group.addCandidate(CANDIDATE);
    harness.waitUntil(
        () ->
            harness.getMetric(CANDIDATE, "replica_transferred_bytes")
                >= INITIAL_STATE.getByteCount(),
        2_000);
    harness.getHost(CANDIDATE).getStateDisk().setFull(true);
    harness.waitUntil(() -> harness.getMetric(CANDIDATE, "page_errors") > 0, 100);
    harness.getHost(CANDIDATE).getStateDisk().setFull(false);
    harness.waitForJoin(CANDIDATE, 3_000);
  }

  @Test
  void removedReplicaIsDeletedOnlyAfterItReproducesACheckpointOfTheNewView() {
    harness.runLoad(0, 1_500);
    harness.removeMember(4);
    harness.cluster.runForMs(5_000);
    assertThat(harness.getReplicas(4).getHeldShards()).containsExactly(0);
    harness.incrementCounter(0);
    harness.waitUntil(() -> harness.getReplicas(4).getStatuses().isEmpty(), 500);
    for (Table table : Table.values()) {
      // Only the host's records of the genesis configuration and of its first start remain.
      assertThat(harness.getHost(4).getLogStorage().listKeys(table))
          .hasSize(table == Table.REPLICA_STATE || table == Table.FREEZES ? 1 : 0)
          .allMatch(key -> key.partition() == ConfigStore.PARTITION);
      assertThat(harness.getHost(4).getSnapshotStorage().listKeys(table)).isEmpty();
    }
    // The pages stay for ten minutes, as the base of a later transfer.
    harness.waitUntil(() -> harness.getHost(4).getStateDisk().listDirectories().isEmpty(), 601_000);
  }

  @Test
  void aCancelledSpareIsServedUntilALaterCheckpointLetsItBeDeleted() {
    harness.group.spareReplicaId = harness.group.addCandidate(CANDIDATE);
    harness.group.acceptsJoins = false;
    harness.cluster.runForMs(3_000);
    assertThat(harness.getStatus(CANDIDATE).getStateBytes()).isPositive();
    harness.group.removeReplica(harness.group.spareReplicaId);
    harness.cluster.runForMs(500);
    harness.runLoad(0, 5_000);
    assertThat(harness.getReplicas(CANDIDATE).getStatuses()).isEmpty();
  }

  @Test
  void retiredCopiesAreBoundedInNumberOnceLaterCheckpointsCoverThem() {
    int shardCount = RetirementPolicy.MIN_RETIRED_COPIES + 2;
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(shardCount, 4).setCapacity(1),
            _ -> InitialStateSource.NONE,
            1);
    harness.log.groups.forEach(group -> group.removeReplica(group.findMember(3).getReplicaId()));
    harness.cluster.runForMs(RetirementPolicy.ABANDON_AFTER_MS + 1_000);
    assertThat(harness.getReplicas(3).getStatuses()).hasSize(shardCount);
    harness.blockChannel(3, Channel.TRANSFER);
    for (int shard = 0; shard < shardCount; shard++) {
      harness.sendRequest(0, harness.createRequest(0, shard, ""));
    }
    harness.cluster.runForMs(RetirementPolicy.ABANDON_AFTER_MS + 1_000);
    assertThat(harness.getReplicas(3).getStatuses()).hasSize(RetirementPolicy.MIN_RETIRED_COPIES);
  }

  @Test
  void copyFromAVoidCheckpointKeepsItsBatchesUntilALaterViewCertifiesOne() {
    harness.runLoad(0, 1_500);
    harness.group.addCandidate(7);
    harness.waitForJoin(7, 1_000);
    harness.removeMember(7);
    harness.group.checkpoints.removeLast();
    harness.cluster.runForMs(2_000);
    assertThat(harness.getReplicas(7).getStatuses()).hasSize(1);
    harness.incrementCounter(0);
    harness.waitUntil(() -> harness.getReplicas(7).getStatuses().isEmpty(), 500);
  }

  @Test
  void returningHostReusesItsRetiredCopyWithoutATransfer() {
    long count = harness.runLoad(0, 1_500);
    harness.removeMember(4);
    harness.cluster.runForMs(500);
    harness.group.addCandidate(4);
    harness.waitForJoin(4, 300);
    assertThat(harness.getMetric(4, "replica_transferred_bytes")).isZero();
    assertThat(harness.incrementCounter(4)).isEqualTo(count + 1);
  }

  @Test
  void initialMemberWithoutTheInitialStateFetchesItUnderItsId() {
    harness = createHarness(host -> host == 2);
    for (int host = 0; host < 5; host++) {
      harness.waitForJoin(host, 2_000);
    }
    assertThat(harness.incrementCounter(0)).isEqualTo(1);
    assertThat(harness.log.resignedIds).isEmpty();
  }

  @Test
  void hostOutsideTheGroupIsGivenNoData() {
    harness.runLoad(0, 1_500);
    Checkpoint checkpoint = harness.group.checkpoints.getLast();
    Set<TransferMessage> replies = new HashSet<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, to, _, frame) ->
                to != 9 || replies.add(Messages.parseTrusted(TransferMessage.parser(), frame)));
    ChunkRequest request =
        ChunkRequest.newBuilder()
            .setHeight(checkpoint.getHeight())
            .setStateRoot(checkpoint.getStateRoot())
            .build();
    harness.sendMessage(
        9,
        0,
        Channel.TRANSFER,
        TransferMessage.newBuilder()
            .addChunkRequests(request)
            .addHistoryRequests(
                HistoryRequest.newBuilder()
                    .setLastHeight(1)
                    .addBatchDigests(harness.group.entries.getFirst().getBatchDigest()))
            .build());
    harness.cluster.runForMs(100);
    assertThat(replies)
        .containsExactly(
            TransferMessage.newBuilder()
                .addChunkReplies(ChunkReply.newBuilder().setRequest(request))
                .build());
  }

  @Test
  void memberIsGivenNoStateAfterItsOrigin() {
    harness.runLoad(0, 1_500);
    Checkpoint checkpoint = harness.group.checkpoints.getLast();
    List<ChunkReply> replies = new ArrayList<>();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) -> {
              if (channel == Channel.TRANSFER) {
                replies.addAll(
                    Messages.parseTrusted(TransferMessage.parser(), frame).getChunkRepliesList());
              }
              return true;
            });
    ChunkRequest request =
        ChunkRequest.newBuilder()
            .setHeight(checkpoint.getHeight())
            .setStateRoot(checkpoint.getStateRoot())
            .build();
    harness.sendMessage(
        1, 0, Channel.TRANSFER, TransferMessage.newBuilder().addChunkRequests(request).build());
    harness.cluster.runForMs(100);
    assertThat(replies).containsExactly(ChunkReply.newBuilder().setRequest(request).build());
  }

  /** Delivers the candidate's transfer messages through one queue of {@code bytesPerMs}. */
  private void limitCandidateLink(long bytesPerMs) {
    AtomicLong lastArrivalMs = new AtomicLong();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (to != CANDIDATE || channel != Channel.TRANSFER) {
                return true;
              }
              long nowMs = harness.getTimeMs();
              lastArrivalMs.set(Math.max(nowMs, lastArrivalMs.get()) + frame.size() / bytesPerMs);
              harness
                  .getHost(to)
                  .getEnvironment()
                  .schedule(
                      lastArrivalMs.get() - nowMs,
                      () -> harness.getReplicas(to).onMessage(from, channel, frame));
              return false;
            });
  }

  private void corruptChunksOf(int source) {
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (from, to, channel, frame) -> {
              if (from != source || frame.size() < 100_000) {
                return true;
              }
              byte[] bytes = frame.toByteArray();
              bytes[bytes.length / 2] ^= 1;
              harness
                  .getHost(to)
                  .getEnvironment()
                  .defer(
                      () ->
                          harness
                              .getReplicas(to)
                              .onMessage(from, channel, ByteString.copyFrom(bytes)));
              return false;
            });
  }

  static ReplicaHarness createHarness(IntPredicate hasInitialState) {
    return createHarness(INITIAL_STATE, hasInitialState);
  }

  private static ReplicaHarness createHarness(ObjectState state, IntPredicate hasInitialState) {
    return new ReplicaHarness(
        ReplicaHarness.createBuilder(5)
            .customizeGenesis(
                genesis -> genesis.getObjectsBuilder(0).setInitialStateRoot(state.getRoot())),
        host ->
            InitialStateSource.createFromStates(
                _ -> Optional.of(state).filter(_ -> hasInitialState.test(host))),
        1);
  }

  /** Returns a state of about 20 chunks. */
  private static ObjectState createInitialState() {
    return createState(10_000);
  }

  static ObjectState createState(int entryCount) {
    StateBuilder builder = new StateBuilder();
    byte[] value = new byte[1_000];
    for (int key = 0; key < entryCount; key++) {
      builder.put(Digests.encodeLong(key).toByteArray(), value);
    }
    return builder.buildState();
  }
}
