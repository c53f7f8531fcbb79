package io.cordon.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.ChangeHistoryWait;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.runtime.Channel;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A copy that is downloading its state has yet to copy the change history too. */
class DownloadHistoryStatusTest {
  private static final int HOST = 3;

  private final ReplicaHarness harness = new ReplicaHarness(4);

  @Test
  void aRemovalAwaitsACopyThatIsDownloadingItsState() {
    harness.group.recordsChanges = true;
    harness.getHost(HOST).eraseDisk();
    harness.removeMember(HOST);
    harness.runLoad(0, 3_000);
    harness.blockChannel(HOST, Channel.TRANSFER);
    harness.getHost(HOST).restart();
    harness.cluster.runForMs(100);
    harness.group.addCandidate(HOST);
    harness.cluster.runForMs(1_000);

    // Without host 0, f + 1 domains have the history.
    Map<Integer, ReplicaStatus> copiesByHost =
        Map.of(1, harness.getStatus(1), 2, harness.getStatus(2), HOST, harness.getStatus(HOST));
    assertThat(harness.getStatus(1).getChangeHistory())
        .isEqualTo(ChangeHistoryState.CHANGE_HISTORY_STATE_COMPLETE);
    assertThat(
            new ChangeHistoryWait()
                .listAwaitedHosts(harness.testCluster.getRoster(), 0, copiesByHost, /* nowMs= */ 0))
        .containsExactly(HOST);
  }
}
