package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.replica.host.InitialStateSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateVersionMemoryTest {
  private final ReplicaHarness harness =
      new ReplicaHarness(ReplicaHarness.createBuilder(4), _ -> InitialStateSource.NONE, 1);

  /** The crashed member reports no checkpoint, so none settles. */
  @ParameterizedTest
  @CsvSource({"20000, 1, 10", "1000000, 20, 40"})
  void unsettledVersionsAreDroppedOnlyIfTheyExceedTheMemory(
      long memoryBytes, long minVersionCount, long maxVersionCount) {
    harness.group.listedCheckpointCount = 30;
    for (int host = 0; host < 3; host++) {
      harness.getHost(host).getHandler(TestHost.class).stateMemoryBytes = memoryBytes;
    }
    harness.getHost(3).crash();
    for (int second = 0; second < 25; second++) {
      for (int index = 0; index < 20; index++) {
        harness.sendIncrement(0);
      }
      harness.waitForReceipt(harness.sendIncrement(0));
      harness.cluster.runForMs(1_000);
    }

    assertThat(harness.getMetric(1, "replica_state_versions"))
        .isBetween(minVersionCount, maxVersionCount);
    harness.group.removeReplica(harness.group.findMember(3).getReplicaId());
    harness.group.addCandidate(5);
    harness.waitUntil(() -> harness.group.getView().getMembersCount() == 4, 3_000);
  }

  @ParameterizedTest
  @CsvSource({"20000, 2, 10, true", "1000000, 15, 40, false"})
  void uncertifiedVersionsStopAdmissionOnlyIfTheyExceedTheMemory(
      long memoryBytes, long minVersionCount, long maxVersionCount, boolean expectsRefusal) {
    harness.getHost(0).getHandler(TestHost.class).stateMemoryBytes = memoryBytes;
    harness.group.acceptsReports = false;
    boolean wasRefused = false;

    for (int second = 0; second < 20; second++) {
      for (int index = 0; index < 20; index++) {
        harness.sendIncrement(0);
      }
      ManagerMessage reply = harness.waitForReply(harness.sendIncrement(0));
      wasRefused |= reply.getRefusal().getReason() == RefusalReason.REFUSAL_REASON_OVERLOADED;
      harness.cluster.runForMs(1_000);
    }

    assertThat(harness.getMetric(0, "replica_state_versions"))
        .isBetween(minVersionCount, maxVersionCount);
    assertThat(wasRefused).isEqualTo(expectsRefusal);
    harness.group.acceptsReports = true;
    harness.cluster.runForMs(5_000);
    harness.waitForReceipt(harness.sendIncrement(0));
  }
}
