package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Overload slows the rounds and delays every member, which must not look like a fault. */
class SlowLogTest {
  private static final long SLOW_ROUND_MS = 400;

  private final LogDriver driver = LogDriver.startGroup(19, 1, 7);
  private final Member member = driver.getMembers(0).getLast();

  @ParameterizedTest
  @CsvSource({"31, false", "32, true"})
  void aDomainIsSilentAfterThirtyTwoSlowRounds(int roundCount, boolean convicted) {
    driver.silentDomains.add(member.getDomain());
    runSlowRounds(roundCount);
    assertThat(driver.getPurgatoryHosts().contains(member.getHost())).isEqualTo(convicted);
  }

  @Test
  void aJoinThatTakesSixSlowRoundsToCommitIsAccepted() {
    driver.transferMs = 100_000;
    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    runSlowRounds(10);
    Member candidate = driver.clusterState.getGroup(0).getCandidates(0);
    Join.Builder join = driver.createJoin(0, candidate);
    // Without headers no checkpoint settles, which would end the join's validity.
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    driver.orderBatch(0);
    runSlowRounds(5);
    driver.getPayload(candidate.getDomain()).addJoins(join);
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(7);
  }

  private void runSlowRounds(int roundCount) {
    driver.commitIntervalMs = SLOW_ROUND_MS;
    driver.runFor(roundCount * SLOW_ROUND_MS);
  }
}
