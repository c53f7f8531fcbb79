package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import org.junit.jupiter.api.Test;

/** A restarted host whose inbound link carries the log, but not one page within 300 ms. */
final class SlowLinkCatchUpTest {
  private static final int SLOW_HOST = 0;

  @Test
  @ExpectedFailure(
      reason = "Each page times out, and the requests to further servers saturate the link",
      messagePattern = "rounds behind")
  void aHostCatchesUpOverALinkOfSixMegabits() {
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
    cluster.getMachine(SLOW_HOST).getInboundLink().setBytesPerSecond(750_000);
    cluster.runForMs(3_000);
    assertThat(countLagRounds(cluster)).as("lag before the crash").isLessThan(10);

    cluster.crashDomain(SLOW_HOST);
    cluster.runForMs(10_000);
    cluster.startHost(SLOW_HOST);
    cluster.runForMs(30_000);

    assertThat(countLagRounds(cluster)).as("rounds behind").isLessThan(10);
  }

  private static long countLagRounds(LogCluster cluster) {
    return cluster.getHost(1).log.getDag().getQuorumRound()
        - cluster.getHost(SLOW_HOST).log.getDag().getQuorumRound();
  }
}
