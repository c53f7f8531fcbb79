package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placement on the reference shape: 40 domains of 10 hosts, and 300 shards of 7 replicas. */
class HostSelectionTest {
  private static final int SHARD_COUNT = 300;
  private static final int REPLICA_COUNT = 7;

  private LogDriver driver;

  @Test
  void sparesLeaveNoHostWithMoreThanNineCopies() {
    startReferenceCluster();
    assertThat(streamGroups()).allMatch(group -> group.getSpareReplicaIdsCount() == 1);
    assertThat(countByHost(streamCopies()).values()).hasSize(280).allMatch(n -> n == 8 || n == 9);
  }

  @Test
  void theTransfersAfterTheLossOfSixDomainsAreSpreadAndPrecedeNewSpares() {
    startReferenceCluster();
    int firstRecord = loseDomains(6, /* transferMs= */ 5_000);
    driver.runFor(1_000);
    List<Member> candidates = listPlacedSince(firstRecord);
    assertThat(candidates).hasSizeGreaterThan(100);
    assertThat(countByHost(candidates.stream()).values()).allMatch(count -> count <= 2);
    assertThat(streamGroups().filter(group -> !group.getUrgent()))
        .hasSizeGreaterThan(100)
        .filteredOn(group -> candidates.stream().anyMatch(group.getCandidatesList()::contains))
        .hasSize(8);
    driver.runUntil(this::areGroupsFull, 1_500);
    driver.runUntil(() -> streamGroups().allMatch(g -> g.getSpareReplicaIdsCount() == 1), 25_000);
  }

  @Test
  void attemptsThatWidenUnderLoadKeepTheRankOfEverySlowTransfer() {
    startReferenceCluster();
    loseDomains(6, /* transferMs= */ 12_000);
    driver.runFor(4_000);
    long firstAttemptCount = countCandidatesForVacancies();
    driver.runFor(4_000);
    assertThat(countCandidatesForVacancies())
        .as("the second attempt covers 3 domains for each vacancy")
        .isBetween(firstAttemptCount + 1, 3 * firstAttemptCount);

    driver.runUntil(this::areGroupsFull, 4_500);

    assertThat(driver.machine.findPlacementProblem()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"120, 52", "200, 8"})
  void aSlowLogLeavesAnEighthOfTheBudgetForSpares(long commitIntervalMs, int spareCount) {
    startReferenceCluster();
    driver.commitIntervalMs = commitIntervalMs;
    driver.runFor(2_000);
    int firstRecord = loseDomains(1, /* transferMs= */ 5_000);
    driver.runFor(1_000);
    assertThat(listPlacedSince(firstRecord)).hasSizeBetween(spareCount, spareCount * 5 / 4);
  }

  @Test
  void membersDisplaceSparesWhenThirteenDomainsAreLost() {
    // 27 domains have room for 2,160 copies, and 2,100 members need it.
    startCluster(TestCluster.newBuilder().setDomains(40, 2).setCapacity(40));
    assertThat(streamGroups()).allMatch(group -> group.getSpareReplicaIdsCount() == 1);
    loseDomains(13, /* transferMs= */ 500);
    driver.runUntil(this::areGroupsFull, 30_000);
  }

