package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Late members are substituted, and convicted only if no quorum depends on them. */
class LatenessTest {
  private static final long NEVER_MS = 1_000_000;

  private final LogDriver driver = startGroup(22);
  private final List<Member> members = driver.getMembers(0);
  private final List<Member> lateMembers = members.subList(4, 7);

  @BeforeEach
  void shortenRounds() {
    driver.commitIntervalMs = 50;
    driver.runFor(1_000);
  }

  @ParameterizedTest
  @CsvSource({"1700, 0", "2200, 3"})
  void membersThatBlockAReceiptForTwoSecondsAreDisplacedWithoutAGapOrPurgatory(
      long delayMs, int displacedCount) {
    blockReceipt();
    driver.runFor(delayMs);
    driver.stallingDomains.clear();
    driver.runFor(5_000);

    assertThat(driver.getRemovalCauses())
        .hasSize(displacedCount)
        .allMatch(Cause.CAUSE_DISPLACED::equals);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.records.stream().filter(ManagementRecord::hasViewChange))
        .allMatch(record -> record.getViewChange().getView().getMembersCount() == 7);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void blockingDoesNotCountWhileMoreThanFDomainsAreLate(int lateCount, boolean displaced) {
    LogDriver log = startGroup(12);
    log.commitIntervalMs = 50;
    log.runFor(1_000);
    Member proposer = log.getMembers(0).getFirst();

    log.stallingDomains.addAll(log.getMemberDomains(0).subList(7 - lateCount, 7));
    log.getPayload(proposer.getDomain()).addInlineBatches(log.createBatch(0, proposer));
    log.runFor(3_000);

    assertThat(log.getRemovalCauses().contains(Cause.CAUSE_DISPLACED)).isEqualTo(displaced);
  }

