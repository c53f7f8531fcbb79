package io.cordon.replica.ordering;

import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.replica.host.FairQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.ClientCall.Rejection;
import io.cordon.replica.ordering.CreditWindow.Target;
import java.util.function.LongSupplier;

/**
 * The admission policy of one proposer; see docs/overload.md. A call waits here, before its
 * signature check, until the {@link CreditWindow} has room. Its sources take turns.
 *
 * <p>As in CoDel, only a standing queue is an overload: one in which a call has waited for {@link
 * #STANDING_WAIT_MS} while receipts were being issued. The window and the queue then shrink, and
 * the source with the most calls is refused at once. A burst, or a stall such as a pause of other
 * signers, only delays calls.
 */
public final class AdmissionQueue {
  public static final Rejection OVERLOADED =
      new Rejection(
          RefusalReason.REFUSAL_REASON_OVERLOADED,
          "requests arrive faster than the object completes them");

  private static final Rejection STALLED =
      new Rejection(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "the object issues no receipts");

  private static final long STANDING_WAIT_MS = 2_500;

  /** The last calls of a longer queue would time out, so it is standing sooner. */
  private static final int MAX_QUEUED_WINDOWS = 2;

  /** No stall of {@link #MAX_WAIT_MS} explains a longer queue, however rare the receipts are. */
  private static final int MAX_STALLED_WINDOWS = 6;

  private static final long MIN_STANDING_WAIT_MS = 1_000;
  private static final long MAX_WAIT_MS = 4_000;
  private static final double QUEUE_SAMPLE_WEIGHT = 0.05;
  private static final int MAX_QUEUED_CREDITS = 4_096;
  private static final int MAX_UNVERIFIED_CALLS = 256;
  private static final int MIN_QUEUED_CALLS = 24;

  /** An overload ends this long after its last refusal. */
  private static final long OVERLOAD_HOLD_MS = 2_000;

  /** Below this share of refusals, the larger window may serve every call. */
  private static final double MILD_REFUSED_SHARE = 0.3;

  private static final double REFUSAL_SAMPLE_WEIGHT = 1.0 / 256;

  /** Without receipts, a few calls are admitted in each interval, to detect a recovery. */
  private static final long STALL_INTERVAL_MS = 500;

  private static final int STALL_CREDITS = 4;

  /** A batch costs each signer as much as tens of calls, so an overload admits calls together. */
  private static final int MIN_OVERLOAD_BATCH_CREDITS = 64;

  private static final int OVERLOAD_BATCHES_PER_WINDOW = 3;
  private static final long MAX_SHORT_WAIT_MS = 500;

  /** A copy stops voting at a lag of 1 s, so admission stops well before. */
  private static final long MAX_LOCAL_DELAY_MS = 400;

  private static final long BACKLOG_DELAY_MS = 100;
  private static final long BACKLOG_HOLD_MS = 1_000;

  private record Waiter(ClientCall call, Runnable onAdmitted, long arrivalMs, long progressMs) {}

  private final ReplicaContext context;
  private final LongSupplier localDelayMs;
  private final CreditWindow window;
  private final FairQueue<Waiter> waiters = new FairQueue<>(Integer.MAX_VALUE);
  private int queuedCredits;
  private int unverifiedCount;
  private double averageQueuedCredits;
  private double refusedShare;

  /** Whether a call had exceeded {@link #getShortWaitMs} at the last tick. */
  private boolean hasLongWait;

  /** Whether the queue has been full since the last tick. */
  private boolean hasOverflowed;

  private long lastAdmissionMs = Long.MIN_VALUE / 2;
  private long lastOverloadMs = Long.MIN_VALUE / 2;
  private long lastBacklogMs = Long.MIN_VALUE / 2;
  private long lastLongBacklogMs = Long.MIN_VALUE / 2;
  private long lastBusyMs = Long.MIN_VALUE / 2;

  /** {@code localDelayMs} is how long admitted work waits for this copy's batches or execution. */
  AdmissionQueue(ReplicaContext context, LongSupplier localDelayMs) {
    this.context = context;
    this.localDelayMs = localDelayMs;
    window = new CreditWindow(context);
  }

