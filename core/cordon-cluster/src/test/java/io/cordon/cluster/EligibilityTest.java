package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither speed nor the number of a domain's hosts changes which domains a group ends up in. */
class EligibilityTest {
  private LogDriver driver = LogDriver.startGroupWithIncompleteLearner(13, 10, 7);
  private final int domain = driver.getMemberDomains(0).getFirst();

  @Test
  void aTransferOfFiveMinutesKeepsItsRankButNotItsPin() throws InvalidMessageException {
    List<Integer> ranking = driver.getRanking(0);
    Member slow = driver.clusterState.getGroup(0).getCandidates(0);
    driver.stallingDomains.add(slow.getDomain());
    driver.silentDomains.add(domain);
    for (int i = 0; i < 30; i++) {
      driver.orderBatch(0);
      for (int reportCount = 0; reportCount < 5; reportCount++) {
        driver.getPayload(slow.getDomain()).addJoinsBuilder().setReplicaId(slow.getReplicaId());
        driver.runFor(2_000);
      }
    }
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(8));
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList()).hasSize(2);
    assertThat(driver.machine.findPlacementProblem()).contains("domain " + slow.getDomain());

    driver.stallingDomains.clear();
    driver.runFor(200);

    assertThat(driver.getMembers(0)).extracting(Member::getReplicaId).contains(slow.getReplicaId());
    assertThat(driver.machine.findPlacementProblem()).isNull();
  }

  @Test
  void aReadyCandidateWaitsForABetterRankedOneWithinItsAttempt() throws InvalidMessageException {
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.addAll(ranking.subList(7, 9));
    driver.silentDomains.add(domain);

    driver.runFor(13_800);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(3);
    assertThat(driver.getMembers(0)).hasSize(6);

    driver.runFor(300);
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(9));
  }

  @Test
  void thirteenDomainsThatRestartTheirStalledCandidatesDelayAReplacementByFourAttemptsAtMost()
      throws InvalidMessageException {
    driver = LogDriver.startGroup(40, 10, 7);
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.addAll(ranking.subList(7, 20));
    driver.silentDomains.add(ranking.getFirst());
    driver.transferMs = 3_000;

    for (int step = 0; step < 8; step++) {
      for (Member candidate : driver.clusterState.getGroup(0).getCandidatesList()) {
        if (driver.stallingDomains.contains(candidate.getDomain())) {
          requestDrain(candidate.getHost(), true);
        }
      }
      driver.runFor(3_000);
    }

    assertThat(driver.getMemberDomains(0)).contains(ranking.get(20));
  }

  @Test
  void theIneligibilityForResignationsDoubles() {
    for (long expectedMs : List.of(0L, 30_000L, 60_000L, 120_000L)) {
      driver.getPayload(domain).addResignedReplicaIds(getMember().getReplicaId());
      driver.applyCommit();

      assertThat(driver.runUntil(() -> driver.getMemberDomains(0).contains(domain), 200_000))
          .isBetween(expectedMs, expectedMs + 300);
    }
  }

  @Test
  void domainsThatWereIneligibleReturnTenSecondsApart() {
    List<Member> lateMembers = driver.getMembers(0).subList(0, 2);
    lateMembers.forEach(late -> driver.addComplaints(late, 13));
    driver.runFor(1_000);
    // Each claims to have the state, with a join that cannot admit it, until both are candidates.
    lateMembers.forEach(late -> driver.stallingDomains.add(late.getDomain()));
    for (int i = 0; i < 400; i++) {
      for (Member candidate : driver.clusterState.getGroup(0).getCandidatesList()) {
        driver
            .getPayload(candidate.getDomain())
            .addJoins(driver.createJoin(0, candidate).clearCheckpointOrderHash());
      }
      driver.applyCommit();
    }
    driver.stallingDomains.clear();

    driver.runUntil(() -> driver.getMemberDomains(0).contains(domain), 200);

    int secondDomain = lateMembers.getLast().getDomain();
    assertThat(driver.runUntil(() -> driver.getMemberDomains(0).contains(secondDomain), 20_000))
        .isEqualTo(10_000);
  }

  @Test
  void aStalledMoveDoesNotDelayThatOfAWorseRankedDomain() {
    int secondDomain = driver.getMemberDomains(0).get(1);
    driver.silentDomains.addAll(List.of(domain, secondDomain));
    driver.runFor(5_000);
    driver.silentDomains.clear();
    driver.stallingDomains.add(domain);
    driver.runUntil(() -> driver.getPurgatoryHosts().isEmpty(), 30_000);

    driver.runUntil(() -> driver.getMemberDomains(0).contains(secondDomain), 300);
  }

  @Test
  void aDomainThatReportsItsHostsDownInTurnBecomesIneligible() {
    for (boolean expected : List.of(true, false)) {
      driver
          .getPayload(domain)
          .addHostReportsBuilder()
          .setHost(getMember().getHost())
          .setDown(true);
      driver.runFor(20_000);

      assertThat(driver.getMemberDomains(0).contains(domain)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4_200, 30_000})
  void eachHostHasOneFreeDrainEvenIfTheReplicaMovesEveryTime(int purgatoryMs) {
    driver =
        LogDriver.startGroup(
            13, 10, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setPurgatoryMs(purgatoryMs).build());
    driver.transferMs = 200;
    int drainCount = 0;
    while (driver.machine.listIneligibleDomains(0).isEmpty() && drainCount < 100) {
      // A new member stays for 10 s.
      driver.runFor(6_900);
      int host = getMember().getHost();
      requestDrain(host, true);
      drainCount++;
      driver.runFor(4_100);
      assertThat(driver.getMembers(0)).noneMatch(member -> member.getHost() == host);
      requestDrain(host, false);
    }

    // Ten for the hosts, five that 176 s have refilled, and two offences.
    assertThat(drainCount).isEqualTo(17);
    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(domain);
  }

  @Test
  void anIneligibleDomainIsTheLastResortAndYieldsToAnEligibleOne() throws InvalidMessageException {
    driver = LogDriver.startGroupWithIncompleteLearner(8, 1, 7);
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.add(ranking.get(7));
    for (int i = 0; i < 2; i++) {
      driver
          .getPayload(ranking.get(6))
          .addResignedReplicaIds(driver.getMembers(0).getLast().getReplicaId());
      driver.applyCommit();
      driver.runUntil(() -> driver.getMembers(0).size() == 7, 6_000);
    }
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(6));

    driver.stallingDomains.clear();
    driver.runFor(200);

    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(ranking.get(6));
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 4", "7, 1, 5", "7, 3, 7"})
  void repeatedShortPartitionsOfOneDomainEachLeaveAQuorum(
      int domainCount, int hostsPerDomain, int replicaCount) {
    driver = LogDriver.startGroup(domainCount, hostsPerDomain, replicaCount);
    for (int step = 0; step < 3 * domainCount; step++) {
      driver.silentDomains.add(step % domainCount);
      driver.runFor(4_500);

      assertThat(Views.hasQuorum(driver.clusterState.getGroup(0).getView())).isTrue();
      driver.silentDomains.clear();
      driver.runFor(500);
      assertThat(driver.getPurgatoryHosts()).contains(step % domainCount * hostsPerDomain);
    }
  }

  private Member getMember() {
    return driver.getMembers(0).get(driver.getMemberDomains(0).indexOf(domain));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDomainCannotChangeItsMemberFasterThanProbesJudgeIt(int spareCount) {
    driver =
        LogDriver.startGroup(
            13, 10, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setSpareCount(spareCount).build());
    driver.transferMs = 200;
    driver.runFor(2_000);
    Member first = getMember();
    requestDrain(first.getHost(), true);
    driver.runFor(2_000);
    Member second = getMember();
    assertThat(second).isNotEqualTo(first);

    requestDrain(second.getHost(), true);
    driver.runFor(7_000);

    assertThat(getMember()).isEqualTo(second);
    driver.runUntil(() -> !driver.getMembers(0).contains(second), 4_000);
  }

  private void requestDrain(int host, boolean draining) {
    driver
        .getPayload(driver.clusterState.getRoster().getDomainOf(host))
        .addDrainRequestsBuilder()
        .setHost(host)
        .setDraining(draining);
  }
}
