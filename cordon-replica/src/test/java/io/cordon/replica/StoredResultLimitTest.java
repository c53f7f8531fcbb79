package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Request;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.api.Test;

class StoredResultLimitTest {
  private static final int MEMORY_BYTES = 8 << 10;
  private static final int MIN_RESULT_BYTES = 80;
  private static final int RETENTION_MS = 60_000;

  private final ReplicaHarness harness =
      new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);

  @Test
  void requestsWithARetentionAreRefusedBeforeMemoryIsFullAndAdmittedAfterTheExpiry() {
    harness.getHost(0).getHandler(TestHost.class).stateMemoryBytes = MEMORY_BYTES;
    int admittedCount = 0;
    while (sendRetainedRequest().hasReceipt()) {
      assertThat(++admittedCount * MIN_RESULT_BYTES).isLessThan(MEMORY_BYTES);
    }
    assertThat(admittedCount * MIN_RESULT_BYTES).isGreaterThan(MEMORY_BYTES / 2);
    harness.waitForReceipt(harness.sendIncrement(0));

    harness.cluster.runForMs(RETENTION_MS + 10_000);
    for (int index = 0; index < admittedCount / 2; index++) {
      assertThat(sendRetainedRequest().hasReceipt()).isTrue();
    }
  }

  /** Host 0 proposes, and applies no limit. */
  @Test
  @ExpectedFailure(
      reason = "only the proposer limits stored results, so a hostile one fills its voters' memory",
      messagePattern = "stored result bytes.*less than")
  void aHostileProposerCannotStoreResultsBeyondTheMemoryOfItsVoters() {
    for (int host = 1; host < 4; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateMemoryBytes = MEMORY_BYTES;
    }
    int storedBytes = 0;
    while (storedBytes < 2 * MEMORY_BYTES && sendRetainedRequest().hasReceipt()) {
      storedBytes += MIN_RESULT_BYTES;
    }
    assertThat(storedBytes).as("stored result bytes").isLessThan(MEMORY_BYTES);
  }

  private ManagerMessage sendRetainedRequest() {
    Request request =
        harness.createRequest(0, 0, "").getRequest().toBuilder()
            .setRetentionMs(RETENTION_MS)
            .build();
    return harness.waitForReply(harness.sendRequest(0, harness.testCluster.signRequest(request)));
  }
}
