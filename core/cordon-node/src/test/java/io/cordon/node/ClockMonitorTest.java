package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ClusterUpdate;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockMonitorTest {
  private final TestCluster keys = TestCluster.newBuilder().build();
  private final SimulatedCluster cluster = new SimulatedCluster(keys, 1);
  private final Environment environment = cluster.getHost(0).startProcess().environment();
  private final LocalClusterState state = new LocalClusterState(keys.getIdentity());
  private final List<OrderQuery> queries = new ArrayList<>();
  private final ClockMonitor monitor = new ClockMonitor(environment, state, queries::add);

  @Test
  void theCommitOfBlocksFromBeforeAStallIsNoClockOffset() {
    monitor.start();
    long stallTimeMs = environment.getWallTimeMs();
    applyCommit(stallTimeMs);
    cluster.runForMs(60_500);

    applyCommit(stallTimeMs + 700);
    cluster.runForMs(600);

    assertThat(monitor.getOffsetMs()).isZero();
    assertThat(queries).isEmpty();
  }

  @Test
  void theOffsetOfAClockThatIsAheadExcludesTheLagOfTheFeed() {
    monitor.start();
    applyCommits(/* sampleMs= */ 15_000);

    answerLastQuery(/* lagMs= */ 8_000);

    assertThat(monitor.getOffsetMs()).isEqualTo(7_000);
  }

  @Test
  void aReplyForASampleFromBeforeTheCorrectionOfTheClockIsIgnored() {
    monitor.start();
    applyCommits(/* sampleMs= */ 15_000);
    applyCommits(/* sampleMs= */ 1_000);

    answerLastQuery(/* lagMs= */ 0);

    assertThat(monitor.getOffsetMs()).isEqualTo(1_000);
  }

  /** Runs for three samples, at which the wall clock is {@code sampleMs} ahead of log time. */
  private void applyCommits(long sampleMs) {
    for (int index = 0; index < 3; index++) {
      applyCommit(environment.getWallTimeMs() + 1_000 - sampleMs);
      cluster.runForMs(1_000);
    }
  }

  private void answerLastQuery(long lagMs) {
    monitor.onOrderStatus(
        OrderStatus.newBuilder()
            .setSequence(queries.getLast().getSequence())
            .setActiveTimeMs(state.getActiveTimeMs() + lagMs)
            .build());
  }

  private void applyCommit(long logTimeMs) {
    state.applyUpdate(ClusterUpdate.newBuilder().setLogTimeMs(logTimeMs).build());
  }
}
