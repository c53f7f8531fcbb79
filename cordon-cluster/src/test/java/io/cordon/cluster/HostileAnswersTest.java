package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongRoot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Members that choose the content and the time of their answers so as to escape every sanction. */
class HostileAnswersTest {
  private final LogDriver driver = LogDriver.startGroup(22, 1, 7);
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
  void aCheckpointHeaderThatNamesAnotherHostIsNoAnswer() {
    driver.stallingDomains.add(hostile.getDomain());
    driver.orderBatch(0);
    SignedHeader.Builder header = driver.signHeader(hostile, 2, LogDriver.CORRECT_ROOT).toBuilder();
    header.getSignatureBuilder().setHost(correct.getHost());
    driver.getPayload(hostile.getDomain()).addHeaders(header);
    driver.runFor(5_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(hostile.getHost());
  }

  @Test
  void aHeightThatNobodyReportsCannotPinCheckpointsWithoutBound() {
    driver.checksRestore = false;
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    driver.commitIntervalMs = 500;
    for (int step = 0; step < 1_400; step++) {
      long height = driver.clusterState.getHead(0).getHeight();
      for (Member member : height > 2 ? members : List.<Member>of()) {
        driver
            .getPayload(member.getDomain())
            .addHeaders(driver.signHeader(member, height, LogDriver.CORRECT_ROOT));
      }
      driver.orderBatch(0);
    }
    assertThat(driver.clusterState.getGroup(0).getCheckpointsCount()).isBetween(400, 520);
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
