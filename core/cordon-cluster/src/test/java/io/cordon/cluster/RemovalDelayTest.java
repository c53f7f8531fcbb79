package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Four members and five learners in 13 domains of two hosts: a write needs six holders. */
class RemovalDelayTest {
  private static final String TIMEOUT_ERROR = "after 20 s, fewer than 6 other hosts have";

  private LogDriver driver = LogDriver.startGroup(13, 2, 4);
  private final List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();
  private final Member departing = learners.getFirst();

  @Test
  void aHostStaysUntilSixOtherHostsHoldTheLatestWrite() {
    orderBatchWithTwoLearners();
    submitChange(createRemoval(departing));
    driver.runFor(2_000);
    assertThat(isActive(departing)).isTrue();

    driver.joinFilter = _ -> true;
    driver.runUntil(() -> !isActive(departing), 1_000);
  }

  @Test
  void theTimeoutRefusesTheRemovalAndEndsTheFence() {
    orderBatchWithTwoLearners();
    assertThat(new ChangeDriver(driver).applyChange(createRemoval(departing))).isNotEmpty();

    assertThat(isActive(departing)).isTrue();
    assertThat(tryOrderBatch(learners.subList(0, 2))).isTrue();
  }

  @Test
  void anAllowedLossNeedsNoWait() {
    orderBatchWithTwoLearners();
    submitChange(createRemoval(departing).addAllowLossOfObjects(0));

    assertThat(isActive(departing)).isFalse();
  }

  @Test
  void theDepartingHostsVotesDoNotCountAsALearnerOrAsAnEndorser() {
    orderBatchWithTwoLearners();
    submitChange(createRemoval(departing));
    Member endorser = departing.toBuilder().setReplicaId(Endorsements.getEndorserId(0)).build();

    assertThat(tryOrderBatch(List.of(departing, learners.get(1)))).isFalse();
    assertThat(tryOrderBatch(List.of(endorser, learners.get(1)))).isFalse();
    assertThat(tryOrderBatch(learners.subList(1, 3))).isTrue();
  }

  @Test
  void aDepartingMemberCountsTowardTheQuorumButNotAsAHolder() {
    orderBatchWithTwoLearners();
    submitChange(createRemoval(driver.getMembers(0).getFirst()));

    assertThat(tryOrderBatch(learners.subList(0, 2))).isFalse();
    assertThat(tryOrderBatch(learners.subList(0, 3))).isTrue();
  }

  @Test
  void noCheckpointSettlesWithTheDepartingHostsCopy() {
    orderBatchWithTwoLearners();
    long settledHeight = driver.clusterState.getGroup(0).getSettledHeight();
    submitChange(createRemoval(departing));
    driver.runFor(2_000);

    assertThat(driver.getLatestCheckpoint(0).getHeight()).isGreaterThan(settledHeight);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isEqualTo(settledHeight);
  }

  @Test
  void aShardWithoutEnoughOtherCopiesKeepsOrdering() {
    driver = LogDriver.startGroupWithLearners(13, 2, 4, 2);
    List<Member> onlyLearners = driver.clusterState.getGroup(0).getCandidatesList();
    submitChange(createRemoval(onlyLearners.getFirst()));
    assertThat(tryOrderBatch(onlyLearners)).isTrue();

    driver.runFor(20_000);
    assertThat(listErrors()).singleElement().asString().startsWith(TIMEOUT_ERROR);
  }

  @Test
  void aCrashOfAnotherHolderStopsTheShardOnlyBriefly() {
    driver = LogDriver.startGroup(4, 2, 4);
    List<Member> runningMembers = driver.getMembers(0).subList(0, 3);
    driver.orderBatch(0);
    driver.runFor(300);
    driver.stallingDomains.add(driver.getMembers(0).getLast().getDomain());
    assertThat(isOrdered(voteForBatch(runningMembers))).isTrue();
    submitChange(createRemoval(runningMembers.getFirst()));

    Batch blockedBatch = voteForBatch(runningMembers);
    driver.runUntil(() -> isOrdered(blockedBatch), 1_500);
    driver.runFor(1_000);

    assertThat(isOrdered(voteForBatch(runningMembers))).isTrue();
    assertThat(isActive(runningMembers.getFirst())).isTrue();
  }

  @Test
  void aWriteThatNeededTheDepartingHostDelaysTheRemovalUntilOthersHoldIt() {
    orderBatchWithTwoLearners();
    Member departingMember = driver.getMembers(0).getFirst();
    submitChange(createRemoval(departingMember));
    assertThat(tryOrderBatch(learners.subList(0, 2))).isFalse();
    driver.runFor(1_500);
    assertThat(tryOrderBatch(learners.subList(0, 2))).isTrue();
    driver.runFor(2_000);
    assertThat(isActive(departingMember)).isTrue();

    driver.joinFilter = _ -> true;
    driver.runUntil(() -> !isActive(departingMember), 2_000);
  }

