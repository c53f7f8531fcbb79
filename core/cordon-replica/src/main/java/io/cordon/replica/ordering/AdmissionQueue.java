package io.cordon.replica.ordering;

import io.cordon.protocol.RecentSources;
import io.cordon.protocol.RequestPriority;
import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.ClientCall.Rejection;
import io.cordon.replica.ordering.CreditWindow.Target;
import io.cordon.replica.ordering.WaitingCalls.Waiter;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The admission policy of one proposer; see docs/overload.md. A call waits here, before its
 * signature check, until the {@link CreditWindow} has room. Each {@link RequestPriority} has a
 * queue of its own.
 */
public final class AdmissionQueue {
  public static final Rejection OVERLOADED =
      new Rejection(
          RefusalReason.REFUSAL_REASON_OVERLOADED,
          "requests arrive faster than the shard completes them");

  private static final int MAX_UNVERIFIED_CALLS = 256;

  private static final long BUSY_HOLD_MS = 2_000;

  /** Without receipts, a few calls are admitted in each interval, to detect a recovery. */
  private static final long STALL_INTERVAL_MS = 500;

  private static final int STALL_CREDITS = 4;

  /** A batch costs each signer as much as tens of calls, so an overload admits calls together. */
  private static final int MIN_OVERLOAD_BATCH_CREDITS = 64;

  private static final long MAX_OVERLOAD_BATCH_INTERVAL_MS = 100;

  /** A copy stops voting at a lag of 1 s, so admission stops well before. */
  private static final long MAX_LOCAL_DELAY_MS = 400;

  /** A fast proposer sees the backlog of the slower holders in their headers. */
  private static final long MAX_HOLDER_DELAY_MS = 300;

  private static final long BACKLOG_DELAY_MS = 60;
  private static final long BACKLOG_HOLD_MS = 1_000;

  private final ReplicaContext context;
  private final LongSupplier localDelayMs;
  private final LongSupplier holderDelayMs;
  private final CreditWindow window;
  private final DominantSenders senders = new DominantSenders();
  private final RecentSources recentObjects = new RecentSources();

  /** By the ordinal of their priority. */
  private final List<WaitingCalls> queues;

  private int unverifiedCount;
  private long lastBacklogMs = Long.MIN_VALUE / 2;
  private long lastLongBacklogMs = Long.MIN_VALUE / 2;
  private long lastBusyMs = Long.MIN_VALUE / 2;

  /**
   * {@code localDelayMs} is how long admitted work waits for this copy's batches or execution, and
   * {@code holderDelayMs} how long ordered work waits for the headers of f + 2 domains.
   */
  AdmissionQueue(ReplicaContext context, LongSupplier localDelayMs, LongSupplier holderDelayMs) {
    this.context = context;
    this.localDelayMs = localDelayMs;
    this.holderDelayMs = holderDelayMs;
    window = new CreditWindow(context);
    queues =
        Arrays.stream(RequestPriority.values())
            .map(_ -> new WaitingCalls(context, window))
            .toList();
  }

  /** Either refuses {@code call} or runs {@code onAdmitted}, now or later. */
  public void addCall(long source, ClientCall call, Runnable onAdmitted) {
    if (call.admission == Admission.ADMISSION_IF_IDLE && !hasIdleCapacity()) {
      sendRefusal(call, OVERLOADED);
      return;
    }
    WaitingCalls queue = queues.get(selectPriority(source, call).ordinal());
    queue.addCall(source, call, onAdmitted);
    admitCalls();
    queue.evictExcessCalls();
  }

  /** Ends the signature check of an admitted call, whatever its result. */
  public void recordVerified(ClientCall call) {
    senders.recordVerified(call);
    unverifiedCount--;
    admitCalls();
  }

  /** Ends the signature check of an admitted call that the host had no room for. */
  public void refuseUnverified(ClientCall call) {
    unverifiedCount--;
    sendRefusal(call, OVERLOADED);
  }

  /** Admits as many calls as have credits. Call it when calls have been answered. */
  void admitCalls() {
    if (getWaitingCount() > 0 && localDelayMs.getAsLong() < MAX_LOCAL_DELAY_MS) {
      for (WaitingCalls queue : queues) {
        // Lower priorities do not starve.
        if (context.getNowMs() - queue.lastAdmissionMs >= STALL_INTERVAL_MS
            && getLastAdmissionMsAbove(queue) > queue.lastAdmissionMs) {
          admitCalls(queue, 1);
        }
      }
      for (WaitingCalls queue : queues) {
        admitCalls(queue, countAdmissibleCredits(queue));
        if (queue.getCallCount() > 0) {
          break;
        }
      }
    }
    window.setBacklogged(getWaitingCount() > 0 || isOverloaded());
  }

  public void handleTick() {
    long nowMs = context.getNowMs();
    if (localDelayMs.getAsLong() >= BACKLOG_DELAY_MS) {
      lastBacklogMs = nowMs;
    }
    if (localDelayMs.getAsLong() >= MAX_LOCAL_DELAY_MS
        || (isBusy() && holderDelayMs.getAsLong() >= MAX_HOLDER_DELAY_MS)) {
      lastLongBacklogMs = nowMs;
    }
    queues.forEach(queue -> queue.handleTick(this::isBusy));
    admitCalls();
  }

