package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.upgrade.VersionActivation;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of four in 13 domains: f is 4, so the members alone could delete their shard. */
class ConfirmedHoldersTest {
  private static final int DOMAIN_COUNT = 13;
  private static final int MAX_FAULTY = 4;

  private LogDriver driver;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void anUpgradedShardOrdersNothingUntilAFifthDomainHasItsState(int oldVersion) {
    driver = new LogDriver(createCluster().setProtocolVersion(oldVersion));
    driver.joinFilter = _ -> false;
    driver.runFor(1_000);
    assertThat(tryOrderBatch(0)).isTrue();

    activateVersion();

    assertOrderingResumesWithOneLearner();
  }

  @Test
  void anUpgradeWithCompleteLearnersDoesNotStopTheShard() {
    driver = new LogDriver(createCluster().setProtocolVersion(4));
    driver.runFor(1_000);
    assertThat(tryOrderBatch(0)).isTrue();
    driver.joinFilter = _ -> false;

    activateVersion();

    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void anImportedShardOrdersNothingUntilAFifthDomainHasItsState() {
    startImportedShard();

    assertOrderingResumesWithOneLearner();
  }

  @Test
  void aRestoredShardOrdersNothingUntilAFifthDomainHasItsState() {
    driver = LogDriver.startGroup(DOMAIN_COUNT, 1, MAX_FAULTY);
    driver.joinFilter = _ -> false;
    Views.listHolders(getGroup()).forEach(this::resignReplica);
    driver.runFor(500);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .getRestoreObjectBuilder()
        .setExpectedHeight(driver.clusterState.getHead(0).getHeight())
        .setStateRoot(LogDriver.CORRECT_ROOT);
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();

    driver.joinFilter = getGroup().getCandidatesList().subList(0, MAX_FAULTY)::contains;
    driver.runUntil(() -> getGroup().getView().getMembersCount() == MAX_FAULTY, 10_000);

    assertOrderingResumesWithOneLearner();
  }

  @Test
  void aRiseOfFToTheNumberOfCopiesWaitsForAFurtherHolder() {
    driver = LogDriver.startGroup(4, 1, 3);
    List<Member> firstHolders = Views.listHolders(getGroup());
    driver.joinFilter = firstHolders::contains;

    addDomains(DOMAIN_COUNT);

    assertThat(driver.clusterState.getRoster().getMaxFaulty()).isEqualTo(firstHolders.size());
    assertThat(tryOrderBatch(0)).isFalse();
    driver.joinFilter = _ -> true;
    driver.runUntil(() -> !getGroup().getLacksHolders(), 3_000);
    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void aRiseOfFByOneDoesNotStopTheShard() {
    driver = LogDriver.startGroup(4, 1, 3);
    driver.joinFilter = _ -> false;

    addDomains(7);

    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void theLossOfAllLearnersDoesNotStopTheShard() {
    driver = LogDriver.startGroup(DOMAIN_COUNT, 1, MAX_FAULTY);
    driver.joinFilter = _ -> false;
    getGroup().getCandidatesList().forEach(this::resignReplica);
    driver.runFor(70_000);

    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(MAX_FAULTY);
    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void operatorsCanWaiveTheWait() {
    startImportedShard();
    assertThat(tryOrderBatch(0)).isFalse();

    acceptLoss(1);

    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void aLowCopyCountWaivesTheWait() {
    driver = LogDriver.startGroupWithLearners(DOMAIN_COUNT, 1, MAX_FAULTY, /* learnerCount= */ 0);

    assertThat(tryOrderBatch(0)).isTrue();
  }

  @Test
  void aCapacityForTheMembersAloneNeedsAWaiver() {
    driver = new LogDriver(createCluster().setObjects(DOMAIN_COUNT, 4).setCapacity(MAX_FAULTY));
    driver.runFor(5_000);
    assertThat(tryOrderBatch(0)).isFalse();

    acceptLoss(DOMAIN_COUNT);

    assertThat(tryOrderBatch(0)).isTrue();
    driver.runFor(10_000);
    assertThat(getGroup().getSettledHeight()).isPositive();
    assertThat(tryOrderBatch(0)).isTrue();
  }

  private static TestCluster.Builder createCluster() {
    return TestCluster.newBuilder().setDomains(DOMAIN_COUNT, 1).setObjects(1, MAX_FAULTY);
  }

  private void startImportedShard() {
    driver =
        new LogDriver(
            createCluster()
                .customizeGenesis(
                    genesis ->
                        genesis.getObjectsBuilder(0).setInitialStateRoot(LogDriver.CORRECT_ROOT)));
    driver.joinFilter = _ -> false;
    driver.runFor(1_000);
  }

  private void assertOrderingResumesWithOneLearner() {
    driver.runFor(5_000);
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(MAX_FAULTY);
    assertThat(tryOrderBatch(0)).isFalse();
    assertThat(driver.machine.createSnapshot().globalState().getLearners(0).getLacksHolders())
        .isTrue();

    driver.joinFilter = getGroup().getCandidates(0)::equals;
    driver.runUntil(() -> !getGroup().getLacksHolders(), 1_000);
    assertThat(Views.countCompleteCopies(getGroup())).isEqualTo(MAX_FAULTY + 1);
    assertThat(tryOrderBatch(0)).isTrue();
  }

  /** All members vote, and endorsers supply the remaining storage votes. */
  private boolean tryOrderBatch(int shard) {
    Batch batch = driver.createBatch(shard, driver.getMembers(shard).getFirst());
    driver.addVotes(batch, driver.getMembers(shard));
    driver.runFor(1_000);
    return driver.entries.stream()
        .anyMatch(entry -> entry.getBatchDigest().equals(MessageDigests.hashBatch(batch)));
  }

  private void activateVersion() {
    for (int domain = 0; domain < DOMAIN_COUNT; domain++) {
      driver
          .getPayload(domain)
          .mergeFrom(Messages.parseTrusted(Payload.parser(), VersionActivation.ANNOUNCEMENT));
    }
    driver.runFor(500);
    assertThat(driver.machine.getProtocolVersion()).isEqualTo(Limits.MAX_PROTOCOL_VERSION);
  }

  private void addDomains(int domainCount) {
    ChangeDriver changes = new ChangeDriver(driver);
    OperatorChange.Builder change = OperatorChange.newBuilder().setAllowStall(true);
    for (int index = driver.clusterState.getRoster().getDomainCount();
        index < domainCount;
        index++) {
      String name = "domain" + index;
      change.addActionsBuilder().setAddDomain(name);
      change.addActions(changes.createHostAddition(name, index, /* capacity= */ 8));
      change.addActionsBuilder().getSetStandbysBuilder().setDomain(name).addHosts("host" + index);
    }
    assertThat(changes.applyChange(change)).isEmpty();
  }

  private void acceptLoss(int shardCount) {
    OperatorChange.Builder change = OperatorChange.newBuilder();
    IntStream.range(0, shardCount).forEach(change::addAllowLossOfObjects);
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
  }

  private void resignReplica(Member replica) {
    driver.getPayload(replica.getDomain()).addResignedReplicaIds(replica.getReplicaId());
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
