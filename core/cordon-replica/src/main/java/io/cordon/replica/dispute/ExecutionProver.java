package io.cordon.replica.dispute;

import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceFailures;
import io.cordon.execution.StateReadException;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.WrongExecution;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import io.cordon.replica.host.ComputeQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.StateVersions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and submits wrong-execution evidence, from a start state that it recomputes from a
 * checkpoint.
 */
public final class ExecutionProver {
  private static final Logger LOG = LoggerFactory.getLogger(ExecutionProver.class);
  private static final int MAX_REPLAYED_HEIGHTS = 8192;

  /** For how long a proof that waits or replays can read its start state. */
  private static final long STATE_LEASE_MS = 30_000;

  /** Bounds the execution that one host causes with statements that cannot be proven. */
  private static final long ATTEMPT_INTERVAL_MS = 5_000;

  /** Each kind of proof has its own interval, so a failed one delays no other kind. */
  private record Attempt(int host, boolean isOneHeight, boolean hasReport) {}

  private final ReplicaContext context;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;
  private final StateVersions versions;
  private final Set<Attempt> recentAttempts = new HashSet<>();
  private boolean stopped;

  public ExecutionProver(
      ReplicaContext context,
      ExecutionPipeline execution,
      CheckpointTracker checkpoints,
      StateVersions versions) {
    this.versions = versions;
    this.context = context;
    this.execution = execution;
    this.checkpoints = checkpoints;
  }

  /** Returns whether the copy can recompute its state at {@code height}. */
  boolean canRecompute(long height) {
    return checkpoints.findFloorState(height) != null;
  }

  /** A late callback must not start a proof: the batches may be deleted. */
  public void stopProofs() {
    stopped = true;
  }

  /**
   * Accuses {@code host} if the heights after {@code startHeight} refute its authentic {@code
   * statements}. A proof that waits for a worker is dropped unless it {@code isNeeded} then.
   */
  void proveStatement(
      int host,
      WrongExecution statements,
      long startHeight,
      long lastHeight,
      BooleanSupplier isNeeded) {
    Map.Entry<Long, ObjectState> floor = checkpoints.findFloorState(startHeight);
    Attempt attempt =
        new Attempt(host, lastHeight == startHeight + 1, statements.hasDisputedReport());
    if (stopped
        || floor == null
        || lastHeight - floor.getKey() > MAX_REPLAYED_HEIGHTS
        || recentAttempts.contains(attempt)) {
      return;
    }
    List<Step> replayedSteps = new ArrayList<>();
    List<ExecutionInput> inputs = new ArrayList<>();
    for (long height = floor.getKey() + 1; height <= lastHeight; height++) {
      if (!(execution.findStep(height) instanceof Step step)) {
        return;
      } else if (height <= startHeight) {
        replayedSteps.add(step);
      } else {
        inputs.add(step.input());
      }
    }
    recentAttempts.add(attempt);
    context.environment.schedule(ATTEMPT_INTERVAL_MS, () -> recentAttempts.remove(attempt));
    ObjectState floorState = floor.getValue();
    versions.retainState(floor.getKey(), STATE_LEASE_MS);
    context.evidenceQueue.addJob(
        host,
        new ComputeQueue.Job<Optional<Evidence>>() {
          @Override
          public @Nullable Supplier<Optional<Evidence>> prepareTask() {
            if (!isNeeded.getAsBoolean()) {
              recentAttempts.remove(attempt);
              return null;
            }
            return () -> buildEvidence(statements, floorState, replayedSteps, inputs);
          }

          @Override
          public void acceptResult(Optional<Evidence> evidence) {
            evidence.ifPresent(context::submitAccusation);
          }
        });
  }

  private Optional<Evidence> buildEvidence(
      WrongExecution statements,
      ObjectState floorState,
      List<Step> replayedSteps,
      List<ExecutionInput> inputs) {
    ObjectState state = floorState;
    try {
      for (Step step : replayedSteps) {
        state = step.executeBatch(state).state();
      }
      return Optional.of(context.wrongExecutionBuilder.buildEvidence(statements, state, inputs));
    } catch (VirtualMachineError | LinkageError e) {
      LOG.warn("The service failed in a replay: {}", ServiceFailures.describeFailure(e));
      return Optional.empty();
    } catch (InvalidMessageException | StateReadException e) {
      LOG.warn("A differing result or report gives no evidence: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
