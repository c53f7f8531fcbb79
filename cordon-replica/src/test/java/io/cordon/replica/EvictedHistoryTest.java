package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.ChangeHistoryState;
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
  void exceedCapacityAndRestartHost() {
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
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(30_000);
  }

  @Test
  @ExpectedFailure(
      reason = "The time of the last deletion for the capacity is not stored",
      messagePattern = "(?s).*history after the restart.*UNAVAILABLE.*")
  void deletedBlocksAreNoGapAfterARestart() {
    assertThat(getHistoryState())
        .as("history after the restart")
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE);
  }

  @Test
  void theHistoryIsCompleteAfterTheNextDeletion() {
    writeBatches(2);

    harness.waitUntil(
        () -> getHistoryState() == ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE, 660_000);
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