  @Test
  void aReadyShardThatNeedsTheDepartingHostAgainIsNoLongerReady() {
    driver = new LogDriver(TestCluster.newBuilder().setDomains(4, 2).setObjects(2, 4));
    driver.runFor(5_000);
    List<Member> members = driver.getMembers(0);
    int crashedDomain = members.getLast().getDomain();
    driver.orderBatch(0);
    driver.runFor(2_000);
    driver.stallingDomains.add(crashedDomain);
    driver.orderBatch(1);
    submitChange(createRemoval(members.getFirst()));
    Batch blockedBatch = voteForBatch(members.subList(0, 3));
    driver.runUntil(() -> isOrdered(blockedBatch), 1_500);

    // The returning domain reports only shard 1.
    driver.stallingDomains.clear();
    driver.replicaLagMs = member -> member.equals(members.getLast()) ? 10_000 : 0;
    driver.runFor(1_000);
    assertThat(isActive(members.getFirst())).isTrue();

    driver.replicaLagMs = _ -> 0;
    driver.runUntil(() -> !isActive(members.getFirst()), 1_000);
  }

  @Test
  void aStorageVoteOfASuspendedFenceDoesNotCountAfterTheRemoval() {
    driver = new LogDriver(TestCluster.newBuilder().setDomains(13, 2).setObjects(2, 4));
    driver.runFor(5_000);
    List<Member> members = driver.getMembers(0);
    List<Member> otherLearners = driver.clusterState.getGroup(0).getCandidatesList();
    Member endorser = findEndorser();
    driver.joinFilter = _ -> false;
    driver.orderBatch(1);
    submitChange(createRemoval(endorser));
    voteForBatch(members);
    driver.runFor(1_500);
    Batch batch = voteForBatch(List.of(endorser));
    assertThat(isActive(endorser)).isTrue();
    driver.joinFilter = _ -> true;
    driver.runUntil(() -> !isActive(endorser), 1_000);

    driver.addVotes(batch, members);
    driver.addVotes(batch, otherLearners.subList(0, 1));
    driver.applyCommit();
    assertThat(isOrdered(batch)).as("ordered with five holders").isFalse();

    driver.addVotes(batch, otherLearners.subList(1, 2));
    driver.applyCommit();
    assertThat(isOrdered(batch)).as("ordered with six holders").isTrue();
  }

  @Test
  void aRemovalThatExpiresWhileItWaitsIsNotApplied() {
    orderBatchWithTwoLearners();
    submitChange(createRemoval(departing).setExpiryMs(driver.logTimeMs + 2_000));
    driver.runFor(2_000);
    driver.joinFilter = _ -> true;
    driver.runFor(2_000);

    assertThat(listErrors()).isEmpty();
    assertThat(tryOrderBatch(learners.subList(0, 2))).isTrue();
  }

  /** All learners report a checkpoint. Only two have the next batch, and keep reporting. */
  private void orderBatchWithTwoLearners() {
    driver.orderBatch(0);
    driver.runFor(300);
    driver.joinFilter = learners.subList(0, 2)::contains;
    assertThat(tryOrderBatch(learners.subList(0, 2))).isTrue();
  }

  /** Returns an endorser of shard 0 that is no standby, in a domain without a copy. */
  private Member findEndorser() {
    Roster roster = driver.clusterState.getRoster();
    List<Integer> domains = new ArrayList<>(roster.getActiveDomains());
    domains.removeAll(
        Views.listHolders(driver.clusterState.getGroup(0)).stream()
            .map(Member::getDomain)
            .toList());
    return Member.newBuilder()
        .setDomain(domains.getFirst())
        .setHost(roster.getActiveHosts(domains.getFirst()).getLast())
        .setReplicaId(Endorsements.getEndorserId(0))
        .build();
  }

  private boolean tryOrderBatch(List<Member> otherVoters) {
    return isOrdered(
        voteForBatch(Stream.concat(driver.getMembers(0).stream(), otherVoters.stream()).toList()));
  }

  private Batch voteForBatch(List<Member> voters) {
    Batch batch = driver.createBatch(0, driver.getMembers(0).getFirst());
    driver.submitsEndorsements = false;
    driver.addVotes(batch, voters);
    driver.applyCommit();
    return batch;
  }

  private boolean isOrdered(Batch batch) {
    return driver.entries.stream()
        .anyMatch(entry -> entry.getBatchDigest().equals(MessageDigests.hashBatch(batch)));
  }

  private OperatorChange.Builder createRemoval(Member replica) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .setRemoveHost(driver.clusterState.getRoster().getHost(replica.getHost()).getName());
    return change;
  }

  private void submitChange(OperatorChange.Builder change) {
    ChangeDriver changes = new ChangeDriver(driver);
    changes.submitChange(changes.signChange(List.of(0, 1), change));
  }

  private boolean isActive(Member replica) {
    return driver.clusterState.getRoster().isActiveHost(replica.getHost());
  }

  private List<String> listErrors() {
    return driver.records.stream()
        .filter(ManagementRecord::hasOperatorChange)
        .map(record -> record.getOperatorChange().getError())
        .toList();
  }
}
