package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first f domains are hostile, and two members at a time block the group of five. */
class WithholdingInTurnTest {
  private static final long MAX_OUTAGE_MS = 8_000;

  @Test
  void membersThatWithholdInTurnDoNotGetAPauseEach() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(19, 5), IntStream.range(0, 6));
    cluster.runSteps(
        () -> {
          long startMs = startAttack(cluster);
          cluster.waitUntil(
              "no member is hostile",
              () -> cluster.listMemberDomains().stream().noneMatch(cluster::isHostile),
              12_000);

          cluster.assertNoFailureSince(startMs + MAX_OUTAGE_MS);
          assertThat(cluster.listMemberDomains()).containsExactly(6, 7, 8, 9, 10);
        });
  }

  @Test
  void eightDomainsThatWithholdInTurnFailNoRequestAfterEightSeconds() {
    RankedCluster cluster =
        new RankedCluster(RankedCluster.createBuilder(25, 5), IntStream.range(0, 8));
    cluster.runSteps(
        () -> {
          long startMs = startAttack(cluster);
          cluster.simulation.runForMs(MAX_OUTAGE_MS);

          cluster.assertNoFailureSince(startMs + MAX_OUTAGE_MS);
        });
  }

  /** Returns the time at which the attack starts. */
  private static long startAttack(RankedCluster cluster) {
    cluster.simulation.runForMs(3_000);
    cluster.callFilter = _ -> false;
    cluster.addFilter(
        (sender, _, channel, _) ->
            !RankedCluster.OBJECT_CHANNELS.contains(channel)
                || !cluster.isHostile(sender)
                || !cluster.listMemberDomains().subList(0, 2).contains(sender));
    return cluster.getTimeMs();
  }
}
