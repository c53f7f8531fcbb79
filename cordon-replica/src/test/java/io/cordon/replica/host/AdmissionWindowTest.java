package io.cordon.replica.host;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC;
import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.protocol.proto.SignedRequest;
import io.cordon.replica.ReplicaHarness;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionWindowTest {
  private static final int BURST_SIZE = 1_000;
  private static final int TOLERATED_CALLS = 256;

  private final ReplicaHarness harness = new ReplicaHarness(4);

  @ParameterizedTest
  @ValueSource(longs = {25, 40})
  void aBurstIsCutOnlyIfTasksAreLate(long taskDelayMs) {
    harness.getHost(0).setComputeLatency(Latency.ofMs(taskDelayMs, taskDelayMs));
    harness.runLoad(0, 3_000);
    if (taskDelayMs < LoadMonitor.SATURATED_DELAY_MS) {
      assertThat(countBurstReceipts()).isEqualTo(BURST_SIZE);
    } else {
      assertThat(countBurstReceipts()).isBetween((long) TOLERATED_CALLS, TOLERATED_CALLS + 75L);
    }
  }

  @Test
  void theLimitEndsAfterTheShortage() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
    harness.getHost(0).setComputeLatency(Latency.ofMs(1, 1));
    harness.runLoad(0, AdmissionWindow.HOLD_MS + 500);
    assertThat(countBurstReceipts()).isEqualTo(BURST_SIZE);
  }

  @Test
  void forgeriesDoNotFillTheWindow() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
    SignedRequest forgery =
        harness.createRequest(0, 0, "").toBuilder()
            .setSignature(harness.createRequest(1, 0, "").getSignature())
            .build();
    List<Long> forgedIds =
        IntStream.range(0, 200).mapToObj(_ -> harness.sendRequest(0, forgery, 99)).toList();
    harness.cluster.runForMs(10);

    harness.waitForReceipt(harness.sendIncrement(0));
    assertThat(forgedIds.stream().map(id -> harness.waitForReply(id).getRefusal().getReason()))
        .containsOnly(REFUSAL_REASON_NOT_AUTHENTIC);
  }

  @Test
  void callsOfStalledBatchesDoNotFillTheWindow() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
    harness.cluster.getNetwork().addFilter((_, receiver, _, _) -> receiver != 0);

    for (int index = 0; index < 1_000; index++) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(3);
    }

    assertThat(harness.getMetric(0, "replica_refusals")).isZero();
    assertThat(harness.getMetric(0, "replica_unanswered_calls")).isGreaterThan(3 * TOLERATED_CALLS);
    assertThat(harness.getMetric(0, "replica_admission_limited")).isZero();
  }

  @Test
  void lowRateIsAdmittedOnASaturatedHostWithASlowLog() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
    harness.log.roundIntervalMs = 700;

    for (int index = 0; index < 300; index++) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(10);
    }

    assertThat(harness.getMetric(0, "replica_admission_limited")).isOne();
    assertThat(harness.getMetric(0, "replica_refusals")).isZero();
  }

  @Test
  void highRateGetsNoGuaranteedCallsOnASaturatedHostWithASlowLog() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
    harness.log.roundIntervalMs = 2_000;

    for (int index = 0; index < 1_500; index++) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(2);
      assertThat(harness.getMetric(0, "replica_unanswered_calls"))
          .isLessThanOrEqualTo(TOLERATED_CALLS + 1);
    }
  }

  @Test
  void aSlowLogSetsNoLimit() {
    harness.log.roundIntervalMs = 400;
    for (int index = 0; index < 250; index++) {
      harness.sendIncrement(0);
      harness.cluster.runForMs(20);
      assertThat(harness.getMetric(0, "replica_admission_limited")).isZero();
    }
  }

  private long countBurstReceipts() {
    List<Long> callIds =
        IntStream.range(0, BURST_SIZE).mapToObj(_ -> harness.sendIncrement(0)).toList();
    var replies = callIds.stream().map(harness::waitForReply).toList();
    assertThat(replies)
        .allMatch(r -> r.hasReceipt() || r.getRefusal().getReason() == REFUSAL_REASON_OVERLOADED);
    return replies.stream().filter(reply -> reply.hasReceipt()).count();
  }
}
