package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.FrozenShards;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The change of {@code cordon service recover}, for a shard with one uncertified height. */
class RecoveryChangeTest {
  private final LogDriver driver =
      new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(1, 5));

  @Test
  void aRecoveryOfAnUnchangedGroupIsApplied() {
    assertThat(new ChangeDriver(driver).applyChange(prepareRecovery())).isEmpty();
  }

  @Test
  void oneResignationVoidsNoSignedRecovery() {
    OperatorChange.Builder change = prepareRecovery();
    Member hostile = driver.getMembers(0).getLast();
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    driver.applyCommit();

    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
  }

  /** Fenced members still vote, so clients have further requests ordered. */
  @ParameterizedTest
  @CsvSource({
    "true, 0, 0, ''",
    "false, 0, 1, ''",
    "false, 0, 0, .*with members that are not fenced.*",
    "true, 1, 0, .*with members that are not fenced.*"
  })
  void aLaterViewThatOrdersARequestNeedsFencedMembers(
      boolean fencesLearners, int hostOffset, int maxUnfencedCount, String errorPattern) {
    OperatorChange.Builder change = prepareRecovery();
    AbandonHeights.Builder action = change.getActionsBuilder(0).getAbandonHeightsBuilder();
    action.setMaxUnfencedCount(maxUnfencedCount);
    List<Member> members = driver.getMembers(0);
    for (Member member : members) {
      action
          .addFencedReplicasBuilder()
          .setReplicaId(member.getReplicaId())
          .setHost(member.getHost());
    }
    for (Member learner : driver.clusterState.getGroup(0).getCandidatesList()) {
      if (fencesLearners) {
        action
            .addFencedReplicasBuilder()
            .setReplicaId(learner.getReplicaId())
            .setHost(learner.getHost() + hostOffset);
      }
    }
    Member hostile = members.getLast();
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    driver.runUntil(() -> !members.containsAll(driver.getMembers(0)), 10_000);
    driver.orderBatch(0);

    assertThat(new ChangeDriver(driver).applyChange(change)).matches(errorPattern);
  }

  @Test
  void aNewUnfencedMemberVoidsNoRecoveryOfAFrozenShard() {
    OperatorChange.Builder change = prepareRecovery();
    List<Member> members = driver.getMembers(0);
    Member hostile = members.getLast();
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    driver.runUntil(() -> !members.containsAll(driver.getMembers(0)), 10_000);
    driver.orderBatch(0);
    change.getActionsBuilder(0).getAbandonHeightsBuilder().setExpectedFreezeId(freezeShard());

    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
    assertThat(driver.clusterState.getGlobalState().getFrozenShardsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aRecoveryIsRefusedAfterItsFreezeHasEnded(boolean freezesAgain) {
    OperatorChange.Builder change = prepareRecovery();
    change.getActionsBuilder(0).getAbandonHeightsBuilder().setExpectedFreezeId(freezeShard());
    applyAction(OperatorAction.newBuilder().setUnfreezeObject(0));
    if (freezesAgain) {
      freezeShard();
    }

    assertThat(new ChangeDriver(driver).applyChange(change)).contains("has ended");
  }

  private long freezeShard() {
    applyAction(OperatorAction.newBuilder().setFreezeObject(0));
    return FrozenShards.getFreezeId(driver.clusterState.getGlobalState(), 0);
  }

  private void applyAction(OperatorAction.Builder action) {
    assertThat(new ChangeDriver(driver).applyChange(OperatorChange.newBuilder().addActions(action)))
        .isEmpty();
  }

  private OperatorChange.Builder prepareRecovery() {
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    driver.orderBatch(0);
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change
        .addActionsBuilder()
        .getAbandonHeightsBuilder()
        .setFirstHeight(driver.clusterState.getHead(0).getHeight())
        .setExpectedView(driver.clusterState.getGroup(0).getView().getNumber())
        .setExpectedCertifiedHeight(driver.getLatestCheckpoint(0).getHeight());
    return change;
  }
}