  /** Either refuses {@code call} or runs {@code onAdmitted}, now or later. */
  public void addCall(long source, ClientCall call, Runnable onAdmitted) {
    if (call.admission == Admission.ADMISSION_IF_IDLE && !hasIdleCapacity()) {
      sendRefusal(call, OVERLOADED);
      return;
    }
    waiters.addItem(
        source, new Waiter(call, onAdmitted, context.getNowMs(), window.getProgressMs()));
    queuedCredits += call.getCredits();
    admitCalls();
    int maxCredits =
        isOverloaded()
            ? Math.min(MAX_QUEUED_CREDITS, window.getSize(selectTarget()) / 2)
            : MAX_QUEUED_CREDITS;
    while (queuedCredits > maxCredits && waiters.getSize() > MIN_QUEUED_CALLS) {
      hasOverflowed = true;
      refuseWaiter(waiters.removeFromLongest(), OVERLOADED);
    }
  }

  /** Ends the signature check of an admitted call, whatever its result. */
  public void recordVerified() {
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
    if (queuedCredits > 0 && localDelayMs.getAsLong() < MAX_LOCAL_DELAY_MS) {
      for (int credits = countAdmissibleCredits();
          credits > 0 && waiters.pollItem() instanceof Waiter waiter;
          credits -= waiter.call().getCredits()) {
        queuedCredits -= waiter.call().getCredits();
        lastAdmissionMs = context.getNowMs();
        refusedShare -= REFUSAL_SAMPLE_WEIGHT * refusedShare;
        waiter.call().acquireCredits(window);
        unverifiedCount++;
        waiter.onAdmitted().run();
      }
    }
    context.load.setBacklog(this, queuedCredits > 0 || isOverloaded());
  }

  void handleTick() {
    long nowMs = context.getNowMs();
    if (localDelayMs.getAsLong() >= BACKLOG_DELAY_MS) {
      lastBacklogMs = nowMs;
    }
    if (localDelayMs.getAsLong() >= MAX_LOCAL_DELAY_MS) {
      lastLongBacklogMs = nowMs;
    }
    averageQueuedCredits += QUEUE_SAMPLE_WEIGHT * (queuedCredits - averageQueuedCredits);
    hasLongWait = false;
    if (queuedCredits > 0) {
      long shortWaitStartMs = nowMs - getShortWaitMs();
      if (waiters.hasExpired(waiter -> isStanding(waiter, shortWaitStartMs))) {
        lastOverloadMs = nowMs;
      }
      waiters
          .pollExpired(
              waiter ->
                  waiter.arrivalMs() <= shortWaitStartMs
                      && (isOverloaded() || waiter.call().admission == Admission.ADMISSION_IF_IDLE))
          .forEach(waiter -> refuseWaiter(waiter, OVERLOADED));
      waiters
          .pollExpired(
              waiter ->
                  nowMs - waiter.arrivalMs() >= MAX_WAIT_MS
                      || (waiter.arrivalMs() <= shortWaitStartMs
                          && waiter.call().request.getRequest().getDeadlineMs()
                              < context.clusterState.getLogTimeMs()))
          .forEach(waiter -> refuseWaiter(waiter, STALLED));
      hasLongWait = waiters.hasExpired(waiter -> waiter.arrivalMs() <= shortWaitStartMs);
    }
    hasOverflowed = false;
    admitCalls();
  }

  void recordExecuted(int requestCount) {
    window.recordExecuted(requestCount);
  }

  /** Refuses every waiting call, because this copy cannot propose. */
  void refuseCalls(Rejection rejection) {
    while (waiters.pollItem() instanceof Waiter waiter) {
      refuseWaiter(waiter, rejection);
    }
    context.load.setBacklog(this, false);
  }

  public int getWaitingCount() {
    return waiters.getSize();
  }

  public boolean isOverloaded() {
    return context.getNowMs() - lastOverloadMs < OVERLOAD_HOLD_MS;
  }

