package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import org.junit.jupiter.api.Test;

/** The change of {@code cordon service recover}, for an object with one uncertified height. */
class RecoveryChangeTest {
  private final LogDriver driver =
      new LogDriver(TestCluster.newBuilder().setDomains(7, 1).setObjects(1, 5));

  @Test
  void aRecoveryOfAnUnchangedGroupIsApplied() {
    assertThat(new ChangeDriver(driver).applyChange(prepareRecovery())).isEmpty();
  }

  @Test
  @ExpectedFailure(
      reason = "A hostile member voids a signed recovery by resigning",
      messagePattern = "no longer at view")
  void oneResignationVoidsNoSignedRecovery() {
    OperatorChange.Builder change = prepareRecovery();
    Member hostile = driver.getMembers(0).getLast();
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    driver.applyCommit();

    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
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
