package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ComputeQueueTest {
  /** The caller iterates over a collection from which the dropped job's handler removes. */
  @Test
  void anOverflowHandlerRunsAfterTheCallerOfAddJob() {
    SimulatedCluster cluster = new SimulatedCluster(TestCluster.newBuilder().build(), 1);
    ComputeQueue queue =
        new ComputeQueue(
            cluster.getHost(0).startProcess().environment(),
            /* capacity= */ 1,
            /* maxTasks= */ 1,
            /* taskCost= */ 1);
    List<Integer> items = new ArrayList<>(List.of(1, 2, 3));
    List<Integer> results = new ArrayList<>();

    items.forEach(item -> queue.addJob(0, () -> item, results::add, () -> items.remove(item)));
    cluster.runForMs(100);

    assertThat(results).containsExactly(1);
    assertThat(items).containsExactly(1);
  }
}
