package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Obligation;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongRoot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChallengedHeaderMustRepeatTheReportOfASettledCheckpoint(boolean lying) {
    if (lying) {
      driver.lyingDomains.add(hostile.getDomain());
    }
    addChallenge(correct, 1, hostile.getReplicaId());
    driver.applyCommit();
    assertThat(driver.getPurgatoryHosts())
        .isEqualTo(lying ? List.of(hostile.getHost()) : List.of());
  }

  @Test
  void aMemberThatDissentedMayRepeatItsDissent() {
    Member dissenter = members.get(1);
    driver.lyingDomains.add(dissenter.getDomain());
    driver.orderBatch(0);
    driver.runFor(25_000);
    addChallenge(correct, 2, dissenter.getReplicaId());
    driver.runFor(5_000);
    assertThat(driver.getRemovalCauses()).isEmpty();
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
  void aLateWrongInlineHeaderKeepsAnEarlierCheckpointListedForItsProof() {
    driver.orderBatch(0);
    driver.runFor(200);
    driver.stallingDomains.add(hostile.getDomain());
    driver.getPayload(correct.getDomain()).addInlineBatches(driver.createBatch(0, correct));
    driver.applyCommit();
    long inlineHeight = driver.clusterState.getHead(0).getHeight();
    for (int step = 0; step < 150; step++) {
      for (Obligation obligation : driver.clusterState.getGroup(0).getObligationsList()) {
        boolean lying = obligation.getHeight() == inlineHeight;
        if (!lying || step >= 35) {
          driver
              .getPayload(hostile.getDomain())
              .addHeaders(
                  driver.signHeader(
                      hostile,
                      obligation.getHeight(),
                      lying ? LogDriver.WRONG_ROOT : LogDriver.CORRECT_ROOT));
        }
      }
      driver.orderBatch(0);
      assertThat(driver.clusterState.getGroup(0).getCheckpoints(0).getHeight())
          .isLessThan(inlineHeight);
    }
    driver.stallingDomains.clear();
    driver.runFor(10_000);
    assertThat(driver.clusterState.getGroup(0).getCheckpoints(0).getHeight())
        .isGreaterThan(inlineHeight);
    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void aNewMemberThatLiesOnlyInInlineHeadersIsSuspected() {
    driver.getPayload(hostile.getDomain()).addResignedReplicaIds(hostile.getReplicaId());
    driver.runFor(5_000);
    driver.orderBatch(0);
    driver.runFor(200);
    driver.getPayload(correct.getDomain()).addResignedReplicaIds(correct.getReplicaId());
    driver.runFor(300);
    Member joiner = driver.getMembers(0).getLast();
    driver.lyingDomains.add(joiner.getDomain());
    driver.getPayload(joiner.getDomain()).addInlineBatches(driver.createBatch(0, joiner));
    driver.runFor(500);
    assertThat(driver.entries.getLast().getCheckpoint()).isFalse();
    driver.lyingDomains.clear();
    driver.runFor(21_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(joiner.getHost());
  }

  @Test
  void aDomainCannotRepeatAnUnprovableDissentFromItsOtherHosts() {
    LogDriver large = LogDriver.startGroup(13, 4, 7);
    Member liar = large.getMembers(0).getFirst();
    large.getPayload(liar.getDomain()).addResignedReplicaIds(liar.getReplicaId());
    large.lyingDomains.add(liar.getDomain());
    large.runUntil(() -> !large.getPurgatoryHosts().isEmpty(), 25_000);
    large.runFor(5_000);
    assertThat(large.getMemberDomains(0)).hasSize(7).doesNotContain(liar.getDomain());
  }

  @Test
  void oneOfSixHostileDomainsHasAtMostTwoUnansweredBatchClaims() {
    driver.stallingDomains.add(hostile.getDomain());
    for (int i = 0; i < 20; i++) {
      Batch batch = driver.createBatch(0, correct);
      driver.addVotes(batch, members.subList(0, 5));
    }
    driver.applyCommit();
    for (int step = 0; step < 30; step++) {
      for (long height = 2; height < 22; height++) {
        addChallenge(hostile, height, 0, /* commit= */ height == 21);
      }
    }
    assertThat(driver.clusterState.getGroup(0).getObligationsList())
        .filteredOn(obligation -> obligation.getKind() == ObligationKind.OBLIGATION_KIND_BATCH)
        .hasSize(2);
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

  @Test
  void aHostThatNeverVotesLosesItsSeatWhenTheGracePeriodEnds() {
    driver.commitIntervalMs = 3_000;
    driver.applyCommit();
    driver.commitIntervalMs = 100;
    driver.stallingDomains.add(hostile.getDomain());
    driver.addVotes(driver.createBatch(0, correct), members.subList(0, 6));
    assertThat(driver.runUntil(() -> !driver.getMembers(0).contains(hostile), 30_000))
        .isBetween(19_000L, 21_000L);
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_DISPLACED);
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

  private void addChallenge(Member challenger, long height, long accusedId) {
    addChallenge(challenger, height, accusedId, /* commit= */ true);
  }

  private void addChallenge(Member challenger, long height, long accusedId, boolean commit) {
    driver
        .getPayload(challenger.getDomain())
        .addChallengesBuilder()
        .setChallengerReplicaId(challenger.getReplicaId())
        .setHeight(height)
        .setAccusedReplicaId(accusedId);
    if (commit) {
      driver.applyCommit();
    }
  }
}
