package io.cordon.fuzz;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Receipts that host 0 signed in epoch 1, in which exclusions have lowered f to 0, with an epoch
 * file in which readmissions have raised it to 2.
 */
final class ReadmissionVectors {
  static final String DIRECTORY_NAME = "readmitted";
  private static final List<Integer> EXCLUDED_DOMAINS = List.of(2, 3, 4, 6);

  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  final ClusterIdentity identity;

  private final SampleRecords samples;
  private final List<EpochChange> epochs;

  ReadmissionVectors(SampleRecords samples) throws InvalidMessageException {
    this.samples = samples;
    epochs =
        samples.appendEpoch(
            List.of(),
            next ->
                EXCLUDED_DOMAINS.forEach(
                    domain ->
                        next.getDomainsBuilder(domain).getExclusionBuilder().setCommitIndex(9)));
    identity =
        samples
            .keys
            .getIdentity()
            .withKnownEpochs(
                samples.appendEpoch(
                    epochs,
                    next ->
                        EXCLUDED_DOMAINS.forEach(
                            domain -> next.getDomainsBuilder(domain).clearExclusion())));
    addReceipt("receipt of version 5", "", "", 5, 1, 8);
    addReceipt("f + 2 domains in version 5", "R11", "too few valid endorsements", 5, 1);
    addReceipt("excluded endorser in version 5", "R11", "too few valid endorsements", 5, 1, 9);
    addReceipt("the domains of version 5 in version 4", "R11", "exactly 1", 4, 1, 8);
    addReceipt("receipt of version 4 before readmissions", "R15", "--allow-unendorsed", 4, 1);
  }

  private void addReceipt(
      String name, String rule, String error, int formatVersion, int... endorserHosts) {
    VerifiableRecord.Builder record =
        GrowthVectors.createReceipt(
            samples, formatVersion, epochs, GrowthVectors.MAX_TIME_MS, /* signerHosts...= */ 0);
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder();
    for (int host : endorserHosts) {
      receipt.addEndorsements(
          EndorsementVectors.signEndorsement(samples, host, receipt.getHeader()));
    }
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
