package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only the log gives a host a copy or a replica id, by rank and never in purgatory. */
class LearnerPlacementTest {
  /** After 20 s of proofs the log gives copies to the first 2f + 2 domains, which are 0 to 7. */
  @Test
  void aProposerThatUsesEveryDomainAsAnEndorserStartsNoCopyBeyondTheFirstEightRanks() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(10, 3), IntStream.range(0, 3));
    List<Integer> outsideHosts = List.of(8, 9);
    cluster.runSteps(
        () -> {
          int recordCount = cluster.simulation.monitor.getLog().getRecords().size();
          // The proposers ignore the learners' signatures, and so send proofs to the other domains.
          cluster.addFilter(
              (sender, receiver, channel, _) ->
                  !cluster.isHostile(receiver)
                      || cluster.isHostile(sender)
                      || outsideHosts.contains(sender)
                      || !RankedCluster.OBJECT_CHANNELS.contains(channel));
          cluster.simulation.runForMs(30_000);

          assertThat(cluster.simulation.monitor.getLog().getRecords()).hasSize(recordCount);
          for (int index : outsideHosts) {
            SimulatedHost host = cluster.getHost(index);
            assertThat(getCounter(host, "replica_endorsed_heights")).isGreaterThan(50);
            assertThat(getCounter(host, "replica_transferred_bytes")).isZero();
            assertThat(host.getLogStorage().listKeys(Table.REPLICA_ORDER)).isEmpty();
            assertThat(host.getStateDisk().listDirectories()).isEmpty();
          }
        });
  }

  @Test
  void aLearnerInPurgatoryKeepsItsDataIsPassedOverAndJoinsUnderANewId() {
    assertJoinAfterPurgatory(/* allowsTransfers= */ true);
  }

  @Test
  void aLearnerThatLeavesPurgatoryFetchesOnlyWhatHasChanged() {
    assertJoinAfterPurgatory(/* allowsTransfers= */ false);
  }

  @Test
  void aLearnerThatLeavesPurgatoryAfterFewWritesFetchesLittle() {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(7, 4), IntStream.of(0));
    int host = 4;
    cluster.runSteps(
        () -> {
          cluster.simulation.workload.stopLoad();
          cluster.getHost(host).pause();
          cluster.waitUntil(
              "the learner is in purgatory", () -> isInPurgatory(cluster, host), 10_000);
          cluster.getHost(host).resume();
          cluster.getHost(0).crash();
          cluster.waitUntil(
              "the host has joined", () -> cluster.listMemberDomains().contains(host), 60_000);

          // Only the requests of the first two seconds are above the host's snapshot.
          assertThat(getCounter(cluster.getHost(host), "replica_transferred_bytes"))
              .isLessThan(getCounter(cluster.getHost(1), "replica_state_bytes") / 8);
        });
  }

  /** The hostile learner has the last rank, and is complete while the correct ones still fill. */
  @Test
  void anEarlyClaimOfACompleteCopyWinsNoVacancy() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(7, 4), IntStream.of(0, 6));
    Runnable completeCopies =
        cluster.addFilter(
            (sender, _, channel, _) ->
                channel != Channel.SUBMISSION || (sender != 4 && sender != 5));
    cluster.runSteps(
        () -> {
          assertThat(cluster.listHolderDomains()).containsExactly(0, 1, 2, 3, 6);
          cluster.getHost(0).crash();
          cluster.waitUntil(
              "the member has left", () -> !cluster.listMemberDomains().contains(0), 10_000);
          cluster.simulation.runForMs(4_000);
          assertThat(cluster.listMemberDomains()).containsExactly(1, 2, 3);

          completeCopies.run();
          cluster.waitUntil(
              "the vacancy is filled", () -> cluster.listMemberDomains().size() == 4, 5_000);
          assertThat(cluster.listMemberDomains()).containsExactly(1, 2, 3, 4);
        });
  }

  private static void assertJoinAfterPurgatory(boolean allowsTransfers) {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(7, 4), IntStream.of(0));
    int host = 4;
    cluster.runSteps(
        () -> {
          long oldReplicaId = Views.findReplicaOn(cluster.getGroup(), host).getReplicaId();
          if (!allowsTransfers) {
            // Only the subtrees that differ from the kept copy can arrive.
            cluster.addFilter(
                (_, _, channel, message) ->
                    channel != Channel.TRANSFER
                        || Messages.parseTrusted(TransferMessage.parser(), message)
                            .getChunkRepliesList()
                            .stream()
                            .allMatch(reply -> reply.getRequest().getPositionsCount() > 0));
          }
          cluster.getHost(host).pause();
          cluster.waitUntil(
              "the learner is in purgatory", () -> isInPurgatory(cluster, host), 10_000);
          cluster.getHost(host).resume();
          cluster.getHost(0).crash();
          cluster.waitUntil(
              "the next learner has joined",
              () -> cluster.listMemberDomains().equals(List.of(1, 2, 3, 5)),
              10_000);
          cluster.waitForSettling(5_000);
          cluster.simulation.runForMs(10_000);
          assertThat(isInPurgatory(cluster, host)).isTrue();
          assertThat(cluster.getHost(host).getLogStorage().listKeys(Table.REPLICA_BATCHES))
              .isNotEmpty();
          cluster.waitUntil(
              "the host has a replica id",
              () -> Views.isPlacedOn(cluster.getGroup(), host),
              40_000);
          assertThat(isInPurgatory(cluster, host)).isFalse();

          cluster.waitUntil(
              "the host has joined", () -> cluster.listMemberDomains().contains(host), 10_000);
          assertThat(Views.findReplicaOn(cluster.getGroup(), host).getReplicaId())
              .isNotEqualTo(oldReplicaId);
          assertThat(getCounter(cluster.getHost(host), "replica_transferred_bytes"))
              .isLessThan(getCounter(cluster.getHost(1), "replica_state_bytes") * 2 / 3);
        });
  }

  private static boolean isInPurgatory(RankedCluster cluster, int host) {
    return cluster.simulation.getClusterState().getGlobalState().getPurgatoryList().stream()
        .anyMatch(entry -> entry.getHost() == host);
  }

  private static long getCounter(SimulatedHost host, String name) {
    return host.getEnvironment().getMetrics().getValue(name);
  }
}
