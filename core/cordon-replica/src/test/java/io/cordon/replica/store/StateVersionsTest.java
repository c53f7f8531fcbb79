package io.cordon.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.StateBuilder;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.Environment;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateVersionsTest {
  @Test
  void aFailedWriteIsRepeatedAlthoughItWasOnlyForced() {
    SimulatedCluster cluster = new SimulatedCluster(TestCluster.newBuilder().build(), 1);
    SimulatedHost host = cluster.getHost(0);
    Environment environment = host.startProcess().environment();
    StateVersions versions =
        new StateVersions(
            environment,
            new SnapshotStore(
                environment.getSnapshotStorage(), new HostPages(environment), _ -> {}, 1, 0));
    versions.recordExecuted(
        OrderEntry.newBuilder().setHeight(1).setCheckpoint(true).build(), createBatch(), 100);
    host.getStateDisk().setFull(true);
    versions.writeDueVersion(/* isForced= */ true);
    cluster.runForMs(1_000);
    assertThat(versions.getFailingMs()).isPositive();

    host.getStateDisk().setFull(false);
    versions.writeDueVersion(/* isForced= */ false);
    cluster.runForMs(1_000);

    assertThat(versions.getFailingMs()).isZero();
    assertThat(versions.getWrittenHeight()).isOne();
  }

  private static ExecutedBatch createBatch() {
    StateBuilder builder = new StateBuilder();
    builder.put(new byte[] {1}, new byte[1_000]);
    ObjectState state = builder.buildState();
    return new ExecutedBatch(
        state,
        List.of(),
        /* resultsTree= */ null,
        ResultHeader.newBuilder().setHeight(1).setStateRoot(state.getRoot()).build(),
        /* usedUnits= */ 0,
        /* horizonMs= */ 0,
        /* newRequestBytes= */ 0,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        new int[0],
        new int[0]);
  }
}
