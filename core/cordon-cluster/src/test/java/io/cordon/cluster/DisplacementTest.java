package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What complaints do to members, candidates and hosts. With 22 domains f is 7. */
class DisplacementTest {
  private static final int MAJORITY = 12;

  private LogDriver driver =
      LogDriver.startGroup(22, 1, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build());
  private final Member member = driver.getMembers(0).getFirst();

  @ParameterizedTest
  @CsvSource({"7, 0, false", "8, 1, false", "11, 1, false", "12, 0, true"})
  void moreThanFDomainsStartASubstituteAndAMajorityDisplacesWithoutAGap(
      int complaintCount, int candidateCount, boolean displaced) {
    driver.transferMs = 1_000;
    driver.addComplaints(member, complaintCount);

    driver.runFor(8_000);

    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(candidateCount);
    assertThat(driver.getRemovalCauses())
        .isEqualTo(displaced ? List.of(Cause.CAUSE_COMPLAINTS) : List.of());
    assertThat(driver.getPurgatoryHosts().contains(member.getHost())).isEqualTo(displaced);
    assertThat(driver.records.stream().filter(ManagementRecord::hasViewChange))
        .allMatch(record -> record.getViewChange().getView().getMembersCount() == 7);
  }

  @Test
  void aMajorityOfOnlyTheHeardDomainsDisplacesWithoutPurgatory() throws InvalidMessageException {
    driver.silentDomains.addAll(driver.getRanking(0).subList(16, 22));
    driver.runFor(5_000);

    driver.addComplaints(member, 9);
    driver.runFor(500);

    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(member.getDomain());
    assertThat(driver.getPurgatoryHosts()).doesNotContain(member.getHost());
    assertThat(driver.machine.listIneligibleDomains(0)).containsExactly(member.getDomain());
  }

  @Test
  void theSubstituteIsCancelledWhenTheComplaintsLapse() {
    driver.addComplaints(member, 8);
    driver.runUntil(() -> driver.clusterState.getGroup(0).getCandidatesCount() == 1, 500);

    driver.runUntil(() -> driver.clusterState.getGroup(0).getCandidatesCount() == 0, 40_000);

    assertThat(driver.getRemovalCauses()).isEmpty();
  }

  @Test
  void withoutASubstituteTheMemberStaysAndItsHostEntersPurgatoryOnce() {
    driver = LogDriver.startGroup(7, 1, 7);
    for (int i = 0; i < 8; i++) {
      driver.addComplaints(driver.getMembers(0).getFirst(), 7);
      driver.runFor(5_000);
    }

    assertThat(driver.getRemovalCauses()).isEmpty();
    assertThat(driver.records).filteredOn(ManagementRecord::hasPurgatoryChange).hasSize(1);
  }

  @Test
  void purgatoryForComplaintsTakesAHostsSparesAndItsOtherMembersOnlyOnceItIsDown() {
    driver = createCluster(/* hostsPerDomain= */ 1);
    driver.runFor(25_000);
    Member late = driver.getMembers(0).getFirst();
    long memberCount = countMembers(late.getHost());
    assertThat(countReplicas(late.getHost())).isGreaterThan(memberCount);

    driver.addComplaints(late, 10);
    driver.runFor(2_000);

    assertThat(countReplicas(late.getHost()))
        .isEqualTo(countMembers(late.getHost()))
        .isEqualTo(memberCount - 1)
        .isPositive();
    driver
        .getPayload(late.getDomain())
        .addHostReportsBuilder()
        .setHost(late.getHost())
        .setDown(true);
    driver.applyCommit();
    assertThat(countReplicas(late.getHost())).isZero();
  }

