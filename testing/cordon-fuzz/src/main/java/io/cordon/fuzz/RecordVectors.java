package io.cordon.fuzz;

import static io.cordon.fuzz.SampleRecords.ACCUSED_HOST;
import static io.cordon.fuzz.SampleRecords.OTHER_DIGEST;
import static io.cordon.fuzz.SampleRecords.TIME_MS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.gateway.Json;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.CommitCertificate;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.HeaderSignature;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.VerifiableRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Generates {@code test-vectors/generated}. Each invalid vector breaks one documented rule. */
final class RecordVectors {
  static final String FILE_NAME = "vectors.jsonl";

  private static final List<Integer> CORROBORATORS = List.of(0, 2, 3);

  /**
   * One record.
   *
   * @param rule the rule of docs/record-format.md that it breaks, or "" if it is valid
   * @param error a part of the Java verifier's message
   */
  record Vector(String name, String rule, String error, ByteString record) {
    /** The vectors with epochs of their own are of different histories, and share no epoch file. */
    boolean containsEpochs() {
      return !rule.equals("F1")
          && Messages.parseTrusted(VerifiableRecord.parser(), record).getEpochsCount() > 0;
    }

    String formatLine() {
      ObjectNode line = Json.createObject().put("name", name).put("broken_rule", rule);
      return line.put("record", record.toByteArray()).toString();
    }

    @Override
    public String toString() {
      return name;
    }
  }

  final SampleRecords samples = new SampleRecords();
  final List<Vector> vectors = new ArrayList<>();

  /** Host 4 is removed, and then domain 6 is excluded, which lowers f from 2 to 1. */
  private final List<EpochChange> twoEpochs =
      samples.appendEpoch(
          samples.appendEpoch(List.of(), next -> next.getHostsBuilder(4).setRemoved(true)),
          next -> next.getDomainsBuilder(6).getExclusionBuilder());

  final EpochFileVectors epochFile;

  RecordVectors() throws InvalidMessageException {
    epochFile = new EpochFileVectors(samples, twoEpochs);
    addEncodingVectors();
    addChainVectors();
    vectors.addAll(epochFile.vectors);
    addReceiptVectors();
    addSignerVectors();
    addViewVectors();
    addExclusionVectors();
    addEquivocationVectors();
    addContradictionVectors();
    addExecutionVectors();
    vectors.addAll(new Version2Vectors(samples, twoEpochs).vectors);
    vectors.addAll(new EndorsementVectors(samples, twoEpochs).vectors);
  }

  private void addEncodingVectors() {
    ByteString valid = createReceipt().build().toByteString();
    addBytes("truncated", "F1", "malformed", valid.substring(0, valid.size() - 1));
    addBytes("unknown field", "F2", "canonically", valid.concat(ByteString.fromHex("7801")));
    addBytes("repeated singular field", "F2", "canonically", valid.substring(0, 2).concat(valid));
    addBytes(
        "padded varint",
        "F2",
        "canonically",
        ByteString.fromHex("088100").concat(valid.substring(2)));
    addInvalid("later format", "F3", "format_version", createReceipt().setFormatVersion(3));
    addInvalid("no kind", "F4", "not a receipt", createReceipt().clearKind());
  }

