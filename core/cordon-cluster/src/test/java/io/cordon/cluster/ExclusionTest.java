package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.WrongRoot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExclusionTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(22, 1, 7, 0);
  private final List<Member> members = driver.getMembers(0);
  private final List<Integer> outsiders =
      IntStream.range(0, 22)
          .boxed()
          .filter(domain -> !driver.getMemberDomains(0).contains(domain))
          .toList();

  @Test
  void excludesAtExactlyFPlusOneDomainsInOneCommitAndOnlyOnce() {
    Member accused = members.getFirst();
    for (int repeat = 0; repeat < 2; repeat++) {
      driver.addCorroborations(outsiders.subList(0, 7), accused.getHost());
      driver.applyCommit();
    }
    assertThat(driver.clusterState.getRoster().getEpoch()).isZero();
    driver.addCorroborations(outsiders, accused.getHost());
    driver.applyCommit();
    assertThat(driver.effects.checkpoint()).isTrue();
    assertThat(
            driver
                .effects
                .nextMembership()
                .getDomains(accused.getDomain())
                .getExclusion()
                .getCorroboratorsList())
        .hasSize(8);
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_EXCLUDED);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(1);
    driver.addCorroborations(outsiders, accused.getHost());
    driver.runFor(1_000);
    assertThat(driver.clusterState.getRoster().getEpoch()).isEqualTo(1);
  }

  @Test
  void exclusionsStopWithAnAlarmAtFOfTheConfiguredDomains() {
    members.forEach(member -> driver.addCorroborations(outsiders, member.getHost()));
    driver.applyCommit();
    assertThat(driver.clusterState.getGlobalState().getExclusionAlarm()).isFalse();
    driver.addCorroborations(outsiders, outsiders.getFirst());
    driver.runFor(1_000);
    assertThat(driver.clusterState.getRoster().getActiveDomains()).isEqualTo(outsiders);
    assertThat(driver.clusterState.getGlobalState().getExclusionAlarm()).isTrue();
  }

  @Test
  void aRefutedCheckpointIsVoidedWithItsDescendantsAndTheMembersBuiltFromThem() {
    Checkpoint start = driver.getLatestCheckpoint(0);
    // A candidate can join from the wrong checkpoint only if no correct member reports for 20 s.
    driver.stallingDomains.addAll(driver.getMemberDomains(0).subList(5, 7));
    Checkpoint wrong = certifyWrongCheckpoint();
    driver.runFor(20_000);
    driver
        .getPayload(members.get(5).getDomain())
        .addResignedReplicaIds(members.get(5).getReplicaId());
    driver.applyCommit();
    driver.stallingDomains.remove(members.get(5).getDomain());
    driver.runUntil(() -> driver.getMembers(0).size() == 7, 3_000);
    driver.stallingDomains.clear();
    for (int i = 0; i < 100; i++) {
      driver.orderBatch(0);
    }
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList()).contains(start, wrong);
    WrongRoot proof =
        WrongRoot.newBuilder()
            .setHeight(wrong.getHeight())
            .setOrderHash(wrong.getOrderHash())
            .setStateRoot(wrong.getStateRoot())
            .setStartHeight(start.getHeight())
            .setStartStateRoot(start.getStateRoot())
            .build();
    addRefutations(outsiders, proof.toBuilder().setStartStateRoot(LogDriver.WRONG_ROOT).build());
    addRefutations(outsiders, proof.toBuilder().setOrderHash(LogDriver.WRONG_ROOT).build());
    addRefutations(outsiders.subList(0, 7), proof);
    assertThat(driver.records).noneMatch(ManagementRecord::hasCheckpointVoided);
    addRefutations(outsiders.subList(7, 8), proof);
    assertThat(driver.getLatestCheckpoint(0)).isEqualTo(start);
    assertThat(driver.getMembers(0)).containsExactly(members.getLast());
    assertThat(driver.getRemovalCauses().subList(1, 7)).containsOnly(Cause.CAUSE_CHECKPOINT_VOIDED);
  }

  @Test
  void aDissenterThatIsExcludedWithinTheTimeoutCostsNoVerification() {
    Member liar = members.getLast();
    driver.lyingDomains.add(liar.getDomain());
    long countBefore = driver.cluster.getIdentity().getSanctionVerificationCount();
    driver.checksRestore = false;
    driver.orderBatch(0);
    driver.runFor(3_800);
    driver.addCorroborations(outsiders, liar.getHost());
    driver.runFor(2_000);
    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(liar.getDomain());
    assertThat(driver.cluster.getIdentity().getSanctionVerificationCount() - countBefore).isZero();
  }

  @Test
  void duringADisputeACandidateJoinsFromTheLastUndisputedCheckpointAndOutlastsTheVoiding() {
    Checkpoint wrong = certifyWrongCheckpoint();
    driver
        .getPayload(members.get(5).getDomain())
        .addResignedReplicaIds(members.get(5).getReplicaId());
    driver.runFor(1_000);
    assertThat(driver.clusterState.getGroup(0).getDisputedHeightsList())
        .contains(wrong.getHeight());
    assertThat(driver.getMembers(0)).hasSize(7).doesNotContain(members.get(5));
    Member successor = driver.getMembers(0).getLast();

    members.subList(0, 4).forEach(member -> driver.addCorroborations(outsiders, member.getHost()));
    driver.runFor(1_000);
    assertThat(driver.records).noneMatch(ManagementRecord::hasCheckpointVoided);
    driver.addCorroborations(outsiders, members.get(4).getHost());
    driver.runFor(1_000);
    assertThat(driver.records).anyMatch(ManagementRecord::hasCheckpointVoided);
    assertThat(driver.getMembers(0)).hasSize(7).contains(successor);
  }

  @Test
  void aCapturedGroupIsRebuiltFromItsCorrectMembersOnceTheLiarsAreExcluded() {
    certifyWrongCheckpoint();
    members.subList(0, 5).forEach(member -> driver.addCorroborations(outsiders, member.getHost()));
    driver.runFor(5_000);
    assertThat(driver.records).anyMatch(ManagementRecord::hasCheckpointVoided);
    assertThat(driver.getMembers(0)).hasSize(7).containsAll(members.subList(5, 7));
    assertThat(driver.clusterState.getGroup(0).getCheckpointsList())
        .allMatch(checkpoint -> !checkpoint.getStateRoot().equals(LogDriver.WRONG_ROOT));
    assertThat(driver.getLatestCheckpoint(0).getHeight())
        .isEqualTo(driver.clusterState.getHead(0).getHeight());
  }

  @Test
  void anUnprovenDissentVoidsNothingAndLapsesAfterTwentySeconds() {
    Member liar = members.getFirst();
    driver.lyingDomains.add(liar.getDomain());
    driver.orderBatch(0);
    driver.runFor(19_900);
    driver.lyingDomains.clear();
    assertThat(driver.clusterState.getGroup(0).getDisputedHeightsList()).containsExactly(2L);
    assertThat(driver.machine.isCurrentRecord(liar.getReplicaId(), 2)).isTrue();
    assertThat(driver.records).hasSize(driver.machine.getInitialRecords().size());

    driver.runFor(300);
    assertThat(driver.clusterState.getGroup(0).getDisputedHeightsList()).isEmpty();
    driver.runFor(5_000);
    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(liar.getDomain());
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.records).noneMatch(ManagementRecord::hasCheckpointVoided);
  }

  @Test
  void reportsOfExcludedDomainsDoNotCountTowardAQuorum() {
    driver.lyingDomains.addAll(driver.getMemberDomains(0).subList(0, 5));
    driver.stallingDomains.addAll(outsiders);
    driver.stallingDomains.add(members.get(4).getDomain());
    driver.orderBatch(0);
    driver.addCorroborations(outsiders, members.getFirst().getHost());
    driver.runFor(300);
    driver.stallingDomains.remove(members.get(4).getDomain());
    driver.runFor(300);
    assertThat(driver.clusterState.getGroup(0).getReportedHeightsList()).containsOnly(2L);
    assertThat(driver.getLatestCheckpoint(0).getHeight()).isOne();
  }

  private Checkpoint certifyWrongCheckpoint() {
    driver.lyingDomains.addAll(driver.getMemberDomains(0).subList(0, 5));
    driver.orderBatch(0);
    driver.runFor(300);
    assertThat(driver.getLatestCheckpoint(0).getStateRoot()).isEqualTo(LogDriver.WRONG_ROOT);
    return driver.getLatestCheckpoint(0);
  }

  private void addRefutations(List<Integer> domains, WrongRoot proof) {
    domains.forEach(
        domain -> driver.getPayload(domain).addCorroborationsBuilder().setWrongRoot(proof));
    driver.applyCommit();
  }
}
