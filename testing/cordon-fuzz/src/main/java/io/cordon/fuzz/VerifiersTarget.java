package io.cordon.fuzz;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.ReceiptRecords;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.RecordVerifier;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.BlockRecord;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ReceiptRecord;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Gives each mutant of a test vector to both verifiers, which must reach the same verdict. */
final class VerifiersTarget implements FuzzTarget {
  /** A directory of test vectors, with the content of its genesis file and epoch file. */
  private record Corpus(Path directory, ClusterIdentity cluster, List<VerifiableRecord> records) {}

  private final RecordSigner signer;
  private final List<Corpus> corpora = new ArrayList<>();
  private final Corpus blockCorpus;
  private final ValuePool pool = new ValuePool();
  private final Queue<JavaScriptVerifier> idleVerifiers = new ConcurrentLinkedQueue<>();

  VerifiersTarget() throws InvalidMessageException {
    RecordVectors generator = new RecordVectors();
    GrowthVectors growth = new GrowthVectors(generator.samples);
    signer = new RecordSigner(generator.samples);
    List<RecordVectors.Vector> withEpochs =
        generator.vectors.stream().filter(RecordVectors.Vector::containsEpochs).toList();
    Corpus validWithEpochs =
        addCorpora(
            VectorFiles.OWN_EPOCHS_DIRECTORY_NAME,
            generator.samples.keys.getIdentity(),
            withEpochs);
    addCorpora(
        "",
        generator.epochFile.identity,
        generator.vectors.stream().filter(vector -> !vector.containsEpochs()).toList());
    addCorpora(GrowthVectors.DIRECTORY_NAME, growth.identity, growth.vectors);
    RetiredKeyVectors retired = new RetiredKeyVectors(generator.samples);
    addCorpora(RetiredKeyVectors.DIRECTORY_NAME, retired.identity, retired.vectors);
    blockCorpus =
        new Corpus(
            validWithEpochs.directory(),
            validWithEpochs.cluster(),
            validWithEpochs.records().stream().filter(VerifiersTarget::quotesBlock).toList());
    // Text decoders differ on a byte-order mark, a zero byte and supplementary characters.
    for (int codePoint : List.of(0xfeff, 0, 0xfffd, 0x10ffff)) {
      for (int count : List.of(1, 300)) {
        pool.addMessage(
            Host.newBuilder().setName(Character.toString(codePoint).repeat(count)).build());
      }
    }
  }

  /** Adds a corpus of all {@code vectors} and one of the valid ones, and returns the latter. */
  private Corpus addCorpora(
      String directoryName, ClusterIdentity cluster, List<RecordVectors.Vector> vectors) {
    Path directory = JavaScriptVerifier.ROOT_DIRECTORY.resolve("test-vectors/generated");
    for (boolean validOnly : List.of(false, true)) {
      List<VerifiableRecord> records =
          vectors.stream()
              .filter(vector -> validOnly ? vector.rule().isEmpty() : !vector.rule().equals("F1"))
              .map(vector -> Messages.parseTrusted(VerifiableRecord.parser(), vector.record()))
              .toList();
      records.forEach(pool::addMessage);
      corpora.add(new Corpus(directory.resolve(directoryName), cluster, records));
    }
    return corpora.getLast();
  }

