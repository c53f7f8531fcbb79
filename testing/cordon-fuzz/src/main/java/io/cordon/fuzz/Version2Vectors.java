package io.cordon.fuzz;

import static io.cordon.fuzz.SampleRecords.ACCUSED_HOST;
import static io.cordon.fuzz.SampleRecords.OTHER_DIGEST;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.SignedRecords;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.ChangeFragment;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The test vectors for what version 2 adds to exclusion records: block records and marked headers.
 */
final class Version2Vectors {
  /** Another host of the accused domain. */
  private static final int VALIDATOR_HOST = 2;

  final List<RecordVectors.Vector> vectors = new ArrayList<>();

  private final SampleRecords samples;
  private final long replicaId;

  /** {@code epochs} remove host 4. */
  Version2Vectors(SampleRecords samples, List<EpochChange> epochs) throws InvalidMessageException {
    this.samples = samples;
    replicaId =
        samples.signHeader(ACCUSED_HOST, samples.getHeader(1)).getSignature().getReplicaId();
    WrongExecution.Builder execution =
        samples.proveWrongExecution(true).getWrongExecution().toBuilder();
    addReportVectors(execution.clone().clearStart().clearDisputed());
    addStartVectors(execution.clone().clearStart(), epochs);
    addExecution(
        "two starts",
        "W6",
        "at most one start",
        execution.setStartRecord(signReport(VALIDATOR_HOST, createStartReport())));
    addMarkerVectors();
  }

  private void addReportVectors(WrongExecution.Builder execution) {
    CheckpointReport.Builder correct =
        SignedRecords.createReport(replicaId, samples.getHeader(1), samples.getHeader(3));
    CheckpointReport wrong = correct.clone().setStateRoot(OTHER_DIGEST).build();
    BlockRecord honest = signReport(VALIDATOR_HOST, correct);
    BlockRecord lie = signReport(VALIDATOR_HOST, wrong.toBuilder());
    addExecution(
        "correct execution in a report", "W4", "is correct", execution.setDisputedReport(honest));
    addExecution(
        "report that is not in its block",
        "B2",
        "does not include",
        execution.setDisputedReport(honest.toBuilder().setReport(wrong)));
    addExecution(
        "content of another block",
        "B1",
        "does not match",
        execution.setDisputedReport(lie.toBuilder().setBlock(honest.getBlock())));
    addExecution(
        "report in a forged block",
        "T3",
        "is invalid",
        execution.setDisputedReport(
            lie.toBuilder().setBlock(lie.getBlock().toBuilder().setHost(3))));
    addExecution(
        "report signed in another domain",
        "T2",
        "not in domain",
        execution.setDisputedReport(
            lie.toBuilder().setBlock(lie.getBlock().toBuilder().setHost(5))));
    addExecution(
        "report of another order",
        "L1",
        "not in the chain",
        execution.setDisputedReport(
            signReport(VALIDATOR_HOST, wrong.toBuilder().setOrderHash(OTHER_DIGEST))));
    addEncodingVectors(execution, wrong);
    addExecution("wrong execution in a report", "", "", execution.setDisputedReport(lie));
    Evidence evidence = Evidence.newBuilder().setWrongExecution(execution).build();
    addVector(
        "report in format 1",
        "F3",
        "format_version",
        createRecord(List.of(), evidence).setFormatVersion(1));
    addVector(
        "exclusion in format 3",
        "F3",
        "format_version",
        createRecord(List.of(), evidence).setFormatVersion(3));
    addExecution(
        "report with a header",
        "W6",
        "one report",
        execution.setDisputed(samples.signHeader(5, samples.getHeader(3))));
  }

  private void addEncodingVectors(WrongExecution.Builder execution, CheckpointReport wrong) {
    ByteString payload = Payload.newBuilder().addCheckpointReports(wrong).build().toByteString();
    ByteString fragment =
        Payload.newBuilder()
            .addChangeFragments(ChangeFragment.newBuilder().setData(payload))
            .build()
            .toByteString();
    addExecution(
        "report inside an operator change",
        "B2",
        "does not include",
        execution.setDisputedReport(
            SignedRecords.signPayload(samples.keys, VALIDATOR_HOST, fragment).setReport(wrong)));
    BiConsumer<String, String> addValid =
        (name, prefix) ->
            addPrefixed("wrong execution in a block " + name, "", execution, wrong, prefix);
    // Field 50 as a varint, an empty group, and an empty join whose length is padded.
    addValid.accept("that is not canonical", "900301" + "fb07fc07" + "228000");
    addValid.accept("with a tag of 6 bytes in a group", "fb07" + "88808080800001" + "fc07");
    addValid.accept("with a length of 6 bytes in a group", "fb07" + "0a808080808000" + "fc07");
    addValid.accept("with 100 nested groups", "7b".repeat(100) + "7c".repeat(100));
    BiConsumer<String, String> addMalformed =
        (name, prefix) -> addPrefixed("block with " + name, "B2", execution, wrong, prefix);
    addMalformed.accept("101 nested groups", "7b".repeat(101) + "7c".repeat(101));
    addMalformed.accept("field number 0", "0000");
    addMalformed.accept("field number 0 and a length", "0200");
    addMalformed.accept("the end of another group", "fb07" + "7c");
    addMalformed.accept("a varint of 11 bytes", "08" + "80".repeat(10) + "00");
  }

