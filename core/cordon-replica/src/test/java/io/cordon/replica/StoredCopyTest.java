package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.execution.NodePosition;
import io.cordon.fixtures.SimulatedStateDisk;
import io.cordon.fixtures.SimulatedStorage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.SnapshotManifest;
import io.cordon.replica.proto.TransferMessage;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a copy writes and fetches is in proportion to what has changed or is damaged. */
class StoredCopyTest {
  private static final int HOST = 4;
  private static final long STATE_BYTES = TransferTest.INITIAL_STATE.getByteCount();

  private final ReplicaHarness harness = TransferTest.createHarness(host -> host <= HOST);

  @Test
  void aSnapshotWritesOnlyTheChangedPages() {
    harness.waitForJoin(HOST, 1_000);
    long importedBytes = getDisk().getWrittenBytes();

    harness.runLoad(0, 10_000);

    assertThat(harness.getMetric(HOST, "replica_snapshots")).isGreaterThan(1);
    assertThat(getDisk().getWrittenBytes() - importedBytes).isLessThan(STATE_BYTES / 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatWasAwayFetchesOnlyWhatHasChanged(boolean hasIncompleteSource) {
    harness.runLoad(0, 1_500);
    harness.getHost(HOST).crash();
    harness.removeMember(HOST);
    // The peers delete the history that the copy lacks.
    long count = harness.runLoad(0, 35_000);
    if (hasIncompleteSource) {
      harness.cluster.getNetwork().addFilter(this::truncateRequestsToHost0);
    }

    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    assertJoinsWithSmallTransfer(count);
    assertThat(harness.getMetric(HOST, "replica_rejected_items") > 0)
        .isEqualTo(hasIncompleteSource);
  }

  @Test
  void theScrubFindsAFlippedBitThatNoRequestReadsAndTheCopyIsRepaired() {
    long count = harness.runLoad(0, 1_500);
    long replicaId = harness.group.findMember(HOST).getReplicaId();
    assertThat(getDisk().flipBits(findKeyHash())).isEqualTo(1);

    harness.waitUntil(() -> harness.log.resignedIds.contains(replicaId), 90_000);
    harness.cluster.runForMs(100);
    assertJoinsWithSmallTransfer(count);

    long errorCount = harness.getMetric(HOST, "page_errors");
    long scrubbedBytes = harness.getMetric(HOST, "page_scrubbed_bytes");
    harness.waitUntil(
        () -> harness.getMetric(HOST, "page_scrubbed_bytes") >= scrubbedBytes + STATE_BYTES,
        90_000);
    assertThat(harness.getMetric(HOST, "page_errors")).isEqualTo(errorCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {".pages", "1.pages", "manifest"})
  void anIdleMemberResignsSoonAfterAnOpenFileIsDeleted(String suffix) {
    long count = harness.runLoad(0, 1_500);
    harness.cluster.runForMs(10_000);
    long replicaId = harness.group.findMember(HOST).getReplicaId();

    getDisk().unlinkFiles(suffix);

    harness.waitUntil(() -> harness.log.resignedIds.contains(replicaId), 3_000);
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.waitForJoin(HOST, 5_000);
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(2_000);
    harness.getHost(0).crash();
    assertThat(harness.incrementCounter(HOST)).isEqualTo(count + 1);
  }

  @Test
  void executionWaitsForAFullDiskOnlyAtTheMemoryLimit() {
    harness.waitForJoin(HOST, 1_000);
    getDisk().setFull(true);
    harness.runLoad(0, 3_000);
    assertThat(harness.getStatus(HOST).getServing()).isTrue();

    harness.getHost(HOST).getHandler(TestHost.class).stateMemoryBytes = 10_000;
    harness.runLoad(0, 3_000);
    assertThat(harness.getStatus(HOST).getServing()).isFalse();

    getDisk().setFull(false);
    harness.waitForJoin(HOST, 2_000);
  }

  @Test
  void aCandidateThatCannotReadKeepsNoFailedImport() {
    int candidate = 5;
    harness.runLoad(0, 1_500);
    SimulatedStateDisk disk = harness.getHost(candidate).getStateDisk();
    disk.setFailsReads(true);
    harness.group.addCandidate(candidate);
    for (int step = 0; step < 100; step++) {
      harness.cluster.runForMs(50);
      assertThat(disk.countBytes()).isLessThan(STATE_BYTES * 5 / 4);
    }
    assertThat(disk.getWrittenBytes()).isGreaterThan(2 * STATE_BYTES);
  }

  @Test
  void aReleasedSnapshotMigratesDespiteRepeatedCrashes() {
    long count = harness.runLoad(0, 500);
    harness.getHost(HOST).crash();
    storeReleasedSnapshot();

    SimulatedStorage storage = harness.getHost(HOST).getSnapshotStorage();
    int uptimeMs = 0;
    while (!storage.getDurableEntries(Table.REPLICA_SNAPSHOTS).isEmpty()) {
      assertThat(++uptimeMs).isLessThan(500);
      harness.getHost(HOST).restart();
      harness.cluster.runForMs(uptimeMs);
      harness.getHost(HOST).crash();
    }

    assertThat(uptimeMs).as("crash count").isGreaterThan(20);
    harness.getHost(HOST).restart();
    harness.waitForJoin(HOST, 1_000);
    harness.getHost(0).crash();
    assertThat(harness.incrementCounter(HOST)).isEqualTo(count + 1);
    assertThat(harness.log.resignedIds).isEmpty();
    assertThat(getDisk().countBytes()).isLessThan(STATE_BYTES * 5 / 4);
  }

  private void assertJoinsWithSmallTransfer(long count) {
    harness.group.addCandidate(HOST);
    harness.waitForJoin(HOST, 5_000);
    assertThat(harness.getMetric(HOST, "replica_transferred_bytes"))
        .isBetween(1L, STATE_BYTES / 50);
    assertThat(getDisk().countBytes()).isLessThan(STATE_BYTES * 5 / 4);
    harness.getHost(0).crash();
    assertThat(harness.incrementCounter(HOST)).isEqualTo(count + 1);
  }

  /** Makes host 0 answer with valid nodes that are not the requested ones. */
  private boolean truncateRequestsToHost0(
      int sender, int receiver, Channel channel, ByteString frame) {
    if (receiver != 0 || channel != Channel.TRANSFER) {
      return true;
    }
    TransferMessage.Builder message =
        Messages.parseTrusted(TransferMessage.parser(), frame).toBuilder();
    message
        .getChunkRequestsBuilderList()
        .forEach(
            request -> request.clearPositions().addPositions(NodePosition.ROOT.encodePosition()));
    harness
        .getHost(0)
        .getEnvironment()
        .defer(
            () ->
                harness.getReplicas(0).onMessage(sender, channel, message.build().toByteString()));
    return false;
  }

  /**
   * Returns the key hash of a preloaded entry. It precedes the expiry and the length of the value.
   */
  private static byte[] findKeyHash() {
    ByteString chunk = TransferTest.INITIAL_STATE.exportChunk(10);
    int valueOffset = chunk.toString(StandardCharsets.ISO_8859_1).indexOf("\0".repeat(1_000));
    int endOffset = valueOffset - Long.BYTES - Short.BYTES;
    return chunk.substring(endOffset - Digests.DIGEST_BYTES, endOffset).toByteArray();
  }

  /** Replaces the snapshot of the initial state by what release 0.3.0 stores. */
  private void storeReleasedSnapshot() {
    SimulatedStorage storage = harness.getHost(HOST).getSnapshotStorage();
    SimulatedStorage.Image image = storage.copyImage();
    StorageKey key = storage.listKeys(Table.REPLICA_STATE).getFirst();
    int chunkCount = TransferTest.INITIAL_STATE.getChunkCount();
    long chunkPartition = 7;
    image
        .entries()
        .put(
            key,
            Messages.parseTrusted(SnapshotManifest.parser(), storage.get(key)).toBuilder()
                .setFormatVersion(1)
                .setChunkPartition(chunkPartition)
                .setChunkCount(chunkCount)
                .build()
                .toByteString());
    for (int index = 0; index < chunkCount; index++) {
      image
          .entries()
          .put(
              new StorageKey(Table.REPLICA_SNAPSHOTS, chunkPartition, index),
              TransferTest.INITIAL_STATE.exportChunk(index));
    }
    storage.restoreImage(image);
    getDisk().erase();
  }

  private SimulatedStateDisk getDisk() {
    return harness.getHost(HOST).getStateDisk();
  }
}
