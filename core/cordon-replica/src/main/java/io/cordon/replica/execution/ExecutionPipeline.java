package io.cordon.replica.execution;

import io.cordon.api.Service;
import io.cordon.evidence.ExecutionInput;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.LegacyReplay;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceResolver;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.OrderLog.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Executes one copy's heights in order, one task at a time, and releases their headers for signing.
 *
 * <p>A header is released once the feed has confirmed its entry and its batch is durable here. A
 * checkpoint also waits for the entries, because the cluster state forgets them when it is
 * certified.
 */
public final class ExecutionPipeline {
  /** A replica that lags more than this stops voting. */
  public static final long MAX_LAG_MS = 1_000;

  static final int FAULT_TICKS = (int) (2_500 / ReplicaContext.TICK_MS);

  /** A shorter task may only be slow, and a transfer would slow its host further. */
  private static final int HANG_TICKS = (int) (60_000 / ReplicaContext.TICK_MS);

  private static final long READ_RETRY_DELAY_MS = 200;
  private static final long MIN_FAILURE_DELAY_MS = 1_000;

  /** A request that exhausts the service's heap disturbs the other shards at each attempt. */
  private static final long MAX_FAILURE_DELAY_MS = 64_000;

  private static final int MAX_TASK_HEIGHTS = 64;
  private static final int MAX_TASK_REQUESTS = 512;

  /** Receives each height once, in order. */
  public interface Listener {
    void handleExecuted(OrderEntry entry, ExecutedBatch executed);

    void handleReleased(OrderEntry entry, ResultHeader header);

    /** Follows each run of the other calls. */
    void handleProgress();
  }

  /**
   * Everything that executing one height needs besides the state.
   *
   * @param needsRetry holds for a legacy height's header if the copy has signed another
   */
  public record Step(
      ExecutionInput input,
      Service service,
      BatchExecutor executor,
      Predicate<ResultHeader> needsRetry) {
    public ExecutedBatch executeBatch(ObjectState state) {
      ExecutedBatch executed = executeOnce(state, service);
      if (!needsRetry.test(executed.header())) {
        return executed;
      }
      int containmentVersion = input.clients().getConfig().getService().getContainmentVersion();
      return new LegacyReplay<ExecutedBatch>(
              service,
              containmentVersion,
              executed.results().size(),
              variant -> executeOnce(state, variant),
              ExecutedBatch::header,
              replay -> needsRetry.test(replay.header()))
          .findSignedExecution(executed);
    }

    private ExecutedBatch executeOnce(ObjectState state, Service variant) {
      return executor.executeBatch(state, input.entry(), input.batch(), input.clients(), variant);
    }
  }

  /** Runs on a worker, for one height at a time. */
  public interface StepExecutor {
    ExecutedBatch executeStep(Step step, ObjectState state);
  }

  private final ReplicaContext context;
  private final OrderLog order;
  private final BatchStore batches;
  private final Listener listener;
  private final long baseHeight;
  private final Runnable configCallback = this::advanceExecution;
  private StepExecutor stepExecutor = Step::executeBatch;
  private @Nullable ObjectState state;
  private long executedHeight;
  private long releasedHeight;
  private long syncedHeight;
  private long syncRequestedHeight;

  /** The ordered height when the chain last became complete, or -1 while it is not. */
  private long catchUpHeight = -1;

  private long catchUpFeedOffsetMs;

  private @Nullable ExecutionTask task;
  private int blockedTicks;
  private long retryAtMs = Long.MIN_VALUE;

  /** Positive from a failure of this host, such as a lack of memory, until that height executes. */
  private long failureDelayMs;

  private long failureRetryAtMs = Long.MIN_VALUE;
  private boolean paused;

  /** Whether a replay has contradicted the signed result. */
  private boolean failed;

  private boolean stopped;

