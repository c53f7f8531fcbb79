package io.cordon.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class AnchorScheduleTest {
  private static final int DOMAIN_COUNT = 10;

  private final LogCluster cluster = new LogCluster(DOMAIN_COUNT, 1, 1).startCluster();

  private void pauseDomain(int domain, long durationMs) {
    cluster.getMachine(domain).pause();
    cluster.runForMs(durationMs);
    cluster.getMachine(domain).resume();
  }

  private long countAnchors() {
    return cluster.getMetric(0, "consensus_anchors");
  }

  @Test
  void rarePausesOfEveryDomainLeaveNoneDemoted() {
    for (int step = 0; step < 4 * DOMAIN_COUNT; step++) {
      pauseDomain(1 + step % (DOMAIN_COUNT - 1), 150);
      assertThat(countAnchors()).isEqualTo(DOMAIN_COUNT - 1);
      cluster.runForMs(650);
      assertThat(countAnchors()).isEqualTo(DOMAIN_COUNT);
    }
  }

  @Test
  void domainThatFailsAfterEachReturnIsDemotedForLonger() {
    long previousMs = 0;
    for (int step = 0; step < 3; step++) {
      pauseDomain(1, 150);
      long startMs = cluster.getTimeMs();
      cluster.waitUntil(() -> countAnchors() == DOMAIN_COUNT, 5_000);
      assertThat(cluster.getTimeMs() - startMs).isGreaterThan(previousMs * 3 / 2);
      previousMs = cluster.getTimeMs() - startMs;
    }
  }
}
