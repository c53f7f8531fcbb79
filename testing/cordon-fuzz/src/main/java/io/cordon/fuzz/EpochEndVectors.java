package io.cordon.fuzz;

import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Exclusions without an epoch file. Under a genesis file before version 5, epoch 1 states that a
 * quorum ends it. Each ends that epoch, in which D is 6, f is 1 and Q is 5. A later f of 2 or 3
 * gives the attacker that many of its keys.
 */
final class EpochEndVectors {
  static final String DIRECTORY_NAME = "epoch-ends";

  static final String UPGRADED_DIRECTORY_NAME = "upgraded-epoch-ends";

  final SampleRecords samples;
  private final boolean isUpgraded;
  final List<RecordVectors.Vector> vectors = new ArrayList<>();

  EpochEndVectors(boolean isUpgraded) {
    this.isUpgraded = isUpgraded;
    samples = new SampleRecords(isUpgraded ? 4 : 5);
    addVector(2, "C3", "2 valid attestations, expected 4");
    addVector(3, "C3", "3 valid attestations, expected 4");
    addVector(4, "", "");
    addVector(5, "C4", "expected exactly 4");
  }

  String getDirectoryName() {
    return isUpgraded ? UPGRADED_DIRECTORY_NAME : DIRECTORY_NAME;
  }

  private void addVector(int attesterCount, String rule, String error) {
    List<EpochChange> epochs =
        samples.appendEpoch(
            List.of(),
            next -> next.setQuorumEndsEpoch(isUpgraded).getDomainsBuilder(6).setRemoved(true));
    VerifiableRecord.Builder record =
        samples.createExclusion(
            epochs, samples.proveConflict(SampleRecords.ACCUSED_HOST), List.of(0, 2));
    CommitCertificate.Builder certificate =
        record.getEpochsBuilder(1).getCertificateBuilder().clearAttestations();
    for (int host : List.of(0, 5, 6, 7, 8).subList(0, attesterCount)) {
      certificate.addAttestations(samples.createAttestation(host, certificate.getStatement()));
    }
    vectors.add(
        new RecordVectors.Vector(
            "exclusion that %d of six domains attest".formatted(attesterCount),
            rule,
            error,
            record.build().toByteString()));
  }
}
