package io.cordon.replica.ordering;

import io.cordon.protocol.proto.Admission;
import io.cordon.protocol.proto.RefusalReason;
import io.cordon.replica.host.FairQueue;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.ordering.ClientCall.Rejection;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one priority that wait for credits. Their sources take turns.
 *
 * <p>During a surge the queue is short, and the calls that it evicts are deferred: they are
 * admitted first if the surge ends. As in CoDel, only a standing queue is an overload, during which
 * evicted calls are refused. So a burst or a pause only delays calls.
 */
final class WaitingCalls {
  record Waiter(ClientCall call, Runnable onAdmitted, long arrivalMs, long progressMs) {}

  private static final Rejection STALLED =
      new Rejection(RefusalReason.REFUSAL_REASON_UNAVAILABLE, "the shard issues no receipts");

  private static final long SHORT_WAIT_MS = 150;
  private static final long STANDING_WAIT_MS = 2_500;
  private static final long MAX_WAIT_MS = 4_000;

  /** An overload ends this long after its last refusal. */
  private static final long OVERLOAD_HOLD_MS = 2_000;

  /** In a surge, calls arrive this many times faster than the proposer completes any. */
  private static final double SURGE_FACTOR = 1.5;

  private static final double RATE_SAMPLE_WEIGHT = 0.1;

  /** A slowdown of some seconds is no surge. */
  private static final double PROVEN_RATE_DECAY = 0.997;

  private static final long SURGE_HOLD_MS = 750;
  private static final double QUEUE_SAMPLE_WEIGHT = 0.05;

  long lastAdmissionMs = Long.MIN_VALUE / 2;

  private final ReplicaContext context;
  private final CreditWindow window;
  private final FairQueue<Waiter> waiters = new FairQueue<>(Integer.MAX_VALUE);
  private final ArrayDeque<Waiter> deferredWaiters = new ArrayDeque<>();
  private int queuedCredits;
  private double averageQueuedCredits;
  private boolean hasLongWait;

  private double arrivalsPerTick;
  private double receiptsPerTick;
  private double provenReceiptsPerTick;
  private long countedCompletedCredits;
  private long lastSurgeMs = Long.MIN_VALUE / 2;
  private long lastOverloadMs = Long.MIN_VALUE / 2;

  WaitingCalls(ReplicaContext context, CreditWindow window) {
    this.context = context;
    this.window = window;
  }

  void addCall(long source, ClientCall call, Runnable onAdmitted) {
    waiters.addItem(
        source, new Waiter(call, onAdmitted, context.getNowMs(), window.getProgressMs()));
    queuedCredits += call.getCredits();
    arrivalsPerTick += RATE_SAMPLE_WEIGHT * call.getCredits();
  }

  /** Applies the size limits, at the cost of the source that has the most calls. */
  void evictExcessCalls() {
    while (queuedCredits > window.getQueueCapacity()) {
      if (isSurging() && hasLongWait) {
        lastOverloadMs = context.getNowMs();
      }
      refuseWaiter(
          deferredWaiters.isEmpty() ? waiters.removeFromLongest() : deferredWaiters.removeLast(),
          AdmissionQueue.OVERLOADED);
    }
  }

  @Nullable Waiter pollWaiter() {
    Waiter waiter;
    if (isShort()) {
      waiter = waiters.getSize() > 0 ? waiters.pollNewestItem() : deferredWaiters.pollLast();
    } else {
      waiter = deferredWaiters.isEmpty() ? waiters.pollItem() : deferredWaiters.pollFirst();
    }
    queuedCredits -= waiter == null ? 0 : waiter.call().getCredits();
    return waiter;
  }