  /** The block's payload is {@code prefixHex} and then {@code report}. */
  private void addPrefixed(
      String name,
      String rule,
      WrongExecution.Builder execution,
      CheckpointReport report,
      String prefixHex) {
    ByteString payload =
        ByteString.fromHex(prefixHex)
            .concat(Payload.newBuilder().addCheckpointReports(report).build().toByteString());
    addExecution(
        name,
        rule,
        "malformed",
        execution.setDisputedReport(
            SignedRecords.signPayload(samples.keys, VALIDATOR_HOST, payload).setReport(report)));
  }

  private void addStartVectors(WrongExecution.Builder execution, List<EpochChange> epochs) {
    Join.Builder join =
        Join.newBuilder()
            .setReplicaId(replicaId)
            .setCopyId(-5)
            .setCheckpointHeight(1)
            .setCheckpointStateRoot(samples.getHeader(1).getStateRoot());
    addExecution(
        "join of a copy that is not bound",
        "W2",
        "another order",
        execution.setStartRecord(
            SignedRecords.signJoin(samples.keys, VALIDATOR_HOST, join.build())));
    join.setCheckpointOrderHash(samples.getHeader(1).getOrderHash());
    addExecution(
        "wrong execution after a join",
        "",
        "",
        execution.setStartRecord(
            SignedRecords.signJoin(samples.keys, VALIDATOR_HOST, join.build())));
    addExecution(
        "wrong execution after a report",
        "",
        "",
        execution.setStartRecord(signReport(VALIDATOR_HOST, createStartReport())));
    addExecution(
        "correct execution after a report",
        "W4",
        "is correct",
        execution.clone().setDisputed(samples.signHeader(ACCUSED_HOST, samples.getHeader(3))));
    addExecution(
        "start record of another domain",
        "K4",
        "one domain",
        execution.setStartRecord(signReport(5, createStartReport())));
    addExecution(
        "start record of another replica",
        "K4",
        "one domain",
        execution.setStartRecord(signReport(VALIDATOR_HOST, createStartReport().setReplicaId(9))));
    execution.setStartRecord(signReport(4, createStartReport()));
    addVector(
        "start record of a removed host",
        "X5",
        "not an active host",
        createRecord(epochs, Evidence.newBuilder().setWrongExecution(execution).build()));
  }

  private void addMarkerVectors() {
    ResultHeader.Builder unordered = samples.getHeader(3).setHeight(1L << 60);
    addVector("header of a height that is not ordered", "", "", markHeader(unordered, unordered));
    addVector(
        "marker of another header",
        "O2",
        "first entry",
        markHeader(unordered, samples.getHeader(3).setHeight(9)));
    addVector(
        "marker after the header's height",
        "O2",
        "first entry",
        markHeader(samples.getHeader(3), samples.getHeader(3)));
  }

  private VerifiableRecord.Builder markHeader(
      ResultHeader.Builder signed, ResultHeader.Builder marked) {
    OrderEntry entry =
        OrderEntry.newBuilder()
            .setShard(SampleRecords.OBJECT)
            .setHeight(4)
            .setPreviousOrderHash(samples.getHeader(3).getOrderHash())
            .setMarkedHeaderDigest(MessageDigests.hashResultHeader(marked.build()))
            .build();
    return createRecord(List.of(), samples.proveContradiction(signed, List.of(entry)));
  }

  private CheckpointReport.Builder createStartReport() {
    return SignedRecords.createReport(replicaId, ResultHeader.newBuilder(), samples.getHeader(1));
  }

  private BlockRecord signReport(int host, CheckpointReport.Builder report) {
    return SignedRecords.signReport(samples.keys, host, report.build());
  }

  private VerifiableRecord.Builder createRecord(List<EpochChange> epochs, Evidence evidence) {
    return samples.createExclusion(epochs, evidence, List.of(0, 2, 3)).setFormatVersion(2);
  }

  private void addExecution(
      String name, String rule, String error, WrongExecution.Builder execution) {
    addVector(
        name,
        rule,
        error,
        createRecord(List.of(), Evidence.newBuilder().setWrongExecution(execution).build()));
  }

  private void addVector(String name, String rule, String error, VerifiableRecord.Builder record) {
    vectors.add(new RecordVectors.Vector(name, rule, error, record.build().toByteString()));
  }
}