  private void addChainVectors() {
    VerifiableRecord.Builder record = samples.createReceipt(twoEpochs, 0, _ -> {});
    addValid("receipt in epoch 2", record);
    addInvalid("missing epoch", "C1", "of epoch 1, expected 0", record.clone().removeEpochs(0));
    addInvalid("repeated epoch", "C1", "repeats", record.clone().addEpochs(twoEpochs.getLast()));
    addInvalid(
        "skipped epoch number",
        "E1",
        "expected 1",
        samples.createReceipt(
            samples.appendEpoch(List.of(), next -> next.setEpoch(2)), 0, _ -> {}));
    VerifiableRecord.Builder altered = record.clone();
    altered.getEpochsBuilder(1).getMembershipBuilder().getHostsBuilder(0).setPort(1);
    addInvalid("uncertified membership", "E2", "does not match", altered);

    editCertificate("f attestations", "C3", "2 valid attestations", c -> c.removeAttestations(2));
    editCertificate(
        "f + 2 attestations",
        "C4",
        "exactly 3",
        c -> c.addAttestations(samples.createAttestation(9, c.getStatement())));
    editCertificate(
        "two attesters of one domain",
        "C3",
        "2 valid attestations",
        c -> c.setAttestations(2, samples.createAttestation(1, c.getStatement())));
    editCertificate(
        "attester that is no standby",
        "C3",
        "2 valid attestations",
        c -> c.setAttestations(1, samples.createAttestation(4, c.getStatement())));
    editCertificate(
        "altered statement",
        "C3",
        "0 valid attestations",
        c -> c.getStatementBuilder().setCommitIndex(901));
    altered = record.clone();
    CommitCertificate.Builder certificate = altered.getReceiptBuilder().getCertificateBuilder();
    certificate.setAttestations(1, samples.createAttestation(9, certificate.getStatement()));
    addInvalid("attester of an excluded domain", "C3", "1 valid attestations", altered);
    addInvalid(
        "certificate of an earlier epoch",
        "R2",
        "of epoch 0",
        createReceipt().addAllEpochs(twoEpochs));

    altered = samples.createReceipt(twoEpochs.subList(0, 1), 0, _ -> {});
    CommitCertificate starting =
        samples.certifySummary(
            samples.keys.getRoster(),
            altered.getReceipt().getCertificate().getStatement().getSummary().toBuilder());
    altered
        .setEpochs(0, twoEpochs.getFirst().toBuilder().setCertificate(starting))
        .getReceiptBuilder()
        .setCertificate(starting);
    addValid("receipt under the certificate that starts its epoch", altered);
  }

  private void addReceiptVectors() {
    addValid("receipt in epoch 0", createReceipt());
    addValid("receipt of the second request", samples.createReceipt(List.of(), 1, _ -> {}));
    addInvalid(
        "request that did not execute",
        "R9",
        "DEADLINE_PASSED",
        samples.createReceipt(List.of(), 2, _ -> {}));
    editReceipt(
        "client signature",
        "R1",
        "client signature",
        r -> r.getRequestBuilder().setSignature(OTHER_DIGEST));
    editReceipt(
        "altered views",
        "R3",
        "expected root",
        r -> r.getViewsBuilder().getViewsBuilder(0).setReplicaCount(4));
    editReceipt(
        "other request",
        "R4",
        "another request",
        r -> r.getRequestBuilder().getRequestBuilder().setClient(2));
    editReceipt(
        "altered result",
        "R5",
        "expected root",
        r -> r.getReceiptBuilder().getResultBuilder().setPayload(OTHER_DIGEST));
    editReceipt(
        "path index at the leaf count",
        "M1",
        "outside",
        r -> r.getReceiptBuilder().getPathBuilder().setIndex(3));
    editReceipt(
        "surplus sibling",
        "M2",
        "siblings",
        r -> r.getViewsPathBuilder().addSiblings(OTHER_DIGEST));
    editReceipt(
        "other leaf count",
        "R5",
        "expected root",
        r -> r.getReceiptBuilder().getPathBuilder().setLeafCount(4));
  }

  private void addSignerVectors() {
    editReceipt(
        "q - 1 signatures",
        "R7",
        "3 valid signatures",
        r -> r.getReceiptBuilder().removeSignatures(0));
    editReceipt(
        "q + 1 signatures",
        "R7",
        "exactly 4",
        r -> r.getReceiptBuilder().addSignatures(signHeader(7)));
    editReceipt(
        "repeated signer",
        "R8",
        "signed twice",
        r -> r.getReceiptBuilder().setSignatures(3, signHeader(0)));
    editReceipt(
        "signer outside the view",
        "R8",
        "not a member",
        r -> r.getReceiptBuilder().setSignatures(3, signHeader(8)));
    editReceipt(
        "altered header",
        "H2",
        "is invalid",
        r -> r.getReceiptBuilder().getHeaderBuilder().setStateRoot(OTHER_DIGEST));
    editReceipt(
        "signature over 257 headers",
        "H1",
        "257 headers",
        r -> r.getReceiptBuilder().getSignaturesBuilder(0).getPathBuilder().setLeafCount(257));
  }

