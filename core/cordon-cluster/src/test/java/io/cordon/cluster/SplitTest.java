package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.SetReplicaCount;
import io.cordon.protocol.proto.SplitShard;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitTest {
  private LogDriver driver = createDriver(/* objectCount= */ 8);

  @Test
  void theChildHasTheParentsHostsAndRootUnderFreshIds() {
    Group before = getGroup(0);
    assertThat(applyChange(splitObject(2))).isEmpty();
    driver.runUntil(() -> driver.clusterState.getShardCount() == 3, 1_000);
    Checkpoint origin = getGroup(2).getCheckpoints(0);
    assertThat(origin.getHeight()).isEqualTo(getGroup(0).getSettledHeight());
    assertThat(origin.getStateRoot()).isEqualTo(LogDriver.CORRECT_ROOT);
    assertThat(origin.getOrderHash()).isNotEqualTo(driver.getLatestCheckpoint(0).getOrderHash());

    finishSplits();
    assertThat(listObjectSets()).containsExactly("0-1,3", "4-7", "2");
    assertThat(listHosts(driver.getMembers(2))).isEqualTo(listHosts(driver.getMembers(0)));
    assertThat(listHosts(Views.listHolders(getGroup(2))))
        .isEqualTo(listHosts(Views.listHolders(before)));
    assertThat(driver.getMembers(2)).doesNotContainAnyElementsOf(driver.getMembers(0));
    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void everyEntryBindsTheObjectsOfItsHeight() {
    applyChange(splitObject(2));
    finishSplits();
    driver.orderBatch(0);
    driver.orderBatch(2);
    long height = findSplitHeight();
    for (OrderEntry entry : driver.entries) {
      List<Integer> parentRanges = entry.getHeight() > height ? List.of(0, 2, 3, 4) : List.of(0, 4);
      assertThat(entry.getObjectRangesList())
          .isEqualTo(List.of(parentRanges, List.of(4, 8), List.of(2, 3)).get(entry.getShard()));
    }
    assertThat(driver.findEntry(2, height + 1).getCheckpoint()).isTrue();
  }

  @Test
  void aBatchThatIsVotedDuringThePauseIsOrderedAboveTheSplit() {
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    applyChange(splitObject(2));
    driver.applyCommit();
    long pausedHeight = driver.clusterState.getHead(0).getHeight();
    driver.orderBatch(0);
    assertThat(driver.clusterState.getHead(0).getHeight()).isEqualTo(pausedHeight);

    driver.stallingDomains.clear();
    driver.runFor(500);
    assertThat(findSplitHeight()).isEqualTo(pausedHeight);
    assertThat(driver.findEntry(0, pausedHeight + 1).getBatchKib()).isPositive();
  }

  @Test
  void aSplitWhoseCheckpointIsNotReportedResumesTheShardAndIsRepeated() {
    driver.stallingDomains.addAll(driver.getMemberDomains(0).subList(0, 2));
    applyChange(splitObject(2));
    driver.runFor(2_000);
    long height = driver.clusterState.getHead(0).getHeight();
    driver.orderBatch(0);
    assertThat(driver.clusterState.getHead(0).getHeight()).isGreaterThan(height);
    assertThat(listObjectSets()).containsExactly("0-3", "4-7");

    driver.stallingDomains.clear();
    finishSplits();
    assertThat(listObjectSets()).containsExactly("0-1,3", "4-7", "2");
  }

  @Test
  void oneMemberThatNeitherReportsNorJoinsDelaysTheChildByLessThanTwoSeconds() {
    driver.stallingDomains.add(driver.getMemberDomains(0).getFirst());
    applyChange(splitObject(2));
    driver.runUntil(() -> driver.clusterState.getShardCount() == 3, 1_000);
    driver.runUntil(() -> Views.hasQuorum(getGroup(2).getView()), 2_000);
  }

  @Test
  void theParentSettlesNothingUntilTheChildHas() {
    driver.joinFilter = learner -> !getGroup(2).getCandidatesList().contains(learner);
    applyChange(splitObject(2));
    for (int index = 0; index < 100; index++) {
      driver.orderBatch(0);
    }
    assertThat(driver.getLatestCheckpoint(0).getHeight()).isGreaterThan(findSplitHeight());
    assertThat(getGroup(0).getSettledHeight()).isEqualTo(findSplitHeight());
    assertThat(getGroup(0).getCheckpoints(0).getHeight()).isEqualTo(findSplitHeight());

    driver.joinFilter = _ -> true;
    finishSplits();
    driver.runFor(500);
    assertThat(getGroup(0).getSettledHeight()).isGreaterThan(findSplitHeight());
  }

  @Test
  void aFrozenShardSplitsOnlyAfterItsFreeze() {
    applyChange(OperatorAction.newBuilder().setFreezeObject(1), splitObject(2));
    driver.runFor(5_000);
    assertThat(listObjectSets()).hasSize(2);
    assertThat(applyChange(OperatorAction.newBuilder().setUnfreezeObject(3))).isEmpty();
    finishSplits();
    assertThat(listObjectSets()).hasSize(3);
  }

  /** With one of the delays, the split shares its commit with the renumbering of the views. */
  @Test
  void aChildNeverStartsWithAViewFromBeforeARestart() {
    for (int delayCommits = 0; delayCommits < 6; delayCommits++) {
      driver = createDriver(/* objectCount= */ 8);
      driver.stallingDomains.addAll(driver.getMemberDomains(0));
      applyChange(splitObject(2));
      driver.applyCommit();
      List.of(1, 2, 3).forEach(domain -> driver.bootIds.put(domain, driver.logTimeMs));
      for (int index = 0; index < delayCommits; index++) {
        driver.applyCommit();
      }
      driver.stallingDomains.clear();
      driver.runUntil(() -> driver.clusterState.getShardCount() == 3, 30_000);
      assertThat(getGroup(2).getView().getNumber())
          .isGreaterThanOrEqualTo(driver.clusterState.getGlobalState().getRestartView());
    }
  }

  /** The drained member's replacement joins in the commit of the split. */
  @Test
  void aDomainWithAMemberAndACompleteLearnerGivesTheChildOneCandidate() {
    driver = createDriver(/* domainCount= */ 4, /* hostsPerDomain= */ 2, /* objectCount= */ 8);
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    Member drained = driver.getMembers(0).getFirst();
    requestDrain(drained, /* draining= */ true);
    driver.runUntil(() -> getGroup(0).getCandidatesCount() > 0, 1_000);
    assertThat(getGroup(0).getCandidates(0).getDomain()).isEqualTo(drained.getDomain());
    applyChange(splitObject(2));
    assertThat(listObjectSets()).hasSize(2);

    driver.stallingDomains.clear();
    finishSplits();
    driver.runFor(2_000);
    assertThat(listHosts(driver.getMembers(2))).hasSize(4).doesNotContain(drained.getHost());
  }

  @Test
  void aSplitWaitsWhileTooFewHostsCanTakeTheChild() {
    driver = createDriver(/* domainCount= */ 4, /* hostsPerDomain= */ 1, /* objectCount= */ 8);
    List<Member> drained = driver.getMembers(0).subList(0, 2);
    drained.forEach(member -> requestDrain(member, /* draining= */ true));
    driver.applyCommit();
    applyChange(splitObject(2));
    driver.runFor(10_000);
    assertThat(driver.clusterState.listGroups())
        .allMatch(group -> Views.hasQuorum(group.getView()));

    requestDrain(drained.getFirst(), /* draining= */ false);
    finishSplits();
    assertThat(listObjectSets()).containsExactly("0-1,3", "4-7", "2");
  }

  @Test
  void aSizeAboveTheNumberOfDomainsIsRefusedAlthoughTheShardHasIt() {
    applyChange(setReplicas(0, 7), setReplicas(1, 7), setReplicas(2, 7), setReplicas(3, 7));
    driver.runFor(2_000);
    driver.addCorroborations(List.of(1, 2, 3), /* accusedHost= */ 0);
    driver.runFor(2_000);
    assertThat(applyChange(setReplicas(1, 5), setReplicas(2, 7))).contains("object 2");
  }

  @Test
  void groupSizesForSomeObjectsSplitThemOff() {
    assertThat(applyChange(setReplicas(1, 5), setReplicas(2, 6), setReplicas(5, 5))).isEmpty();
    finishSplits();
    driver.runFor(2_000);
    assertThat(IntStream.range(0, 8).map(this::getReplicaCount))
        .containsExactly(4, 5, 6, 4, 4, 5, 4, 4);
    assertThat(listObjectSets()).containsExactlyInAnyOrder("0,3", "1", "2", "4,6-7", "5");
  }

  @Test
  void aLaterSizeForAWholeShardFollowsAPendingOne() {
    applyChange(setReplicas(1, 6));
    applyChange(setReplicas(0, 5), setReplicas(1, 5), setReplicas(2, 5), setReplicas(3, 5));
    finishSplits();
    driver.runFor(2_000);
    assertThat(IntStream.range(0, 4).map(this::getReplicaCount)).containsOnly(5);
  }

  @Test
  void aSizeForAWholeShardOrAnUnchangedSizeSplitsNothing() {
    applyChange(setReplicas(0, 5), setReplicas(1, 5), setReplicas(2, 5), setReplicas(3, 5));
    applyChange(setReplicas(5, 4));
    driver.runFor(2_000);
    assertThat(listObjectSets()).containsExactly("0-3", "4-7");
    assertThat(getReplicaCount(0)).isEqualTo(5);
  }

  @Test
  void splitsThatMoveNothingOrEverythingAreRefused() {
    assertThat(applyChange(splitObject(8))).contains("object 8 does not exist");
    assertThat(applyChange(splitShard(2, 1))).contains("shard 2 does not exist");
    assertThat(applyChange(splitShard(1, 4))).contains("first_moved_object is 4");
    assertThat(applyChange(splitShard(1, 3))).contains("first_moved_object is 3");
    assertThat(applyChange(splitShard(1, 7))).isEmpty();
    finishSplits();
    assertThat(applyChange(splitObject(7))).contains("object 7 already has a shard of its own");
  }

  @Test
  void splitsBeyondTheShardLimitAreRefused() {
    driver = createDriver(/* objectCount= */ 200);
    assertThat(applyChange(splitObjects(63))).contains("65 shards, limit 64");
    assertThat(applyChange(splitObjects(62))).isEmpty();
    assertThat(applyChange(splitObject(150))).contains("65 shards, limit 64");
  }

  private static LogDriver createDriver(int objectCount) {
    return createDriver(/* domainCount= */ 7, /* hostsPerDomain= */ 2, objectCount);
  }

  private static LogDriver createDriver(int domainCount, int hostsPerDomain, int objectCount) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(domainCount, hostsPerDomain)
                .setObjects(objectCount, 4)
                .setShardCount(2)
                .setCapacity(objectCount));
    driver.runFor(1_000);
    driver.orderBatch(0);
    driver.runFor(3_000);
    return driver;
  }

  private void requestDrain(Member member, boolean draining) {
    driver
        .getPayload(member.getDomain())
        .addDrainRequestsBuilder()
        .setHost(member.getHost())
        .setDraining(draining);
  }

  private void finishSplits() {
    driver.runUntil(
        () -> driver.clusterState.getGlobalState().getSplitRequestsCount() == 0, 30_000);
  }

  private long findSplitHeight() {
    return driver.records.stream()
        .filter(record -> record.hasShardSplit())
        .findFirst()
        .orElseThrow()
        .getShardSplit()
        .getHeight();
  }

  private Group getGroup(int shard) {
    return driver.clusterState.getGroup(shard);
  }

  private int getReplicaCount(int object) {
    return getGroup(driver.clusterState.getShardMap().getShardOf(object))
        .getView()
        .getReplicaCount();
  }

  private List<String> listObjectSets() {
    return driver.clusterState.listGroups().stream()
        .map(group -> Views.getObjects(group.getView()).toString())
        .toList();
  }

  private static List<Integer> listHosts(List<Member> replicas) {
    return replicas.stream().map(Member::getHost).sorted().toList();
  }

  private static OperatorAction.Builder[] splitObjects(int objectCount) {
    return IntStream.range(0, objectCount)
        .mapToObj(SplitTest::splitObject)
        .toArray(OperatorAction.Builder[]::new);
  }

  private static OperatorAction.Builder splitObject(int object) {
    return OperatorAction.newBuilder().setSplitShard(SplitShard.newBuilder().setObject(object));
  }

  private static OperatorAction.Builder splitShard(int shard, int firstMovedObject) {
    return OperatorAction.newBuilder()
        .setSplitShard(
            SplitShard.newBuilder().setShard(shard).setFirstMovedObject(firstMovedObject));
  }

  private static OperatorAction.Builder setReplicas(int object, int replicaCount) {
    return OperatorAction.newBuilder()
        .setSetReplicaCount(
            SetReplicaCount.newBuilder().setObject(object).setReplicaCount(replicaCount));
  }

  private String applyChange(OperatorAction.Builder... actions) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    Arrays.stream(actions).forEach(change::addActions);
    return new ChangeDriver(driver).applyChange(change);
  }
}