  public ExecutionPipeline(
      ReplicaContext context,
      OrderLog order,
      BatchStore batches,
      long baseHeight,
      Listener listener) {
    this.context = context;
    this.order = order;
    this.batches = batches;
    this.listener = listener;
    this.baseHeight = baseHeight;
    executedHeight = baseHeight;
    releasedHeight = baseHeight;
    syncedHeight = baseHeight;
    syncRequestedHeight = baseHeight;
  }

  /** Supplies the state at the base height. */
  public void startExecution(ObjectState baseState) {
    state = baseState;
    advanceExecution();
  }

  /** While paused, no task starts. */
  public void setPaused(boolean isPaused) {
    paused = isPaused;
  }

  public void stopExecution() {
    stopped = true;
  }

  /** Applies from the next task on. */
  public void setStepExecutor(StepExecutor executor) {
    stepExecutor = executor;
  }

  /** Continues as far as the entries and batches allow. */
  public void advanceExecution() {
    if (!order.isComplete()) {
      catchUpHeight = -1;
    } else if (catchUpHeight < 0 || isCatchUpHeightStale()) {
      catchUpHeight = order.getOrderedHeight();
      catchUpFeedOffsetMs = getFeedOffsetMs();
    }
    if (state == null || stopped || order.isReplayRequired()) {
      return;
    }
    releaseHeaders();
    if (task == null && !failed && !isWaitingForDisk() && context.getNowMs() >= failureRetryAtMs) {
      startTask(state);
    }
  }

  public void handleTick() {
    if (task != null) {
      observeTask(task);
    }
    advanceExecution();
    blockedTicks = isBlocked() ? blockedTicks + 1 : 0;
  }

  private void observeTask(ExecutionTask running) {
    int executedCount = running.executedCount.get();
    if (executedCount != running.observedCount) {
      running.observedCount = executedCount;
      running.stalledTicks = 0;
      clearHungEntry(running);
    }
    running.stalledTicks++;
    if (++running.tickCount == FAULT_TICKS) {
      context.signer.recordExecutionEnd();
    }
    if (running.tickCount >= FAULT_TICKS) {
      acceptOutcomes(running);
    }
    if (running.stalledTicks >= FAULT_TICKS
        && running.hungEntry == null
        && order.findPosition(executedHeight + 1) instanceof Position next) {
      running.hungEntry = next.entry;
      context.serviceFaults.addHungEntry(next.entry);
    }
  }

  private void clearHungEntry(ExecutionTask running) {
    if (running.hungEntry != null) {
      context.serviceFaults.removeHungEntry(running.hungEntry);
      running.hungEntry = null;
    }
  }

  /**
   * Returns for how long the next height has had its state, entry and batch, and a fault or a
   * missing configuration or jar has prevented its execution.
   */
  public long getBlockedMs() {
    return blockedTicks * ReplicaContext.TICK_MS;
  }

  private boolean isWaitingForDisk() {
    return paused || hasFailedRead();
  }

  /** Returns whether the next height waits for another attempt to read the state. */
  public boolean hasFailedRead() {
    return context.getNowMs() < retryAtMs;
  }

  private boolean isBlocked() {
    return state != null
        && !isWaitingForDisk()
        && (task == null || failureDelayMs > 0 || task.stalledTicks >= HANG_TICKS)
        && order.findPosition(executedHeight + 1) instanceof Position next
        && !batches.isMissing(next.entry.getBatchDigest())
        && !context.configs.isDecoding(next.entry.getConfigDigest());
  }

