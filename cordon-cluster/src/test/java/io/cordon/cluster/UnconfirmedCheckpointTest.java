package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Limits;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import org.junit.jupiter.api.Test;

/** Three members of four certify height 2, and the fourth leaves without a report. */
class UnconfirmedCheckpointTest {
  @Test
  void aRootOfAtMostFDomainsIsNotFinalDuringTheAuditWindow() {
    LogDriver driver = certifyWithoutLastMember(/* domainCount= */ 10);
    driver.runFor(Limits.AUDIT_WINDOW_MS);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isOne();
    assertThat(Views.getLastUndisputed(driver.clusterState.getGroup(0)).getHeight()).isOne();

    driver.runFor(5_000);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isGreaterThan(1);
  }

  @Test
  void aRootOfMoreThanFDomainsSettlesAtOnce() {
    LogDriver driver = certifyWithoutLastMember(/* domainCount= */ 7);
    assertThat(driver.clusterState.getGroup(0).getSettledHeight()).isEqualTo(2);
  }

  private static LogDriver certifyWithoutLastMember(int domainCount) {
    LogDriver driver = LogDriver.startGroup(domainCount, 1, 4);
    Member last = driver.getMembers(0).getLast();
    driver.joinFilter = _ -> false;
    driver.stallingDomains.add(last.getDomain());
    driver.orderBatch(0);
    driver.getPayload(last.getDomain()).addResignedReplicaIds(last.getReplicaId());
    driver.runFor(500);
    return driver;
  }
}
