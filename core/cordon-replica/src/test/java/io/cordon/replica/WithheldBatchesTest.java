package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Duplicate replies to a fetch are charged to their senders, and must not stall the fetcher. */
class WithheldBatchesTest {
  private static final int HOSTILE_COUNT = 3;
  private static final int QUORUM = 5;
  private static final int FETCHING_HOST = 6;
  private static final long STEP_MS = 40;

  /** The age at which a missing header counts as blocking receipts. */
  private static final long BLOCKING_AGE_MS = 750;

  @ParameterizedTest
  @ValueSource(ints = {1_000, 60_000})
  void duplicateRepliesDoNotStallAMemberThatFetchesEveryBatch(int maxDelayMicros) {
    ReplicaHarness harness =
        new ReplicaHarness(
            ReplicaHarness.createBuilder(7).setDomains(40, 1), _ -> InitialStateSource.NONE, 3);
    harness.cluster.getNetwork().enableHostSchedulers();
    harness.getHost(FETCHING_HOST).restart();
    harness
        .cluster
        .getNetwork()
        .setConditions(NetworkConditions.HEALTHY.withDelay(new Latency(100, maxDelayMicros)));
    harness.incrementCounter(0);
    harness
        .cluster
        .getNetwork()
        .addFilter((sender, receiver, _, _) -> sender >= HOSTILE_COUNT || receiver < QUORUM);

    long lastHeight = 0;
    long progressTimeMs = harness.getTimeMs();
    for (int step = 0; step < 150; step++) {
      if (step % 10 == 0) {
        sendLargeRequests(harness);
      }
      harness.cluster.runForMs(STEP_MS);
      long height = harness.getStatus(FETCHING_HOST).getExecutedHeight();
      if (height > lastHeight || height == harness.group.entries.size()) {
        lastHeight = height;
        progressTimeMs = harness.getTimeMs();
      }
      assertThat(harness.getTimeMs() - progressTimeMs).isLessThan(BLOCKING_AGE_MS);
    }

    assertThat(harness.getMetric(FETCHING_HOST, "replica_fetched_batches")).isGreaterThan(100);
    assertThat(harness.getMetric(FETCHING_HOST, "scheduler_repair_cost_us")).isPositive();
  }

  private static void sendLargeRequests(ReplicaHarness harness) {
    String payload = "x".repeat(16_000);
    for (int i = 0; i < 30; i++) {
      harness.sendRequest(i % HOSTILE_COUNT, harness.createRequest(0, 0, payload));
    }
  }
}
