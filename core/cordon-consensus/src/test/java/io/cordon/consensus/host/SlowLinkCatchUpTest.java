package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import org.junit.jupiter.api.Test;

/** A restarted host whose inbound link carries the log, but not one page within 300 ms. */
final class SlowLinkCatchUpTest {
  private static final int SLOW_HOST = 0;

  @Test
  void aHostCatchesUpOverALinkOfSixMegabits() {
    LogCluster cluster = startCluster();
    cluster.getMachine(SLOW_HOST).getInboundLink().setBytesPerSecond(750_000);
    cluster.runForMs(3_000);
    assertThat(countLagRounds(cluster)).as("lag before the crash").isLessThan(10);

    cluster.crashDomain(SLOW_HOST);
    cluster.runForMs(10_000);
    cluster.startHost(SLOW_HOST);
    cluster.runForMs(30_000);

    assertThat(countLagRounds(cluster)).as("rounds behind").isLessThan(10);
  }

  /** As on a saturated link, no reply arrives, and the messages of only f domains do. */
  @Test
  void aLaggingHostLimitsItsRequestsWhileMostClaimsAreDelayed() {
    LogCluster cluster = startCluster();
    cluster.crashDomain(SLOW_HOST);
    cluster.runForMs(1_000);
    boolean[] saturated = {false};
    int[] requestCount = {0};
    cluster.network.addFilter(
        (sender, receiver, _, message) -> {
          if (sender == SLOW_HOST) {
            ConsensusMessage parsed = Messages.parseTrusted(ConsensusMessage.parser(), message);
            boolean isRequest = parsed.hasRangeRequest() || parsed.hasFetchRequest();
            requestCount[0] += isRequest ? 1 : 0;
            return !isRequest;
          }
          return receiver != SLOW_HOST || !saturated[0] || sender <= 6;
        });
    cluster.startHost(SLOW_HOST);
    cluster.runForMs(1_000);
    saturated[0] = true;
    cluster.runForMs(6_000);
    requestCount[0] = 0;

    cluster.runForMs(5_000);

    // A page every 4.8 s, and one fetch and one compact block every 1.6 s.
    assertThat(requestCount[0]).isBetween(1, 2 + 2 * 4);
  }

  /** The 6 silent domains would cost 1.8 s with a fixed timeout, and 18.9 s if asked in a row. */
  @Test
  void silentServersCostLittleOnAFastLink() {
    LogCluster cluster = startCluster();
    int[] ignoredCount = {0};
    cluster.network.addFilter(
        (sender, receiver, channel, _) -> {
          boolean ignored = sender == SLOW_HOST && receiver >= 13 && channel == Channel.CATCH_UP;
          ignoredCount[0] += ignored ? 1 : 0;
          return !ignored;
        });

    for (int attempt = 0; attempt < 6; attempt++) {
      cluster.crashDomain(SLOW_HOST);
      cluster.runForMs(6_000);
      cluster.startHost(SLOW_HOST);
      cluster.waitUntil(() -> countLagRounds(cluster) < 4, 2_500);
    }
    assertThat(ignoredCount[0]).isPositive();
  }

  /** Only the first request gets a page, 2 s later. No fetch is answered. */
  @Test
  void aPageCountsInFullAfterItsTimeout() {
    LogCluster cluster = startCluster();
    cluster.crashDomain(SLOW_HOST);
    cluster.runForMs(10_000);
    boolean[] answered = {false};
    boolean[] delivering = {false};
    cluster.network.addFilter(
        (sender, receiver, channel, message) -> {
          ConsensusMessage parsed = Messages.parseTrusted(ConsensusMessage.parser(), message);
          if (receiver == SLOW_HOST && parsed.hasRangePage() && !answered[0]) {
            answered[0] = true;
            Runnable delivery =
                () -> {
                  delivering[0] = true;
                  cluster.injectMessage(sender, receiver, channel, message);
                  delivering[0] = false;
                };
            cluster.simulation.getScheduler().scheduleMs(2_000, delivery);
          }
          return delivering[0] || !(parsed.hasRangePage() || parsed.hasFetchRequest());
        });
    cluster.startHost(SLOW_HOST);
    cluster.runForMs(1_500);
    long startRound = cluster.getHost(SLOW_HOST).log.getDag().getQuorumRound();

    cluster.runForMs(1_500);

    // The first 128 blocks, which count of any page, are less than 8 rounds.
    assertThat(cluster.getHost(SLOW_HOST).log.getDag().getQuorumRound() - startRound)
        .isGreaterThan(20);
  }

  private static LogCluster startCluster() {
    LogCluster cluster =
        new LogCluster(
            TestCluster.newBuilder()
                .setDomains(19, 1)
                .setObjects(1, 4)
                .setParameters(
                    Limits.DEFAULT_PARAMETERS.toBuilder().setRoundIntervalMs(125).build())
                .build(),
            1);
    cluster.payloadBytes = 1_000;
    cluster.startCluster();
    return cluster;
  }

  private static long countLagRounds(LogCluster cluster) {
    return cluster.getHost(1).log.getDag().getQuorumRound()
        - cluster.getHost(SLOW_HOST).log.getDag().getQuorumRound();
  }
}
