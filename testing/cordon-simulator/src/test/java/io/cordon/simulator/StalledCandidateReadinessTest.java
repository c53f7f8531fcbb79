package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.cordon.client.VerifiedState;
import io.cordon.cluster.state.MissingCopies;
import io.cordon.cluster.state.Placement;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The readiness and the drain of a host, beside transfers that do not end. */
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
          assertThat(getReason(host)).endsWith("shard 0 has only 3 of 7 complete copies");

          unblock.run();
          cluster.waitUntil("the host is ready", () -> getReason(host).isEmpty(), 90_000);
          assertThat(cluster.listHolderDomains()).hasSizeGreaterThanOrEqualTo(4);
        });
  }

  @Test
  void aDrainDoesNotWaitForACandidateThatCanAddNoCopy() {
    checkDrain(RankedCluster.createBuilder(7, 4).setCapacity(1));
  }

  @Test
  @ExpectedFailure(
      reason = "The certified state does not show whether a learner's transfer advances",
      messagePattern = "blockers of the drain.*wait for learners")
  void aDrainEndsBesideAStalledLearner() {
    checkDrain(RankedCluster.createBuilder(7, 4));
  }

  private static void checkReadinessAfterRestart(TestCluster.Builder builder) {
    RankedCluster cluster = new RankedCluster(builder, IntStream.of(0));
    cluster.runSteps(
        () -> {
          stallCandidate(cluster);

          SimulatedHost host = cluster.getHost(6);
          host.restart();
          cluster.simulation.runForMs(20_000);

          assertThat(getReason(host)).as("not-ready reason").isEmpty();
        });
  }

  private static void checkDrain(TestCluster.Builder builder) {
    RankedCluster cluster = new RankedCluster(builder, IntStream.of(0));
    cluster.runSteps(
        () -> {
          stallCandidate(cluster);

          HostMaintenanceTest.setDraining(cluster.simulation, cluster.getHost(6), true);
          cluster.simulation.runForMs(20_000);

          ClusterIdentity identity = cluster.simulation.cluster.getTestCluster().getIdentity();
          VerifiedState state = fetchState(cluster, identity);
          assertThat(state.getGlobalState().getDrainingHostsList()).containsExactly(6);
          assertThat(state.getGlobalState().getLearners(0).getIncompleteHostsList()).contains(0);
          MissingCopies copies =
              new MissingCopies(
                  identity.getParameters(),
                  state.getRoster(),
                  state.getGlobalState(),
                  List.of(state.getView(0)));
          Placement placement = Placement.createTrustedPlacement(identity.getGenesis());
          assertThat(copies.listBlockers(placement::computeRanking))
              .as("blockers of the drain")
              .isEmpty();
        });
  }

  private static VerifiedState fetchState(RankedCluster cluster, ClusterIdentity identity) {
    ClientMessage.Builder call =
        ClientMessage.newBuilder()
            .setStateQuery(
                VerifiedState.createQuery(identity, /* known= */ null, /* detailed= */ true));
    ManagerMessage reply = HostMaintenanceTest.callHost(cluster.simulation, 1, call);
    return assertDoesNotThrow(
        () ->
            VerifiedState.verifyState(
                identity, /* known= */ null, /* detailed= */ true, reply.getState()));
  }

  private static void stallCandidate(RankedCluster cluster) {
    cluster.addFilter((_, receiver, channel, _) -> receiver != 0 || channel != Channel.TRANSFER);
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
  }

  private static String getReason(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getNotReadyReason();
  }
}
