package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import org.junit.jupiter.api.Test;

/** A busy host shrinks its credit window only if its batches average at least 4 requests. */
class SmallBatchAdmissionTest {
  /** Between the credits of a busy host and those of an idle one. */
  private static final int BURST_CALLS = 240;

  private final ReplicaHarness harness = new ReplicaHarness(4);

  @Test
  void aBusyHostWithSmallBatchesAdmitsABurstAtOnce() {
    runBatches(/* batchCount= */ 240, /* requestsPerBatch= */ 3);

    assertThat(countWaitingCallsOfBurst()).isZero();
  }

  @Test
  void aBusyHostWithLargerBatchesQueuesABurst() {
    runBatches(/* batchCount= */ 240, /* requestsPerBatch= */ 5);

    assertThat(countWaitingCallsOfBurst()).isPositive();
  }

  @Test
  void oneLargeBatchEndsTheExemptionOfSmallBatches() {
    runBatches(/* batchCount= */ 240, /* requestsPerBatch= */ 3);
    runBatches(/* batchCount= */ 1, /* requestsPerBatch= */ 100);
    runBatches(/* batchCount= */ 10, /* requestsPerBatch= */ 3);

    assertThat(countWaitingCallsOfBurst()).isPositive();
  }

  private void runBatches(int batchCount, int requestsPerBatch) {
    harness.getHost(0).setComputeLatency(Latency.ofMs(10, 10));
    for (int batch = 0; batch < batchCount; batch++) {
      sendCalls(requestsPerBatch);
      harness.cluster.runForMs(100);
    }
  }

  private long countWaitingCallsOfBurst() {
    sendCalls(BURST_CALLS);
    return harness.getMetric(0, "replica_waiting_calls");
  }

  private void sendCalls(int callCount) {
    for (int index = 0; index < callCount; index++) {
      harness.sendIncrement(0);
    }
  }
}
