package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import java.util.List;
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
  void anOwedItemIsDueAfterThirtyTwoSlowRounds(int roundCount, boolean convicted) {
    driver.stallingDomains.add(member.getDomain());
    driver.orderBatch(0);
    runSlowRounds(roundCount);
    assertThat(driver.getPurgatoryHosts().contains(member.getHost())).isEqualTo(convicted);
  }

  @ParameterizedTest
  @CsvSource({"31, false", "32, true"})
  void aDomainIsSilentAfterThirtyTwoSlowRounds(int roundCount, boolean convicted) {
    driver.silentDomains.add(member.getDomain());
    runSlowRounds(roundCount);
    assertThat(driver.getPurgatoryHosts().contains(member.getHost())).isEqualTo(convicted);
  }

  @ParameterizedTest
  @CsvSource({"1800, false", "2100, true"})
  void aLateFirstAnswerLeavesTheOthersHalfATimeout(long delayMs, boolean substituted) {
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    driver.orderBatch(0);
    driver.runFor(3_700);
    driver.stallingDomains.remove(member.getDomain());
    driver.runFor(100 + delayMs);
    assertThat(driver.getRemovalCauses().contains(Cause.CAUSE_DISPLACED)).isEqualTo(substituted);
    assertThat(driver.getRemovalCauses()).allMatch(Cause.CAUSE_DISPLACED::equals);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, 4100, 4200", "5, 20000, 23000"})
  void deadlinesRunSlowerOnlyWhileMoreThanFDomainsAreLate(int lateCount, long minMs, long maxMs) {
    LogDriver smallCluster = LogDriver.startGroup(13, 1, 7);
    smallCluster.stallingDomains.addAll(smallCluster.getMemberDomains(0).subList(0, lateCount));
    smallCluster.orderBatch(0);
    assertThat(smallCluster.runUntil(() -> !smallCluster.getRemovalCauses().isEmpty(), 30_000))
        .isBetween(minMs, maxMs);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "8000, true"})
  void domainsThatWereRecentlyLateCountTowardOverload(long gapMs, boolean convicted) {
    LogDriver smallCluster = LogDriver.startGroup(13, 1, 7);
    List<Integer> domains = smallCluster.getMemberDomains(0);
    smallCluster.stallingDomains.addAll(domains.subList(0, 3));
    smallCluster.orderBatch(0);
    smallCluster.runFor(1_800);
    smallCluster.stallingDomains.clear();
    smallCluster.runFor(100 + gapMs);
    smallCluster.stallingDomains.addAll(domains.subList(3, 5));
    smallCluster.orderBatch(0);
    smallCluster.runFor(4_500);
    assertThat(smallCluster.getPurgatoryHosts()).hasSize(convicted ? 2 : 0);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void silenceCountsSlowerWhileMoreThanFDomainsAreLate(int otherLateCount, boolean convicted) {
    LogDriver smallCluster = LogDriver.startGroup(13, 1, 7);
    List<Integer> domains = smallCluster.getMemberDomains(0);
    smallCluster.stallingDomains.addAll(domains.subList(0, otherLateCount));
    smallCluster.orderBatch(0);
    smallCluster.silentDomains.add(domains.getLast());
    smallCluster.runFor(4_500);
    assertThat(smallCluster.getRemovalCauses().contains(Cause.CAUSE_DOMAIN_SILENT))
        .isEqualTo(convicted);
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
