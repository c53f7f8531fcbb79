package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObligationsTest {
  private final LogDriver driver =
      LogDriver.startGroup(13, 1, 7, LogDriver.createPacedParameters(400));
  private final List<Member> members = driver.getMembers(0);
  private final Member first = members.getFirst();
  private final Member last = members.getLast();

  @ParameterizedTest
  @ValueSource(longs = {3_800, 4_100})
  void aMemberIsConvictedOnlyIfItsHeaderMissesTheDeadline(long delayMs) {
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    driver.runFor(delayMs);
    driver.stallingDomains.clear();
    driver.runFor(1_000);
    assertThat(driver.getPurgatoryHosts())
        .isEqualTo(delayMs < 4_000 ? List.of() : List.of(last.getHost()));
  }

  @ParameterizedTest
  @ValueSource(longs = {800, 2_400})
  void aGapOfASecondInADomainsBlocksDefersItsDeadlines(long gapMs) {
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    interruptDomain(last.getDomain(), gapMs);
    driver.runFor(5_500 - gapMs);
    assertThat(driver.getPurgatoryHosts())
        .isEqualTo(gapMs < 1_000 ? List.of(last.getHost()) : List.of());
  }

  @Test
  void repeatedGapsDeferADeadlineByOneTimeoutAtMost() {
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    for (int i = 0; i < 4; i++) {
      assertThat(driver.getPurgatoryHosts()).isEmpty();
      interruptDomain(last.getDomain(), 1_500);
      driver.runFor(600);
    }
    assertThat(driver.getPurgatoryHosts()).containsExactly(last.getHost());
  }

  @Test
  void repeatedGapsDeferAnOwedBatchByOneTimeoutAtMost() {
    driver.addVotes(driver.createBatch(0, first), members.subList(0, 5));
    driver.stallingDomains.add(last.getDomain());
    driver.applyCommit();
    addChallenge(last, 2, 0);
    for (int i = 0; i < 5; i++) {
      interruptDomain(first.getDomain(), 1_500);
      driver.runFor(600);
    }
    assertThat(driver.getPurgatoryHosts()).contains(first.getHost());
  }

  private void interruptDomain(int domain, long durationMs) {
    driver.silentDomains.add(domain);
    driver.runFor(durationMs);
    driver.silentDomains.remove(domain);
  }

  @Test
  void anInlineBatchExposesMembersThatIgnoreAProposer() {
    List<Member> hostile = members.subList(4, 7);
    hostile.forEach(member -> driver.stallingDomains.add(member.getDomain()));
    Batch batch = driver.createBatch(0, first);
    driver.getPayload(first.getDomain()).addInlineBatches(batch).addInlineBatches(batch);
    driver.applyCommit();
    assertThat(driver.entries).hasSize(2);
    driver.runFor(4_500);
    assertThat(driver.getRemovalCauses())
        .containsExactly(Cause.CAUSE_DISPLACED, Cause.CAUSE_DISPLACED, Cause.CAUSE_DISPLACED);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.getMemberDomains(0))
        .doesNotContainAnyElementsOf(hostile.stream().map(Member::getDomain).toList());
    assertThat(driver.getMembers(0)).hasSize(7);
  }

  @Test
  void aQuotaFullOfRepeatsDefersNoDeadline() {
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    SignedHeader oldHeader = driver.signHeader(last, 1, LogDriver.CORRECT_ROOT);
    for (int i = 0; i < 41; i++) {
      driver.getPayload(last.getDomain()).addAllHeaders(Collections.nCopies(500, oldHeader));
      driver.applyCommit();
    }
    assertThat(driver.getPurgatoryHosts()).containsExactly(last.getHost());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void extensionsDeferAVotersDeadlineOnlyIfTheyHoldClaimedBatches(boolean claimed) {
    Batch.Builder largeBatch = driver.createBatch(0, first).toBuilder();
    largeBatch.getRequestsBuilder(0).setSignature(ByteString.copyFrom(new byte[40 << 10]));
    Batch withheld = driver.createBatch(0, first);
    driver.addVotes(withheld, members.subList(0, 5));
    driver.addVotes(largeBatch.build(), members.subList(0, 5));
    // The missing header of the last member keeps the batches open to challenges.
    driver.stallingDomains.add(last.getDomain());
    driver.applyCommit();
    addChallenge(last, 2, 0);
    addChallenge(members.get(5), 3, 0);
    largeBatch.setExpiryMs(largeBatch.getExpiryMs() + (claimed ? 0 : 1));

    for (long endMs = driver.logTimeMs + 8_000; driver.logTimeMs < endMs; driver.applyCommit()) {
      driver
          .getPayload(first.getDomain())
          .addOwedBatchesBuilder()
          .setHeight(3)
          .setBatch(largeBatch);
    }

    assertThat(driver.getPurgatoryHosts()).contains(members.get(1).getHost());
    assertThat(driver.getPurgatoryHosts().contains(first.getHost())).isEqualTo(!claimed);
  }

  @Test
  void aFloodOfChallengesAndInlineBatchesIsThrottledAndHarmsNobody() {
    for (int i = 0; i < 100; i++) {
      for (Member hostile : members.subList(3, 7)) {
        Payload.Builder payload = driver.getPayload(hostile.getDomain());
        for (int j = 0; j < 50; j++) {
          payload.addInlineBatches(driver.createBatch(0, hostile));
          payload
              .addChallengesBuilder()
              .setChallengerReplicaId(hostile.getReplicaId())
              .setAccusedReplicaId(first.getReplicaId())
              .setHeight(driver.clusterState.getHead(0).getHeight() - j);
        }
      }
      driver.applyCommit();
    }

    assertThat((long) driver.entries.size())
        .isBetween(100L, 4L * (128 + 10 * Budgets.MAX_HEADERS_PER_SECOND));
    driver.runFor(10_000);
    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void aChallengedHeaderWithABadSignatureConvicts() {
    driver.stallingDomains.add(last.getDomain());
    addChallenge(first, 1, last.getReplicaId());
    SignedHeader.Builder header = driver.signHeader(last, 1, LogDriver.CORRECT_ROOT).toBuilder();
    header.getHeaderBuilder().setStateRoot(LogDriver.WRONG_ROOT);
    driver.getPayload(last.getDomain()).addHeaders(header);
    driver.applyCommit();
    assertThat(driver.getPurgatoryHosts()).containsExactly(last.getHost());
  }

  @Test
  void routineCheckpointHeadersCostNoVerification() {
    assertThat(driver.getLatestCheckpoint(0).getStateRoot()).isEqualTo(LogDriver.CORRECT_ROOT);
    assertThat(driver.cluster.getIdentity().getVerificationCount()).isZero();
  }

  @Test
  void aMemberOwesNothingForHeightsBeforeItsJoinOrAfterTheHead() {
    driver.orderBatch(0);
    driver.getPayload(last.getDomain()).addResignedReplicaIds(last.getReplicaId());
    driver.runFor(200);
    Member joiner = driver.getMembers(0).getLast();
    assertThat(joiner.getJoinHeight()).isEqualTo(2);
    addChallenge(first, 2, joiner.getReplicaId());
    addChallenge(first, 3, joiner.getReplicaId());
    assertThat(driver.clusterState.getGroup(0).getObligationsList()).isEmpty();
  }

  @Test
  void aLackedBatchIsOwedByItsVotersUntilOnePublishesIt() {
    Batch batch = orderBatchThatLastLacks();
    assertThat(findBatchDebtors())
        .isEqualTo(members.subList(0, 5).stream().map(Member::getReplicaId).toList());
    driver
        .getPayload(first.getDomain())
        .addOwedBatchesBuilder()
        .setHeight(2)
        .setBatch(driver.createBatch(0, first));
    driver.runFor(3_000);
    assertThat(findBatchDebtors()).hasSize(5);
    driver.getPayload(first.getDomain()).addOwedBatchesBuilder().setHeight(2).setBatch(batch);
    driver.applyCommit();
    assertThat(driver.effects.update().getGroups(0).getBatchesList()).containsExactly(batch);
    assertThat(findBatchDebtors()).isEmpty();
    driver.runFor(3_000);
    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void votersThatWithholdABatchAreConvictedAndTheirVictimIsNot() {
    orderBatchThatLastLacks();
    driver.runFor(15_000);
    assertThat(driver.getPurgatoryHosts())
        .containsExactlyInAnyOrderElementsOf(
            members.subList(0, 5).stream().map(Member::getHost).toList());
  }

  @Test
  void nobodyIsConvictedWhileNoMemberCanAnswer() {
    driver.stallingDomains.addAll(driver.getMemberDomains(0));
    driver.orderBatch(0);
    driver.runFor(20_000);
    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void anEpochChangeRestartsDeadlines() throws InvalidMessageException {
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    driver.runFor(3_500);
    driver.addCorroborations(driver.getMemberDomains(0), driver.getRanking(0).getLast());
    assertThat(driver.runUntil(() -> !driver.getPurgatoryHosts().isEmpty(), 5_000))
        .isGreaterThan(4_000);
  }

  private Batch orderBatchThatLastLacks() {
    driver.stallingDomains.add(last.getDomain());
    Batch batch = driver.createBatch(0, first);
    driver.addVotes(batch, members.subList(0, 5));
    driver.applyCommit();
    addChallenge(last, 2, 0);
    return batch;
  }

  private List<Long> findBatchDebtors() {
    return driver.clusterState.getGroup(0).getObligationsList().stream()
        .filter(obligation -> obligation.getKind() == ObligationKind.OBLIGATION_KIND_BATCH)
        .flatMap(obligation -> obligation.getReplicaIdsList().stream())
        .toList();
  }

  private void addChallenge(Member challenger, long height, long accusedId) {
    driver
        .getPayload(challenger.getDomain())
        .addChallengesBuilder()
        .setChallengerReplicaId(challenger.getReplicaId())
        .setHeight(height)
        .setAccusedReplicaId(accusedId);
    driver.applyCommit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inlineHeadersAreVerifiedOnlyAfterAChallengeInTheGroup(boolean challenged) {
    driver.checksRestore = false;
    if (challenged) {
      addChallenge(first, 1, last.getReplicaId());
      driver.applyCommit();
    }
    long countBefore = driver.cluster.getIdentity().getSanctionVerificationCount();

    driver.getPayload(first.getDomain()).addInlineBatches(driver.createBatch(0, first));
    driver.runFor(500);

    assertThat(driver.clusterState.getGroup(0).getObligationsList()).isEmpty();
    assertThat(driver.cluster.getIdentity().getSanctionVerificationCount() - countBefore)
        .isEqualTo(challenged ? members.size() : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheExclusionOfAMemberEndsTheVerificationOfInlineHeaders(boolean excluded) {
    driver.checksRestore = false;
    addChallenge(first, 1, last.getReplicaId());
    driver.runFor(500);
    if (excluded) {
      driver.addCorroborations(driver.getMemberDomains(0).subList(0, 5), last.getHost());
    } else {
      driver.getPayload(last.getDomain()).addResignedReplicaIds(last.getReplicaId());
    }
    driver.runFor(2_000);
    assertThat(driver.getMembers(0)).doesNotContain(last);
    long countBefore = driver.cluster.getIdentity().getSanctionVerificationCount();

    driver.getPayload(first.getDomain()).addInlineBatches(driver.createBatch(0, first));
    driver.runFor(500);

    assertThat(driver.clusterState.getGroup(0).getObligationsList()).isEmpty();
    assertThat(driver.cluster.getIdentity().getSanctionVerificationCount() - countBefore)
        .isEqualTo(excluded ? 0 : driver.getMembers(0).size());
  }
}