  /** Follows each batch. */
  void recordExecuted(int requestCount, boolean isOwnBatch) {
    window.recordExecuted(requestCount, isOwnBatch);
  }

  int getShardRequestsPerSecond() {
    return window.getShardRequestsPerSecond();
  }

  void recordOrderLatency(long latencyMs) {
    window.recordOrderLatency(latencyMs);
  }

  /** Refuses every waiting call, because this copy cannot propose. */
  void refuseCalls(Rejection rejection) {
    queues.forEach(queue -> queue.refuseOldest(_ -> true, rejection));
    window.setBacklogged(false);
  }

  public int getWaitingCount() {
    int callCount = 0;
    for (WaitingCalls queue : queues) {
      callCount += queue.getCallCount();
    }
    return callCount;
  }

  public boolean isOverloaded() {
    for (WaitingCalls queue : queues) {
      if (queue.isOverloaded()) {
        return true;
      }
    }
    return false;
  }

  private RequestPriority selectPriority(long source, ClientCall call) {
    return senders.recordArrival(source, call)
        ? RequestPriority.DOMINANT_CLIENT
        : RequestPriority.classifyObject(
            recentObjects,
            call.request.getRequest().getObject(),
            context.clusterState.getShardMap().getObjects(call.getShard()).getObjectCount());
  }

  /** Returns when a call of a higher priority than that of {@code queue} was last admitted. */
  private long getLastAdmissionMsAbove(WaitingCalls queue) {
    long timeMs = Long.MIN_VALUE / 2;
    for (int index = queues.indexOf(queue) - 1; index >= 0; index--) {
      timeMs = Math.max(timeMs, queues.get(index).lastAdmissionMs);
    }
    return timeMs;
  }

  private void admitCalls(WaitingCalls queue, int maxCredits) {
    for (int credits = maxCredits;
        credits > 0 && queue.pollWaiter() instanceof Waiter waiter;
        credits -= waiter.call().getCredits()) {
      queue.lastAdmissionMs = context.getNowMs();
      waiter.call().acquireCredits(window);
      unverifiedCount++;
      waiter.onAdmitted().run();
    }
  }

  /**
   * One bundle's execution is a backlog on a host that is half idle too. If that host refused
   * repeats, clients could not leave a slow proposer.
   */
  private boolean hasIdleCapacity() {
    return queues.stream().noneMatch(WaitingCalls::isCongested)
        && !(context.load.isSaturated() || (isSaturated() && context.load.isMostlyExecuting()))
        && !window.isBlocked();
  }

  /** This is first-hand evidence, which no peer can cause by withholding. */
  private boolean isSaturated() {
    return context.load.isSaturated() || context.getNowMs() - lastBacklogMs < BUSY_HOLD_MS;
  }

  private int countAdmissibleCredits(WaitingCalls queue) {
    long nowMs = context.getNowMs();
    Target target = selectTarget(queue);
    int freeCredits = window.isBlocked() ? 0 : window.getFreeCredits(target);
    int credits =
        Math.min(Math.min(queue.getCredits(), freeCredits), MAX_UNVERIFIED_CALLS - unverifiedCount);
    if (nowMs - Math.max(window.getLastReceiptMs(), queue.lastAdmissionMs) >= STALL_INTERVAL_MS) {
      return Math.max(credits, STALL_CREDITS);
    }
    boolean batching =
        queue.isShort()
            && nowMs - queue.lastAdmissionMs < MAX_OVERLOAD_BATCH_INTERVAL_MS
            && freeCredits < window.getSize(target) / 2;
    return batching && credits < MIN_OVERLOAD_BATCH_CREDITS ? 0 : credits;
  }

  /**
   * Every signer does the same work, so on an idle host the latency is not caused by load, and a
   * small window would only let slow or hostile signers lower the throughput.
   */
  private Target selectTarget(WaitingCalls queue) {
    if (!isBusy()) {
      return Target.IDLE;
    }
    // Dominant sources yield first, also to the ordinary calls of the host's other shards.
    boolean yields =
        queue == queues.getLast()
            ? queue.isShort()
                || (isSaturated()
                    && context.getNowMs() - getLastAdmissionMsAbove(queue) < BACKLOG_HOLD_MS)
            : queue.isOverloaded()
                || (queue.isShort() && queue.getCallCount() == getWaitingCount());
    return yields || context.getNowMs() - lastLongBacklogMs < BACKLOG_HOLD_MS
        ? Target.OVERLOAD
        : Target.BUSY;
  }

  /**
   * While the host's batches are small, a smaller window would only shrink the cheapest ones, those
   * of its hottest shards. An overload of requests enlarges the batches or delays execution.
   */
  private boolean isBusy() {
    if (context.load.isBusy()) {
      lastBusyMs = context.getNowMs();
    }
    if (context.load.hasSmallBatches()) {
      return context.getNowMs() - lastLongBacklogMs < BUSY_HOLD_MS;
    }
    // A backlog counts at once, because a surge can admit several ticks of work in one tick.
    return context.getNowMs() - Math.max(lastBusyMs, lastBacklogMs) < BUSY_HOLD_MS
        || localDelayMs.getAsLong() >= BACKLOG_DELAY_MS;
  }

  private void sendRefusal(ClientCall call, Rejection rejection) {
    context.metrics.refusals.accept(1);
    call.sendRefusal(rejection);
  }
}
