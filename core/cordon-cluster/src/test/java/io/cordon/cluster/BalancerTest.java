package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.ShardLearners;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Five domains have a copy of each of 12 shards. Hosts 1 to 3 of domain 0 start with four each. */
class BalancerTest {
  private static final int ADDED_HOST = 20;

  private RepairModel model = createModel(Limits.MAX_PROTOCOL_VERSION);
  private LogDriver driver = model.driver;
  private final List<List<Integer>> initialDomains = listDomains();
  private final int hotShard = driver.clusterState.getPlacedShards(1).nextSetBit(0);
  private final IntUnaryOperator unevenLoad = shard -> shard == hotShard ? 60 : 1;

  @BeforeEach
  void clearRecords() {
    driver.records.clear();
  }

  @Test
  void aSustainedHotShardLosesItsNeighborsAndNoShardChangesItsDomains() {
    runLoad(50, unevenLoad);
    assertThat(driver.records).isEmpty();

    runLoad(200, unevenLoad);

    assertThat(driver.clusterState.getPlacedShards(1).stream()).containsExactly(hotShard);
    assertThat(driver.getRemovalCauses()).containsOnly(Cause.CAUSE_DISPLACED);
    driver.records.clear();
    runLoad(100, unevenLoad);
    assertThat(driver.records).isEmpty();
  }

  @Test
  void aLoadThatPausesWithinEachMinuteMovesNothing() {
    for (int cycle = 0; cycle < 3; cycle++) {
      runLoad(35, unevenLoad);
      runLoad(25, _ -> 1);
    }

    assertThat(driver.records).isEmpty();
  }

  @Test
  void noLoadGivesAHostMoreThanFourThirdsOfItsShare() {
    int otherHotShard = driver.clusterState.getPlacedShards(2).nextSetBit(0);

    runLoad(200, shard -> shard == hotShard || shard == otherHotShard ? 60 : 1);

    assertThat(countCopies(3)).isEqualTo(6);
  }

  @Test
  void anAddedHostTakesItsShareOfAnIdleDomain() {
    addHost();

    model.runFor(120_000);

    assertThat(List.of(1, 2, 3, ADDED_HOST)).extracting(this::countCopies).containsOnly(3);
    assertThat(listDomains()).isEqualTo(initialDomains);
  }

  @Test
  void aSuccessorThatNeverJoinsCostsNoHolderAndIsNotRepeatedSoon() {
    driver.joinFilter = learner -> learner.getHost() != ADDED_HOST;
    driver.progressFilter = _ -> false;
    addHost();

    runLoad(300, _ -> 1);

    assertThat(driver.records)
        .filteredOn(record -> record.hasCandidateChange() || record.hasViewChange())
        .extracting(record -> record.getCandidateChange().getCancelled())
        .containsExactly(false, true);
  }

  @Test
  void aDomainThatKeepsGivingUpCopiesDoesNotSuspendBalancing() {
    driver.transferMs = 3_000;
    addHost();

    for (int shard = 0; shard < 8; shard++) {
      Member replica =
          Views.listHolders(driver.clusterState.getGroup(shard)).stream()
              .filter(holder -> holder.getDomain() == 4)
              .findFirst()
              .orElseThrow();
      driver.getPayload(4).addResignedReplicaIds(replica.getReplicaId());
      model.runFor(20_000);
    }

    assertThat(List.of(1, 2, 3, ADDED_HOST)).extracting(this::countCopies).containsOnly(3);
  }

  @Test
  void aRecoveryCancelsTheMoveOfItsOwnShard() {
    int shard = startMove();
    Member member =
        driver.getMembers(shard).stream()
            .filter(other -> other.getDomain() != 0)
            .findFirst()
            .orElseThrow();

    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());

