package io.cordon.operations.change;

import io.cordon.client.CordonClient;
import io.cordon.client.History;
import io.cordon.client.VerifiedState;
import io.cordon.gateway.Json;
import io.cordon.operations.EpochFileUpdater;
import io.cordon.operations.Report;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorChangeOutcome;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Submits the parts of a signed change that are not applied yet, in order. */
public record ChangeSubmitter(
    CordonClient client, Path genesisFile, long timeoutMs, Consumer<String> progress) {
  public Report submitParts(List<SignedOperatorChange> parts, ChangeChecks checks)
      throws IOException {
    History history = client.fetchHistory(timeoutMs);
    List<SignedOperatorChange> remainingParts =
        listRemainingParts(client.getCluster(), history, parts);
    checks.checkChanges(
        client,
        history,
        remainingParts.stream().map(SignedOperatorChange::getChange).toList(),
        progress);

    int appliedCount = parts.size() - remainingParts.size();
    OperatorChangeOutcome outcome = OperatorChangeOutcome.getDefaultInstance();
    long submissionId = new SecureRandom().nextLong();
    for (SignedOperatorChange part : remainingParts) {
      outcome =
          client.submitOperatorChange(
              part.toBuilder().setSubmissionId(submissionId).build(), timeoutMs);
      if (!outcome.getError().isEmpty()) {
        break;
      }
      appliedCount++;
      if (parts.size() > 1) {
        progress.accept("Applied part %d of %d.".formatted(appliedCount, parts.size()));
      }
    }
    saveNewEpochs(client);
    long sequence = ChangeLedgers.getRecordedSequence(outcome);
    String error = outcome.getError();
    long recordedId = outcome.getChange().getSubmissionId();
    boolean recordsIds =
        recordedId != 0
            || ProtocolFeature.SUBMISSION_IDS.isEnabled(history.state().getGlobalState());
    if (error.isEmpty() && recordsIds && recordedId != submissionId) {
      throw new IOException(
          "change "
              + sequence
              + " was applied, from the copy of another call or of a host; do not repeat it");
    }
    if (error.isEmpty()) {
      new ChangePropagation(client, progress)
          .waitForHosts(client.findDetailedState().orElseThrow());
    }
    return new Report(
        Json.createObject()
            .put("sequence", sequence)
            .put("applied", error.isEmpty())
            .put("reason", error)
            .put("part_count", parts.size())
            .put("applied_part_count", appliedCount),
        List.of(
            "Change " + sequence + (error.isEmpty() ? " was applied." : " was rejected: " + error)),
        error.isEmpty());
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
            ChangeSignatures.indexSignatures(
                cluster, history.state().getGlobalState().getOperators(), part));
      } else if (!record.getOperatorChange().getError().isEmpty()
          || ++appliedCount == parts.size()) {
        throw new IOException(describeReplay(record));
      }
    }
    return remainingParts;
  }

  /** The change has its outcome already, so a failure here is only reported. */
  private void saveNewEpochs(CordonClient client) {
    EpochFileUpdater updater = new EpochFileUpdater(client, genesisFile, progress);
    try {
      VerifiedState state = client.fetchStatus(timeoutMs);
      boolean hasNewEpoch =
          state.getRoster().getEpoch() > client.getCluster().getKnownChain().getRoster().getEpoch();
      // The client may have saved the new epoch first.
      if (updater.updateFile(state) || (hasNewEpoch && !updater.isFailing())) {
        progress.accept(
            "Updated "
                + genesisFile.resolveSibling(EpochFile.FILE_NAME)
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
}