  /** Returns the inputs of {@code height}, or null if one of them is not available. */
  public @Nullable Step findStep(long height) {
    if (!(order.findPosition(height) instanceof Position position)
        || !((position.abandoned
                ? batches.getEmptyBatch()
                : batches.findBatch(position.entry.getBatchDigest()))
            instanceof StoredBatch stored)
        || !(context.configs.loadClients(position.entry.getConfigDigest())
            instanceof ClientDirectory clients)) {
      return null;
    }
    Batch batch = batches.loadBatch(stored);
    ServiceVersion version = clients.getConfig().getService();
    Service service = context.services.findService(version, position.entry, batch).orElse(null);
    if (service == null) {
      return null;
    }
    boolean verified = position.authentic || batches.isAuthentic(position.entry);
    return new Step(
        new ExecutionInput(position.entry, batch, clients),
        service,
        verified ? context.verifiedBatchExecutor : context.executor,
        ServiceResolver.isLegacyHeight(version, position.entry)
            ? position.createContradictionCheck()
            : _ -> false);
  }

  /** Returns the state at the executed height, or null until the base state is loaded. */
  public @Nullable ObjectState findState() {
    return state;
  }

  public boolean hasState() {
    return state != null;
  }

  public long getStateBytes() {
    return state == null ? 0 : state.getByteCount();
  }

  public long getBaseHeight() {
    return baseHeight;
  }

  public long getExecutedHeight() {
    return executedHeight;
  }

  public long getReleasedHeight() {
    return releasedHeight;
  }

  /**
   * Returns whether the service has failed on this host or hangs. A hang ends if the call returns,
   * and a failure if a later attempt succeeds.
   */
  public boolean isFaulted() {
    return failed
        || failureDelayMs > 0
        || isHung(executedHeight + 1)
        || (task != null && task.stalledTicks >= FAULT_TICKS);
  }

  /** Returns how far execution is behind the order, in time. */
  public long getLagMs() {
    if (!(order.findPosition(executedHeight + 1) instanceof Position next)) {
      return 0;
    }
    long lastLogTimeMs = order.getPosition(order.getLastHeight()).entry.getLogTimeMs();
    return Math.max(
        context.getNowMs() - next.appendedAtMs, lastLogTimeMs - next.entry.getLogTimeMs());
  }

  /** Returns whether all that was ordered when the chain last became complete is executed. */
  public boolean hasReachedCatchUpHeight() {
    return state != null
        && !stopped
        && catchUpHeight >= 0
        && executedHeight >= (isCatchUpHeightStale() ? order.getOrderedHeight() : catchUpHeight);
  }

  /** Active time outruns this host's clock only if the feed was delivering old commits. */
  private boolean isCatchUpHeightStale() {
    return getFeedOffsetMs() - catchUpFeedOffsetMs > MAX_LAG_MS;
  }

  private long getFeedOffsetMs() {
    return context.clusterState.getActiveTimeMs() - context.getNowMs();
  }

  /** Returns whether the copy is catching up, and has a stored height that it can execute. */
  public boolean isReplaying() {
    return !hasReachedCatchUpHeight()
        && blockedTicks < FAULT_TICKS
        && order.findPosition(executedHeight + 1) instanceof Position next
        && !batches.isMissing(next.entry.getBatchDigest());
  }

  /** Returns whether only a missing or still loading jar blocked execution at the last tick. */
  public boolean isWaitingForService() {
    return blockedTicks > 0 && !isFaulted() && isConfigLoaded(executedHeight + 1);
  }

  /** Returns whether every ordered height is executed, so that a tick would change nothing. */
  public boolean isIdle() {
    return task == null
        && blockedTicks == 0
        && hasReachedCatchUpHeight()
        && executedHeight == order.getOrderedHeight();
  }

  public boolean isExecuting() {
    return task != null;
  }

  public boolean isCaughtUp() {
    return hasReachedCatchUpHeight() && getLagMs() <= MAX_LAG_MS;
  }

  /** Returns whether the copy knows every entry up to the feed's head. */
  public boolean hasCompleteOrder() {
    return order.isComplete();
  }

  /** An abandoned height does not call the service. */
  private boolean isHung(long height) {
    return order.findPosition(height) instanceof Position position
        && !position.abandoned
        && context.serviceFaults.isHung(position.entry);
  }

