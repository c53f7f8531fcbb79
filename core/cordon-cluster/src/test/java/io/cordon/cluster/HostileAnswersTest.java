package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.WrongRoot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Members that choose the content and the time of their answers so as to escape every sanction. */
class HostileAnswersTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(22, 1, 7, 0);
  private final List<Member> members = driver.getMembers(0);
  private final Member correct = members.getFirst();
  private final Member hostile = members.getLast();
  private final List<Integer> outsiders =
      IntStream.range(0, 22)
          .boxed()
          .filter(domain -> !driver.getMemberDomains(0).contains(domain))
          .toList();

  @Test
  void aRefutationInTheCommitThatDiscardsItsStartVoidsTheCheckpoint() {
    Checkpoint start = driver.getLatestCheckpoint(0);
    WrongRoot proof = certifyUndisputedWrongRoot();
    orderCheckpoints(2);
    driver.orderBatch(0);
    addRefutations(outsiders, proof);
    assertThat(driver.getLatestCheckpoint(0)).isEqualTo(start);
  }

  @Test
  void aLowerThresholdDoesNotVoidTheOldestRetainedCheckpoint() {
    WrongRoot proof = certifyUndisputedWrongRoot();
    addRefutations(outsiders.subList(0, 7), proof);
    orderCheckpoints(3);
    driver.addCorroborations(outsiders, outsiders.getLast());
    driver.applyCommit();
    assertThat(driver.clusterState.getRoster().getMaxFaulty()).isEqualTo(6);
    List<Checkpoint> listed = driver.clusterState.getGroup(0).getCheckpointsList();
    addRefutations(outsiders.subList(0, 1), createProof(listed.getFirst(), listed.getLast()));
    assertThat(driver.records).noneMatch(ManagementRecord::hasCheckpointVoided);
  }

  @Test
  void aReportCountsOnlyFromItsDomainInTheRealOrderAndFromThePreviousRoot() {
    driver.stallingDomains.add(hostile.getDomain());
    orderCheckpoints(2);
    CheckpointReport.Builder report = driver.createReport(hostile, 2, LogDriver.WRONG_ROOT);
    CheckpointReport.Builder next = driver.createReport(hostile, 3, LogDriver.WRONG_ROOT);
    assertThat(submitReport(correct, report)).isOne();
    assertThat(submitReport(hostile, report.clone().setOrderHash(LogDriver.WRONG_ROOT))).isOne();
    assertThat(submitReport(hostile, report.clone().setStartStateRoot(LogDriver.WRONG_ROOT)))
        .isOne();
    assertThat(submitReport(hostile, report.clone().setStartHeight(0).clearStartStateRoot()))
        .isOne();
    assertThat(submitReport(hostile, next.clone().setStartStateRoot(LogDriver.CORRECT_ROOT)))
        .isOne();
    assertThat(submitReport(hostile, report)).isEqualTo(2);
    assertThat(submitReport(hostile, next.clone().setStartStateRoot(LogDriver.CORRECT_ROOT)))
        .isEqualTo(2);
    assertThat(submitReport(hostile, next)).isEqualTo(3);
  }

  @Test
  void aDissenterThatResignsStaysDisputedAndKeepsTheStartOfItsProofListed() {
    Checkpoint start = driver.getLatestCheckpoint(0);
    driver.lyingDomains.add(hostile.getDomain());
    orderCheckpoints(1);
    driver.lyingDomains.clear();
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    orderCheckpoints(10);
    assertThat(driver.getMembers(0)).hasSize(7).doesNotContain(hostile);
    assertThat(driver.clusterState.getGroup(0).getDisputedHeightsList()).containsExactly(2L);
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList()).contains(start);
    assertThat(driver.machine.isCurrentRecord(hostile.getReplicaId(), 2)).isTrue();
  }

  @Test
  void settlingWaitsForAMemberUntilAMajorityComplains() {
    Checkpoint start = driver.getLatestCheckpoint(0);
    driver.stallingDomains.addAll(outsiders);
    driver.stallingDomains.add(hostile.getDomain());
    orderCheckpoints(4);
    // Until then the checkpoints are unconfirmed, whatever the complaints.
    driver.runFor(20_000);
    driver.addComplaints(hostile, 11);
    driver.runFor(200);
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList()).contains(start);
    driver.addComplaints(hostile, 13);
    driver.runFor(200);
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList()).doesNotContain(start);

    driver.stallingDomains.remove(hostile.getDomain());
    orderCheckpoints(1);
    assertThat(driver.clusterState.getGroup(0).getReportedHeightsList())
        .hasSize(7)
        .containsOnly(6L);
  }

  /** Returns the hostile member's reported height after a block of the domain of {@code sender}. */
  private long submitReport(Member sender, CheckpointReport.Builder report) {
    driver.getPayload(sender.getDomain()).addCheckpointReports(report);
    driver.applyCommit();
    return Views.getReportedHeight(driver.clusterState.getGroup(0), hostile.getReplicaId());
  }

  @Test
  void aMemberThatNeverReportsCannotPinCheckpointsWithoutBound() {
    driver.checksRestore = false;
    driver.stallingDomains.add(hostile.getDomain());
    driver.commitIntervalMs = 500;
    for (int step = 0; step < 1_400; step++) {
      driver.orderBatch(0);
    }
    assertThat(driver.clusterState.getGroup(0).getCheckpointsCount()).isBetween(200, 260);
  }

  private WrongRoot certifyUndisputedWrongRoot() {
    Checkpoint start = driver.getLatestCheckpoint(0);
    driver.lyingDomains.addAll(driver.getMemberDomains(0));
    orderCheckpoints(1);
    return createProof(start, driver.getLatestCheckpoint(0));
  }

  private static WrongRoot createProof(Checkpoint start, Checkpoint wrong) {
    return WrongRoot.newBuilder()
        .setHeight(wrong.getHeight())
        .setOrderHash(wrong.getOrderHash())
        .setStateRoot(wrong.getStateRoot())
        .setStartHeight(start.getHeight())
        .setStartStateRoot(start.getStateRoot())
        .build();
  }

  private void orderCheckpoints(int checkpointCount) {
    for (int i = 0; i < checkpointCount; i++) {
      driver.orderBatch(0);
      driver.runFor(1_000);
    }
  }

  private void addRefutations(List<Integer> domains, WrongRoot proof) {
    domains.forEach(
        domain -> driver.getPayload(domain).addCorroborationsBuilder().setWrongRoot(proof));
    driver.applyCommit();
  }
}
