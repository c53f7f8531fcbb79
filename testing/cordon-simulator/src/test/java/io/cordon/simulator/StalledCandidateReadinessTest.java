package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readiness of a host that has no capacity for a learner, beside transfers that do not end. */
class StalledCandidateReadinessTest {
  /** No host has capacity for a learner, and the best-ranked domain would displace a member. */
  @Test
  void aHostThatNeverHadACopyIsReadyAfterARestart() {
    checkReadinessAfterRestart(RankedCluster.createBuilder(7, 4).setCapacity(1));
  }

  @Test
  @ExpectedFailure(
      reason = "A stalled learner looks like the slow replacement of a copy that the host has lost",
      messagePattern = "not-ready reason.*may have lost a copy")
  void aFullHostIsReadyBesideAStalledLearner() {
    checkReadinessAfterRestart(
        RankedCluster.createBuilder(7, 4)
            .customizeGenesis(
                genesis -> genesis.getMembershipBuilder().getHostsBuilder(6).setCapacity(1)));
  }

  /** The group has 3 members, and a learner only because settling needs 4 copies. */
  @Test
  void aHostWithANewDiskWaitsForTheCopyThatIsRebuiltElsewhere() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(7, 3).setCapacity(1), IntStream.empty());
    cluster.runSteps(
        () -> {
          cluster.waitUntil(
              "4 copies exist", () -> cluster.listHolderDomains().size() == 4, 60_000);
          Runnable unblock = cluster.blockStateTransfers();
          SimulatedHost host = cluster.getHost(2);
          host.eraseDisk();
          host.restart();

          assertThat(cluster.simulation.cluster.runUntil(() -> getReason(host).isEmpty(), 20_000))
              .isFalse();
          assertThat(getReason(host)).endsWith("object 0 has only 3 of 7 complete copies");

          unblock.run();
          cluster.waitUntil("the host is ready", () -> getReason(host).isEmpty(), 90_000);
          assertThat(cluster.listHolderDomains()).hasSizeGreaterThanOrEqualTo(4);
        });
  }

  private static void checkReadinessAfterRestart(TestCluster.Builder builder) {
    RankedCluster cluster = new RankedCluster(builder, IntStream.of(0));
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

          assertThat(getReason(host)).as("not-ready reason").isEmpty();
        });
  }

  private static String getReason(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getNotReadyReason();
  }
}
