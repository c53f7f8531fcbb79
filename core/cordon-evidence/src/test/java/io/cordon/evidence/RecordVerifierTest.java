package io.cordon.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RecordVerifierTest {
  private static final int DOMAIN = 3;
  private static final int HOST = 3;

  private final TestCluster cluster =
      ObjectHistory.createClusterBuilder().setScheme(Ed25519.INSTANCE).build();
  private final ObjectHistory history = new ObjectHistory(cluster, 0, 1);
  private final RecordVerifier verifier =
      new RecordVerifier(cluster.getIdentity(), CounterService.RESOLVER);
  private EpochChain chain = new EpochChain(cluster.getIdentity());

  private VerifiableRecord excludeDomain(Evidence evidence, int corroboratorCount)
      throws InvalidMessageException {
    Map<Integer, ByteString> digests = new TreeMap<>();
    for (int domain = 0; domain < corroboratorCount; domain++) {
      digests.put(
          domain, domain == 0 ? MessageDigests.hashEvidence(evidence) : ObjectHistory.OTHER_DIGEST);
    }
    return ExclusionRecords.buildRecord(
        Epochs.excludeDomain(cluster, chain, DOMAIN, digests), DOMAIN, evidence);
  }

  private void assertInvalid(ByteString file, String reason) {
    assertThatThrownBy(() -> verifier.verifyExclusion(file))
        .isInstanceOf(InvalidMessageException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aRecordOfEachKindVerifiesAndFailsAfterAnyByteChanges() throws InvalidMessageException {
    for (Evidence evidence :
        List.of(
            history.proveEquivocation(HOST, HOST),
            history.proveConflict(HOST),
            history.proveContradiction(HOST, history.getHeader(5).setView(1), 3),
            history.proveWrongRoot(HOST))) {
      ByteString file = excludeDomain(evidence, 2).toByteString();
      VerifiedExclusion exclusion = verifier.verifyExclusion(file);
      assertThat(exclusion.domainName()).isEqualTo("d03");
      assertThat(exclusion.evidenceKind()).isEqualTo(evidence.getKindCase());
      for (int index = 0; index < file.size(); index++) {
        for (int mask : new int[] {0x01, 0x02, 0x08, 0x80, 0xff}) {
          byte[] changed = file.toByteArray();
          changed[index] ^= (byte) mask;
          assertInvalid(ByteString.copyFrom(changed), "");
        }
        assertInvalid(file.substring(0, index), "");
      }
    }
  }

  @Test
  void nothingCanBeAddedToARecord() throws InvalidMessageException {
    VerifiableRecord record = excludeDomain(history.proveConflict(HOST), 2);
    assertInvalid(record.toByteString().concat(ByteString.fromHex("7801")), "canonically");
    assertInvalid(
        record.toBuilder().addEpochs(record.getEpochs(0)).build().toByteString(),
        "2 epoch changes");
    EpochChain longer =
        Epochs.appendEpoch(
            cluster, RecordVerifier.verifyEpochs(cluster.getIdentity(), record), _ -> {});
    assertInvalid(
        record.toBuilder().addEpochs(longer.getChanges().getLast()).build().toByteString(),
        "does not exclude");
    assertThat(ExclusionRecords.buildRecord(longer, DOMAIN, record.getExclusion().getEvidence()))
        .isEqualTo(record);
    VerifiableRecord.Builder padded = record.toBuilder();
    padded.getEpochsBuilder(0).getCertificateBuilder().addAttestationsBuilder();
    assertInvalid(padded.build().toByteString(), "expected exactly 2");
  }

  @Test
  void aCertifiedExclusionStillNeedsValidEvidenceAgainstThatDomain()
      throws InvalidMessageException {
    assertInvalid(
        excludeDomain(history.proveConflict(HOST), 1).toByteString(), "1 corroborating domains");
    assertInvalid(excludeDomain(history.proveConflict(2), 2).toByteString(), "not an active host");
    assertInvalid(
        excludeDomain(history.proveContradiction(HOST, history.getHeader(5), 2), 2).toByteString(),
        "agrees");
  }

  @Test
  void evidenceAgainstARemovedHostExcludesNobody() throws InvalidMessageException {
    chain =
        Epochs.appendEpoch(
            cluster, chain, membership -> membership.getHostsBuilder(HOST).setRemoved(true));
    assertInvalid(
        excludeDomain(history.proveConflict(HOST), 2).toByteString(), "not an active host");
  }
}
