package io.cordon.replica;

import static io.cordon.protocol.proto.RefusalReason.REFUSAL_REASON_NOT_AUTHENTIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.proto.SignedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Credits on a proposer that is short of processor time. */
class AdmissionTest {
  private final ReplicaHarness harness = new ReplicaHarness(4);

  @BeforeEach
  void saturateProposer() {
    harness.getHost(0).setComputeLatency(Latency.ofMs(40, 40));
    harness.runLoad(0, 3_000);
  }

  @Test
  void aBurstIsQueuedAndNotRefused() {
    sendCalls(1_000, /* gapMs= */ 0).forEach(harness::waitForReceipt);
  }

  @Test
  void forgeriesTakeNoOtherConnectionsCredits() {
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
  void aStallOrdersLittleAndRefusesNothing() {
    SimulatedNetwork.Filter filter = (_, receiver, _, _) -> receiver != 0;
    harness.cluster.getNetwork().addFilter(filter);
    List<Long> callIds = sendCalls(1_000, /* gapMs= */ 3);

    assertThat(harness.getMetric(0, "replica_unanswered_calls")).isLessThan(128);
    harness.cluster.getNetwork().removeFilter(filter);
    callIds.subList(128, callIds.size()).forEach(harness::waitForReceipt);
    assertThat(harness.getMetric(0, "replica_refusals")).isZero();
  }

  @Test
  void aLowRateIsNotRefusedWithASlowLog() {
    harness.log.roundIntervalMs = 700;
    sendCalls(300, /* gapMs= */ 10).forEach(harness::waitForReceipt);
  }

  @Test
  void aHighRateWithASlowLogKeepsFewCallsInFlight() {
    harness.log.roundIntervalMs = 2_000;
    for (int index = 0; index < 1_500; index++) {
      sendCalls(1, /* gapMs= */ 2);
      assertThat(harness.getMetric(0, "replica_unanswered_calls")).isLessThanOrEqualTo(256);
    }
  }

  private List<Long> sendCalls(int callCount, long gapMs) {
    List<Long> callIds = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      callIds.add(harness.sendIncrement(0));
      harness.cluster.runForMs(gapMs);
    }
    return callIds;
  }
}
