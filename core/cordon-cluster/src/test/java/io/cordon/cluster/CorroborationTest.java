package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.BootIds;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which corroborations count toward an exclusion. The clusters have 7 domains, so f is 2. */
class CorroborationTest {
  private LogDriver driver = LogDriver.startGroup(7, 2, 4);

  @Test
  void theAccusedDomainIsNoCorroborator() {
    commitCorroborations(List.of(0, 1, 2), 0);
    assertThat(isActiveDomain(0)).isTrue();
    commitCorroborations(List.of(3), 0);
    assertThat(isActiveDomain(0)).isFalse();
  }

  @Test
  void aCorroborationDoesNotOutliveTheHostsOfItsDomain() {
    commitCorroborations(List.of(5, 6), 0);
    String hostName = driver.clusterState.getRoster().getHost(11).getName();
    applyChange(OperatorAction.newBuilder().setRemoveHost(hostName));
    commitCorroborations(List.of(4), 0);
    assertThat(isActiveDomain(0)).isTrue();
    commitCorroborations(List.of(5, 6), 0);
    assertThat(isActiveDomain(0)).isFalse();
  }

  /** A correct domain can have verified the certificate while it knew only the earlier epoch. */
  @Test
  void aCorroborationOfACertificateWithARetiredAttesterDoesNotCount() {
    String hostName = driver.clusterState.getRoster().getHost(11).getName();
    applyChange(OperatorAction.newBuilder().setRemoveHost(hostName));

    commitCertifiedCorroborations(/* attesterHosts= */ List.of(8, 9, 11, 12));
    assertThat(isActiveDomain(0)).isTrue();

    commitCertifiedCorroborations(/* attesterHosts= */ List.of(8, 10, 12));
    assertThat(isActiveDomain(0)).isFalse();
  }

  @Test
  void corroborationsDoNotCountAgainstALaterLowerThreshold() {
    commitCorroborations(List.of(5, 6), 0);
    removeDomain(4);
    assertThat(isActiveDomain(0)).isTrue();
  }

  @Test
  void corroborationsOfProtocolVersion2DoNotCountInVersion3() {
    driver = new LogDriver(TestCluster.newBuilder().setProtocolVersion(2).setDomains(7, 2));
    commitCorroborations(List.of(5, 6), 0);
    applyChange(OperatorAction.newBuilder().setSetProtocolVersion(3));
    commitCorroborations(List.of(4), 0);
    assertThat(isActiveDomain(0)).isTrue();
  }

  @Test
  void removingAnExcludedDomainAllowsOneFurtherExclusion() {
    List<Integer> correctDomains = List.of(0, 1, 2);
    List.of(6, 5, 4).forEach(domain -> commitCorroborations(correctDomains, domain));
    assertThat(isActiveDomain(4)).isTrue();
    removeDomain(6);
    List.of(4, 3).forEach(domain -> commitCorroborations(correctDomains, domain));
    assertThat(driver.clusterState.getRoster().getActiveDomains()).containsExactly(0, 1, 2, 3);
    assertThat(driver.clusterState.getGlobalState().getExclusionAlarm()).isTrue();
  }

  @Test
  void orderEvidenceFromBeforeARestartOfMoreThanFDomainsExcludesNobody() {
    List.of(1, 2, 3).forEach(this::restartDomain);
    driver.runFor(1_000);
    commitOrderCorroborations(/* view= */ 0);
    assertThat(isActiveDomain(0)).isTrue();

    commitOrderCorroborations(driver.clusterState.getGroup(0).getView().getNumber());
    assertThat(isActiveDomain(0)).isFalse();
  }

  @Test
  void historiesThatRestartOneMillisecondApartDifferByAThousandViews() {
    long firstView = computeRestartView(/* downtimeMs= */ 0);

    assertThat(computeRestartView(/* downtimeMs= */ 1) - firstView).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void restartsOfFDomainsVoidNoEvidence() {
    restartDomain(1);
    driver.runFor(1_000);
    List.of(0, 6, 0, 6, 0, 6).forEach(this::restartDomain);
    commitOrderCorroborations(/* view= */ 0);
    assertThat(isActiveDomain(0)).isFalse();
  }

  /** Domains 0 and 6 are hostile. */
  @Test
  void hostileBootIdsAroundOneCorrectFailoverVoidNoEvidence() {
    restartDomain(0);
    driver.bootIds.put(1, BootIds.replaceColdStartId(/* bootId= */ -1, /* coldStartId= */ 1));
    driver.applyCommit();
    restartDomain(6);

    commitOrderCorroborations(/* view= */ 0);

    assertThat(isActiveDomain(0)).as("the signer is active").isFalse();
  }

  /** Domains 0 and 6 are hostile. */
  @Test
  @ExpectedFailure(
      reason = "f domains that change boot ids around one correct cold start void order evidence",
      messagePattern = "the signer is active")
  void hostileBootIdsAroundOneCorrectColdStartVoidNoEvidence() {
    List.of(0, 1, 6).forEach(this::restartDomain);
    commitOrderCorroborations(/* view= */ 0);
    assertThat(isActiveDomain(0)).as("the signer is active").isFalse();
  }

  private long computeRestartView(long downtimeMs) {
    driver = LogDriver.startGroup(7, 2, 4);
    driver.logTimeMs += downtimeMs;
    List.of(1, 2, 3).forEach(this::restartDomain);
    driver.runFor(1_000);
    return driver.clusterState.getGroup(0).getView().getNumber();
  }

  private void restartDomain(int domain) {
    driver.bootIds.put(domain, driver.logTimeMs);
    driver.applyCommit();
  }

  private void commitOrderCorroborations(long view) {
    for (int domain = 1; domain <= 3; domain++) {
      driver.addCorroborations(List.of(domain), /* accusedHost= */ 0);
      driver.getPayload(domain).getCorroborationsBuilder(0).setOrderView(view);
    }
    driver.runFor(1_000);
  }

  private void commitCertifiedCorroborations(List<Integer> attesterHosts) {
    for (int domain = 1; domain <= 3; domain++) {
      driver.addCorroborations(List.of(domain), /* accusedHost= */ 0);
      driver.getPayload(domain).getCorroborationsBuilder(0).addAllAttesterHosts(attesterHosts);
    }
    driver.runFor(1_000);
  }

  private void commitCorroborations(List<Integer> domains, int accusedDomain) {
    driver.addCorroborations(
        domains, driver.clusterState.getRoster().getStandbys(accusedDomain).getFirst());
    driver.runFor(1_000);
  }

  private void removeDomain(int domain) {
    String name = driver.clusterState.getRoster().getDomain(domain).getName();
    applyChange(OperatorAction.newBuilder().setRemoveDomain(name));
  }

  private void applyChange(OperatorAction.Builder action) {
    assertThat(new ChangeDriver(driver).applyChange(OperatorChange.newBuilder().addActions(action)))
        .isEmpty();
  }

  private boolean isActiveDomain(int domain) {
    return driver.clusterState.getRoster().isActiveDomain(domain);
  }
}
