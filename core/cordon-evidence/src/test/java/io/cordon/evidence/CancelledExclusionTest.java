package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.protocol.proto.Membership;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The exclusion for an order contradiction is pending, and its accuser has restarted. f is 1, and
 * hosts 0, 2 and 4 have attested the order, so the attestations suffice after each change.
 */
class CancelledExclusionTest {
  private static final int ACCUSER = 3;
  private static final int ACCUSED_HOST = 6;
  private static final int ACCUSED_DOMAIN = 3;
  private static final int REMOVED_DOMAIN = 6;

  private final RelayCluster cluster = new RelayCluster(7, 2, 1);

  @BeforeEach
  void submitAccusation() {
    appendEpoch(membership -> membership.getDomainsBuilder(REMOVED_DOMAIN).setRemoved(true));
    cluster.setViewNumber(/* shard= */ 0, 1_000);
    ObjectHistory history = new ObjectHistory(cluster.keys, 0, 2);
    var evidence =
        history
            .proveContradiction(ACCUSED_HOST, history.getHeader(3).setView(1_000), 3)
            .toBuilder();
    var contradiction = evidence.getOrderContradictionBuilder();
    contradiction.setCertificate(
        Epochs.certifySummary(
            cluster.keys,
            cluster.chain.getRoster(),
            contradiction.getCertificate().getStatement().getSummary().toBuilder(),
            /* attesterCount= */ 3));
    cluster.isLogStalled = true;
    cluster.getRelay(ACCUSER).submitAccusation(evidence.build());
    cluster.simulation.runForMs(2_000);
    assertThat(cluster.submissions).isNotEmpty();
    cluster.simulation.getHost(ACCUSER).crash();
    cluster.simulation.getHost(ACCUSER).restart();
  }

  @Test
  void aPendingExclusionSurvivesTheRetirementOfAnotherHost() {
    assertExclusionAfterChange(membership -> retireStandby(membership, /* domain= */ 5));
  }

  @Test
  @ExpectedFailure(
      reason = "The stored evidence has only f + 1 attestations, and nobody attests it again",
      messagePattern = "exclusion after the change")
  void aPendingExclusionSurvivesTheRetirementOfAnAttester() {
    assertExclusionAfterChange(membership -> retireStandby(membership, /* domain= */ 0));
  }

  @Test
  @ExpectedFailure(
      reason = "The stored evidence has only f + 1 attestations, and nobody attests it again",
      messagePattern = "exclusion after the change")
  void aPendingExclusionSurvivesAnIncreaseOfF() {
    assertExclusionAfterChange(
        membership -> membership.getDomainsBuilder(REMOVED_DOMAIN).setRemoved(false));
  }

  private void assertExclusionAfterChange(Consumer<Membership.Builder> change) {
    cluster.isLogStalled = false;
    appendEpoch(change);

    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 10_000))
        .as("exclusion after the change")
        .isTrue();
  }

  private void appendEpoch(Consumer<Membership.Builder> change) {
    cluster.chain = Epochs.appendEpoch(cluster.keys, cluster.chain, change);
    cluster.publishUpdate();
  }

  private static void retireStandby(Membership.Builder membership, int domain) {
    membership.getHostsBuilder(2 * domain).setRemoved(true);
    membership.getDomainsBuilder(domain).clearStandbys().addStandbys(2 * domain + 1);
  }
}