  private boolean isConfigLoaded(long height) {
    return order.findPosition(height) instanceof Position position
        && context.configs.findClients(position.entry.getConfigDigest()) != null;
  }

  private void startTask(ObjectState startState) {
    if (order.findPosition(executedHeight + 1) instanceof Position next
        && !isConfigLoaded(executedHeight + 1)) {
      context.configs.requestClients(next.entry, configCallback);
      return;
    }
    List<Step> steps = new ArrayList<>();
    int requestCount = 0;
    while (steps.size() < MAX_TASK_HEIGHTS
        && requestCount < MAX_TASK_REQUESTS
        && isConfigLoaded(executedHeight + steps.size() + 1)
        && findStep(executedHeight + steps.size() + 1) instanceof Step step
        && !isHung(step.input().entry().getHeight())) {
      steps.add(step);
      requestCount += step.input().batch().getRequestsCount();
    }
    if (steps.isEmpty()) {
      return;
    }
    if (steps.stream().anyMatch(step -> needsSync(step.input().entry()))) {
      requestSync(executedHeight + steps.size());
    }
    ExecutionTask started = new ExecutionTask();
    task = started;
    context.signer.recordExecutionStart();
    StepExecutor executor = stepExecutor;
    context.environment.compute(
        () -> started.executeSteps(executor, startState, steps),
        failure -> finishTask(started, failure));
  }

  private void finishTask(ExecutionTask finished, Optional<String> failure) {
    task = null;
    if (finished.tickCount < FAULT_TICKS) {
      context.signer.recordExecutionEnd();
    }
    clearHungEntry(finished);
    if (stopped) {
      return;
    }
    acceptOutcomes(finished);
    if (finished.readFailed) {
      retryAtMs = context.getNowMs() + READ_RETRY_DELAY_MS;
    }
    if (failure.isPresent() && !failed) {
      failureDelayMs = Math.clamp(2 * failureDelayMs, MIN_FAILURE_DELAY_MS, MAX_FAILURE_DELAY_MS);
      failureRetryAtMs = context.getNowMs() + failureDelayMs;
      context.serviceFaults.reportFault(order.getPosition(executedHeight + 1).entry, failure.get());
    }
    advanceExecution();
    listener.handleProgress();
  }

  private void acceptOutcomes(ExecutionTask source) {
    while (!failed && source.outcomes.poll() instanceof ExecutedBatch executed) {
      Position position = order.getPosition(executedHeight + 1);
      if (position.contradictsSignedResult(executed.header())) {
        // A later header would be evidence against this host, or undo a write with a receipt.
        failed = true;
        context.serviceFaults.reportFault(
            position.entry, "the replay differs from the signed result");
        return;
      }
      executedHeight++;
      failureDelayMs = 0;
      position.header = executed.header();
      state = executed.state();
      if (batches.findBatch(position.entry.getBatchDigest()) instanceof StoredBatch stored) {
        batches.evictFromCache(stored);
      }
      context.metrics.executedBatches.accept(1);
      context.serviceFaults.reportRejections(position.entry, executed.failures());
      listener.handleExecuted(position.entry, executed);
    }
  }

  private boolean needsSync(OrderEntry entry) {
    return entry.getHeight() > syncedHeight
        && (entry.getCheckpoint()
            || !(batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored
                && batches.isDurable(stored)));
  }

  private void requestSync(long height) {
    if (height > syncRequestedHeight) {
      syncRequestedHeight = height;
      batches.syncWrites(
          () -> {
            syncedHeight = height;
            if (!stopped) {
              releaseHeaders();
              listener.handleProgress();
            }
          });
    }
  }

  private void releaseHeaders() {
    while (order.findHeader(releasedHeight + 1) instanceof ResultHeader header) {
      OrderEntry entry = order.getPosition(releasedHeight + 1).entry;
      if (needsSync(entry)) {
        return;
      }
      releasedHeight++;
      listener.handleReleased(entry, header);
    }
  }
}
