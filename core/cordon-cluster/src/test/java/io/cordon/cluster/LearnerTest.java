package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group of seven in 40 domains, with the default 13 learners: f is 13. */
class LearnerTest {
  private static final int REPLICA_COUNT = 7;
  private static final int COPY_COUNT = 20;

  private final LogDriver driver = LogDriver.startGroup(40, 1, REPLICA_COUNT);
  private final List<Member> holders = Views.listHolders(getGroup());
  private final List<Integer> domains = holders.stream().map(Member::getDomain).toList();

  @Test
  void theCopiesAreInTheFirstTwentyDomainsOfTheRanking() throws InvalidMessageException {
    assertThat(domains).isEqualTo(driver.getRanking(0).subList(0, COPY_COUNT));
  }

  @Test
  void aBatchNeedsTheVotesOfFifteenDomainsAndIsThenAuthenticated() {
    driver.submitsEndorsements = false;
    Batch batch = driver.createBatch(0, holders.getFirst());
    driver.addVotes(batch, holders.subList(2, 16));
    driver.runFor(1_000);
    assertThat(driver.entries).hasSize(1);

    driver.addVotes(batch, holders.subList(16, 17));
    driver.applyCommit();
    assertThat(driver.entries).hasSize(2).last().matches(OrderEntry::getAuthenticated);
  }

  @Test
  void theVoteOfARetiredLearnerNoLongerCounts() {
    driver.submitsEndorsements = false;
    Batch batch = driver.createBatch(0, holders.getFirst());
    driver.addVotes(batch, holders.subList(0, 14));
    driver.applyCommit();
    resignReplica(holders.get(10));
    driver.addVotes(batch, holders.subList(0, 15));
    driver.runFor(1_000);

    assertThat(driver.entries)
        .extracting(OrderEntry::getBatchDigest)
        .doesNotContain(MessageDigests.hashBatch(batch));
  }

  @Test
  void thirteenLostDomainsAreReplacedByRankBeforeTheirConviction() {
    driver.transferMs = 100_000;
    driver.silentDomains.addAll(domains.subList(0, 13));
    driver.runUntil(() -> !driver.getRemovalCauses().isEmpty(), 1_500);
    assertThat(driver.getMemberDomains(0)).isEqualTo(domains.subList(13, COPY_COUNT));

    driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 3_500);

