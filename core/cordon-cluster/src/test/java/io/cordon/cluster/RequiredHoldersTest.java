package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Thirteen groups of four on 13 nearly full hosts: f is 4, so settling needs six holders. */
class RequiredHoldersTest {
  private static final int DOMAIN_COUNT = 13;
  private static final int SHARD_COUNT = 13;
  private static final int REQUIRED_COUNT = 6;

  private LogDriver driver;

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8, 10})
  void learnersThatResignForMemoryOnFullHostsLetNoCheckpointSettle(int capacity) {
    startCluster(capacity);
    int shard = SHARD_COUNT - 1;
    for (int host = 0; host < DOMAIN_COUNT; host++) {
      driver.getPayload(host).addMemoryReportsBuilder().setHost(host).setCopyLimit(0);
    }
    List<Member> learners = driver.clusterState.getGroup(shard).getCandidatesList();
    for (Member learner : learners) {
      Payload.Builder payload = driver.getPayload(learner.getDomain());
      payload.addResignedReplicaIds(learner.getReplicaId());
    }
    driver.joinFilter = _ -> false;
    driver.applyCommit();
    long height = driver.clusterState.getHead(shard).getHeight();
    driver.orderBatch(shard);
    driver.runFor(30_000);

    Group group = driver.clusterState.getGroup(shard);
    assertThat(driver.getLatestCheckpoint(shard).getHeight()).isGreaterThan(height);
    assertThat(group.getSettledHeight()).isLessThanOrEqualTo(height);
    assertThat(group.getFormerMembersList()).isNotEmpty().containsAll(learners);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 8})
  void everyShardGetsItsRequiredCopiesBeforeAnyGetsMore(int capacity) {
    startCluster(capacity);

    assertSettledWithRequiredCopies();
  }

  @Test
  void afterTheLossOfFDomainsMissingCopiesEvictSurplusLearners() {
    startCluster(/* capacity= */ 9);
    driver.silentDomains.addAll(driver.getMemberDomains(0));
    driver.runFor(25_000);
    IntStream.range(0, SHARD_COUNT).forEach(driver::orderBatch);
    driver.runFor(25_000);

    assertSettledWithRequiredCopies();
    int recordCount = driver.records.size();
    driver.runFor(10_000);
    assertThat(driver.records).hasSize(recordCount);
  }

  /** The twelve other hosts have room for 72 of the 78 required copies. */
  @Test
  @ExpectedFailure(
      reason = "An object without room for f + 2 copies keeps all its batches, without a bound",
      messagePattern = "objects whose batches cannot be deleted")
  void afterTheLossOfOneFullHostEveryShardSettles() {
    startCluster(/* capacity= */ REQUIRED_COUNT);
    driver.silentDomains.add(0);
    driver.runFor(25_000);
    IntStream.range(0, SHARD_COUNT).forEach(driver::orderBatch);
    driver.runFor(60_000);

    assertThat(IntStream.range(0, SHARD_COUNT))
        .filteredOn(
            shard ->
                driver.clusterState.getGroup(shard).getSettledHeight()
                    < driver.clusterState.getHead(shard).getHeight())
        .as("objects whose batches cannot be deleted")
        .isEmpty();
  }

  @Test
  void aConfigurationWithRoomForOnlyFPlusOneCopiesSettlesWithThose() {
    startCluster(/* capacity= */ 5);
    assertThat(listGroups())
        .allMatch(group -> Views.countCompleteCopies(group) == REQUIRED_COUNT - 1);

    assertThat(listGroups()).allMatch(group -> group.getSettledHeight() >= 1);
  }

  @Test
  void aChangeThatTakesAwayTheRoomForTheCopiesNeedsTheAcceptanceOfLoss() {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(DOMAIN_COUNT, 2)
                .setObjects(SHARD_COUNT, 4)
                .setCapacity(3));
    driver.runFor(25_000);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().setRemoveHost(driver.clusterState.getRoster().getHost(1).getName());

    assertThat(new ChangeDriver(driver).applyChange(change)).contains("capacity for 6 copies");
    IntStream.range(0, SHARD_COUNT).forEach(change::addAllowLossOfObjects);
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
  }

  @Test
  void theCertifiedStateHasTheSizeThatAGroupHasNotReachedYet() {
    driver = LogDriver.startGroupWithLearners(4, 1, 3, /* learnerCount= */ 0);
    driver.joinFilter = _ -> false;
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(4);

    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();

    assertThat(driver.clusterState.getGroup(0).getView().getReplicaCount()).isEqualTo(3);
    assertThat(driver.machine.createSnapshot().globalState().getLearners(0).getTargetReplicaCount())
        .isEqualTo(4);
  }

  private void assertSettledWithRequiredCopies() {
    for (Group group : listGroups()) {
      assertThat(Views.listHolders(group).size()).isGreaterThanOrEqualTo(REQUIRED_COUNT);
      assertThat(group.getSettledHeight())
          .isEqualTo(driver.clusterState.getHead(group.getView().getShard()).getHeight());
    }
  }

  private void startCluster(int capacity) {
    driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(DOMAIN_COUNT, 1)
                .setObjects(SHARD_COUNT, 4)
                .setCapacity(capacity));
    driver.runFor(5_000);
    IntStream.range(0, SHARD_COUNT).forEach(driver::orderBatch);
    driver.runFor(5_000);
  }

  private List<Group> listGroups() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(driver.clusterState::getGroup).toList();
  }
}
