package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.FrozenShard;
import io.cordon.protocol.proto.GlobalState;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreezeStoreTest {
  private final TestCluster keys = TestCluster.newBuilder().build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);
  private LocalClusterState clusterState;

  @Test
  void anAcknowledgedFreezeHoldsWhileTheFeedReplaysEarlierCommits() {
    FreezeStore freezes = startProcess();
    applyCommit(10, FrozenShard.newBuilder().setFreezeId(1).build());
    assertThat(freezes.acknowledgeFreeze(0)).as("acknowledgement before the sync").isEmpty();
    cluster.runForMs(1_000);
    assertThat(freezes.acknowledgeFreeze(0)).isPresent();

    cluster.getHost(0).crash();
    freezes = startProcess();
    applyCommit(9);
    assertThat(freezes.isFrozen(0)).isTrue();
    assertThat(freezes.isFrozen(1)).isFalse();
    applyCommit(11);
    assertThat(freezes.isFrozen(0)).isFalse();
  }

  private FreezeStore startProcess() {
    clusterState = new LocalClusterState(keys.getIdentity());
    FreezeStore freezes =
        new FreezeStore(cluster.getHost(0).startProcess().environment(), clusterState);
    freezes.start();
    return freezes;
  }

  private void applyCommit(long commitIndex, FrozenShard... frozenShards) {
    clusterState.applyUpdate(
        ClusterUpdate.newBuilder()
            .setCommitIndex(commitIndex)
            .setGlobalState(GlobalState.newBuilder().addAllFrozenShards(List.of(frozenShards)))
            .build());
  }
}
