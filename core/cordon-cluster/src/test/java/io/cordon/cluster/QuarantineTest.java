package io.cordon.cluster;

import static io.cordon.cluster.DelegateDriver.OTHER_RESPONDER;
import static io.cordon.cluster.DelegateDriver.REGISTRAR;
import static io.cordon.cluster.DelegateDriver.RESPONDER;
import static io.cordon.cluster.DelegateDriver.createQuarantine;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.GlobalState;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private LogDriver driver = LogDriver.startGroup(10, 2, 5);
  private DelegateDriver delegates = DelegateDriver.addDelegates(driver);

  @Test
  void aDomainLosesItsCopiesInOneCommitAndReturnsOnlyAfterTheExpiry() {
    int domain = driver.getMemberDomains(0).getFirst();
    assertThat(quarantineDomains(RESPONDER, 100, domain)).isEmpty();
    assertThat(driver.getMembers(0)).hasSize(5);
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_QUARANTINED);

    // Its own reports, a drain and a release from purgatory change nothing.
    driver.silentDomains.add(domain);
    driver.runFor(10_000);
    driver.silentDomains.clear();
    for (int host : getRoster().getActiveHosts(domain)) {
      driver.getPayload(domain).addHostReportsBuilder().setHost(host);
      driver.getPayload(domain).addDrainRequestsBuilder().setHost(host).setByOperator(true);
    }
    while (driver.logTimeMs < getGlobalState().getQuarantines(0).getEndTimeMs() - 200) {
      driver.applyCommit();
      assertThat(listCopyDomains()).doesNotContain(domain);
    }
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.runUntil(() -> driver.getMemberDomains(0).contains(domain), 20_000);
    assertThat(getGlobalState().getQuarantinesList()).isEmpty();
  }

  @Test
  void aStandbyCoversItsDomainAndAnotherHostOnlyItself() {
    List<Integer> first = getRoster().getActiveHosts(0);
    List<Integer> second = getRoster().getActiveHosts(1);
    assertThat(
            delegates.applyChange(
                RESPONDER,
                createQuarantine(
                    100,
                    getRoster().getHost(first.getFirst()).getName(),
                    getRoster().getHost(second.getLast()).getName())))
        .isEmpty();

    assertThat(IntStream.range(0, 20).filter(driver.clusterState::isQuarantined))
        .containsExactly(first.getFirst(), first.getLast(), second.getLast());
  }

  @Test
  void aSlotStaysOccupiedUntilTheCopiesAreRebuilt() {
    List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();
    driver.joinFilter = learners::contains;
    List<Integer> members = driver.getMemberDomains(0);
    assertThat(quarantineDomains(RESPONDER, 5, members.get(0), members.get(1), members.get(2)))
        .isEmpty();
    assertThat(quarantineDomains(OTHER_RESPONDER, 5, members.get(3))).contains("at most 3 domains");
    driver.runFor(10_000);
    assertThat(getGlobalState().getQuarantinesList()).isEmpty();
    assertThat(quarantineDomains(RESPONDER, 5, members.get(3))).contains("at most 3 domains");

    driver.joinFilter = _ -> true;
    driver.runUntil(() -> getGlobalState().getQuarantineSlotsCount() == 0, 120_000);
    assertThat(quarantineDomains(RESPONDER, 5, members.get(3))).isEmpty();
  }

  @Test
  void enoughAvailableDomainsMustRemain() {
    driver = LogDriver.startGroup(7, 1, 5);
    delegates = DelegateDriver.addDelegates(driver);
    assertThat(quarantineDomains(RESPONDER, 100, 0, 1, 2)).contains("4 other domains");
    driver.silentDomains.add(6);
    driver.runFor(6_000);
    assertThat(quarantineDomains(RESPONDER, 100, 0, 1)).contains("4 other domains");
    assertThat(quarantineDomains(RESPONDER, 100, 0, 6)).isEmpty();
  }

  @Test
  void noShardIsLeftWithFewerCopiesThanItsQuorum() {
    driver = LogDriver.startGroupWithLearners(10, 1, 5, 0);
    delegates = DelegateDriver.addDelegates(driver);
    List<Integer> members = driver.getMemberDomains(0);
    assertThat(quarantineDomains(RESPONDER, 100, members.get(0), members.get(1)))
        .contains("would keep 3 complete copies");
    assertThat(quarantineDomains(RESPONDER, 100, members.get(0))).isEmpty();
  }

  @Test
  void aResponderCanNeitherShortenAQuarantineNorMakeAnotherChange() {
    quarantineDomains(RESPONDER, 1_000, 0);
    long endMs = getGlobalState().getQuarantines(0).getEndTimeMs();
    assertThat(quarantineDomains(RESPONDER, 1, 0)).isEmpty();
    assertThat(quarantineDomains(RESPONDER, 24 * 3_600 + 1, 0)).contains("duration_seconds");
    assertThat(quarantineDomains(REGISTRAR, 1, 0)).contains("can only enrol and revoke");
    assertThat(delegates.applyChange(RESPONDER, createLift(0))).contains("can only quarantine");
    assertThat(delegates.applyChange(RESPONDER, delegates.createResponderChange()))
        .contains("can only quarantine");
    assertThat(getGlobalState().getQuarantinesList())
        .extracting(Quarantine::getEndTimeMs)
        .containsExactly(endMs);
  }

  @Test
  void aStolenKeyInvalidatesNoPreparedChangeAndItsRevocationEndsOnlyItsQuarantines() {
    ChangeDriver operators = new ChangeDriver(driver);
    SignedOperatorChange revocation =
        operators.signChange(List.of(0, 1), delegates.createResponderChange(OTHER_RESPONDER));
    quarantineDomains(OTHER_RESPONDER, 1_000, 0);
    quarantineDomains(RESPONDER, 2_000, 0, 1);

    operators.submitChange(revocation);
    assertThat(new SnapshotReader(driver.machine.createSnapshot().state()).listFormerOperatorKeys())
        .containsExactly(driver.cluster.getDelegatePublicKey(RESPONDER));
    assertThat(IntStream.range(0, 20).filter(driver.clusterState::isQuarantined))
        .containsExactly(0, 1);
    assertThat(operators.applyChange(createLift(0))).isEmpty();
    assertThat(getGlobalState().getQuarantinesList()).isEmpty();
  }

  @Test
  void aChangeCannotBeForgedOrReplayedEvenAfterItsKeyHasReturned() {
    ChangeDriver operators = new ChangeDriver(driver);
    SignedOperatorChange change = delegates.signChange(RESPONDER, createQuarantine(1, getName(0)));
    SignedOperatorChange forgery =
        change.toBuilder()
            .setChange(
                change.getChange().toBuilder()
                    .setDelegateKey(driver.cluster.getDelegatePublicKey(OTHER_RESPONDER)))
            .build();
    operators.submitChange(forgery);
    operators.submitChange(change);
    operators.submitChange(change);
    operators.applyChange(delegates.createResponderChange());
    operators.applyChange(delegates.createResponderChange(RESPONDER));
    operators.submitChange(change);

    assertThat(delegates.listOutcomes(forgery)).isEmpty();
    assertThat(delegates.listOutcomes(change)).hasSize(1);
  }

  @Test
  void aStolenKeyWritesOneChangeASecondAndDisplacesNoQueuedChange() {
    PayloadQueue queue = new PayloadQueue();
    for (int index = 1; index <= 100; index++) {
      SignedOperatorChange change =
          delegates.signChange(RESPONDER, createQuarantine(index, "unknown"));
      queue.addPayload(0, Payload.newBuilder().addOperatorChanges(change).build());
      driver.getPayload(0).addChangeFragmentsBuilder().setData(change.toByteString()).setLast(true);
      driver.applyCommit();
    }
    assertThat(
            driver.records.stream()
                .filter(record -> !record.getOperatorChange().getError().isEmpty()))
        .hasSizeBetween(9, 10);
    assertThat(queue.getItemCount()).isEqualTo(1);
  }

  @Test
  void anExclusionEndsTheQuarantineAndFreesItsSlot() {
    quarantineDomains(RESPONDER, 1_000, 0);
    driver.addCorroborations(List.of(1, 2, 3, 4), 0);
    driver.runUntil(() -> !getRoster().isActiveDomain(0), 5_000);
    assertThat(getGlobalState().getQuarantinesList()).isEmpty();
    assertThat(getGlobalState().getQuarantineSlotsList()).isEmpty();
  }

  private String quarantineDomains(int delegate, int durationSeconds, int... domains) {
    return delegates.applyChange(
        delegate,
        createQuarantine(
            durationSeconds,
            Arrays.stream(domains).mapToObj(this::getName).toArray(String[]::new)));
  }

  private OperatorChange.Builder createLift(int domain) {
    return OperatorChange.newBuilder()
        .addActions(OperatorAction.newBuilder().setLiftQuarantine(getName(domain)));
  }

  private List<Integer> listCopyDomains() {
    return Stream.concat(
            driver.getMembers(0).stream(),
            driver.clusterState.getGroup(0).getCandidatesList().stream())
        .map(Member::getDomain)
        .toList();
  }

  private String getName(int domain) {
    return getRoster().getDomain(domain).getName();
  }

  private Roster getRoster() {
    return driver.clusterState.getRoster();
  }

  private GlobalState getGlobalState() {
    return driver.clusterState.getGlobalState();
  }
}