  void handleTick(BooleanSupplier isHostBusy) {
    long nowMs = context.getNowMs();
    sampleRates();
    if (arrivalsPerTick > SURGE_FACTOR * Math.max(receiptsPerTick, provenReceiptsPerTick)
        && queuedCredits > window.getFreeCredits(CreditWindow.Target.OVERLOAD)
        && nowMs - window.getLastReceiptMs() < CreditWindow.STALL_MS
        && isHostBusy.getAsBoolean()) {
      lastSurgeMs = nowMs;
    }

    averageQueuedCredits += QUEUE_SAMPLE_WEIGHT * (queuedCredits - averageQueuedCredits);
    Predicate<Waiter> isLate = waiter -> nowMs - waiter.arrivalMs() >= SHORT_WAIT_MS;
    hasLongWait = queuedCredits > 0 && hasOldestWaiter(isLate);
    if (!hasLongWait) {
      return;
    }
    if (waiters.hasExpired(isLate.and(this::isStanding)) || hasLastingSurge()) {
      lastOverloadMs = nowMs;
    }
    if (isShort()) {
      waiters.pollExpired(isLate).forEach(this::evictWaiter);
    }
    while (isOverloaded() && deferredWaiters.pollFirst() instanceof Waiter waiter) {
      refuseWaiter(waiter, AdmissionQueue.OVERLOADED);
    }
    refuseOldest(
        isLate.and(waiter -> waiter.call().admission == Admission.ADMISSION_IF_IDLE),
        AdmissionQueue.OVERLOADED);
    refuseOldest(
        isLate.and(
            waiter ->
                nowMs - waiter.arrivalMs() >= MAX_WAIT_MS || waiter.call().isExpired(context)),
        STALLED);
  }

  /** Refuses each source's oldest calls, as long as they satisfy {@code condition}. */
  void refuseOldest(Predicate<Waiter> condition, Rejection rejection) {
    while (deferredWaiters.peekFirst() instanceof Waiter waiter && condition.test(waiter)) {
      refuseWaiter(deferredWaiters.removeFirst(), rejection);
    }
    waiters.pollExpired(condition).forEach(waiter -> refuseWaiter(waiter, rejection));
  }

  int getCallCount() {
    return waiters.getSize() + deferredWaiters.size();
  }

  int getCredits() {
    return queuedCredits;
  }

  boolean isOverloaded() {
    return context.getNowMs() - lastOverloadMs < OVERLOAD_HOLD_MS;
  }

  boolean isCongested() {
    return hasLongWait || isOverloaded();
  }

  boolean isShort() {
    return isOverloaded() || isSurging();
  }

  private void sampleRates() {
    receiptsPerTick +=
        RATE_SAMPLE_WEIGHT * (window.getTotalCompletedCredits() - countedCompletedCredits);
    countedCompletedCredits = window.getTotalCompletedCredits();
    receiptsPerTick *= 1 - RATE_SAMPLE_WEIGHT;
    arrivalsPerTick *= 1 - RATE_SAMPLE_WEIGHT;
    provenReceiptsPerTick =
        Math.max(
            PROVEN_RATE_DECAY * provenReceiptsPerTick,
            window.countProvenCredits(ReplicaContext.TICK_MS));
  }

  private boolean isSurging() {
    return context.getNowMs() - lastSurgeMs < SURGE_HOLD_MS;
  }

  private boolean hasOldestWaiter(Predicate<Waiter> condition) {
    return (deferredWaiters.peekFirst() instanceof Waiter waiter && condition.test(waiter))
        || waiters.hasExpired(condition);
  }

  /** A queue that shrinks is the backlog of a burst or a pause. */
  private boolean isStanding(Waiter waiter) {
    return waiter.call().admission == Admission.ADMISSION_DURING_OVERLOAD
        || (queuedCredits >= averageQueuedCredits && hasStandingWait(waiter));
  }

  private boolean hasLastingSurge() {
    return deferredWaiters.peekFirst() instanceof Waiter oldest
        && lastSurgeMs - oldest.arrivalMs() >= STANDING_WAIT_MS
        && hasStandingWait(oldest);
  }

  private boolean hasStandingWait(Waiter waiter) {
    return Math.min(
            context.getNowMs() - waiter.arrivalMs(), window.getProgressMs() - waiter.progressMs())
        >= STANDING_WAIT_MS;
  }

  private void evictWaiter(Waiter waiter) {
    if (isOverloaded() || waiter.call().admission != Admission.ADMISSION_DEFAULT) {
      refuseWaiter(waiter, AdmissionQueue.OVERLOADED);
    } else {
      deferredWaiters.addLast(waiter);
    }
  }

  private void refuseWaiter(Waiter waiter, Rejection rejection) {
    if (isOverloaded() || waiter.call().admission == Admission.ADMISSION_DURING_OVERLOAD) {
      lastOverloadMs = context.getNowMs();
    }
    queuedCredits -= waiter.call().getCredits();
    context.metrics.refusals.accept(1);
    waiter.call().sendRefusal(rejection);
  }
}
