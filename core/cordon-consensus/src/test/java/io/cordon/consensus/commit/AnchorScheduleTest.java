package io.cordon.consensus.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.host.LogCluster;
import io.cordon.consensus.proto.AnchorScore;
import io.cordon.consensus.proto.ConsensusState;
import java.util.HashSet;
import java.util.Set;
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
  void moreThanFDomainsAreDemotedWhileTheBestQStillProvideFirstAnchors() {
    ConsensusState.Builder state = ConsensusState.newBuilder();
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      state.addScores(AnchorScore.newBuilder().setDemotedUntilRound(domain < 2 ? 0 : 100 + domain));
    }
    AnchorSchedule schedule = new AnchorSchedule(cluster.keys.getRoster(), state.build());
    assertThat(schedule.getAnchorCount()).isEqualTo(4);
    Set<Integer> firstAnchors = new HashSet<>();
    for (long round = 2; round < 100; round++) {
      firstAnchors.add(schedule.getAnchorDomain(round, 0));
      Set<Integer> anchors = new HashSet<>();
      for (int index = 0; index < 4; index++) {
        anchors.add(schedule.getAnchorDomain(round, index));
      }
      assertThat(anchors).hasSize(4).contains(0, 1, 2);
    }
    assertThat(firstAnchors).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5, 6);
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
