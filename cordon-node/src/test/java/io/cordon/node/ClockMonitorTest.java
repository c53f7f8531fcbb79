package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.runtime.Environment;
import org.junit.jupiter.api.Test;

class ClockMonitorTest {
  private final TestCluster keys = TestCluster.newBuilder().build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);
  private final Environment environment = cluster.getHost(0).startProcess().environment();
  private final LocalClusterState state = new LocalClusterState(keys.getIdentity());
  private final ClockMonitor monitor = new ClockMonitor(environment, state);

  @Test
  void theCommitOfBlocksFromBeforeAStallIsNoClockOffset() {
    monitor.start();
    long stallTimeMs = environment.getWallTimeMs();
    applyCommit(stallTimeMs);
    cluster.runForMs(60_500);

    applyCommit(stallTimeMs + 700);
    cluster.runForMs(600);

    assertThat(monitor.getOffsetMs()).isZero();
  }

  private void applyCommit(long logTimeMs) {
    state.applyUpdate(ClusterUpdate.newBuilder().setLogTimeMs(logTimeMs).build());
  }
}