  private static boolean quotesBlock(VerifiableRecord record) {
    WrongExecution execution = record.getExclusion().getEvidence().getWrongExecution();
    return execution.hasStartRecord() || execution.hasDisputedReport();
  }

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) throws IOException {
    boolean mutatesBlock = random.nextInt(4) == 0;
    Corpus corpus = mutatesBlock ? blockCorpus : ByteMutator.drawElement(random, corpora);
    ByteString mutant =
        mutatesBlock
            ? mutateBlockEncoding(random)
            : mutateRecord(random, ByteMutator.drawElement(random, corpus.records()));
    boolean allowsUnendorsed = random.nextBoolean();
    String javaError = findJavaError(corpus.cluster(), mutant, allowsUnendorsed);
    JavaScriptVerifier verifier =
        idleVerifiers.poll() instanceof JavaScriptVerifier idle ? idle : new JavaScriptVerifier();
    ObjectNode verdict = verifier.verifyRecord(corpus.directory(), mutant, allowsUnendorsed);
    idleVerifiers.add(verifier);

    boolean valid = verdict.path("valid").asBoolean();
    checkInvariant(valid || verdict.has("rule"), "the JavaScript verifier failed: %s", verdict);
    if (javaError.startsWith(EvidenceVerifier.REPLAY_ERROR_PREFIX)) {
      // The JavaScript verifier omits W4, and the Java one checks only X5 after it.
      checkInvariant(
          valid || verdict.path("rule").asText().equals("X5"),
          "Java replays a record that JavaScript rejects: %s",
          verdict);
    } else if (valid) {
      checkInvariant(javaError.isEmpty(), "only Java rejects the record: %s", javaError);
    } else {
      checkInvariant(!javaError.isEmpty(), "only JavaScript rejects the record: %s", verdict);
    }
    counters.accept(
        (mutatesBlock ? "block_" : "") + (valid ? "accepted" : verdict.path("rule").asText()));
  }

  private ByteString mutateRecord(RandomGenerator random, VerifiableRecord original) {
    if (random.nextInt(16) == 0) {
      return new WireMutator(random, /* editInterval= */ 200).encodeMessage(original);
    }
    MessageMutator mutator =
        new MessageMutator(
            random, pool, message -> random.nextInt(8) == 0 ? message : signer.apply(message));
    if (random.nextInt(4) == 0) {
      return mutator.encodeMutant(original);
    }
    // Most changes of the outer fields break F3 or C1, so these cases leave them unchanged.
    VerifiableRecord.Builder record = original.toBuilder();
    do {
      if (record.hasExclusion()) {
        record
            .getExclusionBuilder()
            .setEvidence((Evidence) mutator.mutateMessage(record.getExclusion().getEvidence()));
      } else {
        record.setReceipt((ReceiptRecord) mutator.mutateMessage(record.getReceipt()));
      }
    } while (random.nextInt(3) == 0);
    return signer.corroborateEvidence(record).toByteString();
  }

  /** The accused chooses the encoding of the block that the evidence quotes. */
  private ByteString mutateBlockEncoding(RandomGenerator random) {
    VerifiableRecord.Builder record =
        ByteMutator.drawElement(random, blockCorpus.records()).toBuilder();
    WrongExecution.Builder execution =
        record.getExclusionBuilder().getEvidenceBuilder().getWrongExecutionBuilder();
    BlockRecord.Builder block =
        execution.hasStartRecord()
            ? execution.getStartRecordBuilder()
            : execution.getDisputedReportBuilder();
    Payload.Builder payload = Payload.newBuilder().addResignedReplicaIds(1);
    if (block.hasJoin()) {
      payload.addJoins(block.getJoin());
    } else {
      payload.addCheckpointReports(block.getReport());
    }
    WireMutator mutator = new WireMutator(random, /* editInterval= */ 5);
    ByteString content =
        mutator.encodeMessage(
            BlockContent.newBuilder()
                .setTimestampMs(SampleRecords.TIME_MS)
                .setPayload(mutator.encodeMessage(payload.build()))
                .build());
    signer.signContent(
        block.setContent(
            random.nextInt(8) == 0 ? ByteMutator.mutateBytes(random, content) : content));
    return signer.corroborateEvidence(record).toByteString();
  }

  /** Returns "" if the record is valid. */
  private static String findJavaError(
      ClusterIdentity cluster, ByteString file, boolean allowsUnendorsed) {
    try {
      VerifiableRecord record = RecordVerifier.parseRecord(file);
      if (record.hasExclusion()) {
        var _ =
            new RecordVerifier(cluster, _ -> Optional.of(new PrescriptionService()))
                .verifyExclusion(file);
      } else {
        var _ = ReceiptRecords.verifyRecord(cluster, record, allowsUnendorsed);
      }
      return "";
    } catch (InvalidMessageException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
