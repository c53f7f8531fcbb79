package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first six of 19 domains are hostile, and two members at a time block the group of five. */
class WithholdingInTurnTest {
  private static final long MAX_OUTAGE_MS = 8_000;

  @Test
  void membersThatWithholdInTurnDoNotGetAPauseEach() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(19, 5), IntStream.range(0, 6));
    cluster.runSteps(
        () -> {
          cluster.simulation.runForMs(3_000);
          long startMs = cluster.getTimeMs();
          cluster.callFilter = _ -> false;
          cluster.addFilter(
              (sender, _, channel, _) ->
                  !RankedCluster.OBJECT_CHANNELS.contains(channel)
                      || !cluster.isHostile(sender)
                      || !cluster.listMemberDomains().subList(0, 2).contains(sender));
          cluster.waitUntil(
              "no member is hostile",
              () -> cluster.listMemberDomains().stream().noneMatch(cluster::isHostile),
              12_000);

          cluster.assertNoFailureSince(startMs + MAX_OUTAGE_MS);
          assertThat(cluster.listMemberDomains()).containsExactly(6, 7, 8, 9, 10);
        });
  }
}