  @Test
  void theFirstStandbyTakesTheLearnerForWhichTheOtherHostLacksCapacity() {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setHostCounts(3, 1, 1, 1, 1, 1)
                .setCapacity(36)
                .customizeGenesis(
                    genesis -> genesis.getMembershipBuilder().getHostsBuilder(2).setCapacity(12))
                .setObjects(12, 4)
                .setParameters(LogDriver.createCopyParameters(6)));
    driver.getPayload(0).addDrainRequestsBuilder().setHost(0).setDraining(true);
    driver.runFor(20_000);
    driver.getPayload(0).addDrainRequestsBuilder().setHost(0).setDraining(false);
    driver.getPayload(0).addDrainRequestsBuilder().setHost(1).setDraining(true);
    driver.runFor(20_000);
    assertThat(
            IntStream.range(0, 3)
                .map(host -> driver.clusterState.getPlacedShards(host).cardinality()))
        .containsExactly(1, 0, 11);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 1", "true, 60000, 0", "false, 0, 0"})
  void aHostWithoutMemoryIsSkippedUntilItsOwnDomainsReportExpires(
      boolean ownDomain, long waitMs, int skippedCount) throws InvalidMessageException {
    driver = LogDriver.startGroupWithLearners(13, 1, REPLICA_COUNT, 1);
    List<Integer> ranking = driver.getRanking(0);
    int host = ranking.get(REPLICA_COUNT + 1);
    driver
        .getPayload(ownDomain ? host : ranking.getLast())
        .addMemoryReportsBuilder()
        .setHost(host)
        .setCopyLimit(0);
    driver.runFor(waitMs + 100);
    driver.silentDomains.addAll(ranking.subList(0, 2));
    driver.runFor(5_000);
    assertThat(driver.getMemberDomains(0))
        .hasSize(REPLICA_COUNT)
        .contains(ranking.get(REPLICA_COUNT + 1 + skippedCount));
    assertThat(driver.getMemberDomains(0).contains(host)).isEqualTo(skippedCount == 0);
  }

  @Test
  void aHostWithoutMemoryIsTheLastResort() throws InvalidMessageException {
    driver = LogDriver.startGroupWithLearners(9, 1, REPLICA_COUNT, 1);
    int host = driver.getRanking(0).getLast();
    driver.getPayload(host).addMemoryReportsBuilder().setHost(host).setCopyLimit(0);
    driver.silentDomains.addAll(driver.getRanking(0).subList(0, 2));
    driver.runFor(5_000);
    assertThat(driver.getMemberDomains(0)).hasSize(REPLICA_COUNT).contains(host);
  }

  private void startReferenceCluster() {
    startCluster(
        TestCluster.newBuilder()
            .setDomains(40, 10)
            .setCapacity(16)
            .customizeGenesis(HostSelectionTest::keepThreeStandbys));
  }

  static void keepThreeStandbys(Genesis.Builder genesis) {
    for (Domain.Builder domain : genesis.getMembershipBuilder().getDomainsBuilderList()) {
      List<Integer> standbys = List.copyOf(domain.getStandbysList().subList(0, 3));
      domain.clearStandbys().addAllStandbys(standbys);
    }
  }

  private void startCluster(TestCluster.Builder builder) {
    driver =
        new LogDriver(
            builder
                .setObjects(SHARD_COUNT, REPLICA_COUNT)
                .setParameters(LogDriver.createCopyParameters(REPLICA_COUNT + 1)));
    driver.checksRestore = false;
    driver.runFor(6_000);
  }

  /** Runs until the conviction, and returns the number of earlier records. */
  private int loseDomains(int domainCount, long transferMs) {
    int recordCount = driver.records.size();
    IntStream.range(0, domainCount).forEach(driver.silentDomains::add);
    driver.transferMs = transferMs;
    driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 10_000);
    return recordCount;
  }

  private long countCandidatesForVacancies() {
    return streamGroups().filter(Group::getUrgent).mapToLong(Group::getCandidatesCount).sum();
  }

  private List<Member> listPlacedSince(int firstRecord) {
    return Placements.listNewCandidates(driver, firstRecord);
  }

  private boolean areGroupsFull() {
    return streamGroups().allMatch(group -> group.getView().getMembersCount() == REPLICA_COUNT);
  }

  private Stream<Group> streamGroups() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(driver.clusterState::getGroup);
  }

  private Stream<Member> streamCopies() {
    return streamGroups()
        .flatMap(
            group ->
                Stream.concat(
                    group.getView().getMembersList().stream(), group.getCandidatesList().stream()));
  }

  private static Map<Integer, Long> countByHost(Stream<Member> copies) {
    return copies
        .map(Member::getHost)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
