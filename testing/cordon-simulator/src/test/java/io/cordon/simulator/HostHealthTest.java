package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.node.ClusterOverview;
import io.cordon.node.Node;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a host tells its status page. The log needs five of the seven domains. */
class HostHealthTest {
  private final RankedCluster cluster =
      new RankedCluster(RankedCluster.createBuilder(7, 5), IntStream.empty());

  @Test
  void aHostThatRestartsDuringAStallNeverShowsARunningLog() {
    cluster.readsBackWrites = false;
    cluster.runSteps(
        () -> {
          IntStream.range(3, 7).forEach(host -> cluster.getHost(host).crash());
          cluster.simulation.runForMs(10_000);
          cluster.getHost(3).restart();
          for (int step = 0; step < 100; step++) {
            cluster.simulation.runForMs(50);
            ClusterOverview overview = cluster.getHost(3).getHandler(Node.class).createOverview();

            assertThat(!overview.isStalled() && overview.missingDomains().size() <= 2)
                .as("the restarted host shows a running log")
                .isFalse();
          }
        });
  }
}
