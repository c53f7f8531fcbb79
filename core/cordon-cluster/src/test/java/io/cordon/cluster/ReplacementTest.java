package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.placement.HostSelector;
import io.cordon.cluster.state.Placement;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementTest {
  @Test
  void theInitialPlacementIsBalancedAndAvoidsValidatorHosts() throws InvalidMessageException {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(40, 10)
            .setObjects(300, 7)
            .setParameters(LogDriver.createCopyParameters(8))
            .build();
    List<Member> members =
        Placement.createPlacement(cluster.getGenesis()).getInitialViews().stream()
            .flatMap(view -> view.getMembersList().stream())
            .toList();
    assertThat(
            members.stream()
                .collect(Collectors.groupingBy(Member::getDomain, Collectors.counting()))
                .values())
        .hasSize(40)
        .containsOnly(52L, 53L);
    assertThat(
            members.stream()
                .collect(Collectors.groupingBy(Member::getHost, Collectors.counting()))
                .values())
        .hasSize(360)
        .containsOnly(5L, 6L);
  }

  @Test
  void replicasMoveBackWhenTheirDomainLeavesPurgatory() throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroup(10, 1, 7);
    List<Integer> ranking = driver.getRanking(0);
    driver.silentDomains.add(ranking.getFirst());
    driver.runFor(5_000);
    assertThat(driver.getMemberDomains(0)).containsExactlyElementsOf(ranking.subList(1, 8));
    driver.silentDomains.clear();
    driver.runFor(30_000);
    assertThat(driver.getMemberDomains(0))
        .containsExactlyInAnyOrderElementsOf(ranking.subList(0, 7));
  }

  @Test
  void thirteenStallingDomainsAtTheTopOfTheRankingCostLessThanThirtySeconds()
      throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroupWithLearners(40, 1, 7, 0);
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.addAll(ranking.subList(7, 20));
    driver.silentDomains.add(ranking.getFirst());
    driver.transferMs = 3_000;
    assertThat(driver.runUntil(() -> driver.getMemberDomains(0).contains(ranking.get(20)), 30_000))
        .isEqualTo(24_000);
  }

  /** The learners have missed a checkpoint, so none of them is promoted without a join. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirteenStallingDefaultLearnersCostLessThanThirtySeconds(boolean reportsProgress)
      throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroup(40, 1, 7);
    List<Integer> ranking = driver.getRanking(0);
    driver.joinFilter = learner -> !ranking.subList(7, 20).contains(learner.getDomain());
    driver.progressFilter = _ -> reportsProgress;
    driver.transferMs = 3_000;
    driver.orderBatch(0);
    driver.silentDomains.add(ranking.getFirst());

    assertThat(driver.runUntil(() -> driver.getMemberDomains(0).contains(ranking.get(20)), 30_000))
        .isLessThanOrEqualTo(24_000);
  }

  /** Each of the 243 correct hosts that are no validator must hold 8.6 members. */
  @Test
  void thirteenDomainsThatResignAndStallCannotExhaustTheCapacityOfTheOthers() {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(40, 10)
                .setObjects(300, 7)
                .setParameters(LogDriver.createCopyParameters(8))
                .setCapacity(9));
    driver.checksRestore = false;
    driver.runFor(3_000);
    driver.transferMs = 10_000;

    resignAndStall(driver, _ -> true);

    assertThat(driver.getRemovalCauses()).hasSizeGreaterThan(13 * 52);
    driver.runUntil(() -> areAllGroupsFull(driver), 29_000);
  }

  /** Resignations from two hosts leave a domain eligible for the shards that it is not in. */
  @ParameterizedTest
  @CsvSource({"10, 10000, 21000", "3, 3000, 30000"})
  void transfersForOtherGroupsDoNotKeepAnAttemptFromPassingStallingDomains(
      int hostsPerDomain, long transferMs, long timeoutMs) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(40, hostsPerDomain)
                .setObjects(300, 7)
                .setCapacity(170 / hostsPerDomain)
                .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build()));
    driver.checksRestore = false;
    driver.runFor(3_000);
    driver.transferMs = transferMs;

    resignAndStall(driver, member -> member.getHost() % hostsPerDomain >= hostsPerDomain - 2);

    assertThat(driver.getRemovalCauses()).hasSizeGreaterThan(100);
    driver.runUntil(() -> areAllGroupsFull(driver), timeoutMs);
  }

  private static void resignAndStall(LogDriver driver, Predicate<Member> filter) {
    IntStream.range(0, 13).forEach(driver.stallingDomains::add);
    for (int shard = 0; shard < 300; shard++) {
      for (Member member : driver.getMembers(shard)) {
        if (driver.stallingDomains.contains(member.getDomain()) && filter.test(member)) {
          driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
        }
      }
      if (shard % 30 == 29) {
        driver.applyCommit();
      }
    }
  }

  private static boolean areAllGroupsFull(LogDriver driver) {
    return IntStream.range(0, 300).allMatch(shard -> driver.getMembers(shard).size() == 7);
  }

  @Test
  void aStarvedBetterRankedCandidateDisplacesTheOneThatOvertookIt() throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroupWithLearners(13, 1, 7, 0);
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.add(ranking.get(7));
    driver.silentDomains.add(ranking.getFirst());
    driver.runFor(10_000);
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(8));
    driver.stallingDomains.clear();
    driver.applyCommit();
    assertThat(driver.getMemberDomains(0))
        .containsExactlyInAnyOrderElementsOf(ranking.subList(1, 8));
  }

  @Test
  void aCandidateThatIsBehindOrNamesAnotherRootDoesNotJoin() {
    LogDriver driver = LogDriver.startGroupWithLearners(10, 1, 7, 0);
    driver.transferMs = 100_000;
    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runFor(4_000);
    Member candidate = driver.clusterState.getGroup(0).getCandidates(0);
    Join.Builder oldJoin = driver.createJoin(0, candidate);
    driver.orderBatch(0);
    driver.runFor(1_100);
    driver
        .getPayload(candidate.getDomain())
        .addJoins(oldJoin)
        .addJoins(driver.createJoin(0, candidate).setCheckpointStateRoot(LogDriver.WRONG_ROOT))
        .addJoins(driver.createJoin(0, candidate).setHeight(99));
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(6);
    driver.getPayload(candidate.getDomain()).addJoins(driver.createJoin(0, candidate));
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(7);
  }

  @Test
  void aCandidatesCheckpointStaysListedWhileOthersComeAndGo() {
    LogDriver driver = LogDriver.startGroupWithLearners(8, 1, 7, 0);
    driver.transferMs = 100_000;
    driver.silentDomains.add(driver.getMemberDomains(0).getFirst());
    driver.runFor(4_000);
    for (int i = 0; i < 500; i++) {
      driver.orderBatch(0);
    }
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList())
        .hasSizeLessThan(8)
        .first()
        .extracting(Checkpoint::getHeight)
        .isEqualTo(1L);
  }

  @Test
  void aDomainThatKeepsResigningLosesItsTurnButEntersNoPurgatory() {
    LogDriver driver = LogDriver.startGroup(10, 1, 7);
    int domain = driver.getMemberDomains(0).getLast();
    for (int resignationCount = 1; resignationCount <= 2; resignationCount++) {
      driver
          .getPayload(domain)
          .addResignedReplicaIds(driver.getMembers(0).getLast().getReplicaId());
      driver.runFor(200);
      assertThat(driver.getMembers(0)).hasSize(7);
      assertThat(driver.getMemberDomains(0).contains(domain)).isEqualTo(resignationCount == 1);
    }
    assertThat(driver.getPurgatoryHosts()).isEmpty();
  }

  @Test
  void withoutASpareDomainTheGroupStaysShortUntilOneReturns() {
    LogDriver driver = LogDriver.startGroup(7, 1, 7);
    driver.silentDomains.add(3);
    driver.runFor(40_000);
    assertThat(driver.getMembers(0)).hasSize(6);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).isEmpty();
    driver.silentDomains.clear();
    driver.runFor(300);
    assertThat(driver.getMembers(0)).hasSize(7);
  }

  @Test
  void aGroupThatLostAllMembersListsThemAsSourcesUntilItIsRebuilt() {
    LogDriver driver = LogDriver.startGroupWithLearners(16, 1, 5, 0);
    List<Member> members = driver.getMembers(0);
    driver.silentDomains.addAll(driver.getMemberDomains(0));
    driver.transferMs = Integer.MAX_VALUE;
    driver.runFor(200_000);
    assertThat(driver.getMembers(0)).isEmpty();
    assertThat(driver.clusterState.getGroup(0).getFormerMembersList())
        .containsExactlyInAnyOrderElementsOf(members);
    driver.transferMs = 0;
    driver.runUntil(() -> driver.getMembers(0).size() == 5, 6_000);
    driver.runFor(3_000);
    assertThat(driver.clusterState.getGroup(0).getFormerMembersList()).isEmpty();
  }

  @Test
  void threeHundredConvictionsAreSpreadWithinTheTransferLimit() {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(40, 1)
                .setObjects(300, 7)
                .setCapacity(300)
                .setParameters(LogDriver.createCopyParameters(7))
                .customizeGenesis(
                    genesis ->
                        genesis.getObjectsBuilderList().forEach(spec -> spec.addPinnedDomains(0))));
    driver.transferMs = 1_000;
    driver.applyCommit();
    driver.addCorroborations(IntStream.range(1, 15).boxed().toList(), 0);
    driver.applyCommit();
    assertThat(driver.getRemovalCauses()).hasSize(300);
    assertThat(
            IntStream.range(0, 300)
                .boxed()
                .flatMap(shard -> driver.clusterState.getGroup(shard).getCandidatesList().stream())
                .collect(Collectors.groupingBy(Member::getHost, Collectors.counting()))
                .values())
        .hasSize(39)
        .allMatch(count -> count <= HostSelector.MAX_TRANSFERS_PER_HOST);
    driver.runUntil(
        () -> IntStream.range(0, 300).allMatch(shard -> driver.getMembers(shard).size() == 7),
        5_000);
  }

  @Test
  void theLastFreeCapacityGoesToTheGroupNearestToLosingItsQuorum() {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(8, 1)
                .setReplicaCounts(7, 4)
                .setCapacity(2)
                .customizeGenesis(
                    genesis -> {
                      genesis
                          .getObjectsBuilder(0)
                          .addAllPinnedDomains(List.of(0, 1, 2, 3, 4, 5, 6));
                      genesis.getObjectsBuilder(1).addAllPinnedDomains(List.of(0, 1, 2, 3));
                      IntStream.range(4, 8)
                          .forEach(
                              host ->
                                  genesis
                                      .getMembershipBuilder()
                                      .getHostsBuilder(host)
                                      .setCapacity(1));
                    }));
    driver.applyCommit();
    driver.silentDomains.add(0);
    driver.runFor(5_000);
    assertThat(driver.getMemberDomains(1)).containsExactly(1, 2, 3, 7);
    assertThat(driver.getMembers(0)).hasSize(6);
  }
}
