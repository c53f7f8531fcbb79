package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareTest {
  private static final int REPLICA_COUNT = 7;

  private LogDriver driver =
      LogDriver.startGroup(13, 2, REPLICA_COUNT, LogDriver.createCopyParameters(REPLICA_COUNT + 1));

  @Test
  void aSpareWaitsInTheNextRankedDomainWithoutJoiningOrExpiring() throws InvalidMessageException {
    Member spare = getSpare();
    assertThat(spare.getDomain()).isEqualTo(driver.getRanking(0).get(REPLICA_COUNT));
    driver.runFor(70_000);
    assertThat(getSpare()).isEqualTo(spare);
    assertThat(getGroup().getView().getNumber()).isZero();
  }

  @Test
  void aSparePinsNoCheckpoint() {
    for (int i = 0; i < 5; i++) {
      driver.orderBatch(0);
      driver.runFor(1_100);
    }
    assertThat(getGroup().getCheckpointsList()).hasSize(2);
  }

  @Test
  void aSpareReplacesALostMemberAndGetsASuccessorAtTheConviction() throws InvalidMessageException {
    Member spare = getSpare();
    driver.transferMs = 3_000;
    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runUntil(() -> !driver.getRemovalCauses().isEmpty(), 1_500);
    assertThat(driver.getMembers(0)).anyMatch(m -> m.getReplicaId() == spare.getReplicaId());
    driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 3_500);
    assertThat(getSpare().getDomain()).isEqualTo(driver.getRanking(0).get(REPLICA_COUNT + 1));
  }

  @Test
  void aSpareThatStallsAtAVacancyCostsOneAttempt() {
    driver = LogDriver.startGroupWithIncompleteLearner(13, 2, REPLICA_COUNT);
    int spareDomain = getSpare().getDomain();
    driver.stallingDomains.add(spareDomain);
    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runUntil(() -> driver.getMembers(0).size() < REPLICA_COUNT, 5_000);
    assertThat(driver.runUntil(() -> driver.getMembers(0).size() == REPLICA_COUNT, 30_000))
        .isBetween(5_000L, 5_200L);
    assertThat(driver.getMemberDomains(0)).doesNotContain(spareDomain);
  }

  @Test
  void aSpareThatStopsReportingGetsASuccessorUntilItReportsAgain() throws InvalidMessageException {
    driver.stallingDomains.add(getSpare().getDomain());
    driver.orderBatch(0);
    driver.runFor(61_000);

    assertThat(getGroup().getCandidatesList())
        .extracting(Member::getDomain)
        .isEqualTo(driver.getRanking(0).subList(REPLICA_COUNT, REPLICA_COUNT + 2));
    driver.stallingDomains.clear();
    driver.runFor(200);
    assertThat(getSpare().getDomain()).isEqualTo(driver.getRanking(0).get(REPLICA_COUNT));
  }

  @Test
  void theSpareMovesBackWithTheMembersAndTheGroupAlwaysHasOne() throws InvalidMessageException {
    int lostDomain = driver.getMemberDomains(0).getFirst();
    driver.silentDomains.add(lostDomain);
    driver.runFor(6_000);
    driver.silentDomains.clear();
    driver.transferMs = 1_000;
    Member spare = getSpare();

    driver.runUntil(() -> driver.getMemberDomains(0).contains(lostDomain), 32_000);

    assertThat(getGroup().getCompleteLearnersList()).hasSize(1);
    assertThat(getSpare()).isNotEqualTo(spare);
    assertThat(getSpare().getDomain()).isEqualTo(driver.getRanking(0).get(REPLICA_COUNT));
  }

  @Test
  void aSpareDoesNotWaitForABetterRankedTransferWhichDisplacesItLater() {
    int spareDomain = getSpare().getDomain();
    Member member = driver.getMembers(0).getFirst();
    driver.transferMs = 3_000;

    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    driver.runFor(200);
    assertThat(driver.getMemberDomains(0)).contains(spareDomain);

    driver.runFor(3_200);
    assertThat(driver.getMemberDomains(0)).contains(member.getDomain()).doesNotContain(spareDomain);
  }

  @Test
  void transfersForTheMembersOfSilentDomainsRunDuringTheSuspicionTimeout()
      throws InvalidMessageException {
    driver.transferMs = 2_500;
    List<Integer> ranking = driver.getRanking(0);
    driver.silentDomains.addAll(List.of(ranking.get(0), ranking.get(1), getSpare().getDomain()));
    driver.runUntil(() -> !driver.getRemovalCauses().isEmpty(), 5_000);
    assertThat(driver.getMemberDomains(0))
        .hasSize(REPLICA_COUNT)
        .contains(ranking.get(REPLICA_COUNT + 1), ranking.get(REPLICA_COUNT + 2));
  }

  @Test
  void anEarlySpareWaitsForTheSecondOfTwoConvictions() {
    driver.transferMs = 2_000;
    List<Integer> domains = driver.getMemberDomains(0);
    driver.silentDomains.add(domains.get(0));
    driver.runFor(1_000);
    driver.silentDomains.add(domains.get(1));
    driver.runUntil(() -> !driver.getMemberDomains(0).contains(domains.get(1)), 5_000);
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(REPLICA_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1, 3000, 1", "2, 1000, 1", "2, 1200, 2"})
  void anEarlySpareNeedsASecondDomainThatIsSilentForAQuarterOfTheTimeout(
      int domainCount, long silenceMs, int spareCount) {
    driver.silentDomains.addAll(driver.getMemberDomains(0).subList(0, domainCount));
    driver.runFor(silenceMs);
    assertThat(getGroup().getSpareReplicaIdsList()).hasSize(spareCount);
  }

  @Test
  void domainsThatReturnCancelTheEarlySpareAndCauseOneEachInFiveMinutes() {
    // From protocol version 6 the spare substitutes for one of them, which changes the members.
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(5)
                .setParameters(LogDriver.createCopyParameters(REPLICA_COUNT + 1))
                .setDomains(13, 2)
                .setObjects(1, REPLICA_COUNT));
    driver.orderBatch(0);
    driver.runFor(5_000);
    Member spare = getSpare();
    driver.transferMs = 3_000;
    // The number of spares during each silence, and the time after it.
    for (int[] step : new int[][] {{2, 10_000}, {2, 280_000}, {1, 10_000}, {2, 10_000}}) {
      int spareCount = step[0];
      driver.silentDomains.addAll(driver.getMemberDomains(0).subList(0, 2));
      driver.runFor(2_000);
      assertThat(getGroup().getSpareReplicaIdsList()).hasSize(spareCount);
      assertThat(getGroup().getUrgent()).isEqualTo(spareCount == 2);
      driver.silentDomains.clear();
      driver.runFor(step[1]);
      assertThat(getSpare()).isEqualTo(spare);
    }
    assertThat(getGroup().getView().getNumber()).isZero();
  }

  /** Only the domain whose member is not substituted can pay for an early spare. */
  @Test
  void domainsThatPauseRepeatedlyCauseOneEarlySpareInFiveMinutesDespiteSubstitutions() {
    List<Member> holders = Views.listHolders(getGroup());
    driver.transferMs = 3_000;
    // The number of new copies during each silence, and the time after it.
    for (int[] step : new int[][] {{1, 10_000}, {0, 280_000}, {0, 10_000}, {1, 10_000}}) {
      int firstRecord = driver.records.size();
      driver.silentDomains.addAll(driver.getMemberDomains(0).subList(0, 2));
      driver.runFor(2_000);
      driver.silentDomains.clear();
      driver.runFor(step[1]);
      assertThat(Placements.listNewCandidates(driver, firstRecord)).hasSize(step[0]);
      assertThat(Views.listHolders(getGroup()))
          .extracting(Member::getReplicaId)
          .hasSameElementsAs(holders.stream().map(Member::getReplicaId).toList());
    }
  }

  @Test
  void standbysOfLargeDomainsGetNoReplicaThroughALossAndAMoveBack() {
    LogDriver large =
        new LogDriver(
            TestCluster.newBuilder()
                .setParameters(LogDriver.createCopyParameters(REPLICA_COUNT + 1))
                .setDomains(13, 15)
                .setObjects(60, REPLICA_COUNT)
                .setCapacity(16));
    large.transferMs = 1_000;
    large.runFor(5_000);
    large.silentDomains.add(0);
    large.runFor(6_000);
    large.silentDomains.clear();
    large.runFor(40_000);
    List<Member> candidates =
        large.records.stream()
            .filter(ManagementRecord::hasCandidateChange)
            .map(record -> record.getCandidateChange().getCandidate())
            .toList();
    assertThat(candidates.stream().filter(candidate -> candidate.getDomain() == 0))
        .hasSizeGreaterThan(30);
    assertThat(candidates)
        .noneMatch(member -> large.clusterState.getRoster().isStandby(member.getHost()));
  }

  private Member getSpare() {
    assertThat(getGroup().getCandidatesList()).hasSize(1);
    assertThat(getGroup().getSpareReplicaIdsList())
        .containsExactly(getGroup().getCandidates(0).getReplicaId());
    return getGroup().getCandidates(0);
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