  @Test
  void onlyTheTransfersThatAQuorumLacksAreUrgentAndTheOthersFollowInTurn() {
    driver.transferMs = 3_000;
    driver.getMembers(0).subList(3, 7).forEach(late -> driver.addComplaints(late, MAJORITY));

    driver.runFor(500);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(2);
    assertThat(driver.clusterState.getGroup(0).getQuorumAtRisk()).isTrue();

    driver.runUntil(() -> driver.getRemovalCauses().size() == 2, 3_000);
    driver.transferMs = 8_000;
    driver.runFor(7_000);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList()).hasSize(1);
    assertThat(driver.clusterState.getGroup(0).getUrgent()).isFalse();
    driver.runUntil(() -> driver.getRemovalCauses().size() == 4, 10_000);
  }

  @ParameterizedTest
  @CsvSource({"10, 1, false", "5, 2, false", "6, 2, true"})
  void aDomainIsLateIfAMajorityEachComplainsAboutAnyTwoOfItsHosts(
      int complainantCount, int hostCount, boolean late) {
    driver = createCluster(/* hostsPerDomain= */ 10);
    driver.runFor(25_000);

    addDomainComplaints(0, complainantCount, hostCount);
    driver.runFor(60_000);

    assertThat(driver.getPurgatoryHosts()).hasSize(late ? 10 : 0);
    assertThat(listMembersByHost(0).isEmpty()).isEqualTo(late);
    assertThat(driver.records.stream().filter(ManagementRecord::hasViewChange))
        .allMatch(record -> record.getViewChange().getView().getMembersCount() == 4);
    driver.runUntil(() -> !listMembersByHost(0).isEmpty(), 200_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void domainsThatKeepRestartingTheirCandidatesDoNotStallASubstitute(boolean drains)
      throws InvalidMessageException {
    driver =
        LogDriver.startGroup(
            13, 10, 7, Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(1).build());
    driver.stallingDomains.addAll(driver.getRanking(0).subList(7, 9));
    driver.transferMs = 1_000;
    driver.addComplaints(driver.getMembers(0).getFirst(), 13);

    for (int restart = 0; restart < 3; restart++) {
      driver.runFor(4_000);
      for (Member candidate : driver.clusterState.getGroup(0).getCandidatesList()) {
        Payload.Builder payload = driver.getPayload(candidate.getDomain());
        if (drains) {
          payload.addDrainRequestsBuilder().setHost(candidate.getHost()).setDraining(true);
        } else {
          payload.addHostReportsBuilder().setHost(candidate.getHost()).setDown(true);
        }
      }
    }

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_COMPLAINTS);
  }

  @ParameterizedTest
  @CsvSource({"1, false, false", "2, true, false", "2, false, true"})
  void aDomainOfOneHostIsLateIfTwoOfItsMembersWithhold(
      int memberCount, boolean slow, boolean late) {
    driver = createCluster(/* hostsPerDomain= */ 1);
    driver.runFor(25_000);
    List<Member> members =
        IntStream.range(0, 20)
            .boxed()
            .flatMap(shard -> driver.getMembers(shard).stream())
            .filter(other -> other.getDomain() == 0)
            .toList();

    for (int complainant = 1; complainant <= 6; complainant++) {
      for (int index = 0; index < memberCount; index++) {
        long replicaId = members.get((complainant + index) % members.size()).getReplicaId();
        driver
            .getPayload(complainant)
            .addComplaintReplicaIds(new Complaint(replicaId, slow).encodeComplaint());
      }
    }
    driver.runFor(30_000);

    assertThat(listMembersByHost(0).isEmpty()).isEqualTo(late);
  }

  @Test
  void atMostFDomainsAreLateAtOnce() {
    driver = createCluster(/* hostsPerDomain= */ 10);
    driver.runFor(25_000);

    IntStream.range(0, 10).forEach(domain -> addDomainComplaints(domain, 6, 2));
    driver.runFor(1_000);

    assertThat(driver.getPurgatoryHosts()).hasSize(30);
  }

  @Test
  void oneSlowDomainKeepsItsMembersAndStaysOutOfPurgatory() {
    driver = createCluster(/* hostsPerDomain= */ 10);
    driver.runFor(25_000);

    addDomainComplaints(0, 6, 2, /* slow= */ true);
    driver.runFor(60_000);

    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.getRemovalCauses()).isEmpty();

    addDomainComplaints(0, 6, 2);
    driver.runFor(1_000);

    assertThat(driver.getPurgatoryHosts()).hasSize(10);
  }

  @Test
  void everyGroupGetsAQuorumOutsideTheSlowDomainsWithoutAPurgatory() {
    driver = createCluster(/* hostsPerDomain= */ 10);
    driver.runFor(25_000);
    long blockedCount = countGroupsBlockedByFirstDomains(3);
    assertThat(blockedCount).isPositive();

    IntStream.range(0, 3).forEach(domain -> addDomainComplaints(domain, 6, 2, /* slow= */ true));
    driver.runUntil(() -> countGroupsBlockedByFirstDomains(3) == 0, 2_000);

    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.runUntil(() -> countGroupsBlockedByFirstDomains(3) > 0, 260_000))
        .isGreaterThan(230_000);
    driver.runUntil(() -> countGroupsBlockedByFirstDomains(3) == blockedCount, 60_000);
  }

  /** Five copies include no correct quorum, so complaints have more effects than a substitution. */
  private static LogDriver createCluster(int hostsPerDomain) {
    return new LogDriver(
        TestCluster.newBuilder()
            .setParameters(LogDriver.createCopyParameters(5))
            .setDomains(10, hostsPerDomain)
            .setObjects(20, 4));
  }

  private long countGroupsBlockedByFirstDomains(int domainCount) {
    return IntStream.range(0, 20)
        .mapToObj(driver::getMemberDomains)
        .filter(domains -> domains.stream().filter(domain -> domain >= domainCount).count() < 3)
        .count();
  }

  private void addDomainComplaints(int domain, int complainantCount, int hostCount) {
    addDomainComplaints(domain, complainantCount, hostCount, /* slow= */ false);
  }

  /** Each complainant names other hosts than the previous one, so no member gets a majority. */
  private void addDomainComplaints(int domain, int complainantCount, int hostCount, boolean slow) {
    List<Member> members = listMembersByHost(domain);
    for (int index = 0; index < complainantCount * hostCount; index++) {
      Complaint complaint = new Complaint(members.get(index % members.size()).getReplicaId(), slow);
      driver.getPayload(index / hostCount).addComplaintReplicaIds(complaint.encodeComplaint());
    }
  }

  /** Returns one member on each host of {@code domain} that has any. */
  private List<Member> listMembersByHost(int domain) {
    Map<Integer, Member> members = new TreeMap<>();
    IntStream.range(0, 20)
        .boxed()
        .flatMap(shard -> driver.getMembers(shard).stream())
        .filter(other -> other.getDomain() == domain)
        .forEach(other -> members.put(other.getHost(), other));
    return List.copyOf(members.values());
  }

  @Test
  void membersThatResignTogetherAndStallDoNotDelayTheQuorum() {
    for (Member resigning : driver.getMembers(0).subList(4, 7)) {
      driver.stallingDomains.add(resigning.getDomain());
      driver.getPayload(resigning.getDomain()).addResignedReplicaIds(resigning.getReplicaId());
    }
    driver.applyCommit();
    assertThat(driver.getMembers(0)).hasSize(4);

    driver.runUntil(() -> driver.getMembers(0).size() >= 5, 300);
  }

  @Test
  void aResignationDoesNotAvoidTheIneligibility() {
    driver.transferMs = 3_000;
    driver.addComplaints(member, MAJORITY);
    driver.applyCommit();

    driver.getPayload(member.getDomain()).addResignedReplicaIds(member.getReplicaId());
    driver.runFor(20_000);

    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_RESIGNED);
    assertThat(driver.machine.listIneligibleDomains(0)).containsExactly(member.getDomain());
  }

  private long countMembers(int host) {
    return IntStream.range(0, 20)
        .filter(shard -> Views.findByHost(driver.getMembers(shard), host) != null)
        .count();
  }

  private long countReplicas(int host) {
    return IntStream.range(0, 20)
        .filter(shard -> Views.isPlacedOn(driver.clusterState.getGroup(shard), host))
        .count();
  }
}
