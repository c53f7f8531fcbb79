package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.api.Test;

class RetentionExtensionTest {
  private static final int CAPACITY_BYTES = 8 << 10;
  private static final int MIN_RESULT_BYTES = 80;

  private final ReplicaHarness harness =
      new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);

  @Test
  void repeatsThatAddARetentionLeaveTheReserveToRequestsWithoutOne() {
    harness.log.protocolVersion = Limits.MAX_PROTOCOL_VERSION;
    harness.getHost(0).getHandler(TestHost.class).stateCapacityBytes = CAPACITY_BYTES;
    for (int count = 0; count * MIN_RESULT_BYTES < CAPACITY_BYTES; count++) {
      Request request = harness.createRequest(0, 0, "").getRequest();
      sendRequest(request);
      sendRequest(request.toBuilder().setRetentionMs(600_000).build());
    }
    harness.cluster.runForMs(10_000);

    assertThat(harness.waitForReply(harness.sendIncrement(0)).hasReceipt()).isTrue();
  }

  private void sendRequest(Request request) {
    harness.waitForReply(harness.sendRequest(0, harness.testCluster.signRequest(request)));
  }
}
