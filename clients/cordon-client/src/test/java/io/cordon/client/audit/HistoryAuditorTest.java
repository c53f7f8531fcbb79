package io.cordon.client.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.Quarantine;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryAuditorTest {
  private final Genesis genesis =
      TestCluster.newBuilder().setDomains(5, 2).setCapacity(1).build().getGenesis();
  private final List<ManagementRecord> records = new ArrayList<>();

  @BeforeEach
  void addInitialView() {
    addView(0, 0, 2, 4, 6);
  }

  @Test
  void replacementAtTheLimitPassesAndOneMillisecondLaterFails() {
    addView(1_000, 0, 2, 4);
    addView(31_000, 0, 2, 4, 8);
    assertThat(listPromises(100_000)).isEmpty();
    addView(40_000, 0, 2, 4);
    addView(70_001, 0, 2, 4, 9);
    assertThat(listPromises(100_000)).containsExactly("P4");
  }

  @Test
  void swappingAMemberDoesNotRestartAnOpenVacancy() {
    addView(1_000, 0, 2, 4);
    addView(20_000, 0, 2, 5);
    assertThat(listPromises(31_000)).isEmpty();
    assertThat(listPromises(31_001)).containsExactly("P4");
  }

  @Test
  void timeWithoutASpareDomainDoesNotCount() {
    addPurgatory(1_000, true, 6, 7, 8, 9);
    addView(1_000, 0, 2, 4);
    addPurgatory(60_000, false, 9);
    assertThat(listPromises(90_000)).isEmpty();
    assertThat(listPromises(90_001)).containsExactly("P4");
  }

  @Test
  void aQuarantinedDomainIsNoSpareAndMustHaveNoReplicaUntilTheEnd() {
    Quarantine.Builder quarantine = Quarantine.newBuilder().setDomain(4).setEndTimeMs(200_000);
    addRecord(
        500,
        record -> record.getQuarantineChangeBuilder().setQuarantine(quarantine).setStarted(true));
    addPurgatory(1_000, true, 6, 7);
    addView(1_000, 0, 2, 4);
    assertThat(listPromises(100_000)).isEmpty();

    addView(100_000, 0, 2, 4, 9);
    assertThat(listPromises(100_000)).containsExactly("quarantine");
    addRecord(
        199_000,
        record ->
            record
                .getQuarantineChangeBuilder()
                .setQuarantine(quarantine)
                .setCause(Cause.CAUSE_EXPIRED));
    assertThat(listPromises(200_000)).containsExactly("quarantine", "quarantine");
  }

  @Test
  void aDrainedDomainIsNoSpareUntilItsDrainEnds() {
    addDrain(500, 8, true);
    addDrain(500, 9, true);
    addPurgatory(1_000, true, 6, 7);
    addView(1_000, 0, 2, 4);
    addDrain(60_000, 9, false);
    assertThat(listPromises(90_000)).isEmpty();
    assertThat(listPromises(90_001)).containsExactly("P4");
  }

  @Test
  void anOnlySpareThatNeverBecomesReadyIsNamedAndExcusesNoLaterSpareDomain() {
    addPurgatory(1_000, true, 6, 7);
    addView(1_000, 0, 2, 4);
    addRecord(1_000, record -> record.getCandidateChangeBuilder().setCandidate(createMember(8)));
    addPurgatory(70_000, false, 6, 7);

    assertThat(HistoryAuditor.auditHistory(genesis, records, 100_000))
        .extracting(Finding::unreadyDomains)
        .containsExactly(List.of("d04"));
    assertThat(HistoryAuditor.auditHistory(genesis, records, 100_001))
        .extracting(Finding::unreadyDomains)
        .containsExactly(List.of("d04"), List.of());
  }

  @Test
  void unreadySparesInMoreThanFDomainsViolateP4() {
    addView(1_000, 0, 2, 4);
    addRecord(1_000, record -> record.getCandidateChangeBuilder().setCandidate(createMember(7)));
    addRecord(1_000, record -> record.getCandidateChangeBuilder().setCandidate(createMember(8)));

    assertThat(HistoryAuditor.auditHistory(genesis, records, 31_001))
        .extracting(Finding::unreadyDomains)
        .containsExactly(List.of());
  }

  @Test
  void anAppliedRestoreExcusesOnlyItsObjectsTimeWithoutMembers() {
    addView(1_000, 0, 2, 4);
    addView(40_000);
    addRestore(80_000, 0, "rejected");
    addRestore(81_000, 1, "");
    assertThat(listViolationFlags(82_000)).containsExactly(true, true, true, true);

    addRestore(90_000, 0, "");
    assertThat(listViolationFlags(120_000)).containsExactly(true, false, false, false);
    assertThat(listViolationFlags(120_001))
        .as("the restored group must be rebuilt in time")
        .containsExactly(true, false, false, false, true, true, true, true);
  }

  @Test
  void aRestoreExcusesNoEarlierOutageFromWhichTheGroupRecovered() {
    addView(1_000);
    addView(40_000, 1, 3, 5, 7);
    addView(50_000);
    addRestore(51_000, 0, "");
    assertThat(listViolationFlags(52_000)).containsExactly(true, true, true, true);
  }

  @Test
  void twoMembersInOneDomainViolateP2() {
    addView(1_000, 0, 1, 4, 6);
    assertThat(listPromises(2_000)).containsExactly("P2");
  }

  @Test
  void joinInPurgatoryViolatesP2() {
    addPurgatory(1_000, true, 8);
    addView(2_000, 0, 2, 4, 8);
    assertThat(listPromises(3_000)).containsExactly("P2");
  }

  @Test
  void replicaStartedInPurgatoryMustNotJoinLater() {
    addPurgatory(1_000, true, 8);
    addRecord(2_000, record -> record.getCandidateChangeBuilder().setCandidate(createMember(8)));
    addPurgatory(3_000, false, 8);
    addView(4_000, 0, 2, 4, 8);
    assertThat(listPromises(5_000)).containsExactly("P2");
  }

  @Test
  void candidatesCountTowardCapacity() {
    addRecord(
        1_000,
        record ->
            record
                .getCandidateChangeBuilder()
                .setShard(1)
                .setCandidate(createMember(0).setReplicaId(99)));
    assertThat(listPromises(2_000)).containsExactly("capacity");
  }

  @Test
  void aCandidateThatJoinsAndIsRemovedInOneCommitOccupiesNoCapacity() {
    addCandidate(1_000, createMember(8));
    addRemovalWithoutJoin(2_000, createMember(8));
    addCandidate(3_000, createMember(8).setReplicaId(99));
    assertThat(listPromises(4_000)).isEmpty();
  }

  @Test
  void aCandidateThatJoinsAndBecomesALearnerInOneCommitOccupiesCapacity() {
    addCandidate(1_000, createMember(8));
    addCandidate(2_000, createMember(8));
    addRemovalWithoutJoin(2_000, createMember(8));
    addCandidate(3_000, createMember(8).setReplicaId(99));
    assertThat(listPromises(4_000)).containsExactly("capacity");
  }

  @Test
  void exclusionNeedsMoreThanFOtherDomains() {
    addExclusion(4, 0, 1);
    assertThat(listPromises(2_000)).isEmpty();
    records.removeLast();
    addExclusion(4, 0, 0, 4);
    assertThat(listPromises(2_000)).containsExactly("P3");
  }

  @Test
  void excludedDomainMustLeaveEveryViewInTheSameCommit() {
    addExclusion(3, 0, 1);
    assertThat(listPromises(2_000)).containsExactly("P4");
    addView(1_000, 0, 2, 4);
    assertThat(listPromises(2_000)).isEmpty();
  }

  @Test
  void aDemotedMemberJoinsAgainOnceUnderItsId() {
    demoteMember(Cause.CAUSE_SUBSTITUTED);
    addView(2_000, 0, 2, 4, 6);
    assertThat(listPromises(2_000)).isEmpty();

    addView(3_000, 0, 2, 4, 9);
    addView(4_000, 0, 2, 4, 6);
    assertThat(listPromises(4_000)).containsExactly("P2");
  }

  @Test
  void aConvictedMemberDoesNotJoinAgainUnderItsId() {
    demoteMember(Cause.CAUSE_COMPLAINTS);
    addView(2_000, 0, 2, 4, 6);
    assertThat(listPromises(2_000)).containsExactly("P2");
  }

  @Test
  void aDemotedMemberThatWasCancelledDoesNotJoinAgainUnderItsId() {
    demoteMember(Cause.CAUSE_SUBSTITUTED);
    addRecord(
        1_500,
        record ->
            record.getCandidateChangeBuilder().setCandidate(createMember(6)).setCancelled(true));
    addRecord(1_600, record -> record.getCandidateChangeBuilder().setCandidate(createMember(6)));
    addView(2_000, 0, 2, 4, 6);
    assertThat(listPromises(2_000)).containsExactly("P2");
  }

  @Test
  void theIdOfADemotedMemberDoesNotJoinOnAnotherHost() {
    demoteMember(Cause.CAUSE_SUBSTITUTED);
    addView(2_000, 0, 2, 4, 6);
    ManagementRecord.Builder join = records.removeLast().toBuilder();
    join.getViewChangeBuilder().getViewBuilder().getMembersBuilder(3).setHost(7);
    records.add(join.build());
    assertThat(listPromises(2_000)).containsExactly("P2");
  }

  /** Makes the member on host 6 a candidate, and replaces it with one on host 8. */
  private void demoteMember(Cause cause) {
    addRecord(1_000, record -> record.getCandidateChangeBuilder().setCandidate(createMember(6)));
    addView(1_000, 0, 2, 4, 8);
    ManagementRecord.Builder change = records.removeLast().toBuilder();
    change.getViewChangeBuilder().addRemovalsBuilder().setMember(createMember(6)).setCause(cause);
    records.add(change.build());
  }

  private List<String> listPromises(long endTimeMs) {
    return HistoryAuditor.auditHistory(genesis, records, endTimeMs).stream()
        .map(Finding::promise)
        .toList();
  }

  private List<Boolean> listViolationFlags(long endTimeMs) {
    return HistoryAuditor.auditHistory(genesis, records, endTimeMs).stream()
        .map(finding -> finding.unreadyDomains().isEmpty())
        .toList();
  }

  private void addRestore(long timeMs, int object, String error) {
    addRecord(
        timeMs,
        record ->
            record
                .getOperatorChangeBuilder()
                .setError(error)
                .getChangeBuilder()
                .getChangeBuilder()
                .addActionsBuilder()
                .getRestoreObjectBuilder()
                .setObject(object));
  }

  private static Member.Builder createMember(int host) {
    return Member.newBuilder().setReplicaId(host + 1).setHost(host).setDomain(host / 2);
  }

  private void addView(long timeMs, int... hosts) {
    View.Builder view = View.newBuilder().setNumber(records.size()).setReplicaCount(4);
    Arrays.stream(hosts).forEach(host -> view.addMembers(createMember(host)));
    addRecord(timeMs, record -> record.getViewChangeBuilder().setView(view));
  }

  private void addCandidate(long timeMs, Member.Builder candidate) {
    addRecord(timeMs, record -> record.getCandidateChangeBuilder().setCandidate(candidate));
  }

  private void addRemovalWithoutJoin(long timeMs, Member.Builder member) {
    addView(timeMs, 0, 2, 4, 6);
    ManagementRecord.Builder record = records.removeLast().toBuilder();
    record.getViewChangeBuilder().addRemovalsBuilder().setMember(member);
    records.add(record.build());
  }

  private void addPurgatory(long timeMs, boolean entered, Integer... hosts) {
    addRecord(
        timeMs,
        record ->
            record.getPurgatoryChangeBuilder().setEntered(entered).addAllHosts(List.of(hosts)));
  }

  private void addDrain(long timeMs, int host, boolean draining) {
    addRecord(timeMs, record -> record.getDrainChangeBuilder().setHost(host).setDraining(draining));
  }

  private void addExclusion(int domain, int... corroborators) {
    Membership.Builder membership = genesis.getMembership().toBuilder().setEpoch(1);
    for (int corroborator : corroborators) {
      membership
          .getDomainsBuilder(domain)
          .getExclusionBuilder()
          .addCorroboratorsBuilder()
          .setDomain(corroborator);
    }
    addRecord(1_000, record -> record.getMembershipChangeBuilder().setMembership(membership));
  }

  private void addRecord(long timeMs, Consumer<ManagementRecord.Builder> setEvent) {
    ManagementRecord.Builder record =
        ManagementRecord.newBuilder()
            .setCommitIndex(timeMs)
            .setLogTimeMs(timeMs)
            .setActiveTimeMs(timeMs);
    setEvent.accept(record);
    records.add(record.build());
  }
}