  @Test
  void substitutesAreCancelledWhenPausedMembersResume() {
    blockReceipt();
    driver.runFor(1_700);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(6);

    driver.stallingDomains.clear();
    driver.runFor(2_500);

    assertThat(driver.getRemovalCauses()).isEmpty();
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).isEmpty();
  }

  @Test
  void candidatesThatStallDoNotDelayTheDisplacement() throws InvalidMessageException {
    driver.stallingDomains.addAll(driver.getRanking(0).subList(7, 10));
    blockReceipt();

    assertThat(driver.runUntil(() -> !driver.getRemovalCauses().isEmpty(), 5_000))
        .isBetween(1_900L, 2_100L);
  }

  @Test
  void aGroupWhoseMembersResignTogetherWaitsOneSecondForCandidatesThatStall()
      throws InvalidMessageException {
    driver.stallingDomains.addAll(driver.getRanking(0).subList(7, 10));
    for (Member member : lateMembers) {
      driver.stallingDomains.add(member.getDomain());
      driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    }
    driver.applyCommit();

    assertThat(driver.runUntil(() -> driver.getMembers(0).size() >= 5, 6_000))
        .isBetween(1_000L, 1_200L);
  }

  @Test
  void substitutesThatBlockAgainAreDisplacedWithoutAnotherTransfer() {
    driver.transferMs = 500;
    blockReceipt();
    driver.runUntil(() -> driver.getRemovalCauses().size() == 3, 2_200);
    driver.transferMs = 400;

    blockReceipt();

    assertThat(driver.runUntil(() -> driver.getRemovalCauses().size() == 6, 2_000))
        .isLessThan(1_100);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 0"})
  void lateMembersAreConvictedOnlyIfTheOthersAreAQuorum(int lateCount, int convictedCount) {
    driver.transferMs = NEVER_MS;
    stallMembers(lateMembers.subList(0, lateCount));
    driver.orderBatch(0);
    driver.runFor(10_000);
    driver.stallingDomains.clear();
    driver.runFor(10_000);

    assertThat(driver.getPurgatoryHosts()).hasSize(convictedCount);
    assertThat(driver.getMembers(0)).hasSize(7 - convictedCount);
  }

  @Test
  void lateMembersThatAQuorumDependsOnLoseTheirSeatsToSubstitutes() {
    driver.transferMs = 3_000;
    stallMembers(lateMembers);
    driver.orderBatch(0);
    driver.runFor(7_300);

    assertThat(driver.getMembers(0)).hasSize(7).doesNotContainAnyElementsOf(lateMembers);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @Test
  void withoutASubstituteTheDeferralEndsAfterFourMoreTimeouts() {
    driver.transferMs = NEVER_MS;
    stallMembers(lateMembers);
    driver.orderBatch(0);

    assertThat(driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 30_000))
        .isBetween(20_000L, 21_000L);
  }

  @ParameterizedTest
  @CsvSource({"1700, 0", "2200, 3"})
  void hostsThatBlockOneGroupAreAlsoDisplacedFromAnIdleGroupThatNeedsThem(
      long delayMs, int displacedCount) {
    List<Integer> lateDomains = List.of(0, 1, 2);
    LogDriver log =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(22, 1)
                .setObjects(2, 7)
                .customizeGenesis(
                    genesis ->
                        genesis
                            .getObjectsBuilderList()
                            .forEach(object -> object.addAllPinnedDomains(lateDomains))));
    log.commitIntervalMs = 50;
    log.orderBatch(0);
    log.orderBatch(1);
    log.runFor(5_000);
    Member proposer = log.getMembers(0).getLast();

    log.stallingDomains.addAll(lateDomains);
    log.getPayload(proposer.getDomain()).addInlineBatches(log.createBatch(0, proposer));
    log.runFor(delayMs);
    log.stallingDomains.clear();
    log.runFor(3_000);

    assertThat(log.getMemberDomains(1))
        .hasSize(7)
        .filteredOn(lateDomains::contains)
        .hasSize(3 - displacedCount);
  }

  @Test
  void aLateHostIsNotConvictedWhileAnotherGroupDependsOnIt() {
    LogDriver log = new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(2, 7));
    log.orderBatch(0);
    log.orderBatch(1);
    log.runFor(5_000);
    log.transferMs = NEVER_MS;
    List<Member> otherMembers = log.getMembers(1);
    otherMembers
        .subList(0, 2)
        .forEach(
            member ->
                log.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId()));
    log.runFor(3_000);

    log.stallingDomains.add(otherMembers.getLast().getDomain());
    log.orderBatch(0);
    log.runFor(10_000);

    assertThat(log.getPurgatoryHosts()).isEmpty();
    assertThat(log.getMembers(1)).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"58000, 0", "63000, 1"})
  void aMemberThatIsStillLoadingAfterARestartHasAMinute(long loadMs, int convictedCount) {
    driver.transferMs = NEVER_MS;
    driver.logTimeMs += 60_000;
    driver.runFor(500);
    stallMembers(members.subList(6, 7));
    driver.addVotes(driver.createBatch(0, members.getFirst()), members.subList(0, 6));
    driver.runFor(1_000);
    assertThat(driver.clusterState.getGroup(0).getObligations(0).getDeadlineActiveMs())
        .isGreaterThan(driver.clusterState.getActiveTimeMs() + 55_000);

    driver.runFor(loadMs - 1_500);
    driver.stallingDomains.clear();
    driver.runFor(5_000);

    assertThat(driver.getPurgatoryHosts()).hasSize(convictedCount);
  }

  private static LogDriver startGroup(int domainCount) {
    return LogDriver.startGroup(
        domainCount, 1, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setSpareCount(0).build());
  }

  private void stallMembers(List<Member> stalled) {
    stalled.forEach(member -> driver.stallingDomains.add(member.getDomain()));
  }

  /** The three newest members ignore an inline batch. */
  private void blockReceipt() {
    stallMembers(driver.getMembers(0).subList(4, 7));
    Member proposer = members.getFirst();
    driver.getPayload(proposer.getDomain()).addInlineBatches(driver.createBatch(0, proposer));
    driver.applyCommit();
  }
}
