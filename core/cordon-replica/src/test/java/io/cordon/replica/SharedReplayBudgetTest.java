package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host's budget for batches without a new request is common to its objects. */
class SharedReplayBudgetTest {
  private static final int ROUND_MS = 20;

  private ReplicaHarness harness;

  @Test
  void floodedObjectsDelayNoRepeatToAnIdleOne() {
    assertRepeatsAreNotDelayed(/* floodedObjectCount= */ 3);
  }

  @Test
  @ExpectedFailure(
      reason = "Objects without a replay in the last 128 rounds have the same priority",
      messagePattern = "latencies of the repeats|exceed their share of the proposer")
  void fortyEightFloodedObjectsDelayNoRepeatToAnIdleOne() {
    assertRepeatsAreNotDelayed(/* floodedObjectCount= */ 48);
  }

  private void assertRepeatsAreNotDelayed(int floodedObjectCount) {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(floodedObjectCount + 1, 4),
            _ -> InitialStateSource.NONE,
            1);
    SignedRequest request = harness.createRequest(1, /* object= */ floodedObjectCount, "");
    long firstCallId = harness.sendRequest(0, request);
    harness.waitForReceipt(firstCallId);
    List<Long> repeatCallIds = new ArrayList<>();

    for (int round = 0; round < 160; round++) {
      for (int object = 0; object < floodedObjectCount; object++) {
        harness.sendRequest(0, createExpiredRequest(object));
      }
      if (round >= 60 && round < 140 && round % 25 == 10) {
        repeatCallIds.add(harness.sendRequest(0, request));
      }
      harness.cluster.runForMs(ROUND_MS);
    }

    repeatCallIds.forEach(harness::waitForReceipt);
    assertThat(repeatCallIds)
        .map(harness::getLatencyMs)
        .as("latencies of the repeats")
        .hasSize(4)
        .allMatch(latencyMs -> latencyMs <= harness.getLatencyMs(firstCallId) + 4 * ROUND_MS);
  }

  private SignedRequest createExpiredRequest(int object) {
    return harness.testCluster.signRequest(
        harness.createRequest(0, object, "").getRequest().toBuilder().setDeadlineMs(1).build());
  }
}
