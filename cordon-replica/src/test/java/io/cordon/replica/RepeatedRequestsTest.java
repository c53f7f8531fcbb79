package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.api.Test;

class RepeatedRequestsTest {
  @Test
  void newlySignedRepeatsDelayAnotherClientNoMoreThanNewRequestsDo() {
    assertThat(measureLatencyMs(/* repeated= */ true))
        .isLessThanOrEqualTo(2 * measureLatencyMs(/* repeated= */ false));
  }

  private static long measureLatencyMs(boolean repeated) {
    ReplicaHarness harness =
        new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);
    for (int index = 0; index < 100; index++) {
      Request.Builder request =
          harness.createRequest(0, 0, "x".repeat(15_000)).getRequest().toBuilder();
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