  private boolean isStanding(Waiter waiter, long shortWaitStartMs) {
    if (waiter.call().admission == Admission.ADMISSION_DURING_OVERLOAD) {
      return waiter.arrivalMs() <= shortWaitStartMs;
    }
    long waitMs = context.getNowMs() - waiter.arrivalMs();
    // A queue that shrinks is the backlog of a burst or a pause.
    long standingMs =
        queuedCredits < averageQueuedCredits
            ? 0
            : Math.min(waitMs, window.getProgressMs() - waiter.progressMs());
    if (standingMs >= STANDING_WAIT_MS) {
      return true;
    }
    if (!isSaturated()) {
      return false;
    }
    if (waitMs >= MIN_STANDING_WAIT_MS
        && queuedCredits > MAX_STALLED_WINDOWS * window.getSize(Target.IDLE)) {
      return true;
    }
    boolean excessive =
        queuedCredits > MAX_QUEUED_WINDOWS * window.getSize(Target.IDLE)
            || context.getNowMs() - context.load.getLastOverloadMs() < OVERLOAD_HOLD_MS;
    return (excessive && standingMs >= MIN_STANDING_WAIT_MS)
        || (hasOverflowed && standingMs > 0 && waiter.arrivalMs() <= shortWaitStartMs);
  }

  private boolean hasIdleCapacity() {
    return !isOverloaded() && !hasLongWait && !isSaturated();
  }

  /** This is first-hand evidence, which no peer can cause by withholding. */
  private boolean isSaturated() {
    return context.load.isSaturated() || context.getNowMs() - lastBacklogMs < BACKLOG_HOLD_MS;
  }

  private int countAdmissibleCredits() {
    long nowMs = context.getNowMs();
    int credits = Math.min(queuedCredits, window.getFreeCredits(selectTarget()));
    credits = Math.min(credits, MAX_UNVERIFIED_CALLS - unverifiedCount);
    if (nowMs - Math.max(window.getLastReceiptMs(), lastAdmissionMs) >= STALL_INTERVAL_MS) {
      return Math.max(credits, STALL_CREDITS);
    }
    boolean batching =
        nowMs - lastOverloadMs < OVERLOAD_HOLD_MS / 2
            && nowMs - lastAdmissionMs < getShortWaitMs() / 2;
    return batching && credits < MIN_OVERLOAD_BATCH_CREDITS ? 0 : credits;
  }

  /**
   * Every signer does the same work, so on an idle host the latency is not caused by load, and a
   * small window would only let slow or hostile signers lower the throughput.
   */
  private Target selectTarget() {
    if (context.load.isBusy()) {
      lastBusyMs = context.getNowMs();
    }
    if (context.getNowMs() - Math.max(lastBusyMs, lastBacklogMs) >= OVERLOAD_HOLD_MS) {
      return Target.IDLE;
    }
    return (isOverloaded() && refusedShare > MILD_REFUSED_SHARE)
            || context.getNowMs() - lastLongBacklogMs < BACKLOG_HOLD_MS
        ? Target.OVERLOAD
        : Target.BUSY;
  }

  /** Returns the longest wait during an overload, which is the interval of two batches. */
  private long getShortWaitMs() {
    return Math.min(
        MAX_SHORT_WAIT_MS, 2 * window.getLatencyMs(Target.OVERLOAD) / OVERLOAD_BATCHES_PER_WINDOW);
  }

  private void refuseWaiter(Waiter waiter, Rejection rejection) {
    if (isOverloaded()) {
      lastOverloadMs = context.getNowMs();
      context.load.recordOverload();
      refusedShare += REFUSAL_SAMPLE_WEIGHT * (1 - refusedShare);
    }
    queuedCredits -= waiter.call().getCredits();
    sendRefusal(waiter.call(), rejection);
  }

  private void sendRefusal(ClientCall call, Rejection rejection) {
    context.metrics.refusals.accept(1);
    call.sendRefusal(rejection);
  }
}
