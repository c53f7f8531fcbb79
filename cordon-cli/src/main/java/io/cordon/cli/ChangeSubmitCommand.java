package io.cordon.cli;

import com.google.protobuf.ByteString;
import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.OperatorSignature;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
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
      description = "For each part of the change. Default: 30.")
  long timeoutMs;

  @Mixin ChangeChecks checks;

  @CommandLine.Parameters(paramLabel = "FILE", description = "The signed change.")
  Path changeFile;

  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    List<SignedOperatorChange> parts = ChangeFiles.readParts(changeFile);
    try (CordonClient client = genesis.connectClient()) {
      History history = client.fetchHistory(timeoutMs);
      List<SignedOperatorChange> remainingParts =
          listRemainingParts(client.getCluster(), history, parts);
      checks.checkChanges(
          client, history, remainingParts.stream().map(SignedOperatorChange::getChange).toList());

      int appliedCount = parts.size() - remainingParts.size();
      OperatorChangeOutcome outcome = OperatorChangeOutcome.getDefaultInstance();
      for (SignedOperatorChange part : remainingParts) {
        outcome = client.submitOperatorChange(part, timeoutMs);
        if (!outcome.getError().isEmpty()) {
          break;
        }
        appliedCount++;
        if (parts.size() > 1) {
          output.printProgress("Applied part %d of %d.".formatted(appliedCount, parts.size()));
        }
      }
      saveNewEpochs(client);
      long sequence = ChangeLedgers.getRecordedSequence(outcome);
      String error = outcome.getError();
      output.printReport(
          Json.createObject()
              .put("sequence", sequence)
              .put("applied", error.isEmpty())
              .put("reason", error)
              .put("part_count", parts.size())
              .put("applied_part_count", appliedCount),
          List.of(
              "Change "
                  + sequence
                  + (error.isEmpty() ? " was applied." : " was rejected: " + error)));
      return error.isEmpty() ? CordonCommand.EXIT_SUCCESS : CordonCommand.EXIT_FAILURE;
    }
  }

  /**
   * Returns the parts that are not applied, with indexed signatures. It throws if there is none, or
   * one cannot be recorded.
   */
  private static List<SignedOperatorChange> listRemainingParts(
      ClusterIdentity cluster, History history, List<SignedOperatorChange> parts)
      throws IOException {
    List<SignedOperatorChange> remainingParts = new ArrayList<>();
    int appliedCount = 0;
    for (SignedOperatorChange part : parts) {
      ManagementRecord record = history.findRecord(part.getChange()).orElse(null);
      if (record == null) {
        history.checkSequence(part.getChange());
        remainingParts.add(
            indexSignatures(cluster, history.state().getStanding().getOperators(), part));
      } else if (!record.getOperatorChange().getError().isEmpty()
          || ++appliedCount == parts.size()) {
        throw new IOException(describeReplay(record));
      }
    }
    return remainingParts;
  }

  /** The change has its outcome already, so a failure here is only reported. */
  private void saveNewEpochs(CordonClient client) {
    EpochFileUpdater updater = new EpochFileUpdater(client, genesis.file, output::printProgress);
    try {
      VerifiedState state = client.fetchStatus(timeoutMs);
      boolean hasNewEpoch =
          state.getRoster().getEpoch() > client.getCluster().getKnownChain().getRoster().getEpoch();
      // The client may have saved the new epoch first.
      if (updater.updateFile(state) || (hasNewEpoch && !updater.isFailing())) {
        output.printProgress(
            "Updated "
                + genesis.file.resolveSibling(EpochFile.FILE_NAME)
                + "; distribute it with the genesis file.");
      }
    } catch (IOException e) {
      updater.reportFailure(e);
    }
  }

  private static String describeReplay(ManagementRecord record) {
    OperatorChangeOutcome outcome = record.getOperatorChange();
    return "change %d was already %s at %s; nothing was changed now"
        .formatted(
            ChangeLedgers.getRecordedSequence(outcome),
            outcome.getError().isEmpty() ? "applied" : "rejected",
            Instant.ofEpochMilli(record.getLogTimeMs()));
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
