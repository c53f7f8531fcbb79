package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host's budget for batches without a new request is common to its shards. */
class SharedReplayBudgetTest {
  private static final int ROUND_MS = 20;

  private ReplicaHarness harness;

  @Test
  void floodedShardsDelayNoRepeatToAnIdleOne() {
    assertRepeatsAreNotDelayed(/* floodedShardCount= */ 3);
  }

  @Test
  @ExpectedFailure(
      reason = "Shards without a replay in the last 128 rounds have the same priority",
      messagePattern = "latencies of the repeats|exceed their share of the proposer")
  void fortyEightFloodedShardsDelayNoRepeatToAnIdleOne() {
    assertRepeatsAreNotDelayed(/* floodedShardCount= */ 48);
  }

  private void assertRepeatsAreNotDelayed(int floodedShardCount) {
    harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(floodedShardCount + 1, 4),
            _ -> InitialStateSource.NONE,
            1);
    SignedRequest request = harness.createRequest(1, /* shard= */ floodedShardCount, "");
    long firstCallId = harness.sendRequest(0, request);
    harness.waitForReceipt(firstCallId);
    List<Long> repeatCallIds = new ArrayList<>();

    for (int round = 0; round < 160; round++) {
      for (int shard = 0; shard < floodedShardCount; shard++) {
        harness.sendRequest(0, createExpiredRequest(shard));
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

  private SignedRequest createExpiredRequest(int shard) {
    return harness.testCluster.signRequest(
        harness.createRequest(0, shard, "").getRequest().toBuilder().setDeadlineMs(1).build());
  }
}
