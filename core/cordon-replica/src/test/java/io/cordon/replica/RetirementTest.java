package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.StateChunk;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.PurgatoryEntry;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a copy is deleted, reused or unloaded. */
class RetirementTest {
  private static final int HOST = 3;
  private static final long COPY_BYTES =
      (long) INITIAL_STATE.getChunkCount() * StateChunk.SPAN_BYTES;

  private ReplicaHarness harness = createHarness(1);

  @Test
  void aReusedCopyThatCannotCatchUpSurvivesARestart() {
    harness.runLoad(0, 1_500);
    harness.getHost(HOST).crash();
    harness.runLoad(0, 1_500);
    removeAllMembers();
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(200);
    long replicaId = harness.group.addCandidate(HOST);
    harness.waitUntil(() -> harness.getStatus(HOST).getReplicaId() == replicaId, 200);
    harness.getHost(HOST).getLogStorage().sync(() -> {});
    harness.cluster.runForMs(200);
    long executedHeight = harness.getStatus(HOST).getExecutedHeight();

    restartHost();
    harness.cluster.runForMs(5_000);

    assertThat(listCopies())
        .anyMatch(copy -> copy.getStateBytes() > 0 && copy.getExecutedHeight() == executedHeight);
  }

  @Test
  void aCopyWithADamagedSnapshotKeepsTheBatchesThatAnotherCopyLacks() {
    long count = splitStateAndLastBatch();

    rebuildGroup();

    assertThat(harness.incrementCounter(5)).isEqualTo(count + 1);
  }

