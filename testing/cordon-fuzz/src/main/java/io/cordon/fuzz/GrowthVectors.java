package io.cordon.fuzz;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.List;

/** Records of epoch 1, in which f is 1, with an epoch file in which f has since risen to 2. */
final class GrowthVectors {
  static final String DIRECTORY_NAME = "grown";

  /** The end of each epoch, plus view_window_ms and twice max_request_lifetime_ms. */
  static final long MAX_TIME_MS = SampleRecords.TIME_MS + 70_000;

  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  final ClusterIdentity identity;

  /** Ends with epoch 1, and has client names of that epoch. */
  final EpochChain earlierChain;

  GrowthVectors(SampleRecords samples) throws InvalidMessageException {
    List<EpochChange> epochs =
        samples.appendEpoch(List.of(), next -> next.getDomainsBuilder(6).setRemoved(true));
    identity =
        samples
            .keys
            .getIdentity()
            .withKnownEpochs(
                samples.appendEpoch(epochs, next -> next.getDomainsBuilder(6).clearRemoved()));
    earlierChain =
        identity
            .getKnownChain()
            .getPrefix(1)
            .withClientNames(EpochFileVectors.certifyNames(samples, epochs));
    addEndorsedVector(samples, epochs);
    for (int version : List.of(1, 2)) {
      addVector(
          "forgeable receipt of version " + version,
          "R15",
          "--allow-unendorsed",
          createReceipt(samples, version, epochs, MAX_TIME_MS, 0, 1));
      addVector(
          "receipt of version " + version + " after its epoch",
          "R13",
          "end of epoch 1",
          createReceipt(samples, version, epochs, MAX_TIME_MS + 1, 0, 1));
    }
    addVector(
        "receipt of three domains",
        "",
        "",
        createReceipt(samples, 2, epochs, MAX_TIME_MS + 1, 0, 1, 5));
    addVector(
        "forgeable receipt whose view misstates a domain",
        "R15",
        "--allow-unendorsed",
        createReceipt(samples, 2, epochs, MAX_TIME_MS, 0, 1, 2));
    addVector(
        "receipt with a negative time",
        "R14",
        "negative",
        createReceipt(samples, 2, epochs, Long.MIN_VALUE, 0, 1));
    addVector(
        "receipt of a forked epoch",
        "E3",
        "ends epoch 1 is not in the known chain",
        createReceipt(samples, 1, samples.appendEpoch(epochs, _ -> {}), MAX_TIME_MS, 0, 1, 5));
    addVector(
        "exclusion in a forked epoch",
        "E3",
        "ends epoch 1 is not in the known chain",
        samples.createExclusion(
            epochs, samples.proveConflict(SampleRecords.ACCUSED_HOST), List.of(0, 2)));
  }

  /** Without its endorsement, this receipt is forgeable. */
  private void addEndorsedVector(SampleRecords samples, List<EpochChange> epochs) {
    VerifiableRecord.Builder record = createReceipt(samples, 4, epochs, MAX_TIME_MS, 0, 1);
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder();
    receipt.addEndorsements(EndorsementVectors.signEndorsement(samples, 8, receipt.getHeader()));
    addVector("receipt of version 4 from before the increase", "", "", record);
  }

  /** The view's quorum is the number of {@code signerHosts}, which is 2 or 3. */
  static VerifiableRecord.Builder createReceipt(
      SampleRecords samples,
      int formatVersion,
      List<EpochChange> epochs,
      long logTimeMs,
      int... signerHosts) {
    VerifiableRecord.Builder record =
        samples.createReceipt(
            epochs,
            0,
            view -> {
              view.setReplicaCount(signerHosts.length);
              for (int index = 0; index < signerHosts.length; index++) {
                view.getMembersBuilder(index).setHost(signerHosts[index]);
              }
            });
    View view = record.getReceipt().getViews().getViews(0);
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder().clearSignatures();
    receipt.getResultBuilder().setLogTimeMs(logTimeMs);
    MerkleTree results = MessageDigests.buildResultsTree(List.of(receipt.getResult()));
    receipt.setPath(results.createPath(0)).getHeaderBuilder().setResultsRoot(results.getRoot());
    for (Member member : view.getMembersList().subList(0, signerHosts.length)) {
      receipt.addSignatures(
          samples
              .signer
              .signHeader(member.getHost(), member.getReplicaId(), receipt.getHeader())
              .getSignature());
    }
    return formatVersion == 1 ? record : record.setFormatVersion(formatVersion).clearEpochs();
  }

  private void addVector(String name, String rule, String error, VerifiableRecord.Builder record) {
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
