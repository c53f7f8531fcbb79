package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullBatchTest {
  @Test
  void requestsThatExceedABatchsBudgetExecuteOnceInALaterBatch() {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(4, 4), IntStream.empty());
    Simulation simulation = cluster.simulation;
    simulation.largeValueTimeFilter = _ -> true;
    cluster.runSteps(
        () -> {
          IntStream.range(0, 200).forEach(_ -> simulation.workload.probeObject(0));
          simulation.waitForReads("the burst");

          assertThat(simulation.monitor.countFullBatches()).isPositive();
        });
  }
}
