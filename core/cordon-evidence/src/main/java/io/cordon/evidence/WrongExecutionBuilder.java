package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.WrongExecution;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Builds {@link WrongExecution} evidence by executing again. It is thread-safe. */
public final class WrongExecutionBuilder {
  private final ClusterIdentity cluster;
  private final BatchExecutor executor;
  private final ServiceResolver resolver;

  public WrongExecutionBuilder(BatchExecutor executor, ServiceResolver resolver) {
    this.cluster = executor.getCluster();
    this.executor = executor;
    this.resolver = resolver;
  }

  /**
   * Returns evidence that passes every check of a verifier, if the statements are authentic.
   *
   * @param statements only the disputed header or report, and any start
   * @param startState the state at the start, or else the one before the disputed height
   * @param inputs the heights after the start, up to the disputed one
   * @throws InvalidMessageException if the arguments prove nothing, or exceed {@link
   *     EvidenceLimits}
   */
  public Evidence buildEvidence(
      WrongExecution statements, ObjectState startState, List<ExecutionInput> inputs)
      throws InvalidMessageException {
    WrongExecution.Builder execution = statements.toBuilder();
    Set<ByteString> configDigests = new HashSet<>();
    for (ExecutionInput input : inputs) {
      execution.addEntries(input.entry()).addBatches(input.batch());
      if (configDigests.add(input.clients().getConfigDigest())) {
        execution.addConfigs(input.clients().getConfig());
      }
    }
    if (EvidenceVerifier.hasLegacyHeight(execution)) {
      throw new InvalidMessageException(
          "a height was ordered for a jar before protocol version 5, so correct hosts can differ");
    }
    ExecutionDispute dispute = new ExecutionDispute(cluster, execution.build());
    dispute.checkServiceLimits();
    List<ExecutionInput> verifiedInputs = dispute.verifyInputs();
    if (!startState.hasRoot(dispute.describeWrongRoot().getStartStateRoot())) {
      throw new InvalidMessageException(
          "startState is not the state that the accused started from");
    }
    Replayer replayer = new Replayer(executor, resolver);
    try {
      ProofRecorder recorder = new ProofRecorder(startState);
      long maxUnits = EvidenceLimits.getExecutionUnitLimit(EvidenceLimits.MAX_EVIDENCE_BYTES);
      ResultHeader expected =
          replayer.replayHeights(
              recorder.getRecordedState(), verifiedInputs, maxUnits, new WorkMeter());
      execution
          .setStateProof(recorder.encodeProof())
          .setExpectedHeaderDigest(Digests.computeDigest(Purpose.RESULT_HEADER, expected));
      Evidence evidence =
          EvidenceVerifier.parseAccusation(
              Evidence.newBuilder().setWrongExecution(execution).build().toByteString());
      // The limits depend on the final size, and invalid evidence would cost this domain priority.
      EvidenceVerifier.verifyExecution(cluster, replayer, evidence, new WorkMeter());
      return evidence;
    } catch (UndecidedException e) {
      throw new InvalidMessageException(
          "evidence cannot be built: %s", Objects.toString(e.getMessage()));
    }
  }
}