  @Test
  void aHostDoesNotClaimToLackABatchThatItsRetiredCopyHolds() {
    splitStateAndLastBatch();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) ->
                channel != Channel.TRANSFER
                    || Messages.parseTrusted(TransferMessage.parser(), frame).getBatchesCount()
                        == 0);

    harness.group.addCandidate(HOST);
    harness.cluster.runForMs(3_000);

    assertThat(harness.listPayloads(HOST))
        .allMatch(payload -> payload.getMissingBatchesCount() == 0);
  }

  @Test
  void aCandidateGetsABatchFromItsOwnHostsRetiredCopy() {
    splitStateAndLastBatch();
    harness
        .cluster
        .getNetwork()
        .addFilter(
            (_, to, channel, frame) ->
                to != 2
                    || channel != Channel.TRANSFER
                    || Messages.parseTrusted(TransferMessage.parser(), frame).getBatchesCount()
                        == 0);

    harness.group.addCandidate(HOST);

    harness.waitUntil(() -> harness.group.findMember(HOST) != null, 3_000);
    assertThat(harness.listPayloads(HOST))
        .allMatch(payload -> payload.getMissingBatchesCount() == 0);
  }

  @Test
  void retiredCopiesOfGroupsWithoutAQuorumExceedTheLimit() {
    int shardCount = RetirementPolicy.MIN_RETIRED_COPIES + 2;
    harness = createHarness(shardCount);
    harness.getHost(HOST).crash();
    for (int shard = 0; shard < shardCount; shard++) {
      harness.sendRequest(0, harness.createRequest(0, shard, ""));
    }
    harness.cluster.runForMs(1_000);
    removeAllMembers();
    harness.getHost(HOST).restart();

    harness.cluster.runForMs(RetirementPolicy.ABANDON_AFTER_MS + 5_000);

    assertThat(listCopies()).hasSize(shardCount);
  }

  /** A standby that returns applies old commits, whose members may have lost their disks since. */
  @Test
  void aConvictedHostKeepsItsCopyUntilItsFeedShowsItsReturn() {
    harness.runLoad(0, 1_500);
    applyGlobalState(
        GlobalState.newBuilder().addPurgatory(PurgatoryEntry.newBuilder().setHost(HOST)));
    harness.removeMember(HOST);
    harness.runLoad(0, 3_000);
    assertThat(listCopies()).hasSize(1);

    applyGlobalState(GlobalState.newBuilder());

    harness.waitUntil(() -> listCopies().isEmpty(), 500);
  }

  @Test
  void anAbandonedCopyFollowsAgainWhenItsGroupLosesTheQuorum() {
    SimulatedNetwork.Filter filter = retireStaleCopy(1_500);
    harness.group.removalHeights.clear();
    harness.cluster.runForMs(RetirementPolicy.ABANDON_AFTER_MS);
    assertThat(harness.getReplicas(HOST).getHeldShards()).isEmpty();
    harness.cluster.getNetwork().removeFilter(filter);

    harness.removeMember(0);

    harness.waitUntil(
        () -> harness.getStatus(HOST).getExecutedHeight() == harness.group.entries.size(), 3_000);
  }

  @Test
  void aCandidateReplacesACopyThatFaultsBelowTheCertifiedCheckpoint() {
    harness.lyingHosts.add(HOST);
    harness.waitForCount(
        harness.sendRequest(0, harness.createRequest(0, 0, CounterService.FAULT_PAYLOAD)));
    harness.removeMember(HOST);
    long count = harness.runLoad(0, 1_200);
    restartHost();
    harness.waitUntil(() -> harness.getStatus(HOST).getPhase().equals("faulted"), 1_000);
    harness.cluster.runForMs(100);
    harness.lyingHosts.clear();

    harness.group.addCandidate(HOST);

    harness.waitForJoin(HOST, 4_000);
    assertThat(harness.incrementCounter(HOST)).isEqualTo(count + 1);
  }

  @Test
  void aStaleCopyDoesNotCountAgainstItsReplacement() {
    // The peers delete the history that the copy lacks.
    harness.cluster.getNetwork().removeFilter(retireStaleCopy(50_000));
    harness.getHost(HOST).getHandler(TestHost.class).stateCapacityBytes = COPY_BYTES * 3 / 2;

    harness.group.addCandidate(HOST);

    harness.waitUntil(() -> harness.group.findMember(HOST) != null, 2_000);
    assertThat(listCopies()).hasSize(2);
  }

  @Test
  void aCandidateReusesACopyBeyondTheCapacity() {
    harness = createHarness(3);
    harness.getHost(HOST).getHandler(TestHost.class).stateCapacityBytes = COPY_BYTES;
    List<ScriptedGroup> groups = harness.log.groups.subList(1, 3);
    groups.forEach(group -> group.removeReplica(group.findMember(HOST).getReplicaId()));
    harness.cluster.runForMs(500);

    long replicaId = groups.getLast().addCandidate(HOST);
    harness.cluster.runForMs(1_000);

    assertThat(groups.getLast().findMember(HOST).getReplicaId()).isEqualTo(replicaId);
    assertThat(listCopies()).hasSize(3);
  }

  /** Leaves the state on host 2 and the last batch on {@link #HOST}, and returns the count. */
  private long splitStateAndLastBatch() {
    harness.runLoad(0, 1_500);
    harness.cluster.runForMs(2_000);
    harness.incrementCounter(0);
    harness.cluster.runForMs(200);
    harness.getHost(2).crash();
    long count = harness.incrementCounter(0);
    harness.getHost(HOST).crash();
    removeAllMembers();
    harness.getHost(HOST).getStateDisk().erase();
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(1_000);
    harness.getHost(2).restart();
    return count;
  }

  /** Returns the filter that has kept the copy from following {@code loadMs} of requests. */
  private SimulatedNetwork.Filter retireStaleCopy(long loadMs) {
    SimulatedNetwork.Filter filter = harness.blockChannel(HOST, Channel.TRANSFER);
    harness.removeMember(HOST);
    harness.cluster.runForMs(100);
    harness.runLoad(0, loadMs);
    return filter;
  }

  /** Removes the members of every shard, and stops their hosts except {@link #HOST}. */
  private void removeAllMembers() {
    IntStream.range(0, HOST).forEach(host -> harness.getHost(host).crash());
    for (ScriptedGroup group : harness.log.groups) {
      group.getView().getMembersList().forEach(item -> group.removeReplica(item.getReplicaId()));
    }
  }

  private void rebuildGroup() {
    IntStream.range(5, 9).forEach(harness.group::addCandidate);
    IntStream.range(5, 9).forEach(host -> harness.waitForJoin(host, 5_000));
  }

  private void applyGlobalState(GlobalState.Builder globalState) {
    ClusterUpdate update =
        ClusterUpdate.newBuilder()
            .setLogTimeMs(harness.cluster.getScheduler().getWallTimeMs())
            .setGlobalState(globalState)
            .build();
    harness.getHost(HOST).getHandler(TestHost.class).applyUpdate(update);
  }

  private void restartHost() {
    harness.getHost(HOST).crash();
    harness.getHost(HOST).restart();
  }

  private List<ReplicaStatus> listCopies() {
    return harness.getReplicas(HOST).getStatuses();
  }

  private static ReplicaHarness createHarness(int shardCount) {
    ReplicaHarness created =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4)
                .setObjects(shardCount, 4)
                .setCapacity(1)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getObjectsBuilderList()
                            .forEach(spec -> spec.setInitialStateRoot(INITIAL_STATE.getRoot()))),
            host ->
                InitialStateSource.createFromStates(
                    _ -> Optional.of(INITIAL_STATE).filter(_ -> host <= HOST)),
            1);
    created.waitUntil(() -> created.getMetric(HOST, "replica_snapshots") == shardCount, 20_000);
    created.cluster.runForMs(500);
    return created;
  }
}
