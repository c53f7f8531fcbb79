package io.cordon.replica;

import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.replica.ExecutionPipeline.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds wrong-execution evidence, from a start state that it recomputes from a checkpoint. */
final class ExecutionProver {
  private static final int MAX_REPLAYED_HEIGHTS = 8192;

  /** The outcome of an attempt. */
  sealed interface Outcome {}

  record Proven(Evidence evidence) implements Outcome {}

  /** One of the headers does not have a valid signature. */
  record Forged(SignedHeader header) implements Outcome {}

  /** The range is too large for evidence, or proves nothing. */
  record Unproven() implements Outcome {}

  private final ReplicaContext context;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;

  ExecutionProver(
      ReplicaContext context, ExecutionPipeline execution, CheckpointTracker checkpoints) {
    this.context = context;
    this.execution = execution;
    this.checkpoints = checkpoints;
  }

  /** Returns whether the copy can recompute its state at {@code height}. */
  boolean canRecompute(long height) {
    return checkpoints.findFloorState(height) != null;
  }

  /**
   * Tries to prove {@code disputed} wrong from {@code start}, or without it from the preceding
   * height. The callback does not run if the queue overflows.
   */
  void proveHeader(
      @Nullable SignedHeader start, SignedHeader disputed, Consumer<Outcome> callback) {
    long lastHeight = disputed.getHeader().getHeight();
    long startHeight = start == null ? lastHeight - 1 : start.getHeader().getHeight();
    Map.Entry<Long, ObjectState> floor = checkpoints.findFloorState(startHeight);
    if (floor == null || lastHeight - floor.getKey() > MAX_REPLAYED_HEIGHTS) {
      callback.accept(new Unproven());
      return;
    }
    List<Step> replayedSteps = new ArrayList<>();
    List<ExecutionInput> inputs = new ArrayList<>();
    for (long height = floor.getKey() + 1; height <= lastHeight; height++) {
      if (!(execution.findStep(height) instanceof Step step)) {
        callback.accept(new Unproven());
        return;
      } else if (height <= startHeight) {
        replayedSteps.add(step);
      } else {
        inputs.add(step.input());
      }
    }
    Roster roster = context.clusterState.getRoster();
    ObjectState floorState = floor.getValue();
    context.evidenceQueue.addJob(
        disputed.getSignature().getHost(),
        () -> {
          for (SignedHeader header : start == null ? List.of(disputed) : List.of(start, disputed)) {
            if (!context.isValidDisputedHeader(roster, header)) {
              return new Forged(header);
            }
          }
          ObjectState state = floorState;
          for (Step step : replayedSteps) {
            state = step.executeBatch(state).state();
          }
          return buildEvidence(start, disputed, state, inputs);
        },
        callback);
  }

  private Outcome buildEvidence(
      @Nullable SignedHeader start,
      SignedHeader disputed,
      ObjectState startState,
      List<ExecutionInput> inputs) {
    try {
      return new Proven(
          context.wrongExecutionBuilder.buildEvidence(start, disputed, startState, inputs));
    } catch (InvalidMessageException e) {
      return new Unproven();
    }
  }
}