  private void addViewVectors() {
    // The deadline is 20 s after TIME_MS, the request lifetime 30 s and the view window 10 s.
    long oldestEndMs = TIME_MS - 20_000;
    addValid(
        "receipt of a view that ended at the edge of the window",
        samples.createReceipt(List.of(), 0, view -> view.setEndTimeMs(oldestEndMs)));
    addInvalid(
        "view that ended before the window",
        "R6",
        "10001 ms",
        samples.createReceipt(List.of(), 0, view -> view.setEndTimeMs(oldestEndMs - 1)));
    addInvalid(
        "view that is not certified",
        "R6",
        "not a recent",
        samples.createReceipt(List.of(), 0, view -> view.setNumber(2)));
    addInvalid(
        "signer that joined at this height",
        "R8",
        "joined at height 2",
        samples.createReceipt(List.of(), 0, view -> view.getMembersBuilder(0).setJoinHeight(2)));
    addInvalid(
        "signer of an excluded domain",
        "R8",
        "is excluded",
        samples.createReceipt(
            samples.appendEpoch(List.of(), next -> next.getDomainsBuilder(0).getExclusionBuilder()),
            0,
            _ -> {}));
  }

  private void addExclusionVectors() {
    Evidence conflict = samples.proveConflict(ACCUSED_HOST);
    addValid(
        "exclusion in epoch 3 with f = 1",
        samples.createExclusion(twoEpochs, conflict, List.of(0, 2)));
    addInvalid(
        "exclusion without an epoch",
        "X1",
        "no epoch change",
        createExclusion(conflict).clearEpochs());
    VerifiableRecord.Builder record = createExclusion(conflict);
    addInvalid(
        "epoch after the exclusion",
        "X1",
        "does not exclude",
        record.clone().addEpochs(samples.appendEpoch(record.getEpochsList(), _ -> {}).getLast()));
    record.getExclusionBuilder().setEvidence(samples.proveConflict(2));
    addInvalid("evidence that no corroborator named", "X2", "does not exclude", record);
    addInvalid(
        "f corroborators",
        "X3",
        "2 corroborating",
        samples.createExclusion(List.of(), conflict, List.of(0, 2, 2)));
    addInvalid(
        "excluded corroborator",
        "X3",
        "1 corroborating",
        samples.createExclusion(twoEpochs, conflict, List.of(0, 6)));
    addInvalid(
        "evidence against another domain",
        "X5",
        "not an active host",
        createExclusion(samples.proveConflict(5)));
    addInvalid(
        "evidence against a removed host",
        "X5",
        "not an active host",
        samples.createExclusion(twoEpochs, samples.proveConflict(4), CORROBORATORS));
    addInvalid(
        "conflicting block of a removed host",
        "X5",
        "not an active host",
        samples.createExclusion(twoEpochs, samples.proveEquivocation(4, -2), CORROBORATORS));
    addInvalid("empty evidence", "X4", "no kind", createExclusion(Evidence.getDefaultInstance()));
  }

  private void addEquivocationVectors() {
    Evidence equivocation = samples.proveEquivocation(2, -2);
    addValid("conflicting blocks", createExclusion(equivocation));
    addInvalid(
        "blocks of two boot ids",
        "T1",
        "not different",
        createExclusion(samples.proveEquivocation(2, -3)));
    addInvalid(
        "block signer of another domain",
        "T2",
        "not in domain",
        createExclusion(samples.proveEquivocation(5, -2)));
    editEvidence(
        "forged block",
        "T3",
        "is invalid",
        equivocation,
        e -> e.getTwinBlocksBuilder().getSecondBuilder().setHost(3));

    Evidence conflict = samples.proveConflict(ACCUSED_HOST);
    addValid("conflicting headers", createExclusion(conflict));
    editEvidence(
        "headers of two hosts",
        "K1",
        "one host",
        conflict,
        e ->
            e.getConflictingHeadersBuilder().setFirst(samples.signHeader(2, samples.getHeader(2))));
    editEvidence(
        "conflict with a start header",
        "K3",
        "start header",
        conflict,
        e ->
            e.getConflictingHeadersBuilder()
                .setSecond(
                    samples.signHeader(ACCUSED_HOST, samples.getHeader(2).clearResultsRoot())));
    editEvidence(
        "equal headers",
        "K2",
        "do not conflict",
        conflict,
        e -> e.getConflictingHeadersBuilder().setSecond(e.getConflictingHeaders().getFirst()));
    editEvidence(
        "forged header",
        "H2",
        "is invalid",
        conflict,
        e -> e.getConflictingHeadersBuilder().getFirstBuilder().getHeaderBuilder().setView(9));
  }

