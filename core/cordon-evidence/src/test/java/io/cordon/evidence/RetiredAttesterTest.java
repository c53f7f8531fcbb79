package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.OfferStatus;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.GlobalState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order contradictions across a key's retirement. f is 1, and hosts 0, 2 and 4 attest in turn. */
class RetiredAttesterTest {
  private static final int ACCUSER = 3;
  private static final int ACCUSED_HOST = 6;
  private static final int ACCUSED_DOMAIN = 3;

  private final RelayCluster cluster = new RelayCluster(4, 2, 1);
  private final ObjectHistory history = new ObjectHistory(cluster.keys, 0, 2);

  @BeforeEach
  void setViewNumber() {
    cluster.setViewNumber(/* shard= */ 0, 1_000);
  }

  @Test
  void theRetirementOfAnAttesterEndsAVerifiedAccusation() {
    cluster.isLogStalled = true;
    cluster.getRelay(ACCUSER).submitAccusation(proveContradiction(/* attesterCount= */ 2));
    cluster.simulation.runForMs(2_000);
    assertThat(cluster.submissions).isNotEmpty();

    retireFirstAttester();
    cluster.isLogStalled = false;

    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 10_000)).isFalse();
    assertThat(cluster.getRelay(ACCUSER).isAccusing(ACCUSED_DOMAIN)).isFalse();
  }

  @Test
  void anAccuserSelectsTheActiveAttestersOfAnEarlierEpoch() {
    retireFirstAttester();
    cluster.getRelay(ACCUSER).submitAccusation(proveContradiction(/* attesterCount= */ 3));
    assertThat(cluster.waitUntilExcluded(ACCUSED_DOMAIN, 5_000)).isTrue();
  }

  @Test
  void unverifiedAttestationsOfActiveHostsDoNotCount() {
    Evidence.Builder padded = proveContradiction(/* attesterCount= */ 2).toBuilder();
    padded
        .getOrderContradictionBuilder()
        .getCertificateBuilder()
        .addAttestationsBuilder()
        .setHost(4)
        .setSignature(ByteString.copyFrom(new byte[64]));
    Evidence evidence = padded.build();
    retireFirstAttester();

    ClaimCheck check =
        ClaimCheck.checkClaim(
            new EvidenceVerifier(cluster.keys.getIdentity(), CounterService.RESOLVER),
            cluster.chain,
            GlobalState.getDefaultInstance(),
            /* groups= */ List.of(),
            ClaimedEvidence.newBuilder()
                .setClaim(
                    EvidenceVerifier.createClaim(evidence, cluster.chain.getRoster())
                        .setEvidenceDigest(MessageDigests.hashEvidence(evidence)))
                .setEvidence(evidence.toByteString())
                .build());

    assertThat(check.status()).isEqualTo(OfferStatus.OFFER_STATUS_REJECTED);
  }

  private Evidence proveContradiction(int attesterCount) {
    return history.proveContradiction(
        ACCUSED_HOST, history.getHeader(3).setView(1_000), attesterCount);
  }

  private void retireFirstAttester() {
    cluster.chain =
        Epochs.appendEpoch(
            cluster.keys,
            cluster.chain,
            membership -> {
              membership.getHostsBuilder(0).setRemoved(true);
              membership.getDomainsBuilder(0).clearStandbys().addStandbys(1);
            });
    cluster.publishUpdate();
  }
}
