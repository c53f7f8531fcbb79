package io.cordon.replica;

import static io.cordon.replica.TransferTest.INITIAL_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.StateChunk;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.replica.proto.TransferMessage;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host that replaces a copy stays within its disk, and reports only real progress. */
class CopyReplacementTest {
  private static final int HOST = 3;
  private static final int NEW_HOST = 5;
  private static final long COPY_BYTES =
      (long) INITIAL_STATE.getChunkCount() * StateChunk.SPAN_BYTES;

  private final ReplicaHarness harness =
      new ReplicaHarness(
          ReplicaHarness.createBuilder(4)
              .customizeGenesis(
                  genesis ->
                      genesis.getObjectsBuilder(0).setInitialStateRoot(INITIAL_STATE.getRoot())),
          _ -> InitialStateSource.createFromStates(_ -> Optional.of(INITIAL_STATE)),
          1);

  private boolean deliversHistory;
  private int remainingChunkCount;
  private long nextChunkMs;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplacementJoinsBesideAnOldCopyWithoutAQuorum(boolean catchesUp) {
    startDownloadWithoutQuorum();
    harness.group.acceptsJoins = false;

    remainingChunkCount = Integer.MAX_VALUE;
    deliversHistory = catchesUp;

    harness.cluster.runForMs(30_000);
    harness.group.acceptsJoins = true;
    harness.waitUntil(() -> harness.group.findMember(HOST) != null, 1_000);
  }

  @Test
  void aCandidateReturnsToItsOldCopyIfTheSourcesFailAfterSupplyingTheHistory() {
    startDownloadWithoutQuorum();
    remainingChunkCount = 1;
    harness.waitUntil(() -> harness.getMetric(HOST, "replica_transferred_bytes") > 0, 3_000);

    deliversHistory = true;
    harness.cluster.runForMs(1_500);
    IntStream.range(0, HOST).forEach(host -> harness.getHost(host).crash());

    harness.cluster.runForMs(8_000);
    assertThat(harness.group.findMember(HOST)).isNotNull();
  }

  @Test
  void aRestoredStateIsImportedBesideAnOldCopy() {
    harness.waitForJoin(HOST, 5_000);
    harness.runLoad(0, 1_500);
    setCapacity(HOST, COPY_BYTES * 3 / 2);
    IntStream.rangeClosed(0, HOST).forEach(harness::removeMember);
    harness.group.restoreState(INITIAL_STATE.getRoot());
    harness.cluster.runForMs(2_000);
    long snapshotCount = harness.getMetric(HOST, "replica_snapshots");

    harness.group.addCandidate(HOST);

    harness.waitUntil(() -> harness.getMetric(HOST, "replica_snapshots") > snapshotCount, 3_000);

    harness.waitUntil(() -> harness.group.findMember(HOST) != null, 1_000);
  }

  @Test
  void aCandidateResignsIfItsStateFileDoesNotFitOnTheDisk() {
    setCapacity(NEW_HOST, COPY_BYTES / 2);
    IntStream.rangeClosed(0, HOST).forEach(harness::removeMember);

    long replicaId = harness.group.addCandidate(NEW_HOST);

    assertThat(harness.cluster.runUntil(() -> countLoadedCopies(NEW_HOST) > 0, 3_000)).isFalse();
    assertThat(harness.log.resignedIds).containsExactly(replicaId);
  }

  @Test
  void aCandidateThatFaultsAfterEachTransferReportsNoProgress() {
    harness.waitForJoin(HOST, 5_000);
    harness.group.acceptsJoins = false;
    harness.lyingHosts.add(NEW_HOST);
    ClusterUpdate.Builder update =
        ClusterUpdate.newBuilder()
            .setGlobalState(
                GlobalState.newBuilder().setProtocolVersion(Limits.MAX_PROTOCOL_VERSION));
    harness.getHost(NEW_HOST).getHandler(TestHost.class).applyUpdate(update.build());
    sendFaultingRequests(1_500);
    harness.group.addCandidate(NEW_HOST);
    sendFaultingRequests(4_000);
    long reportCount = countReports();

    sendFaultingRequests(10_000);

    assertThat(harness.log.resignedIds).isEmpty();
    assertThat(countReports()).isPositive().isEqualTo(reportCount);
  }

  /** Leaves {@link #HOST} with memory for one copy, an outdated copy and an empty download. */
  private void startDownloadWithoutQuorum() {
    harness.waitForJoin(HOST, 5_000);
    harness.cluster.getNetwork().addFilter(this::isDelivered);
    setCapacity(HOST, COPY_BYTES * 3 / 2);
    harness.removeMember(HOST);
    harness.cluster.runForMs(100);
    harness.runLoad(0, 1_500);
    harness.removeMember(0);
    harness.cluster.runForMs(2_000);
    harness.group.addCandidate(HOST);
    harness.waitUntil(() -> harness.getStatus(HOST).getPhase().equals("transferring"), 2_000);
  }

  private boolean isDelivered(int sender, int receiver, Channel channel, ByteString frame) {
    if (sender == HOST || receiver != HOST || channel != Channel.TRANSFER) {
      return true;
    }
    TransferMessage message = Messages.parseTrusted(TransferMessage.parser(), frame);
    if (message.getChunkRepliesCount() == 0) {
      return deliversHistory;
    }
    if (message.getChunkRepliesList().stream().allMatch(reply -> reply.getRequest().getPinOnly())) {
      return deliversHistory || message.getEntriesCount() + message.getBatchesCount() == 0;
    }
    // As with a large state, the download lasts for several ticks.
    boolean due = harness.getTimeMs() >= nextChunkMs;
    nextChunkMs = due ? harness.getTimeMs() + 100 : nextChunkMs;
    return due && remainingChunkCount-- > 0;
  }

  private void sendFaultingRequests(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
      harness.sendRequest(0, harness.createRequest(0, 0, CounterService.FAULT_PAYLOAD));
      harness.cluster.runForMs(5);
    }
  }

  private long countReports() {
    return harness.listPayloads(NEW_HOST).stream().mapToLong(Payload::getJoinsCount).sum();
  }

  private void setCapacity(int host, long limitBytes) {
    harness.getHost(host).getHandler(TestHost.class).stateCapacityBytes = limitBytes;
  }

  private long countLoadedCopies(int host) {
    return harness.getReplicas(host).getStatuses().stream()
        .filter(copy -> copy.getStateBytes() > 0)
        .count();
  }
}
