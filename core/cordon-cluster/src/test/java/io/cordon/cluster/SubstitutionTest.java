package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shard with 7 members and 21 learners in 40 domains. */
class SubstitutionTest {
  private LogDriver driver = LogDriver.startGroupWithLearners(40, 2, 7, 21);
  private final List<Member> holders = Views.listHolders(getGroup());
  private final List<Integer> domains = holders.stream().map(Member::getDomain).toList();
  private final Member member = holders.getFirst();
  private final int firstRecord = driver.records.size();

  @Test
  void aPausedDomainsMemberBecomesALearnerAndReturnsWithoutATransferOrAPurgatory() {
    long reportedHeight = Views.getReportedHeight(getGroup(), member.getReplicaId());
    driver.silentDomains.add(member.getDomain());

    driver.runUntil(() -> !isMember(member), 1_500);

    assertThat(driver.getMemberDomains(0)).containsExactlyElementsOf(domains.subList(1, 8));
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(28);
    assertThat(Views.getReportedHeight(getGroup(), member.getReplicaId()))
        .isEqualTo(reportedHeight)
        .isPositive();
    driver.runFor(900);
    driver.silentDomains.clear();
    assertThat(driver.runUntil(() -> isMember(member), 10_000)).isGreaterThan(9_000);
    assertThat(listHolderIds())
        .containsExactlyInAnyOrderElementsOf(holders.stream().map(Member::getReplicaId).toList());
    assertThat(driver.getRemovalCauses())
        .containsExactly(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);
    assertThat(driver.records).noneMatch(record -> record.hasPurgatoryChange());
    assertThat(Placements.listNewCandidates(driver, firstRecord)).isEmpty();
  }

  @Test
  void onlyItsOwnDomainCanReportAHostUnresponsiveAndEachReturnTakesTwiceAsLong() {
    domains.subList(1, 28).forEach(this::reportUnresponsive);
    driver.runFor(500);
    assertThat(isMember(member)).isTrue();

    for (long backoffMs : List.of(10_000L, 20_000L, 40_000L)) {
      reportUnresponsive(member.getDomain());
      driver.runUntil(() -> !isMember(member), 200);
      assertThat(driver.runUntil(() -> isMember(member), 50_000)).isEqualTo(backoffMs);
    }
  }

  @Test
  void aBlockingMemberIsSubstitutedOnlyByAMajority() {
    complainAboutBlocking(member, 20);
    driver.runFor(4_100);
    driver
        .getPayload(39)
        .addComplaintReplicaIds(
            Complaint.createAboutBlocking(member.getReplicaId()).encodeComplaint());
    driver.applyCommit();
    assertThat(isMember(member)).isTrue();

    complainAboutBlocking(member, 20);
    driver.applyCommit();

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_SUBSTITUTED);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @Test
  void hostileDomainsOfTheFirstRanksThatReportAndWithholdBlockEverMoreRarely() {
    List<Integer> hostileDomains = domains.subList(0, 13);
    List<Long> outageTimesMs = new ArrayList<>();
    long startMs = driver.logTimeMs;
    driver.checksRestore = false;
    while (driver.logTimeMs < startMs + 1_200_000) {
      List<Member> hostile =
          driver.getMembers(0).stream()
              .filter(other -> hostileDomains.contains(other.getDomain()))
              .toList();
      if (hostile.size() > 2) {
        outageTimesMs.add(driver.logTimeMs - startMs);
        assertThat(hostile.size() == 3 || outageTimesMs.size() <= 2)
            .as("they return one at a time")
            .isTrue();
        hostile.forEach(other -> complainAboutBlocking(other, 27));
      }
      driver.applyCommit();
    }

    assertThat(outageTimesMs.stream().filter(timeMs -> timeMs < 40_000)).hasSize(2);
    assertThat(outageTimesMs.stream().filter(timeMs -> timeMs > 600_000))
        .hasSizeLessThanOrEqualTo(5);
    assertThat(Placements.listNewCandidates(driver, firstRecord)).isEmpty();
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(28);
  }