    model.runUntil(() -> !driver.clusterState.getPlacedShards(ADDED_HOST).get(shard), 2_500);
  }

  @Test
  void underVersionFourARecoveryCancelsAllMovesAndNoneStartsForAMinuteAfterIt() {
    model = createModel(4);
    driver = model.driver;
    driver.transferMs = 9_000;
    runLoadUntil(() -> countSuccessors() > 0, 70_000);
    Member other = driver.getMembers(hotShard).getLast();

    driver.getPayload(other.getDomain()).addResignedReplicaIds(other.getReplicaId());

    runLoadUntil(() -> countSuccessors() == 0, 2_500);
    runLoadUntil(() -> model.hasCopies(5), 20_000);
    assertThat(runLoadUntil(() -> countSuccessors() > 0, 70_000)).isGreaterThan(57_000);
  }

  @Test
  void theCertifiedStateListsASuccessorApartFromTheLearners() {
    int shard = startMove();

    ShardLearners learners = driver.machine.createSnapshot().globalState().getLearners(shard);

    assertThat(learners.getSuccessorHostsList()).containsExactly(ADDED_HOST);
    assertThat(learners.getIncompleteHostsList()).isEmpty();
  }

  @Test
  void aMemberDoesNotEscapeComplaintsByAMove() {
    int shard = startMove();

    driver.addComplaints(driver.getMembers(shard).getFirst(), 2);
    driver.applyCommit();

    assertThat(countCopies(ADDED_HOST)).isZero();
  }

  @Test
  void aSuccessorEndsWhenItsHostEntersPurgatoryEvenIfItJoinsInThatCommit() {
    int shard = startMove();
    Member successor = Views.findReplicaOn(driver.clusterState.getGroup(shard), ADDED_HOST);

    driver.getPayload(0).addJoins(driver.createJoin(shard, successor));
    driver.getPayload(0).addHostReportsBuilder().setHost(ADDED_HOST).setDown(true);
    driver.applyCommit();

    assertThat(countCopies(ADDED_HOST)).isZero();
    assertThat(driver.getRemovalCauses()).isEmpty();
    assertThat(model.hasCopies(5)).isTrue();
  }

  private static RepairModel createModel(int protocolVersion) {
    return new RepairModel(
        TestCluster.newBuilder()
            .setDomains(5, 4)
            .setObjects(12, 4)
            .setCapacity(20)
            .setProtocolVersion(protocolVersion)
            // Shards with different pins have no copysets.
            .customizeGenesis(genesis -> genesis.getObjectsBuilder(0).addPinnedDomains(0)));
  }

  /** Returns the shard that moves to the added host. Each transfer then takes at least 9 s. */
  private int startMove() {
    driver.transferMs = 9_000;
    addHost();
    model.runUntil(() -> countCopies(ADDED_HOST) > 0, 70_000);
    return driver.clusterState.getPlacedShards(ADDED_HOST).nextSetBit(0);
  }

  private void addHost() {
    ChangeDriver changes = new ChangeDriver(driver);
    OperatorChange.Builder change =
        OperatorChange.newBuilder()
            .addActions(changes.createHostAddition("d00", ADDED_HOST, /* capacity= */ 20));
    assertThat(changes.applyChange(change)).isEmpty();
  }

  /** After each commit, every domain must have its one holder of each shard, in the same role. */
  private void runLoad(int secondCount, IntUnaryOperator kibPerSecond) {
    for (int commit = 0; commit < 10 * secondCount; commit++) {
      if (commit % 10 == 0) {
        model.submitBatches(kibPerSecond);
      }
      model.runFor(100);
      assertThat(listDomains()).isEqualTo(initialDomains);
    }
  }

  private long runLoadUntil(BooleanSupplier condition, long timeoutMs) {
    return model.runUntil(
        () -> {
          if (driver.logTimeMs % 1_000 == 0) {
            model.submitBatches(unevenLoad);
          }
          return condition.getAsBoolean();
        },
        timeoutMs);
  }

  /** Each shard has one other copy in each of the five domains. */
  private long countSuccessors() {
    return model
        .streamGroups()
        .filter(group -> group.getView().getMembersCount() + group.getCandidatesCount() > 5)
        .count();
  }

  private List<List<Integer>> listDomains() {
    return model
        .streamGroups()
        .flatMap(group -> Stream.of(group.getView().getMembersList(), Views.listHolders(group)))
        .map(replicas -> replicas.stream().map(Member::getDomain).sorted().toList())
        .toList();
  }

  private int countCopies(int host) {
    return driver.clusterState.getPlacedShards(host).cardinality();
  }
}
