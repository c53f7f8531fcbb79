package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MissingBatch;
import io.cordon.protocol.proto.OperatorChange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostileMembersTest {
  private final LogDriver driver = LogDriver.startGroupWithLearners(16, 1, 7, 0);
  private final List<Member> members = driver.getMembers(0);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBatchOfExcludedVotersIsAbandonedOnlyIfEveryOtherMemberLacksIt(int claimCount) {
    List<Member> hostile = members.subList(0, 5);
    List<Integer> hostileDomains = hostile.stream().map(Member::getDomain).toList();
    List<Integer> correctDomains =
        IntStream.range(0, 16).boxed().filter(domain -> !hostileDomains.contains(domain)).toList();
    driver.stallingDomains.addAll(hostileDomains);
    driver.stallingDomains.addAll(correctDomains);
    driver.addVotes(driver.createBatch(0, hostile.getFirst()), hostile);
    driver.applyCommit();
    long height = driver.entries.getLast().getHeight();
    hostile.forEach(member -> driver.addCorroborations(correctDomains, member.getHost()));
    driver.runFor(1_300);
    for (Member member : members.subList(5, 5 + claimCount)) {
      driver
          .getPayload(member.getDomain())
          .addMissingBatchesBuilder()
          .setReplicaId(member.getReplicaId())
          .setHeight(height);
    }
    runQueryCommits(driver);
    assertThat(driver.entries.getLast().getAbandonedHeight())
        .isEqualTo(claimCount == 2 ? height : 0);
    assertThat(driver.getMembers(0)).hasSize(claimCount == 2 ? 0 : 2);
  }

  @Test
  void aClaimFromAnotherHostOfItsDomainDoesNotSpeakForAFormerSigner() {
    LogDriver log = LogDriver.startGroup(16, 2, 7);
    List<Member> initial = log.getMembers(0);
    Member signer = initial.get(5);
    long height = orderUncertifiedBatch(log, initial.subList(0, 5));
    log.getPayload(signer.getDomain())
        .addDrainRequestsBuilder()
        .setHost(signer.getHost())
        .setDraining(true);
    log.getPayload(signer.getDomain()).addResignedReplicaIds(signer.getReplicaId());
    excludeMembers(log, initial.subList(0, 5));
    log.runUntil(
        () ->
            log.clusterState.getGroup(0).getCandidatesList().stream()
                .anyMatch(
                    candidate ->
                        candidate.getDomain() == signer.getDomain()
                            && candidate.getHost() != signer.getHost()),
        30_000);
    claimLostBatch(log, height);
    assertThat(log.entries).allMatch(entry -> entry.getAbandonedHeight() == 0);
  }

  @Test
  void anExcludedDomainThatJoinedLaterDoesNotCountTowardACapture() {
    LogDriver log = LogDriver.startGroup(16, 1, 7);
    List<Member> initial = log.getMembers(0);
    Member correctVoter = initial.get(4);
    long height = orderUncertifiedBatch(log, initial.subList(0, 5));
    log.getPayload(correctVoter.getDomain()).addResignedReplicaIds(correctVoter.getReplicaId());
    log.applyCommit();
    log.stallingDomains.retainAll(initial.stream().map(Member::getDomain).toList());
    log.runUntil(() -> log.getMembers(0).size() == 7, 10_000);
    List<Member> hostile = new ArrayList<>(initial.subList(0, 4));
    log.getMembers(0).stream().filter(member -> !initial.contains(member)).forEach(hostile::add);
    IntStream.range(0, 16).forEach(log.stallingDomains::add);
    excludeMembers(log, hostile);
    log.runUntil(
        () ->
            log.clusterState.getGroup(0).getCandidatesList().stream()
                .anyMatch(candidate -> candidate.getHost() == correctVoter.getHost()),
        30_000);
    claimLostBatch(log, height);
    assertThat(log.entries).allMatch(entry -> entry.getAbandonedHeight() == 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500})
  void aClaimDoesNotCountAfterItsExpiry(long lifetimeMs) {
    long height = orderUncertifiedBatch(driver, members.subList(0, 5));
    excludeMembers(driver, members.subList(0, 5));
    for (Member member : members.subList(5, 7)) {
      driver
          .getPayload(member.getDomain())
          .addMissingBatchesBuilder()
          .setReplicaId(member.getReplicaId())
          .setHeight(height)
          .setExpiryMs(driver.clusterState.getActiveTimeMs() + lifetimeMs);
      driver.runFor(lifetimeMs);
    }
    runQueryCommits(driver);
    assertThat(driver.entries).allMatch(entry -> entry.getAbandonedHeight() == 0);
  }

  @Test
  void shrinkingAGroupDoesNotMakeItsEarlierViewCaptured() {
    long height = orderUncertifiedBatch(driver, members.subList(2, 7));
    OperatorChange.Builder change = OperatorChange.newBuilder();
    change.addActionsBuilder().getSetReplicaCountBuilder().setReplicaCount(5);
    assertThat(new ChangeDriver(driver).applyChange(change)).isEmpty();
    driver.runUntil(() -> driver.getMembers(0).size() == 5, 5_000);
    int correctVoterHost = members.get(5).getHost();
    excludeMembers(driver, Stream.of(2, 3, 4, 6).map(members::get).toList());
    driver.runUntil(
        () -> Views.isPlacedOn(driver.clusterState.getGroup(0), correctVoterHost), 30_000);
    claimLostBatch(driver, height);
    assertThat(driver.entries).allMatch(entry -> entry.getAbandonedHeight() == 0);
  }

  @Test
  void aBatchIsNotAbandonedUntilEveryHostSaysThatItHasNotEndorsedIt() {
    long height = orderUncertifiedBatch(driver, members.subList(0, 5));
    int endorserHost =
        IntStream.range(0, 16)
            .filter(host -> Views.findByHost(members, host) == null)
            .max()
            .orElseThrow();
    driver.holdingEndorserHosts.add(endorserHost);
    excludeMembers(driver, members.subList(0, 5));

    claimLostBatch(driver, height);
    MissingBatch answer =
        Endorsements.createQueryAnswer(driver.clusterState.getGroup(0), endorserHost);
    driver.getPayload(members.getLast().getDomain()).addMissingBatches(answer);
    driver
        .getPayload(endorserHost)
        .addMissingBatches(answer.toBuilder().setExpiryMs(answer.getExpiryMs() - 1));
    driver.applyCommit();
    assertThat(driver.entries).allMatch(entry -> entry.getAbandonedHeight() == 0);

    driver.getPayload(endorserHost).addMissingBatches(answer);
    driver.applyCommit();
    assertThat(driver.entries.getLast().getAbandonedHeight()).isEqualTo(height);
  }

  /** Applies the replicas' claims, and then the answers to the query that they may have started. */
  private static void runQueryCommits(LogDriver log) {
    log.applyCommit();
    log.applyCommit();
  }

  private static long orderUncertifiedBatch(LogDriver log, List<Member> voters) {
    log.stallingDomains.addAll(log.clusterState.getRoster().getActiveDomains());
    log.addVotes(log.createBatch(0, voters.getFirst()), voters);
    log.applyCommit();
    return log.entries.getLast().getHeight();
  }

  private static void excludeMembers(LogDriver log, List<Member> hostile) {
    List<Integer> correctDomains = new ArrayList<>(log.clusterState.getRoster().getActiveDomains());
    correctDomains.removeAll(hostile.stream().map(Member::getDomain).toList());
    hostile.forEach(member -> log.addCorroborations(correctDomains, member.getHost()));
    log.runFor(1_300);
  }

  /** Every member and candidate claims that it lacks the batch. */
  private static void claimLostBatch(LogDriver log, long height) {
    Stream.concat(
            log.getMembers(0).stream(), log.clusterState.getGroup(0).getCandidatesList().stream())
        .forEach(
            replica ->
                log.getPayload(replica.getDomain())
                    .addMissingBatchesBuilder()
                    .setReplicaId(replica.getReplicaId())
                    .setHeight(height));
    runQueryCommits(log);
  }
}
