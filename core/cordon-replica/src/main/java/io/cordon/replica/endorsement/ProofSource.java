package io.cordon.replica.endorsement;

import com.google.protobuf.ByteString;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.execution.ProofStream;
import io.cordon.execution.ServiceFailures;
import io.cordon.execution.StateReadException;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.execution.ExecutionPipeline.Step;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.CheckpointTracker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Supplies the proofs of one copy's heights. While endorsers are in use, it records them in the
 * first execution. Other heights need a replay.
 */
final class ProofSource {
  private static final Logger LOG = LoggerFactory.getLogger(ProofSource.class);
  private static final long RECORDING_PERIOD_MS = 10_000;

  /** Covers the heights of other proposers that an endorser may still lack. */
  private static final int RECENT_HEIGHT_COUNT = 16;

  private static final int MAX_REPLAYED_HEIGHTS = 128;
  private static final long MAX_CACHE_BYTES = 16 << 20;
  private static final int CACHE_MEMORY_DIVISOR = 16;

  /** Where a replay ended, and the next can continue. */
  private record Cursor(long height, ObjectState state, ProofStream stream) {}

  private record Replay(List<ProofCache.Item> items, Cursor end) {}

  private final ReplicaContext context;
  private final ExecutionPipeline execution;
  private final CheckpointTracker checkpoints;
  private final Queue<ProofCache.Item> workerItems = new ConcurrentLinkedQueue<>();

  // The caches are separate, so that an endorser that catches up evicts nothing that others need.
  private final ProofCache recorded = new ProofCache();
  private final ProofCache replayed = new ProofCache();

  private @Nullable Cursor cursor;
  private boolean recording;
  private long recordingEndMs;

  ProofSource(ReplicaContext context, ExecutionPipeline execution, CheckpointTracker checkpoints) {
    this.context = context;
    this.execution = execution;
    this.checkpoints = checkpoints;
  }

  void extendRecording() {
    recordingEndMs = context.getNowMs() + RECORDING_PERIOD_MS;
    if (!recording) {
      recording = true;
      ProofStream stream = new ProofStream();
      execution.setStepExecutor((step, state) -> recordStep(stream, step, state, workerItems));
    }
  }

  /** Takes the proof of {@code height}, if its execution has recorded one. */
  void recordExecuted(long height, long firstAwaitedHeight) {
    if (workerItems.peek() instanceof ProofCache.Item item && item.proof().getHeight() <= height) {
      recorded.limitBytes(getCacheLimitBytes(), firstAwaitedHeight);
      recorded.addItem(workerItems.remove());
    }
  }

  boolean hasProof(long height) {
    return recorded.hasHeight(height) || replayed.hasHeight(height);
  }

  /** See {@link ProofCache#findMessage}. */
  @Nullable ByteString findMessage(long height, long firstExecutedHeight) {
    return (recorded.hasHeight(height) ? recorded : replayed)
        .findMessage(height, firstExecutedHeight);
  }

  long countMemoryBytes() {
    return recorded.getByteCount() + replayed.getByteCount();
  }

  /** Drops what only heights below the given ones need. */
  void dropOldItems(long firstAwaitedHeight, long certifiedHeight) {
    if (recording && context.getNowMs() >= recordingEndMs) {
      recording = false;
      execution.setStepExecutor(Step::executeBatch);
    }
    long firstHeight = Math.min(firstAwaitedHeight, certifiedHeight + 1);
    long recentHeight = execution.getExecutedHeight() + 1 - (recording ? RECENT_HEIGHT_COUNT : 0);
    recorded.dropBelow(Math.min(firstAwaitedHeight, recentHeight));
    recorded.limitBytes(getCacheLimitBytes(), firstAwaitedHeight);
    replayed.dropBelow(firstHeight);
    replayed.limitBytes(getCacheLimitBytes(), /* neededHeight= */ Long.MAX_VALUE);
    if (cursor != null && cursor.height() < firstHeight) {
      cursor = null;
    }
  }

  /**
   * Starts to compute the proof of {@code firstHeight}, and of later heights as far as they fit.
   * Returns false if an input is missing. The caller starts one replay at a time. {@code callback}
   * gets the KiB of the replayed batches.
   */
  boolean tryStartReplay(long firstHeight, long lastHeight, LongConsumer callback) {
    if (!(findCursor(firstHeight - 1) instanceof Cursor start)) {
      return false;
    }
    List<Step> steps = new ArrayList<>();
    for (long height = start.height() + 1;
        height <= Math.min(lastHeight, firstHeight + MAX_REPLAYED_HEIGHTS)
            && (height <= firstHeight || !hasProof(height))
            && execution.findStep(height) instanceof Step step;
        height++) {
      steps.add(step);
    }
    if (start.height() + steps.size() < firstHeight) {
      return false;
    }
    long maxBytes = getCacheLimitBytes() / 4;
    context.environment.compute(
        () -> replaySteps(start, steps, firstHeight, maxBytes),
        replay -> {
          cursor = replay.end();
          replay.items().forEach(replayed::addItem);
          callback.accept(
              steps.stream()
                  .limit(replay.end().height() - start.height())
                  .mapToLong(step -> step.input().entry().getBatchKib())
                  .sum());
        });
    return true;
  }

  private long getCacheLimitBytes() {
    return Math.min(
        MAX_CACHE_BYTES, context.environment.getStateMemoryBytes() / CACHE_MEMORY_DIVISOR);
  }

  private @Nullable Cursor findCursor(long maxHeight) {
    Map.Entry<Long, ObjectState> checkpoint = checkpoints.findFloorState(maxHeight);
    if (cursor != null
        && cursor.height() <= maxHeight
        && (checkpoint == null || checkpoint.getKey() <= cursor.height())) {
      return cursor;
    }
    return checkpoint == null
        ? null
        : new Cursor(checkpoint.getKey(), checkpoint.getValue(), new ProofStream());
  }

  private static Replay replaySteps(
      Cursor start, List<Step> steps, long firstHeight, long maxBytes) {
    List<ProofCache.Item> items = new ArrayList<>();
    Cursor end = start;
    long byteCount = 0;
    try {
      for (int i = 0; i < steps.size() && (items.isEmpty() || byteCount < maxBytes); i++) {
        ExecutedBatch executed;
        if (end.height() + 1 < firstHeight) {
          executed = steps.get(i).executeBatch(end.state());
        } else {
          executed = recordStep(start.stream(), steps.get(i), end.state(), items);
          byteCount += items.getLast().getByteCount();
        }
        end = new Cursor(end.height() + 1, executed.state(), start.stream());
      }
    } catch (StateReadException e) {
      LOG.warn("A proof cannot be built: {}", e.getMessage());
    } catch (VirtualMachineError | LinkageError e) {
      LOG.warn(
          "The service failed while a proof was built: {}", ServiceFailures.describeFailure(e));
    }
    return new Replay(items, end);
  }

  private static ExecutedBatch recordStep(
      ProofStream stream, Step step, ObjectState state, Collection<ProofCache.Item> items) {
    ProofRecorder recorder = new ProofRecorder(state);
    ExecutedBatch executed = step.executeBatch(recorder.getRecordedState());
    ObjectState endState = recorder.detachState(executed.state());
    long height = step.input().entry().getHeight();
    items.add(
        new ProofCache.Item(step.input().batch(), stream.recordHeight(height, recorder, endState)));
    return executed.withState(endState);
  }
}