  private void addContradictionVectors() {
    Evidence contradiction =
        samples.proveContradiction(samples.getHeader(2).setOrderHash(OTHER_DIGEST));
    addValid("order contradiction", createExclusion(contradiction));
    addValid(
        "view contradiction",
        createExclusion(samples.proveContradiction(samples.getHeader(3).setView(2))));
    Evidence.Builder padded = contradiction.toBuilder();
    padded
        .getOrderContradictionBuilder()
        .getCertificateBuilder()
        .addAttestationsBuilder(0)
        .setHost(99);
    addValid("evidence with a surplus attestation", createExclusion(padded.build()));
    editEvidence(
        "uncertified head",
        "O1",
        "expected root",
        contradiction,
        e -> e.getOrderContradictionBuilder().getHeadBuilder().setHeight(4));
    editEvidence(
        "broken order chain",
        "L1",
        "not in the chain",
        contradiction,
        e -> e.getOrderContradictionBuilder().getEntriesBuilder(0).setView(7));
    editEvidence(
        "entries above the header",
        "O2",
        "first entry",
        contradiction,
        e -> e.getOrderContradictionBuilder().removeEntries(0));
    addInvalid(
        "header that agrees with the order",
        "O3",
        "agrees",
        createExclusion(samples.proveContradiction(samples.getHeader(2))));
    editEvidence(
        "order with f attestations",
        "C3",
        "2 valid attestations",
        contradiction,
        e -> e.getOrderContradictionBuilder().getCertificateBuilder().removeAttestations(0));
  }

  private void addExecutionVectors() throws InvalidMessageException {
    Evidence execution = samples.proveWrongExecution(true);
    addValid("wrong execution of two heights", createExclusion(execution));
    addValid(
        "wrong execution without a start", createExclusion(samples.proveWrongExecution(false)));
    editEvidence(
        "start of another host",
        "K1",
        "one host",
        execution,
        e -> e.getWrongExecutionBuilder().setStart(samples.signHeader(2, samples.getHeader(1))));
    editEvidence(
        "missing batch",
        "W1",
        "1 batches",
        execution,
        e -> e.getWrongExecutionBuilder().removeBatches(0));
    editEvidence(
        "start of another order",
        "W2",
        "another order",
        execution,
        e ->
            e.getWrongExecutionBuilder()
                .setStart(
                    samples.signHeader(
                        ACCUSED_HOST, samples.getHeader(1).setOrderHash(OTHER_DIGEST))));
    editEvidence(
        "altered batch",
        "W3",
        "lacks the batch",
        execution,
        e -> e.getWrongExecutionBuilder().getBatchesBuilder(0).setExpiryMs(-1));
    editEvidence(
        "disputed start header",
        "K3",
        "start header",
        execution,
        e ->
            e.getWrongExecutionBuilder()
                .setDisputed(
                    samples.signHeader(ACCUSED_HOST, samples.getHeader(3).clearResultsRoot())));
    editEvidence(
        "correct execution",
        "W4",
        "is correct",
        execution,
        e ->
            e.getWrongExecutionBuilder()
                .setDisputed(samples.signHeader(ACCUSED_HOST, samples.getHeader(3))));
  }

  private HeaderSignature signHeader(int host) {
    return samples.signHeader(host, samples.getHeader(2)).getSignature();
  }

  private VerifiableRecord.Builder createReceipt() {
    return samples.createReceipt(List.of(), 0, _ -> {});
  }

  private VerifiableRecord.Builder createExclusion(Evidence evidence) {
    return samples.createExclusion(List.of(), evidence, CORROBORATORS);
  }

  private void editCertificate(
      String name, String rule, String error, Consumer<CommitCertificate.Builder> edit) {
    editReceipt(name, rule, error, receipt -> edit.accept(receipt.getCertificateBuilder()));
  }

  private void editReceipt(
      String name, String rule, String error, Consumer<ReceiptRecord.Builder> edit) {
    VerifiableRecord.Builder record = createReceipt();
    edit.accept(record.getReceiptBuilder());
    addInvalid(name, rule, error, record);
  }

  private void editEvidence(
      String name, String rule, String error, Evidence valid, Consumer<Evidence.Builder> edit) {
    Evidence.Builder evidence = valid.toBuilder();
    edit.accept(evidence);
    addInvalid(name, rule, error, createExclusion(evidence.build()));
  }

  private void addValid(String name, VerifiableRecord.Builder record) {
    addBytes(name, "", "", record.build().toByteString());
  }

  private void addInvalid(String name, String rule, String error, VerifiableRecord.Builder record) {
    addBytes(name, rule, error, record.build().toByteString());
  }

  private void addBytes(String name, String rule, String error, ByteString record) {
    vectors.add(new Vector(name, rule, error, record));
  }
}
