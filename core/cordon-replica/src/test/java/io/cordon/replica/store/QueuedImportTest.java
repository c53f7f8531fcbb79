package io.cordon.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.execution.StateChunk;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueuedImportTest {
  @Test
  void aCommitBehindAFailedChunkDoesNotRun() throws Exception {
    StateBuilder builder = new StateBuilder();
    for (int key = 0; key < 200; key++) {
      builder.put(new byte[] {(byte) key}, new byte[1_000]);
    }
    ObjectState state = builder.buildState();
    SimulatedCluster cluster = new SimulatedCluster(TestCluster.newBuilder().build(), 1);
    SimulatedHost host = cluster.getHost(0);
    CopyPages pages =
        new HostPages(host.startProcess().environment()).openPages(1, 0, /* isNeeded= */ false);
    List<String> outcomes = new ArrayList<>();
    StateImport target =
        new StateImport(pages, state.getRoot(), /* base= */ null, () -> outcomes.add("failed"));

    host.getStateDisk().setFull(true);
    // While this task occupies the queue, the next two form one batch.
    pages.queueWrite(() -> 0, _ -> {}, () -> {});
    target.addChunk(
        StateChunk.verifyChunk(state.getRoot(), 0, state.exportChunk(0)),
        () -> outcomes.add("written"));
    target.commitState(_ -> outcomes.add("committed"));
    cluster.runForMs(1_000);

    assertThat(outcomes).containsExactly("failed");
  }
}
