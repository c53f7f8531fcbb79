package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Payload;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All three members of a group ignore requests, and only its learners can take them. */
class IgnoredClientTest {
  private final RankedCluster cluster =
      new RankedCluster(RankedCluster.createBuilder(10, 3), IntStream.range(0, 3));

  @Test
  void membersThatAlsoIgnoreTheBatchesOfLearnersAreDisplaced() {
    cluster.runSteps(
        () -> {
          cluster.callFilter = _ -> false;
          cluster.payloadEditor = Payload.Builder::clearVotes;
          cluster.waitForReceipt(15_000);
          cluster.assertNoFailureSince(cluster.getTimeMs());
          assertThat(cluster.listMemberDomains())
              .filteredOn(cluster.hostileDomains::contains)
              .hasSizeLessThan(2);
        });
  }

  @Test
  void membersThatVoteForTheBatchesOfLearnersButSignNoResultAreDisplaced() {
    cluster.runSteps(
        () -> {
          cluster.callFilter = _ -> false;
          cluster.addFilter(
              (sender, _, channel, _) ->
                  !cluster.isHostile(sender) || !RankedCluster.OBJECT_CHANNELS.contains(channel));
          cluster.waitForReceipt(15_000);
          cluster.assertNoFailureSince(cluster.getTimeMs());
          assertThat(cluster.listMemberDomains())
              .filteredOn(cluster.hostileDomains::contains)
              .hasSizeLessThan(2);
        });
  }

  @Test
  void membersCannotCensorSomeRequestsOfAClientByAnsweringItsOthers() {
    cluster.runSteps(
        () -> {
          cluster.callFilter =
              call -> !call.getRequest().getRequest().getRequestId().toStringUtf8().endsWith("0");
          cluster.simulation.runForMs(15_000);
          cluster.assertNoFailureSince(cluster.getTimeMs());
        });
  }
}
