package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.StepDemand;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disputes over three heights, which nobody proves. */
class DisputesTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(22, 1, 7, 0);
  private final List<Member> members = driver.getMembers(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void liarsThatReportNoStepsLoseToOneCorrectMemberThatDoes(int liarCount) {
    StepDemand demand = openDispute(liarCount);
    addSteps(members.getLast(), demand, LogDriver.CORRECT_ROOT);
    driver.runFor(22_000);

    assertThat(driver.getMembers(0))
        .hasSize(7)
        .containsAll(members.subList(liarCount, 7))
        .doesNotContainAnyElementsOf(members.subList(0, liarCount));
    assertThat(getGroup().getDisputedHeightsList()).isEmpty();
    assertThat(getGroup().getCheckpointsList())
        .noneMatch(checkpoint -> checkpoint.getStateRoot().equals(LogDriver.WRONG_ROOT));
    assertThat(getGroup().getSettledHeight()).isEqualTo(driver.clusterState.getHead(0).getHeight());
  }

  @Test
  void aDissenterWithStepsDoesNotVoidACertifiedRootWithSteps() {
    StepDemand demand = openDispute(1);
    addSteps(members.getFirst(), demand, LogDriver.WRONG_ROOT);
    addSteps(members.getLast(), demand, LogDriver.CORRECT_ROOT);
    driver.runFor(22_000);
    assertThat(driver.records).noneMatch(ManagementRecord::hasCheckpointVoided);
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_EXPIRED);
  }

  @Test
  void nobodyLosesIfNoRootIsCertifiedAndEachHasSteps() {
    StepDemand demand = openDispute(3);
    addSteps(members.getFirst(), demand, LogDriver.WRONG_ROOT);
    addSteps(members.getLast(), demand, LogDriver.CORRECT_ROOT);
    driver.runFor(30_000);
    assertThat(driver.getMembers(0)).isEqualTo(members);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLaterMemberWithAnotherRootLosesOnlyIfItReportsNoSteps(boolean reportsSteps) {
    StepDemand demand = openDispute(3);
    addSteps(members.getFirst(), demand, LogDriver.WRONG_ROOT);
    addSteps(members.getLast(), demand, LogDriver.CORRECT_ROOT);
    driver.runFor(30_000);

    driver
        .getPayload(members.get(1).getDomain())
        .addResignedReplicaIds(members.get(1).getReplicaId());
    driver.runUntil(() -> !members.containsAll(driver.getMembers(0)), 5_000);
    Member successor =
        driver.getMembers(0).stream()
            .filter(member -> !members.contains(member))
            .findFirst()
            .orElseThrow();
    ByteString thirdRoot = ByteString.copyFromUtf8("3".repeat(32));
    addReport(
        successor,
        demand.getStartHeight(),
        LogDriver.CORRECT_ROOT,
        demand.getEndHeight(),
        thirdRoot);
    driver.runFor(6_000);
    assertThat(driver.getMembers(0)).contains(successor);
    assertThat(getGroup().getStepDemand().getEndHeight()).isEqualTo(demand.getEndHeight());
    if (reportsSteps) {
      addSteps(successor, demand, thirdRoot);
    }
    driver.runFor(16_000);

    assertThat(driver.getRemovalCauses().contains(Cause.CAUSE_EXPIRED)).isEqualTo(!reportsSteps);
  }

  @Test
  void stepsCountOnlyIfTheyEndInTheReportedRootAndLeaveTimeForAProof() {
    StepDemand demand = openDispute(3);
    addSteps(members.get(0), demand, LogDriver.CORRECT_ROOT);
    driver.runFor(8_000);
    addSteps(members.get(1), demand, LogDriver.WRONG_ROOT);
    driver.applyCommit();
    assertThat(getGroup().getStepDemand()).isEqualTo(demand);
  }

  private StepDemand openDispute(int liarCount) {
    IntStream.range(0, 3).forEach(_ -> driver.orderBatch(0));
    driver.lyingDomains.addAll(driver.getMemberDomains(0).subList(0, liarCount));
    driver.runUntil(() -> getGroup().hasStepDemand(), 7_000);
    StepDemand demand = getGroup().getStepDemand();
    assertThat(demand.getEndHeight() - demand.getStartHeight()).isEqualTo(3);
    return demand;
  }

  private void addSteps(Member member, StepDemand demand, ByteString root) {
    for (long height = demand.getStartHeight() + 1; height <= demand.getEndHeight(); height++) {
      ByteString startRoot = height - 1 == demand.getStartHeight() ? LogDriver.CORRECT_ROOT : root;
      addReport(member, height - 1, startRoot, height, root);
    }
  }

  private void addReport(
      Member member, long startHeight, ByteString startRoot, long height, ByteString root) {
    driver
        .getPayload(member.getDomain())
        .addCheckpointReportsBuilder()
        .setReplicaId(member.getReplicaId())
        .setStartHeight(startHeight)
        .setStartStateRoot(startRoot)
        .setHeight(height)
        .setOrderHash(MessageDigests.hashOrderEntry(driver.findEntry(0, height)))
        .setStateRoot(root);
  }

  private Group getGroup() {
    return driver.clusterState.getGroup(0);
  }
}
