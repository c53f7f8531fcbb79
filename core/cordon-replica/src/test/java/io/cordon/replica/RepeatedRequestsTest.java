package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.InitialStateSource;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedRequestsTest {
  private static final int REPEAT_COUNT = 7_000;

  @ParameterizedTest
  @ValueSource(ints = {10, -10})
  void newlySignedRepeatsDelayAnotherClientNoMoreThanNewRequestsDo(int deadlineStepMs) {
    assertThat(measureLatencyMs(/* repeated= */ true, deadlineStepMs))
        .isLessThanOrEqualTo(2 * measureLatencyMs(/* repeated= */ false, deadlineStepMs));
  }

  @Test
  void thousandsOfNewlySignedRepeatsAllGetReceipts() {
    ReplicaHarness harness = new ReplicaHarness(4);
    Request.Builder request =
        harness.createRequest(0, 0, "x".repeat(2_000)).getRequest().toBuilder();
    long firstDeadlineMs = harness.cluster.getScheduler().getWallTimeMs() + 20_000;
    List<Long> callIds = new ArrayList<>();
    for (int index = 0; index < REPEAT_COUNT; index++) {
      request.setDeadlineMs(firstDeadlineMs + index);
      callIds.add(harness.sendRequest(0, harness.testCluster.signRequest(request.build())));
      harness.cluster.runForMs(1);
    }
    harness.cluster.runForMs(5_000);

    assertThat(
            callIds.stream()
                .filter(id -> !harness.hasReply(id) || !harness.waitForReply(id).hasReceipt())
                .count())
        .as("repeats without a receipt")
        .isZero();
  }

  private static long measureLatencyMs(boolean repeated, int deadlineStepMs) {
    ReplicaHarness harness =
        new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);
    long firstDeadlineMs = harness.createRequest(0, 0, "").getRequest().getDeadlineMs();
    for (int index = 0; index < 100; index++) {
      Request.Builder request =
          harness.createRequest(0, 0, "x".repeat(15_000)).getRequest().toBuilder();
      request.setDeadlineMs(firstDeadlineMs + index * deadlineStepMs);
      if (repeated) {
        request.setRequestId(ByteString.copyFromUtf8("key"));
      }
      harness.sendRequest(0, harness.testCluster.signRequest(request.build()));
      harness.cluster.runForMs(10);
    }
    long startMs = harness.getTimeMs();
    harness.waitForReceipt(harness.sendRequest(0, harness.createRequest(1, 0, "")));
    return harness.getTimeMs() - startMs;
  }
}