  @Test
  void complaintsOfEveryDomainAboutEveryMemberOnlySubstitute() {
    List<Member> members = driver.getMembers(0);
    members.forEach(other -> driver.addComplaints(other, 40));
    driver.runFor(300);
    assertThat(driver.getMemberDomains(0))
        .containsExactlyInAnyOrderElementsOf(domains.subList(7, 14));

    driver.runUntil(() -> members.stream().allMatch(this::isMember), 110_000);

    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.getRemovalCauses())
        .containsOnly(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);
    assertThat(Placements.listNewCandidates(driver, firstRecord)).isEmpty();
  }

  @Test
  void aLearnerWithinItsBackoffOnlyReplacesAMemberThatIsLateBeyondAPause() {
    driver = LogDriver.startGroupWithLearners(7, 1, 5, 1);
    List<Member> members = driver.getMembers(0);
    complainAboutBlocking(members.get(0), 7);
    driver.runFor(6_000);
    complainAboutBlocking(members.get(1), 7);
    driver.runFor(1_000);
    assertThat(isMember(members.get(1))).isTrue();

    driver.addComplaints(members.get(1), 7);
    driver.runFor(300);

    assertThat(isMember(members.get(0))).isTrue();
    assertThat(isMember(members.get(1))).isFalse();
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"13, false", "14, true"})
  void lateMembersEnterPurgatoryOnlyIfACorrectDomainHasVerifiedALie(int count, boolean convicted) {
    long complaint = Complaint.createAboutContradiction(member.getReplicaId()).encodeComplaint();
    IntStream.range(0, count)
        .forEach(domain -> driver.getPayload(domain).addComplaintReplicaIds(complaint));
    driver.addComplaints(member, 40);
    driver.runFor(300);

    assertThat(isMember(member)).isFalse();
    assertThat(driver.getPurgatoryHosts().contains(member.getHost())).isEqualTo(convicted);
  }

  @Test
  void aFeignedTransferOfABetterRankPreventsSubstitutionsOnlyForTwentySeconds() {
    driver = new LogDriver(TestCluster.newBuilder().setDomains(13, 1).setObjects(1, 7));
    Member feigning = getGroup().getCandidates(0);
    driver.stallingDomains.add(feigning.getDomain());
    driver.orderBatch(0);
    for (int second = 0; second < 21; second++) {
      driver
          .getPayload(feigning.getDomain())
          .addJoinsBuilder()
          .setReplicaId(feigning.getReplicaId());
      driver.runFor(1_000);
    }
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(10);

    complainAboutBlocking(driver.getMembers(0).getFirst(), 13);
    driver.applyCommit();

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_SUBSTITUTED);
  }

  @Test
  void aDomainWhoseBlocksAreTwoSecondsLateKeepsItsMember() {
    driver.roundLags.put(member.getDomain(), 20L);
    driver.runFor(20_000);

    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void aMemberInPurgatoryIsRemovedAndNotDemoted() {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setParameters(LogDriver.createCopyParameters(7))
                .setDomains(10, 1)
                .setObjects(2, 6));
    driver.orderBatch(0);
    driver.orderBatch(1);
    driver.runFor(5_000);
    Member shared =
        driver.getMembers(0).stream()
            .filter(other -> driver.getMemberDomains(1).contains(other.getDomain()))
            .findFirst()
            .orElseThrow();
    Member other = Views.findByHost(driver.getMembers(1), shared.getHost());
    driver.addComplaints(shared, 10);
    driver.applyCommit();
    assertThat(driver.getPurgatoryHosts()).containsExactly(shared.getHost());
    assertThat(driver.getMembers(1)).contains(other);

    complainAboutBlocking(other, 10);
    driver.applyCommit();

    assertThat(driver.getMembers(1)).hasSize(6);
    assertThat(driver.clusterState.getPlacedShards(shared.getHost()).cardinality()).isZero();
  }

  @Test
  void aVacancyTakesTheLearnerWhoseBackoffEndsFirstIfNoOtherIsLeft() {
    driver = LogDriver.startGroupWithLearners(7, 1, 5, 2);
    List<Member> members = driver.getMembers(0);
    complainAboutBlocking(members.get(0), 7);
    driver.applyCommit();
    driver.silentDomains.add(members.get(1).getDomain());
    driver.runFor(2_000);
    driver.silentDomains.clear();
    driver.runFor(500);

    driver
        .getPayload(members.get(2).getDomain())
        .addResignedReplicaIds(members.get(2).getReplicaId());
    driver.applyCommit();

    assertThat(driver.getMembers(0)).hasSize(5);
    assertThat(isMember(members.get(1))).isTrue();
    assertThat(isMember(members.get(0))).isFalse();
  }

  @Test
  void aLaggingLearnerWithinItsBackoffReplacesAMissingMemberIfNoOtherIsLeft() {
    driver = LogDriver.startGroupWithLearners(6, 1, 5, 1);
    Member slow = driver.getMembers(0).get(0);
    Member convicted = driver.getMembers(0).get(1);
    driver.replicaLagMs = replica -> replica.getHost() == slow.getHost() ? 3_000 : 0;
    complainAboutBlocking(slow, 6);
    runLoad(6);
    assertThat(isMember(slow)).isFalse();

    driver.silentDomains.add(convicted.getDomain());
    runLoad(5);

    assertThat(isMember(convicted)).isFalse();
    assertThat(isMember(slow)).isTrue();
  }

  @Test
  void aLearnerThatLagsTooMuchForTheRequestedJoinReplacesAMissingMemberAfterOneAttempt() {
    driver = LogDriver.startGroupWithLearners(6, 1, 5, 1);
    Member slow = driver.getMembers(0).get(0);
    Member convicted = driver.getMembers(0).get(1);
    driver.replicaLagMs = replica -> replica.getHost() == slow.getHost() ? 3_000 : 0;
    driver
        .getPayload(slow.getDomain())
        .addHostReportsBuilder()
        .setHost(slow.getHost())
        .setUnresponsive(true);
    driver.runUntil(() -> !isMember(slow), 200);
    driver.joinFilter = learner -> learner.getHost() != convicted.getHost();
    driver.getPayload(convicted.getDomain()).addResignedReplicaIds(convicted.getReplicaId());
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(4);

    runLoad(6);

    assertThat(isMember(slow)).isTrue();
  }

  @Test
  void aSpareAsSlowAsTheMembersReplacesAMissingOneAfterOneAttempt() {
    driver = LogDriver.startGroupWithLearners(6, 1, 5, 1);
    Member spare = getGroup().getCandidates(0);
    Member convicted = driver.getMembers(0).get(1);
    driver.joinFilter = learner -> learner.getHost() != convicted.getHost();
    driver.replicaLagMs = _ -> 500;
    driver
        .getPayload(spare.getDomain())
        .addHostReportsBuilder()
        .setHost(spare.getHost())
        .setUnresponsive(true);
    driver.getPayload(convicted.getDomain()).addResignedReplicaIds(convicted.getReplicaId());
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(4);

    runLoad(6);

    assertThat(isMember(spare)).isTrue();
  }

  @Test
  void aLaggingSparePassesAStalledBetterRankWithinThirtySeconds() {
    driver = new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(1, 5));
    Member stalled = getGroup().getCandidates(0);
    Member spare = getGroup().getCandidates(1);
    Member convicted = driver.getMembers(0).getLast();
    driver.stallingDomains.add(stalled.getDomain());
    runLoad(3);
    driver.joinFilter = learner -> learner.getHost() != convicted.getHost();
    driver.replicaLagMs = replica -> replica.getHost() == spare.getHost() ? 3_000 : 0;
    runLoad(5);
    driver.getPayload(convicted.getDomain()).addResignedReplicaIds(convicted.getReplicaId());

    runLoad(15);
    assertThat(isMember(spare)).isFalse();
    runLoad(10);
    assertThat(isMember(spare)).isTrue();
  }

  @Test
  void aLateMemberWithoutASubstituteDoesNotPreventSettling() {
    driver = LogDriver.startGroupWithLearners(7, 1, 5, 2);
    Member late = driver.getMembers(0).getFirst();
    driver.stallingDomains.add(late.getDomain());
    getGroup().getCandidatesList().forEach(other -> driver.stallingDomains.add(other.getDomain()));
    runLoad(12);
    long settledHeight = getGroup().getSettledHeight();

    driver.addComplaints(late, 7);
    runLoad(1);

    assertThat(isMember(late)).isTrue();
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(getGroup().getSettledHeight()).isGreaterThan(settledHeight);
  }

  @ParameterizedTest
  @CsvSource({"25000, 49000", "70000, 60000"})
  void aDomainThatStartsLateIsSubstitutedAndConvictedOnlyAfterAMinute(long startMs, long safeMs) {
    driver =
        new LogDriver(TestCluster.newBuilder().setDomains(13, 1).setObjects(2, 7).setShardCount(1));
    Member late = driver.getMembers(0).getFirst();
    driver.silentDomains.add(late.getDomain());
    driver.runFor(21_000);
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_SUBSTITUTED);

    if (startMs < safeMs) {
      driver.runFor(startMs - 21_000);
      driver.silentDomains.clear();
      driver.applyCommit();
      driver.silentDomains.add(late.getDomain());
    }
    driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 40_000);

    assertThat(driver.clusterState.getActiveTimeMs()).isBetween(safeMs, safeMs + 2_500);
  }

  private void runLoad(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      driver.orderBatch(0);
      driver.runFor(900);
    }
  }

  private void reportUnresponsive(int domain) {
    driver
        .getPayload(domain)
        .addHostReportsBuilder()
        .setHost(member.getHost())
        .setUnresponsive(true);
  }

  private void complainAboutBlocking(Member accused, int domainCount) {
    long complaint = Complaint.createAboutBlocking(accused.getReplicaId()).encodeComplaint();
    IntStream.range(0, domainCount)
        .forEach(domain -> driver.getPayload(domain).addComplaintReplicaIds(complaint));
  }

  private boolean isMember(Member replica) {
    return Views.hasMember(getGroup().getView(), replica.getHost(), replica.getReplicaId());
  }

  private List<Long> listHolderIds() {
    return Views.listHolders(getGroup()).stream().map(Member::getReplicaId).toList();
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
