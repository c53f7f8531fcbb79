package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.ResultStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Requests expire while their batches stall, and the batches then execute together. */
class StalledBatchChargeTest {
  private static final int BATCH_COUNT = 15;
  private static final int BATCH_INTERVAL_MS = 150;
  private static final int MIN_STALL_MS = 1_200;
  private static final int REQUEST_LIFETIME_MS = 100;

  private final ReplicaHarness harness = new ReplicaHarness(5);

  @Test
  void expiredBatchesOfAStallDelayNoLaterRequest() {
    long normalLatencyMs = measureLatencyMs();
    for (int stall = 0; stall < 3; stall++) {
      executeStalledBatches();

      assertThat(measureLatencyMs())
          .as("latency after stall %d", stall)
          .isLessThanOrEqualTo(normalLatencyMs + 3 * harness.log.roundIntervalMs);
    }
  }

  private void executeStalledBatches() {
    List<Runnable> heldSubmissions = new ArrayList<>();
    harness.log.filter =
        (host, payload) -> {
          heldSubmissions.add(() -> harness.log.submitPayload(host, payload));
          return false;
        };
    List<Long> callIds = new ArrayList<>();
    for (int index = 0; index < BATCH_COUNT; index++) {
      Request request =
          harness.createRequest(0, 0, "").getRequest().toBuilder()
              .setDeadlineMs(harness.cluster.getScheduler().getWallTimeMs() + REQUEST_LIFETIME_MS)
              .build();
      callIds.add(harness.sendRequest(0, harness.testCluster.signRequest(request)));
      harness.cluster.runForMs(BATCH_INTERVAL_MS);
    }
    harness.cluster.runForMs(MIN_STALL_MS);
    harness.log.filter = (_, _) -> true;
    heldSubmissions.forEach(Runnable::run);

    assertThat(callIds)
        .map(callId -> harness.waitForReceipt(callId).getResult().getStatus())
        .containsOnly(ResultStatus.RESULT_STATUS_DEADLINE_PASSED);
  }

  private long measureLatencyMs() {
    long callId = harness.sendIncrement(0);
    harness.waitForReceipt(callId);
    return harness.getLatencyMs(callId);
  }
}
