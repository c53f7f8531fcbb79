package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Evidence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The evidence of an exclusion that waits behind the alarm. Host 2d is domain d's standby. */
class PendingExclusionTest {
  private static final int ACCUSER = 1;

  private final RelayCluster cluster = new RelayCluster(4, 2, 1);
  private final Evidence evidence = new ObjectHistory(cluster.keys, 0, 2).proveConflict(6);

  @BeforeEach
  void raiseAlarm() {
    cluster.isLogStalled = true;
    cluster.getRelay(ACCUSER).submitAccusation(evidence);
    cluster.simulation.runForMs(2_000);
    cluster.hasExclusionAlarm = true;
    cluster.publishUpdate();
  }

  @Test
  void evidenceSurvivesTheReplacementOfEveryHolderInTurn() {
    for (int domain = 0; domain < 3; domain++) {
      for (SimulatedHost host : cluster.simulation.getHostsOfDomain(domain)) {
        host.crash();
        host.eraseDisk();
        host.restart();
      }
      cluster.simulation.runForMs(8_000);
      assertThat(findEvidence(2 * domain)).isEqualTo(evidence);
    }
  }

  @Test
  void aNewStandbyStoresTheEvidenceThatItsDomainCorroborates() {
    cluster.chain = Epochs.appendEpoch(cluster.keys, cluster.chain, _ -> {});
    cluster.publishUpdate();
    cluster.simulation.runForMs(1_000);
    cluster.chain =
        Epochs.appendEpoch(
            cluster.keys,
            cluster.chain,
            membership -> membership.getDomainsBuilder(1).clearStandbys().addStandbys(3));
    cluster.publishUpdate();
    cluster.simulation.runForMs(1_000);
    assertThat(findEvidence(3)).isEqualTo(evidence);
  }

  private Evidence findEvidence(int host) {
    return cluster.getRelay(host).findEvidence(MessageDigests.hashEvidence(evidence));
  }
}
