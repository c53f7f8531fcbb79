package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuspicionTest {
  private final LogDriver driver = LogDriver.startGroup(10, 3, 7);
  private final Member member = driver.getMembers(0).getFirst();
  private final int domain = member.getDomain();

  @Test
  void aSilentDomainIsConvictedAtTheTimeoutAndReplacedFromTheSameCommit() {
    driver.silentDomains.add(domain);
    driver.runFor(3_900);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    driver.applyCommit();
    assertThat(driver.getPurgatoryHosts())
        .isEqualTo(driver.clusterState.getRoster().getActiveHosts(domain));
    assertThat(driver.getMemberDomains(0)).hasSize(7).doesNotContain(domain);
  }

  @Test
  void blocksThatLagByTwoTimeoutsAreNoBetterThanSilence() {
    driver.runFor(10_000);
    driver.roundLags.put(domain, 85L);

    driver.runFor(7_900);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.applyCommit();
    assertThat(driver.effects.records())
        .extracting(record -> record.getPurgatoryChange().getCause())
        .containsOnlyOnce(Cause.CAUSE_DOMAIN_SILENT);
    assertOnlyTheDomainHasLostItsMember();
  }

  @Test
  void aLaggingDomainIsConvictedOneTimeoutAfterItsLastBlock() {
    driver.roundLags.put(domain, 45L);
    driver.runFor(1_000);
    driver.silentDomains.add(domain);

    driver.runFor(3_900);
    assertThat(driver.getPurgatoryHosts()).isEmpty();

    driver.applyCommit();
    assertThat(driver.effects.records())
        .extracting(record -> record.getPurgatoryChange().getCause())
        .containsOnlyOnce(Cause.CAUSE_DOMAIN_SILENT);
    assertOnlyTheDomainHasLostItsMember();
  }

  @Test
  void aDomainThatCatchesUpWithinTwoTimeoutsIsNotConvicted() {
    driver.roundLags.put(domain, 45L);
    driver.runFor(7_000);
    driver.roundLags.clear();

    driver.runFor(10_000);

    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.getRemovalCauses())
        .containsExactly(Cause.CAUSE_SUBSTITUTED, Cause.CAUSE_DISPLACED);
    assertThat(driver.getMemberDomains(0)).contains(domain);
  }

  /** The member was substituted before the conviction, which then retires its learner. */
  private void assertOnlyTheDomainHasLostItsMember() {
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_SUBSTITUTED);
    assertThat(driver.getPurgatoryHosts())
        .isEqualTo(driver.clusterState.getRoster().getActiveHosts(domain));
    assertThat(Views.listHolders(driver.clusterState.getGroup(0)))
        .noneMatch(holder -> holder.getDomain() == domain);
  }

  @Test
  void anIdleClusterOfFourHundredHostsSuspectsNobodyForAnHour() {
    LogDriver largeCluster = LogDriver.startGroup(40, 10, 7);
    largeCluster.checksRestore = false;
    largeCluster.runFor(3_600_000);
    assertThat(largeCluster.listRecordsExceptCompletions())
        .hasSameSizeAs(largeCluster.machine.getInitialRecords());
  }

  @ParameterizedTest
  @CsvSource({"4, 30000", "5, 60000"})
  void aRepeatedEntryIsNotDoubledWhileAGroupAtItsQuorumHasNoSpare(
      int domainCount, long expectedMs) {
    LogDriver smallCluster = LogDriver.startGroup(domainCount, 1, 4);
    Member offender = smallCluster.getMembers(0).getFirst();
    long durationMs = 0;
    for (int offence = 0; offence < 2; offence++) {
      for (boolean down : new boolean[] {true, false}) {
        smallCluster
            .getPayload(offender.getDomain())
            .addHostReportsBuilder()
            .setHost(offender.getHost())
            .setDown(down);
        smallCluster.applyCommit();
      }
      durationMs =
          smallCluster.commitIntervalMs
              + smallCluster.runUntil(() -> smallCluster.getPurgatoryHosts().isEmpty(), 100_000);
      smallCluster.runFor(2_000);
    }
    assertThat(durationMs).isEqualTo(expectedMs);
  }

  @Test
  void anEquivocationPutsItsDomainInPurgatory() {
    driver.extraBlocks.add(new DomainBlock(domain, 1, 0, true, ByteString.EMPTY));
    driver.applyCommit();
    assertThat(driver.getRemovalCauses()).containsExactly(Cause.CAUSE_TWIN_BLOCKS);
  }

  @Test
  void aLateStarterHasTheGracePeriodButADomainThatWasHeardDoesNot() {
    LogDriver fresh = new LogDriver(TestCluster.newBuilder().setDomains(7, 1));
    fresh.silentDomains.add(0);
    fresh.runFor(1_000);
    fresh.silentDomains.add(1);
    fresh.runFor(4_000);
    assertThat(fresh.getPurgatoryHosts()).containsExactly(1);
    fresh.runFor(15_000);
    assertThat(fresh.getPurgatoryHosts()).containsExactly(1);
    fresh.applyCommit();
    assertThat(fresh.getPurgatoryHosts()).containsExactly(0, 1);
  }

  @Test
  void aRestartOfTheWholeClusterConvictsNobody() {
    List<Member> members = driver.getMembers(0);
    driver.orderBatch(0);
    driver.stallingDomains.addAll(driver.getMemberDomains(0).subList(0, 4));
    driver.logTimeMs += 60_000;
    driver.applyCommit();
    driver.silentDomains.add(domain);
    reportHost(members.get(1), true);
    driver.runFor(12_000);
    driver.silentDomains.clear();
    reportHost(members.get(1), false);
    driver.runFor(2_000);
    driver.stallingDomains.clear();
    driver.runFor(30_000);
    assertThat(driver.listRecordsExceptCompletions())
        .hasSize(driver.machine.getInitialRecords().size());
  }

  @Test
  void onlyItsOwnDomainCanReportAHostAndTheReplicaStaysInThatDomain() {
    driver
        .getPayload((domain + 1) % 10)
        .addHostReportsBuilder()
        .setHost(member.getHost())
        .setDown(true);
    driver.applyCommit();
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    reportHost(member, true);
    driver.applyCommit();
    Member substitute = driver.getMembers(0).getLast();
    assertThat(substitute.getDomain()).isEqualTo(domain);
    assertThat(substitute.getHost())
        .isNotIn(member.getHost(), driver.clusterState.getRoster().getStandbys(domain).getFirst());
  }

  @Test
  void purgatoryOutlastsSilenceDoublesAndDecays() {
    reportHost(member, true);
    driver.runFor(40_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(member.getHost());
    reportHost(member, false);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(measurePurgatoryMs()).isEqualTo(60_000);
    driver.commitIntervalMs = 500;
    driver.runFor(600_000);
    assertThat(measurePurgatoryMs()).isEqualTo(30_000);
  }

  @Test
  void aDeadHostThatAlsoMissedACheckpointIsBlamedOnce() {
    driver.stallingDomains.add(domain);
    driver.orderBatch(0);
    driver.runFor(4_200);
    reportHost(member, true);
    driver.runFor(1_000);
    assertThat(driver.records.stream().filter(ManagementRecord::hasPurgatoryChange)).hasSize(1);
  }

  @Test
  void aDrainedHostHandsOverWithoutAGapAndStopsWithoutPurgatory() {
    driver.transferMs = 1_000;
    driver.getPayload(domain).addDrainRequestsBuilder().setHost(member.getHost()).setDraining(true);
    driver.runFor(2_000);
    assertThat(driver.getMembers(0)).doesNotContain(member);
    reportHost(member, true);
    driver.runFor(10_000);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.records.stream().filter(ManagementRecord::hasViewChange))
        .allMatch(record -> record.getViewChange().getView().getMembersCount() == 7);
  }

  @Test
  void operatorKeysDrainOneDomainAtATimeAndHostKeysAnyNumber() {
    // Domain d has the hosts 3d to 3d + 2.
    for (int host : List.of(0, 1, 3)) {
      requestDrain(host, true, true);
    }
    requestDrain(6, true, false);
    driver.runFor(5_000);
    assertThat(driver.clusterState.getGlobalState().getDrainingHostsList())
        .containsExactly(0, 1, 6);
    requestDrain(0, false, true);
    requestDrain(3, true, true);
    driver.applyCommit();
    assertThat(driver.clusterState.getGlobalState().getDrainingHostsList()).containsExactly(1, 6);
    requestDrain(1, false, true);
    requestDrain(3, true, true);
    driver.applyCommit();
    assertThat(driver.clusterState.getGlobalState().getDrainingHostsList()).containsExactly(3, 6);
  }

  private void requestDrain(int host, boolean draining, boolean byOperator) {
    driver
        .getPayload(driver.clusterState.getRoster().getDomainOf(host))
        .addDrainRequestsBuilder()
        .setHost(host)
        .setDraining(draining)
        .setByOperator(byOperator);
  }

  private long measurePurgatoryMs() {
    reportHost(member, true);
    reportHost(member, false);
    return driver.commitIntervalMs
        + driver.runUntil(() -> driver.getPurgatoryHosts().isEmpty(), 100_000);
  }

  private void reportHost(Member subject, boolean down) {
    driver
        .getPayload(subject.getDomain())
        .addHostReportsBuilder()
        .setHost(subject.getHost())
        .setDown(down);
    driver.applyCommit();
  }
}
