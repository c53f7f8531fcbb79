package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.node.Node;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No host has capacity for a learner, and the best-ranked domain never completes its transfer. */
class StalledCandidateReadinessTest {
  @Test
  @ExpectedFailure(
      reason = "Any incomplete candidate renews the wait of a host whose domain has no copy",
      messagePattern = "not-ready reason.*may have lost a copy")
  void aHostThatNeverHadACopyIsReadyAfterARestart() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(7, 4).setCapacity(1), IntStream.of(0));
    cluster.runSteps(
        () -> {
          cluster.addFilter(
              (_, receiver, channel, _) -> receiver != 0 || channel != Channel.TRANSFER);
          cluster.getHost(0).eraseDisk();
          cluster.getHost(0).restart();
          cluster.waitUntil(
              "domain 0 has a candidate of a full group",
              () ->
                  cluster.listMemberDomains().equals(List.of(1, 2, 3, 4))
                      && cluster.getGroup().getCandidatesList().stream()
                          .anyMatch(candidate -> candidate.getHost() == 0),
              60_000);
          cluster.simulation.workload.stopLoad();

          SimulatedHost host = cluster.getHost(6);
          host.restart();
          cluster.simulation.runForMs(20_000);

          assertThat(host.getHandler(Node.class).getStatus().getNotReadyReason())
              .as("not-ready reason")
              .isEmpty();
        });
  }
}
