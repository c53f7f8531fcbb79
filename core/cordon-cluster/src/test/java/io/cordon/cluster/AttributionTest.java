package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Abuses;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ten domains, so f is 3. */
class AttributionTest {
  private LogDriver driver = LogDriver.startGroup(10, 2, 10);

  @Test
  void fPlusOneReportersListADomainUntilItsAbuseHasEnded() {
    for (int round = 0; round < 20; round++) {
      reportAbuse(9, Abuse.ABUSE_FLOODING, 0, 1, 2);
      reportAbuse(9, Abuse.ABUSE_INVALID_EVIDENCE, 3);
      reportAbuse(8, Abuse.ABUSE_WITHHOLDING, 0, 1, 2, 3);
      reportAbuse(1_000, Abuse.ABUSE_FLOODING, 0, 1, 2, 3);
    }
    assertThat(listSuspicions()).isEmpty();

    reportAbuse(9, Abuse.ABUSE_FLOODING, 3);
    assertThat(listSuspicions()).containsExactly(describeSuspicion(9, "flooding"));
    assertThat(driver.records.getLast().getSuspicionChange().getReporterDomainsList())
        .containsExactly(0, 1, 2, 3);
    assertThat(driver.getPurgatoryHosts()).isEmpty();
    assertThat(driver.runUntil(() -> listSuspicions().isEmpty(), 310_000)).isGreaterThan(290_000);
  }

  @Test
  void oldReportsLapse() {
    reportAbuse(9, Abuse.ABUSE_FLOODING, 0);
    driver.runFor(121_000);
    reportAbuse(9, Abuse.ABUSE_FLOODING, 1, 2, 3);
    assertThat(listSuspicions()).isEmpty();
  }

  @Test
  void colludersThatKeepComplainingAboutCorrectMembersAreListed() {
    for (int second = 0; second < 35; second++) {
      driver.getMembers(0).stream()
          .filter(member -> member.getDomain() >= 3)
          .forEach(member -> driver.addComplaints(member, 3));
      driver.runFor(1_000);
      assertThat(second >= 15 || listSuspicions().isEmpty()).isTrue();
    }
    assertThat(listSuspicions())
        .containsExactly(
            describeSuspicion(0, "false_accusations"),
            describeSuspicion(1, "false_accusations"),
            describeSuspicion(2, "false_accusations"));
  }

  @Test
  void aWitnessFromWhichFDomainsAndOneBrokenLinkWithholdIsNotListed() {
    for (int second = 0; second < 100; second++) {
      driver.getMembers(0).stream()
          .filter(member -> member.getDomain() >= 6)
          .forEach(member -> driver.addComplaints(member, 1));
      driver.runFor(1_000);
    }
    assertThat(listSuspicions()).isEmpty();
  }

  @Test
  void aSoleHostThatWithholdsIsListedAndOneThatHasCrashedIsNot() {
    driver = LogDriver.startGroupWithLearners(10, 1, 7, /* learnerCount= */ 0);
    Member withholder = driver.getMembers(0).get(0);
    Member crashed = driver.getMembers(0).get(1);
    driver.addComplaints(withholder, 10);
    driver.addComplaints(crashed, 10);
    driver.runFor(2_000);
    assertThat(driver.getPurgatoryHosts()).contains(withholder.getHost(), crashed.getHost());
    driver.silentDomains.add(crashed.getDomain());
    driver.runFor(10_000);
    assertThat(listSuspicions())
        .containsExactly(describeSuspicion(withholder.getDomain(), "withholding"));
  }

  @Test
  void aDomainOfSeveralHostsIsListedOnlyAfterTheSecondOne() {
    Member first = driver.getMembers(0).getFirst();
    driver.addComplaints(first, 10);
    driver.runFor(15_000);
    assertThat(driver.getPurgatoryHosts()).containsExactly(first.getHost());
    assertThat(listSuspicions()).isEmpty();

    Member second =
        driver.getMembers(0).stream()
            .filter(member -> member.getDomain() == first.getDomain())
            .findFirst()
            .orElseThrow();
    driver.addComplaints(second, 10);
    driver.runFor(10_000);
    assertThat(listSuspicions())
        .containsExactly(describeSuspicion(first.getDomain(), "withholding"));
  }

  @Test
  void aHolderThatRunsAndReportsNothingIsListedButNoneThatLagsOrIsDown() {
    driver = LogDriver.startGroupWithLearners(10, 1, 4, 6);
    List<Member> learners = driver.clusterState.getGroup(0).getCandidatesList();
    driver.stallingDomains.add(learners.get(0).getDomain());
    driver.replicaLagMs = replica -> replica.getHost() == learners.get(1).getHost() ? 25_000 : 0;
    driver.silentDomains.add(learners.get(2).getDomain());
    for (int second = 0; second < 45; second++) {
      driver.orderBatch(0);
      driver.runFor(900);
    }
    assertThat(listSuspicions())
        .containsExactly(describeSuspicion(learners.get(0).getDomain(), "withholding"));
  }

  @Test
  void anExclusionEndsTheSuspicion() {
    reportAbuse(9, Abuse.ABUSE_FLOODING, 0, 1, 2, 3);
    driver.addCorroborations(List.of(0, 1, 2, 3), 18);
    driver.runUntil(() -> !driver.clusterState.getRoster().isActiveDomain(9), 5_000);
    assertThat(listSuspicions()).isEmpty();
  }

  private void reportAbuse(int domain, Abuse abuse, int... reporters) {
    for (int reporter : reporters) {
      driver.getPayload(reporter).addAbuseReportsBuilder().setDomain(domain).setAbuse(abuse);
    }
    driver.applyCommit();
  }

  private String describeSuspicion(int domain, String cause) {
    return driver.clusterState.getRoster().getDomain(domain).getName() + ":" + cause;
  }

  private List<String> listSuspicions() {
    return Abuses.describeSuspicions(
        driver.clusterState.getRoster(), driver.clusterState.getGlobalState());
  }
}