    assertThat(driver.getMemberDomains(0)).isEqualTo(domains.subList(13, COPY_COUNT));
    assertThat(getGroup().getCandidatesList()).hasSize(13);
    assertThat(getGroup().getUrgent()).isTrue();
  }

  @Test
  void aLearnerThatHasMissedACheckpointIsPassedOverAndJoinsWhenItHasCaughtUp() {
    driver.stallingDomains.add(domains.get(7));
    driver.orderBatch(0);
    driver.silentDomains.add(domains.getFirst());
    driver.runUntil(() -> !driver.getRemovalCauses().isEmpty(), 5_000);
    assertThat(driver.getMemberDomains(0)).hasSize(REPLICA_COUNT).contains(domains.get(8));

    driver.stallingDomains.clear();
    driver.runFor(300);
    assertThat(driver.getMemberDomains(0)).hasSameElementsAs(domains.subList(1, 8));
  }

  @Test
  void aSilentLearnerOfABlockedGroupIsPassedOver() {
    driver.orderBatch(0);
    driver.runFor(300);
    driver.orderBatch(0);
    driver.stallingDomains.addAll(domains.subList(4, 8));
    driver.runFor(5_000);

    holders.subList(4, 7).forEach(member -> driver.addComplaints(member, 27));
    driver.applyCommit();

    assertThat(driver.getMemberDomains(0)).containsAll(domains.subList(8, 11));
  }

  @Test
  void aFalseClaimOfACompleteCopyOvertakesNoBetterRankedTransfer() throws InvalidMessageException {
    int hostileDomain = driver.getRanking(0).get(COPY_COUNT + 5);
    driver.joinFilter =
        learner -> domains.contains(learner.getDomain()) || learner.getDomain() == hostileDomain;
    driver.progressFilter = _ -> true;
    driver.silentDomains.addAll(domains.subList(0, 13));
    driver.runFor(6_000);
    assertThat(Views.listHolders(getGroup())).extracting(Member::getDomain).contains(hostileDomain);

    resignReplica(driver.getMembers(0).getFirst());
    driver.runFor(15_000);
    assertThat(driver.getMemberDomains(0)).doesNotContain(hostileDomain);
  }

  @ParameterizedTest
  @CsvSource({"5, 13", "6, 19"})
  void learnersAreAddedOnlyIfTooFewReportAndNoneIsDisplaced(
      int stallingCount, int expectedLearnerCount) {
    driver.stallingDomains.addAll(domains.subList(REPLICA_COUNT, REPLICA_COUNT + stallingCount));
    driver.orderBatch(0);
    driver.runFor(6_000);
    assertThat(getGroup().getCandidatesList())
        .hasSize(expectedLearnerCount)
        .containsAll(holders.subList(REPLICA_COUNT, COPY_COUNT));
    assertThat(getGroup().getSettledHeight()).isEqualTo(2);

    driver.stallingDomains.clear();
    driver.runFor(290_000);
    assertThat(getGroup().getCandidatesList()).hasSize(expectedLearnerCount);
    driver.runFor(20_000);
    assertThat(Views.listHolders(getGroup())).isEqualTo(holders);
  }

  @Test
  void aSilentMemberDelaysNoNewLearnerAndTransfersStayUrgentUntilTwentyCopiesAreComplete()
      throws InvalidMessageException {
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.addAll(domains.subList(6, 13));
    driver.joinFilter = learner -> ranking.indexOf(learner.getDomain()) < COPY_COUNT + 2;
    for (int second = 0; second < 5; second++) {
      driver.orderBatch(0);
      driver.runFor(1_000);
    }
    assertThat(getGroup().getCandidatesList()).hasSize(19);
    assertThat(getGroup().getUrgent()).isTrue();

    driver.joinFilter = learner -> ranking.indexOf(learner.getDomain()) < COPY_COUNT + 5;
    driver.runFor(500);
    assertThat(getGroup().getUrgent()).isTrue();

    driver.joinFilter = _ -> true;
    driver.runFor(500);
    assertThat(getGroup().getUrgent()).isFalse();
  }

  @Test
  void noVacancyWaitsForATransferThatIsNeverStarted() {
    driver.joinFilter = learner -> holders.subList(0, 18).contains(learner);
    driver.orderBatch(0);
    driver.runFor(1_500);
    holders
        .subList(0, 13)
        .forEach(
            holder ->
                driver.getPayload(holder.getDomain()).addResignedReplicaIds(holder.getReplicaId()));
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(5);

    driver.joinFilter = _ -> true;
    driver.runUntil(() -> driver.getMembers(0).size() == REPLICA_COUNT, 1_000);
  }

  @Test
  void aShardWithTooFewCopiesSettlesNothingAndReachesNoLimit() {
    driver.checksRestore = false;
    driver.joinFilter = learner -> domains.subList(0, 14).contains(learner.getDomain());
    for (int index = 0; index < 6_000; index++) {
      driver.orderBatch(0);
    }

    assertThat(driver.entries).hasSize(6_001);
    assertThat(getGroup().getSettledHeight()).isOne();
    assertThat(getGroup().getCheckpoints(0).getHeight()).isOne();
    assertThat(driver.machine.getMaxShardItemCount()).isLessThan(100);
  }

  @Test
  void aRetiredLearnerIsListedUntilALaterCheckpointHasFifteenOtherCopies() {
    driver.joinFilter = learner -> holders.subList(0, 15).contains(learner);
    Member retired = holders.get(14);
    resignReplica(retired);
    driver.runFor(10_000);
    assertThat(driver.getLatestCheckpoint(0).getHeight()).isEqualTo(2);
    assertThat(getGroup().getFormerMembersList()).containsExactly(retired);

    driver.joinFilter = _ -> true;
    driver.runFor(500);
    assertThat(getGroup().getFormerMembersList()).isEmpty();
  }

  @Test
  void aLearnerWithAWrongReportOpensADisputeAndLosesIt() {
    driver.lyingDomains.add(domains.get(10));
    driver.orderBatch(0);
    driver.runFor(1_000);
    assertThat(getGroup().getDisputedHeightsList()).containsExactly(2L);
    assertThat(driver.machine.isCurrentRecord(holders.get(10).getReplicaId(), 2)).isTrue();

    driver.runFor(20_000);
    assertThat(getGroup().getCandidatesList())
        .hasSize(13)
        .noneMatch(learner -> learner.getDomain() == domains.get(10));
  }

  private void resignReplica(Member replica) {
    driver.getPayload(replica.getDomain()).addResignedReplicaIds(replica.getReplicaId());
    driver.applyCommit();
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
