package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.cluster.state.OrderChain;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import io.cordon.protocol.proto.OrderQuery;
import io.cordon.protocol.proto.ShardQuery;
import io.cordon.protocol.proto.StateSummary;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OrderingTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(10, 1, 7, 0);
  private final List<Member> members = driver.getMembers(0);
  private final Batch batch = driver.createBatch(0, members.getFirst());

  @Test
  void noBatchIsOrderedWhileMoreThanFDomainsReportAClockAhead() {
    LogDriver log = LogDriver.startGroup(7, 1, 5);
    // The gap with which log time resumes after a long downtime.
    log.logTimeMs += 4_000;
    for (int domain = 0; domain < 3; domain++) {
      long height = log.clusterState.getHead(0).getHeight();
      log.getPayload(domain).addClockAheadReports(true);
      log.orderBatch(0);
      assertThat(log.clusterState.getHead(0).getHeight() - height).isEqualTo(domain < 2 ? 1 : 0);
    }
  }

  @Test
  void aLateVoteCountsOnlyIfItNamesTheOrderedSize() {
    // A missing report keeps the height unsettled.

    driver.stallingDomains.add(members.getFirst().getDomain());
    for (Member voter : members.subList(0, 5)) {
      driver
          .getPayload(voter.getDomain())
          .addVotes(LogDriver.createVote(batch, voter).toBuilder().setBatchKib(2));
    }
    driver.runFor(500);
    long height = driver.entries.getLast().getHeight();
    driver.addVotes(batch, members.subList(5, 7));
    driver.applyCommit();

    OrderQuery query =
        OrderQuery.newBuilder().addShards(ShardQuery.newBuilder().addHeights(height)).build();
    assertThat(
            Long.bitCount(
                driver.machine.answerQuery(0, query).getShards(0).getHeights(0).getVoterMask()))
        .isEqualTo(5);
  }

  @Test
  void ordersOnceAtExactlyTheQuorumAndChainsTheEntry() {
    OrderHead head = driver.clusterState.getHead(0);
    for (int repeat = 0; repeat < 2; repeat++) {
      driver.addVotes(batch, members.subList(0, 4));
      driver.applyCommit();
    }
    assertThat(driver.clusterState.getHead(0)).isEqualTo(head);
    driver.addVotes(batch, members.subList(4, 5));
    driver.applyCommit();
    assertThat(driver.entries.getLast().getPreviousOrderHash()).isEqualTo(head.getOrderHash());
    assertThat(driver.clusterState.getHead(0).getOrderHash())
        .isEqualTo(MessageDigests.hashOrderEntry(driver.entries.getLast()));
    driver.addVotes(batch, members);
    driver.applyCommit();
    assertThat(driver.clusterState.getHead(0).getHeight()).isEqualTo(head.getHeight() + 1);
  }

  @ParameterizedTest
  @CsvSource({
    "3, 15, 5, true",
    "3, 16, 5, false",
    "3, 16, 6, true",
    "3, 40, 7, false",
    "2, 40, 6, false",
    "2, 40, 7, true"
  })
  void marksABatchAuthenticatedIfMoreThanFDomainsOrInVersion2AllMembersVoted(
      int protocolVersion, int domainCount, int voterCount, boolean expected) {
    LogDriver log =
        new LogDriver(
            TestCluster.newBuilder()
                .setProtocolVersion(protocolVersion)
                .setDomains(domainCount, 1)
                .setObjects(1, 7));
    log.orderBatch(0);
    log.runFor(16_000);
    List<Member> voters = log.getMembers(0).subList(0, voterCount);
    Batch voted = log.createBatch(0, voters.getFirst());
    log.addVotes(voted, voters);
    log.applyCommit();

    assertThat(log.entries.getLast().getBatchDigest()).isEqualTo(MessageDigests.hashBatch(voted));
    assertThat(log.entries.getLast().getAuthenticated()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {Ordering.MAX_WAIT_COMMITS, Ordering.MAX_WAIT_COMMITS + 1})
  void inProtocolVersion3AnOddExpiryWaitsForTheRemainingVotesForABoundedTime(int delayCommitCount) {
    LogDriver log =
        new LogDriver(
            TestCluster.newBuilder().setProtocolVersion(3).setDomains(19, 1).setObjects(1, 7));
    log.runFor(11_000);
    List<Member> voters = log.getMembers(0);
    Batch waiting =
        log.createBatch(0, voters.getFirst()).toBuilder()
            .setExpiryMs((log.logTimeMs + 5_000) | 1)
            .build();
    int entryCount = log.entries.size();
    log.addVotes(waiting, voters.subList(0, 6));
    for (int i = 0; i < delayCommitCount; i++) {
      assertThat(log.entries).hasSize(entryCount);
      log.applyCommit();
      log.machine =
          ClusterStateMachine.restoreSnapshot(
              log.cluster.getIdentity(), log.machine.createSnapshot().state());
    }
    log.addVotes(waiting, voters.subList(6, 7));
    log.applyCommit();

    assertThat(log.entries).hasSize(entryCount + 1);
    assertThat(log.entries.getLast().getAuthenticated())
        .isEqualTo(delayCommitCount <= Ordering.MAX_WAIT_COMMITS);
  }

  @Test
  void ignoresVotesInAnotherDomainsBlock() {
    members.forEach(
        member ->
            driver
                .getPayload(members.getFirst().getDomain())
                .addVotes(LogDriver.createVote(batch, member)));
    driver.applyCommit();
    assertThat(driver.entries).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 10_000, 10_001})
  void acceptsAnExpiryOnlyWithinTwoBatchLifetimes(long distanceMs) {
    driver.addVotes(
        batch.toBuilder()
            .setExpiryMs(driver.logTimeMs + driver.commitIntervalMs + distanceMs)
            .build(),
        members);
    driver.applyCommit();
    assertThat(driver.entries).hasSize(distanceMs == 0 || distanceMs == 10_000 ? 2 : 1);
  }

  @Test
  void aVoteFloodDisplacesOnlyTheFloodersVotesAndLeavesTheStateSmall() {
    driver.addVotes(batch, members.subList(0, 4));
    for (int i = 0; i < 8_000; i++) {
      driver.addVotes(driver.createBatch(0, members.getLast()), members.subList(6, 7));
      if (i % 190 == 0) {
        driver.applyCommit();
      }
    }
    driver.addVotes(batch, members.subList(4, 5));
    driver.applyCommit();
    assertThat(driver.entries).hasSize(2);
    assertThat(driver.machine.createSnapshot().state().size()).isLessThan(8_000);
  }

  @Test
  void aDomainThatVotesForInventedBatchesInEveryGroupKeepsBoundedOpenVotes() {
    LogDriver wide = new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(50, 7));
    for (int step = 0; step < 24; step++) {
      for (int shard = 0; shard < 50; shard++) {
        for (Member member : wide.getMembers(shard)) {
          for (int i = 0; member.getDomain() == 0 && i < 3; i++) {
            wide.addVotes(wide.createBatch(shard, member), List.of(member));
          }
        }
      }
      wide.applyCommit();
    }

    assertThat(
            Messages.parseTrusted(StateRecord.parser(), wide.machine.createSnapshot().state())
                .getGroupsList())
        .allSatisfy(
            group ->
                assertThat(new VoteTallies(group).getTallyCount())
                    .isEqualTo(VoteTallies.MAX_HELD_TALLIES));
  }

  @Test
  void theVotesOfAllLearnersDoNotReplaceAMembersVote() {
    LogDriver log = LogDriver.startGroup(40, 1, 7);
    List<Member> voters = log.getMembers(0);
    Batch proposed = log.createBatch(0, voters.getFirst());
    log.addVotes(proposed, log.clusterState.getGroup(0).getCandidatesList());
    log.addVotes(proposed, voters.subList(0, 4));
    log.runFor(500);
    assertThat(log.entries).hasSize(1);

    log.addVotes(proposed, voters.subList(4, 5));
    log.applyCommit();

    assertThat(log.entries).hasSize(2);
  }

  @Test
  void aGroupBelowItsQuorumOrdersNoBatch() {
    driver.transferMs = 100_000;
    members
        .subList(4, 7)
        .forEach(
            member ->
                driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId()));
    driver.applyCommit();
    driver.addVotes(batch, members);
    driver.runFor(3_000);
    assertThat(driver.entries).hasSize(1);
  }

  @Test
  void anIdleShardGetsOneCheckpointThatCoversItsLastWrite() {
    driver.orderBatch(0);
    driver.orderBatch(0);
    assertThat(driver.entries.getLast().getCheckpoint()).isFalse();
    driver.runFor(20_000);
    assertThat(driver.entries).hasSize(4);
    assertThat(driver.getLatestCheckpoint(0).getHeight()).isEqualTo(4);
  }

  @Test
  void aNewViewIsAttestedAtOnceAndGetsACheckpoint() {
    driver
        .getPayload(members.getLast().getDomain())
        .addResignedReplicaIds(members.getLast().getReplicaId());
    driver.applyCommit();
    assertThat(driver.effects.checkpoint()).isTrue();
    driver.runFor(3_000);
    assertThat(driver.getLatestCheckpoint(0).getView()).isEqualTo(2);
    assertThat(driver.machine.createSnapshot().views().getFirst().getViewsCount()).isEqualTo(3);
    driver.runFor(8_000);
    ClusterSnapshot snapshot = driver.machine.createSnapshot();
    assertThat(snapshot.views().getFirst().getViewsCount()).isEqualTo(1);
    driver.orderBatch(0);
    assertThat(driver.machine.createSnapshot().summary().getViewsRoot())
        .isEqualTo(snapshot.summary().getViewsRoot());
  }

  @Test
  void checkpointsAreNeverMoreThanTheMaximumDistanceApart() {
    for (int i = 0; i < 300; i++) {
      driver.addVotes(driver.createBatch(0, members.getFirst()), members);
      if (i % 60 == 59) {
        driver.applyCommit();
      }
    }
    assertThat(driver.entries.stream().filter(OrderEntry::getCheckpoint).map(OrderEntry::getHeight))
        .containsExactly(1L, 2L, 130L, 258L);
  }

  @Test
  void aFullUpdateCarriesTheRecentEntriesAndThoseThatNoCheckpointCovers() {
    int recentCount = OrderChain.RECENT_ENTRY_COUNT;
    IntStream.range(0, 2 * recentCount).forEach(_ -> driver.orderBatch(0));
    driver.runFor(10_000);
    assertThat(driver.machine.createFullUpdate().getGroups(0).getEntriesList().reversed())
        .isEqualTo(driver.entries.reversed().subList(0, recentCount));

    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    IntStream.rangeClosed(0, recentCount).forEach(_ -> driver.orderBatch(0));
    assertThat(driver.machine.createFullUpdate().getGroups(0).getEntriesList().reversed())
        .isEqualTo(driver.entries.reversed().subList(0, recentCount + 1));
  }

  @Test
  void theSummaryCoversTheEmittedHistory() {
    driver.silentDomains.add(members.getFirst().getDomain());
    driver.runFor(6_000);
    ByteString digest = driver.cluster.getIdentity().getClusterId();
    for (ManagementRecord record : driver.records) {
      digest = MessageDigests.extendHistory(digest, record);
    }
    StateSummary summary = driver.machine.createSnapshot().summary();
    assertThat(summary.getHistoryDigest()).isEqualTo(digest);
    assertThat(summary.getHistoryLength()).isEqualTo(driver.records.size()).isGreaterThan(1);
  }

  @Test
  void aFloodRemovesNoVoteFromTheTallyOfAProposer() {
    driver.addVotes(batch, members.subList(0, 4));
    driver.applyCommit();
    for (int i = 0; i < 2 * VoteTallies.MAX_HELD_TALLIES; i++) {
      driver.addVotes(driver.createBatch(0, members.getLast()), members.subList(0, 4));
    }
    driver.applyCommit();

    driver.addVotes(batch, members.subList(4, 5));
    driver.applyCommit();

    assertThat(driver.entries.getLast().getBatchDigest())
        .isEqualTo(MessageDigests.hashBatch(batch));
  }

  @Test
  void largeBatchesForceACheckpoint() {
    orderLargeBatches(20);

    assertThat(driver.entries.stream().filter(OrderEntry::getCheckpoint).map(OrderEntry::getHeight))
        .containsExactly(1L, 2L, 10L, 18L);
  }

  @Test
  void aMemberMarksOneHeaderInEachSuspicionTimeout() {
    LogDriver log = LogDriver.startGroup(10, 1, 7);
    Member member = log.getMembers(0).getFirst();
    for (int i = 0; i < 50; i++) {
      log.getPayload(member.getDomain())
          .addHeaderMarkersBuilder()
          .setReplicaId(member.getReplicaId())
          .setHeaderDigest(LogDriver.createDigest(i));
      log.getPayload(log.getMemberDomains(0).get(1))
          .addHeaderMarkersBuilder()
          .setReplicaId(log.getMembers(0).getLast().getReplicaId())
          .setHeaderDigest(LogDriver.WRONG_ROOT);
      log.applyCommit();
    }
    assertThat(
            log.entries.stream()
                .map(OrderEntry::getMarkedHeaderDigest)
                .filter(digest -> !digest.isEmpty()))
        .containsExactly(LogDriver.createDigest(0), LogDriver.createDigest(40));
  }

  @ParameterizedTest
  @CsvSource({"false, 200, 200", "true, 8, 16"})
  void aShardIsThrottledOnlyWhileAMemberIsFarBehind(boolean behind, int minCount, int maxCount) {
    if (behind) {
      driver.stallingDomains.add(members.getLast().getDomain());
    }
    IntStream.range(0, 20).forEach(_ -> orderLargeBatches(10));
    int entryCount = driver.entries.size();

    IntStream.range(0, 20).forEach(_ -> orderLargeBatches(10));

    assertThat(driver.entries.size() - entryCount).isBetween(minCount, maxCount);
  }

  private void orderLargeBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      Batch.Builder large = driver.createBatch(0, members.getFirst()).toBuilder();
      large.addRequestsBuilder().setSignature(ByteString.copyFrom(new byte[63 << 10]));
      driver.addVotes(large.build(), members);
    }
    driver.applyCommit();
  }
}
