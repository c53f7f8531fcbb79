package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The views are renumbered a few commits after the boot ids have changed. */
final class PendingRenumberingTest {
  @Test
  void orderEvidenceOfAnEarlierViewCountsInNoCommitAfterARestart() {
    LogDriver driver = new LogDriver(TestCluster.newBuilder().setDomains(7, 2));
    List<Integer> domains = List.of(1, 2, 3);
    domains.forEach(domain -> driver.bootIds.put(domain, 1L));
    driver.runFor(1_000);

    domains.forEach(domain -> driver.bootIds.put(domain, 2L));
    for (int commit = 0; commit < 10; commit++) {
      driver.addCorroborations(domains, /* accusedHost= */ 0);
      domains.forEach(
          domain -> driver.getPayload(domain).getCorroborationsBuilder(0).setOrderView(0));
      driver.applyCommit();
    }
    driver.runFor(1_000);

    assertThat(driver.clusterState.getRoster().isActiveDomain(0)).isTrue();
  }
}
