package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.ChangeHistoryState;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every holder has deleted its oldest blocks to stay within the capacity of its history. */
class EvictedHistoryTest {
  private static final int HOST_COUNT = 4;
  private static final int HOST = 3;
  private static final long CAPACITY_BYTES = 2_000_000;

  private final ReplicaHarness harness = new ReplicaHarness(HOST_COUNT);

  @BeforeEach
  void exceedCapacityAndCrashHost() {
    harness.group.recordsChanges = true;
    for (int host = 0; host < HOST_COUNT; host++) {
      harness.getHost(host).getChangeDisk().capacityBytes = CAPACITY_BYTES;
    }
    writeBatches(8);
    // After a snapshot, the replay adds too few blocks to cause another deletion.
    harness.runLoad(0, 3_000);
    harness.cluster.runForMs(11_000);
    assertThat(getHistoryState()).isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE);

    harness.getHost(HOST).crash();
  }

  @Test
  void deletedBlocksAreNoGapAfterARestart() {
    restartHost();

    assertThat(getHistoryState())
        .as("history after the restart")
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE);
  }

  @Test
  @ExpectedFailure(
      reason = "A new disk and the data of release 0.4.0 have no record of the eviction time",
      messagePattern = "(?s).*history after the restart.*UNAVAILABLE.*")
  void deletedBlocksAreNoGapWithoutAnEvictionFile() throws IOException {
    deleteEvictionFile();
    restartHost();

    assertThat(getHistoryState())
        .as("history after the restart")
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE);
  }

  @Test
  void theHistoryIsCompleteAfterTheNextDeletion() throws IOException {
    deleteEvictionFile();
    restartHost();
    writeBatches(2);

    harness.waitUntil(
        () -> getHistoryState() == ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE, 660_000);
  }

  private void deleteEvictionFile() throws IOException {
    harness.getHost(HOST).getChangeDisk().openFiles().deleteFile("eviction");
  }

  private void restartHost() {
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(30_000);
  }

  /** Each batch has 320 KB, and causes a snapshot. */
  private void writeBatches(int batchCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      IntStream.range(0, 20)
          .mapToObj(_ -> harness.sendRequest(0, harness.createRequest(0, 0, "x".repeat(16_000))))
          .toList()
          .forEach(harness::waitForCount);
      harness.runLoad(0, 100);
      harness.cluster.runForMs(5_000);
    }
  }

  private ChangeHistoryState getHistoryState() {
    return harness.getStatus(HOST).getChangeHistory();
  }
}
