package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.api.Test;

class CompactionTest {
  @Test
  void everyShardGetsASnapshotWhileMoreAreDueThanTheDiskCanWrite() {
    assertEveryShardGetsASnapshot(/* slowsPageSyncs= */ false);
  }

  @Test
  void everyShardGetsASnapshotWhilePageSyncsAreSlow() {
    assertEveryShardGetsASnapshot(/* slowsPageSyncs= */ true);
  }

  private static void assertEveryShardGetsASnapshot(boolean slowsPageSyncs) {
    int shardCount = 8;
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(4).setObjects(shardCount, 4),
            _ -> InitialStateSource.NONE,
            1);
    harness.getHost(1).getSnapshotStorage().setSyncLatency(Latency.ofMs(400, 400));
    if (slowsPageSyncs) {
      harness.getHost(1).getStateDisk().setSyncLatency(Latency.ofMs(400, 400));
    }
    String payload = "x".repeat(Limits.MAX_REQUEST_PAYLOAD_BYTES);
    for (int round = 0; round < 100; round++) {
      for (int shard = 0; shard < shardCount; shard++) {
        harness.sendRequest(0, harness.createRequest(0, shard, payload));
      }
      harness.cluster.runForMs(150);
    }
    assertThat(harness.getHost(1).getSnapshotStorage().listKeys(Table.REPLICA_STATE))
        .hasSize(shardCount);
  }

  @Test
  void copyThatCannotExecuteKeepsABoundedPartOfItsBatchesInMemory() {
    ReplicaHarness harness = new ReplicaHarness(4);
    harness.runLoad(0, 500);
    harness.getHost(3).setComputeLatency(Latency.ofMs(10_000, 10_000));
    harness.runLoad(0, 500);
    harness.getHost(3).resetLatencies();
    String payload = "x".repeat(Limits.MAX_REQUEST_PAYLOAD_BYTES);
    for (int index = 0; index < 700; index++) {
      harness.sendRequest(0, harness.createRequest(0, 0, payload));
      harness.cluster.runForMs(10);
    }
    assertThat(harness.getStatus(3).getPhase()).isEqualTo("faulted");
    assertThat(harness.getMetric(3, "replica_cached_batch_bytes")).isBetween(1L, 8L << 20);
  }

  @Test
  void candidateWithoutTheServiceKeepsABoundedHistory() {
    ReplicaHarness harness = new ReplicaHarness(4);
    harness.runLoad(0, 1_500);
    TestHost host = harness.getHost(5).getHandler(TestHost.class);
    host.serviceInstalled = false;
    harness.group.addCandidate(5);
    while (harness.getTimeMs() < 5 * RetirementPolicy.ABANDON_AFTER_MS / 2) {
      harness.incrementCounter(0);
      harness.cluster.runForMs(400);
    }
    assertThat(harness.getHost(5).getLogStorage().listKeys(Table.REPLICA_ORDER))
        .hasSizeLessThan(harness.group.entries.size() / 2);
  }

  @Test
  void memberSignsAgainAfterALogSyncThatOutlastsTheRetention() {
    ReplicaHarness harness = new ReplicaHarness(4);
    harness.runLoad(0, 500);
    int syncDelayMs = 30_000;
    harness.getHost(3).getLogStorage().setSyncLatency(Latency.ofMs(syncDelayMs, syncDelayMs));
    harness.runLoad(0, 500);
    harness.getHost(3).resetLatencies();
    long count = harness.runLoad(0, syncDelayMs);
    harness.getHost(2).crash();
    assertThat(harness.incrementCounter(0)).isEqualTo(count + 1);
  }
}
