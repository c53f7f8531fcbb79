package io.cordon.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.StateRecord;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.StateProof;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProofDecoderTest {
  private final TestCluster cluster = TestCluster.newBuilder().setDomains(4, 100).build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);
  private final ProofDecoder decoder = new ProofDecoder(cluster.getIdentity());

  @Test
  void proofAfterAThousandHostReplacementsIsSmallAndSelfContained() throws InvalidMessageException {
    StateProof proof = createProof(1_000);
    assertThat(proof.getSerializedSize()).isLessThan(1 << 20);
    assertThat(decoder.decodeProof(proof.toByteString()).getStatement().getEpoch())
        .isEqualTo(1_000);
  }

  @Test
  void proofOfFormatVersionOneIsDecoded() throws InvalidMessageException {
    StateProof.Builder proof = createProof(3).toBuilder().setFormatVersion(1).clearEpochDeltas();
    proof.addAllEpochs(authority.certifyState(3).getEpochsList());
    assertThat(decoder.decodeProof(proof.build().toByteString()).proof().getEpochsCount())
        .isEqualTo(3);
  }

  @Test
  void editedDeltaIsRejectedAfterAnIntactProof() throws InvalidMessageException {
    StateProof.Builder proof = createProof(60).toBuilder();
    decoder.decodeProof(proof.build().toByteString());
    proof.getEpochDeltasBuilder(30).getMembershipBuilder().getHostsBuilder(0).setPort(1);
    assertThatThrownBy(() -> decoder.decodeProof(proof.build().toByteString()))
        .hasMessageContaining("epoch 31 does not match its certificate");
  }

  /** Returns what a backup stores of a reply without epochs. */
  private StateProof createProof(int epochCount) throws InvalidMessageException {
    IntStream.range(0, epochCount).forEach(index -> authority.replaceHost(399 + index, index));
    CertifiedState state = authority.certifyState(epochCount);
    EpochChain chain = new EpochChain(cluster.getIdentity()).extendChain(state.getEpochsList());
    ByteString clusterState =
        StateRecord.newBuilder()
            .setMembership(chain.getRoster().getMembership())
            .build()
            .toByteString();
    return CertifiedSnapshot.verifyProof(
            chain,
            StateProof.newBuilder()
                .setCertificate(authority.certifyClusterState(clusterState, epochCount))
                .setClusterState(clusterState)
                .build())
        .proof();
  }
}
