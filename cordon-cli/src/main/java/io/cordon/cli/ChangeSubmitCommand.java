package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.OperatorSignature;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "submit",
    description = "Submit a signed change and wait for its certified outcome.")
final class ChangeSubmitCommand implements Callable<Integer> {
  @Mixin GenesisOptions genesis;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      defaultValue = "30",
      converter = TimeoutConverter.class,
      description = "Default: 30.")
  long timeoutMs;

  @Mixin ChangeChecks checks;

  @CommandLine.Parameters(paramLabel = "FILE", description = "The signed change.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    SignedOperatorChange change = ChangeFiles.readChange(changeFile);
    long sequence = change.getChange().getSequence();
    try (CordonClient client = genesis.connectClient()) {
      History history = client.fetchHistory(timeoutMs);
      VerifiedState state = history.state();
      long nextSequence = state.getStanding().getOperatorSequence();
      if (sequence < nextSequence) {
        throw new IOException(describeReplay(history, change.getChange()));
      }
      if (sequence > nextSequence) {
        throw new IOException(
            "the change has sequence %d, expected %d".formatted(sequence, nextSequence));
      }
      SignedOperatorChange indexed =
          indexSignatures(client.getCluster(), state.getStanding().getOperators(), change);
      checks.checkChange(client, history, change.getChange());
      String error = client.submitOperatorChange(indexed, timeoutMs).getError();
      saveNewEpochs(client);
      output.printReport(
          Json.createObject()
              .put("sequence", sequence)
              .put("applied", error.isEmpty())
              .put("reason", error),
          List.of(
              "Change "
                  + sequence
                  + (error.isEmpty() ? " was applied." : " was rejected: " + error)));
      return error.isEmpty() ? CordonCommand.EXIT_SUCCESS : CordonCommand.EXIT_FAILURE;
    }
  }

  /** The change has its outcome already, so a failure here is only reported. */
  private void saveNewEpochs(CordonClient client) {
    EpochFileUpdater updater = new EpochFileUpdater(client, genesis.file, output::printProgress);
    try {
      if (updater.updateFile(client.fetchStatus(timeoutMs))) {
        output.printProgress(
            "Updated "
                + genesis.file.resolveSibling(EpochFile.FILE_NAME)
                + "; distribute it with the genesis file.");
      }
    } catch (IOException e) {
      updater.reportFailure(e);
    }
  }

  private static String describeReplay(History history, OperatorChange change) {
    for (ManagementRecord record : history.records()) {
      OperatorChangeOutcome outcome = record.getOperatorChange();
      if (outcome.getChange().getChange().equals(change)) {
        return "change %d was already %s at %s; nothing was changed now"
            .formatted(
                change.getSequence(),
                outcome.getError().isEmpty() ? "applied" : "rejected",
                Instant.ofEpochMilli(record.getLogTimeMs()));
      }
    }
    return "sequence "
        + change.getSequence()
        + " was used by another change; prepare and sign this one again";
  }

  /** Keeps the valid signatures of current operators. The cluster repeats this check. */
  private static SignedOperatorChange indexSignatures(
      ClusterIdentity cluster, OperatorPolicy policy, SignedOperatorChange change)
      throws IOException {
    ByteString digest = MessageDigests.hashOperatorChange(change.getChange());
    SignedOperatorChange.Builder indexed = change.toBuilder().clearSignatures();
    for (int index = 0; index < policy.getPublicKeysCount(); index++) {
      for (OperatorSignature signature : change.getSignaturesList()) {
        if (cluster.isValidSignature(
            policy.getPublicKeys(index),
            Purpose.OPERATOR_CHANGE,
            digest,
            signature.getSignature())) {
          indexed.addSignaturesBuilder().setKeyIndex(index).setSignature(signature.getSignature());
          break;
        }
      }
    }
    if (indexed.getSignaturesCount() < policy.getThreshold()) {
      throw new IOException(
          "the change has valid signatures of %d current operators, expected %d"
              .formatted(indexed.getSignaturesCount(), policy.getThreshold()));
    }
    return indexed.build();
  }
}
