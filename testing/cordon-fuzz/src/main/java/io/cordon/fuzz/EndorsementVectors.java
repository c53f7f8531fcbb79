package io.cordon.fuzz;

import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.MerkleTree;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.StateSummary;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;

/** Receipts of a view with q = 1, whose signer is host 0. f is 2 in epoch 0, and 1 in epoch 2. */
final class EndorsementVectors {
  static final String FORGEABLE_VECTOR_NAME = "unendorsed receipt of protocol version 2";
  private static final String TOO_FEW_ERROR = "too few valid endorsements";

  final List<RecordVectors.Vector> vectors = new ArrayList<>();
  private final SampleRecords samples;

  EndorsementVectors(SampleRecords samples, List<EpochChange> twoEpochs) {
    this.samples = samples;
    addOmissionVectors();
    addEndorserVectors(twoEpochs);
    addVersion4Vectors();
  }

  private void addVersion4Vectors() {
    VerifiableRecord.Builder record = createReceipt(List.of(), 1, 8, 9).setFormatVersion(4);
    addVector("receipt of version 4", "", "", record);
    addVector("endorsements in version 5", "R10", "format_version", record.setFormatVersion(5));
    addVector("endorsements in version 6", "F3", "format_version", record.setFormatVersion(6));
    addVector(
        "omitted endorsements in version 4",
        "F3",
        "format_version",
        createReceipt(List.of()).setFormatVersion(4));
    addVector(
        "f + 1 domains in version 4",
        "R11",
        TOO_FEW_ERROR,
        createReceipt(List.of(), 1, 8).setFormatVersion(4));
    addVector(
        "f + 3 domains in version 4",
        "R11",
        "exactly 3",
        createReceipt(List.of(), 1, 5, 8, 9).setFormatVersion(4));
    record = samples.createReceipt(List.of(), 0, _ -> {}).setFormatVersion(4);
    record.getReceiptBuilder().getReceiptBuilder().addEndorsements(signEndorsement(8));
    addVector("endorsement with q above f + 1", "R10", "exactly 0", record);
  }

  private void addOmissionVectors() {
    for (int version : List.of(1, 2)) {
      addVector(
          "omitted endorsements in version " + version,
          "R10",
          TOO_FEW_ERROR,
          createReceipt(List.of()).setFormatVersion(version));
      addVector(
          "endorsements in version " + version,
          "F3",
          "format_version",
          createReceipt(List.of(), 1, 8).setFormatVersion(version));
    }
    addVector(
        "omitted endorsements in version 3", "F3", "format_version", createReceipt(List.of()));
    addVector(FORGEABLE_VECTOR_NAME, "R15", "--allow-unendorsed", createUnendorsedReceipt(30_000));
    addVector(
        "later result under a certificate of protocol version 2",
        "R12",
        "deadline_ms",
        createUnendorsedReceipt(30_001));

    VerifiableRecord.Builder record = samples.createReceipt(List.of(), 0, _ -> {});
    certifyRequirement(record, true);
    addVector("receipt with q above f where other views need endorsements", "", "", record);
    record.getReceiptBuilder().getReceiptBuilder().addEndorsements(signEndorsement(8));
    addVector("endorsement with q above f", "R10", "exactly 0", record.setFormatVersion(3));
  }

  private void addEndorserVectors(List<EpochChange> twoEpochs) {
    addVector("endorsed receipt", "", "", createReceipt(List.of(), 1, 8));
    addVector("endorsed receipt in epoch 2", "", "", createReceipt(twoEpochs, 8));
    addVector("f signing domains", "R11", TOO_FEW_ERROR, createReceipt(List.of(), 8));
    addVector("f + 2 signing domains", "R11", "exactly 2", createReceipt(List.of(), 1, 8, 9));
    addVector("two endorsers of one domain", "R11", TOO_FEW_ERROR, createReceipt(List.of(), 1, 2));
    addVector(
        "endorser in a signer's domain", "R11", TOO_FEW_ERROR, createReceipt(List.of(), 0, 8));
    addVector("removed endorser", "R11", TOO_FEW_ERROR, createReceipt(twoEpochs, 4));
    addVector("excluded endorser", "R11", TOO_FEW_ERROR, createReceipt(twoEpochs, 9));

    VerifiableRecord.Builder record = createReceipt(List.of(), 8);
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder();
    receipt.addEndorsements(samples.signHeader(5, samples.getHeader(2)).getSignature());
    addVector("receipt endorsed by a further member", "", "", record);
    receipt.setEndorsements(1, samples.signHeader(5, samples.getHeader(3)).getSignature());
    addVector("endorsement of another header", "H2", TOO_FEW_ERROR, record);
  }

  private VerifiableRecord.Builder createReceipt(List<EpochChange> epochs, int... endorserHosts) {
    VerifiableRecord.Builder record =
        samples.createReceipt(epochs, 0, view -> view.setReplicaCount(1));
    certifyRequirement(record, true);
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder();
    HeaderSignature signature = receipt.getSignatures(0);
    receipt.clearSignatures().addSignatures(signature);
    for (int host : endorserHosts) {
      receipt.addEndorsements(signEndorsement(host));
    }
    return record.setFormatVersion(3).clearEpochs();
  }

  /** The signer claims an execution {@code offsetMs} after the request's deadline. */
  private VerifiableRecord.Builder createUnendorsedReceipt(long offsetMs) {
    VerifiableRecord.Builder record = createReceipt(List.of()).setFormatVersion(2);
    certifyRequirement(record, false);
    long deadlineMs = record.getReceipt().getRequest().getRequest().getDeadlineMs();
    Receipt.Builder receipt = record.getReceiptBuilder().getReceiptBuilder();
    receipt.getResultBuilder().setLogTimeMs(deadlineMs + offsetMs);
    MerkleTree results = MessageDigests.buildResultsTree(List.of(receipt.getResult()));
    receipt.setPath(results.createPath(0)).getHeaderBuilder().setResultsRoot(results.getRoot());
    receipt.setSignatures(0, samples.signHeader(0, receipt.getHeaderBuilder()).getSignature());
    return record;
  }

  private void certifyRequirement(VerifiableRecord.Builder record, boolean requiresEndorsements) {
    Roster roster =
        record.getEpochsCount() == 0
            ? samples.keys.getRoster()
            : new Roster(record.getEpochsList().getLast().getMembership());
    ReceiptRecord.Builder content = record.getReceiptBuilder();
    StateSummary.Builder summary = content.getCertificate().getStatement().getSummary().toBuilder();
    content.setCertificate(
        samples.certifySummary(roster, summary.setRequiresEndorsements(requiresEndorsements)));
  }

  private HeaderSignature signEndorsement(int host) {
    return signEndorsement(samples, host, samples.getHeader(2).build());
  }

  static HeaderSignature signEndorsement(SampleRecords samples, int host, ResultHeader header) {
    var unsigned = List.of(ResultHeaders.Unsigned.createEndorsement(header));
    return ResultHeaders.signHeaders(samples.keys.createHostSigner(host), host, unsigned)
        .getFirst()
        .getSignature();
  }

  private void addVector(String name, String rule, String error, VerifiableRecord.Builder record) {
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
