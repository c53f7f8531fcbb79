package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.OrderContradiction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** f is 1 in epoch 1, and 2 in epoch 2. */
class GrownClusterEvidenceTest {
  private static final int ACCUSED_HOST = 3;

  @ParameterizedTest
  @CsvSource({"1, 2, false", "2, 3, true", "0, 3, true"})
  void aCertificateIsEvidenceOnlyIfItsAttestersExceedEveryLaterF(
      int epoch, int attesterCount, boolean expectsExclusion) throws InvalidMessageException {
    RelayCluster cluster = new RelayCluster(7, 1, 1);
    for (boolean removed : new boolean[] {true, false}) {
      cluster.chain =
          Epochs.appendEpoch(
              cluster.keys, cluster.chain, next -> next.getDomainsBuilder(6).setRemoved(removed));
    }
    cluster.setViewNumber(/* shard= */ 0, 1_000);
    ObjectHistory history = new ObjectHistory(cluster.keys, 0, 2);
    Evidence.Builder evidence =
        history
            .proveContradiction(ACCUSED_HOST, history.getHeader(3).setView(1_000), attesterCount)
            .toBuilder();
    OrderContradiction.Builder contradiction = evidence.getOrderContradictionBuilder();
    contradiction.setCertificate(
        Epochs.certifySummary(
            cluster.keys,
            cluster.chain.getRoster(epoch),
            contradiction.getCertificate().getStatement().getSummary().toBuilder(),
            attesterCount));

    cluster.getRelay(0).submitAccusation(evidence.build());

    assertThat(
            cluster.waitUntilExcluded(cluster.chain.getRoster().getDomainOf(ACCUSED_HOST), 5_000))
        .isEqualTo(expectsExclusion);
  }
}
