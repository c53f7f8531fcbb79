package io.cordon.fuzz;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.evidence.EvidenceVerifier;
import io.cordon.evidence.RecordVerifier;
import io.cordon.evidence.UndecidedException;
import io.cordon.evidence.Verdict;
import io.cordon.operations.audit.RecordChecker;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The targets whose corpus is {@link RecordVectors}. */
final class RecordTargets {
  private final SampleRecords samples;
  private final ClusterIdentity identityWithEpochs;
  private final List<VerifiableRecord> records = new ArrayList<>();
  private final ValuePool pool = new ValuePool();

  RecordTargets() throws InvalidMessageException {
    RecordVectors generator = new RecordVectors();
    samples = generator.samples;
    identityWithEpochs = generator.epochFile.identity;
    for (RecordVectors.Vector vector : generator.vectors) {
      if (vector.rule().isEmpty() || vector.rule().equals("R15")) {
        records.add(RecordVerifier.parseRecord(vector.record()));
        pool.addMessage(records.getLast());
      }
    }
  }

  /** Without keys, a mutant verifies only if it says what a valid record says. */
  void verifyRecord(RandomGenerator random, Consumer<String> counters) {
    VerifiableRecord original = ByteMutator.drawElement(random, records);
    ByteString mutant = new MessageMutator(random, pool, message -> message).encodeMutant(original);
    // Most records with epochs fork the epoch file's chain, so they are also checked without it.
    RecordChecker checker =
        new RecordChecker(
            original.getEpochsCount() > 0 && random.nextBoolean()
                ? samples.keys.getIdentity()
                : identityWithEpochs);
    boolean allowsUnendorsed = random.nextBoolean();
    Optional<ObjectNode> report = findReport(checker, mutant, allowsUnendorsed);
    counters.accept(report.isPresent() ? "accepted" : "rejected");
    checkInvariant(
        report.isEmpty()
            || records.stream()
                .anyMatch(
                    record ->
                        report.equals(
                            findReport(checker, record.toByteString(), allowsUnendorsed))),
        "a mutant verified as %s",
        report);
  }

  private static Optional<ObjectNode> findReport(
      RecordChecker checker, ByteString file, boolean allowsUnendorsed) {
    try {
      return Optional.of(describeReport(checker.verifyFile(file, allowsUnendorsed)));
    } catch (InvalidMessageException _) {
      return Optional.empty();
    }
  }

  /** The accuser has every key but that of the accused host, which signed only correct headers. */
  void verifyEvidence(RandomGenerator random, Consumer<String> counters) {
    Evidence original =
        ByteMutator.drawElement(
                random, records.stream().filter(VerifiableRecord::hasExclusion).toList())
            .getExclusion()
            .getEvidence();
    boolean framing = original.hasWrongExecution() && random.nextBoolean();
    ValuePool values = pool;
    if (framing) {
      Evidence.Builder correct = original.toBuilder();
      correct
          .getWrongExecutionBuilder()
          .setDisputed(samples.signHeader(SampleRecords.ACCUSED_HOST, samples.getHeader(3)));
      original = correct.build();
      values = new ValuePool();
      values.addMessage(original);
    }
    MessageSigner signer =
        new MessageSigner(samples.keys, host -> !framing || host != SampleRecords.ACCUSED_HOST);
    ByteString mutant =
        new MessageMutator(
                random,
                values,
                message ->
                    signer.apply(
                        !framing && message instanceof WrongExecution execution
                            ? new RecordSigner(samples).relinkOrder(execution)
                            : message))
            .encodeMutant(original);
    ClusterIdentity cluster = samples.keys.getIdentity();
    try {
      Verdict verdict =
          new EvidenceVerifier(cluster, SampleRecords.SERVICES)
              .verifyEvidence(EvidenceVerifier.parseEvidence(mutant), new EpochChain(cluster));
      checkInvariant(
          !framing || verdict.accusedHost() != SampleRecords.ACCUSED_HOST,
          "correct host %d was framed",
          verdict.accusedHost());
      counters.accept("accepted");
    } catch (InvalidMessageException | UndecidedException e) {
      counters.accept("rejected");
    }
  }

  /** Signers are replaceable: any q members may have signed. */
  private static ObjectNode describeReport(ObjectNode report) {
    if (report.get("receipt") instanceof ObjectNode receipt) {
      receipt.remove("signers");
    }
    return report.without("known_epoch");
  }
}
