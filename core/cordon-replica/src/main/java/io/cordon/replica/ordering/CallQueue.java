package io.cordon.replica.ordering;

import io.cordon.protocol.Limits;
import io.cordon.replica.host.FairQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** One proposer's unanswered calls: their number, and those that wait for a batch. */
final class CallQueue {
  /** Leaves room for the batch's own fields. */
  private static final int MAX_CONTENT_BYTES = Limits.MAX_BATCH_BYTES - 64;

  private static final int FIELD_OVERHEAD_BYTES = 4;

  private static final int MAX_DEFERRED_CREDITS = 4_096;
  private static final long MAX_DEFERRAL_MS = 4_000;

  private final ArrayDeque<ClientCall> waitingCalls = new ArrayDeque<>();

  /** The calls that may be redundant; see {@link ProposalBudget}. Their clients take turns. */
  private final FairQueue<ClientCall> deferredCalls = new FairQueue<>(Integer.MAX_VALUE);

  /** The calls that were deferred since the last {@link #limitDeferredCalls}. */
  private final List<ClientCall> newlyDeferredCalls = new ArrayList<>();

  private int deferredCredits;
  private int unansweredCount;
  private long waitingBytes;

  void addCall(ClientCall call, long nowMs) {
    unansweredCount++;
    requeueCall(call, nowMs);
  }

  /** Queues an unanswered call for another batch. */
  void requeueCall(ClientCall call, long nowMs) {
    if (call.answered) {
      return;
    }
    call.queuedAtMs = nowMs;
    waitingCalls.addLast(call);
    waitingBytes += getEncodedBytes(call);
  }

  /** Stops counting a call that {@link #takeBatch} has returned. */
  void finishCall(ClientCall call) {
    if (call.answered) {
      return;
    }
    unansweredCount--;
  }

  /** Removes and returns the oldest calls that fit in one batch, except those that it defers. */
  List<ClientCall> takeBatch(Predicate<ClientCall> isDeferred) {
    List<ClientCall> calls = new ArrayList<>();
    int byteCount = 0;
    while (waitingCalls.peekFirst() instanceof ClientCall call
        && fitsInBatch(call, calls.size(), byteCount)) {
      waitingCalls.removeFirst();
      waitingBytes -= getEncodedBytes(call);
      if (isDeferred.test(call)) {
        deferCall(call);
      } else {
        calls.add(call);
        byteCount += getEncodedBytes(call);
      }
    }
    return calls;
  }

  /**
   * Moves to {@code batch} the deferred calls that fit and that {@code isAffordable} accepts, and
   * returns whether the call whose turn it is was one of them.
   */
  boolean addDeferredCalls(List<ClientCall> batch, Predicate<ClientCall> isAffordable) {
    int[] byteCount = {batch.stream().mapToInt(CallQueue::getEncodedBytes).sum()};
    Predicate<ClientCall> tryAddCall =
        call -> {
          if (!fitsInBatch(call, batch.size(), byteCount[0]) || !isAffordable.test(call)) {
            return false;
          }
          batch.add(call);
          byteCount[0] += getEncodedBytes(call);
          deferredCredits -= call.getCredits();
          return true;
        };
    boolean servedTurn = false;
    while (deferredCalls.peekItem() instanceof ClientCall call && tryAddCall.test(call)) {
      deferredCalls.pollItem();
      servedTurn = true;
    }
    // Small calls do not wait for the tokens that another client's large call needs.
    deferredCalls.pollExpired(tryAddCall);
    return servedTurn;
  }

  /** Anybody can repeat a client's requests, so repeats have a turn apart from its first copies. */
  void deferCall(ClientCall call) {
    deferredCalls.addItem(call.repeated ? ~call.getClient() : call.getClient(), call);
    deferredCredits += call.getCredits();
    newlyDeferredCalls.add(call);
  }

  /**
   * Returns the credits of the calls that stay deferred, which other calls would otherwise wait
   * for. Removes and returns those that exceed the limits of time and size.
   */
  List<ClientCall> limitDeferredCalls(long nowMs) {
    newlyDeferredCalls.stream().filter(call -> !call.forwarded).forEach(ClientCall::releaseCredits);
    newlyDeferredCalls.clear();
    List<ClientCall> removed =
        removeDeferredCalls(call -> nowMs - call.queuedAtMs >= MAX_DEFERRAL_MS);
    while (deferredCredits > MAX_DEFERRED_CREDITS) {
      removed.add(deferredCalls.removeFromLongest());
      deferredCredits -= removed.getLast().getCredits();
    }
    return removed;
  }

  /** Removes and returns every call that waits for a batch. */
  List<ClientCall> removeWaitingCalls() {
    List<ClientCall> calls = new ArrayList<>(waitingCalls);
    waitingCalls.clear();
    waitingBytes = 0;
    newlyDeferredCalls.clear();
    calls.addAll(removeDeferredCalls(_ -> true));
    return calls;
  }

  boolean hasWaitingCalls() {
    return !waitingCalls.isEmpty() || hasDeferredCalls();
  }

  boolean hasDeferredCalls() {
    return deferredCalls.getSize() > 0;
  }

  boolean hasFullBatch() {
    return waitingCalls.size() >= Limits.MAX_BATCH_REQUESTS || waitingBytes >= MAX_CONTENT_BYTES;
  }

  /** Returns how long the oldest call that is not deferred has waited, or 0 if there is none. */
  long getWaitMs(long nowMs) {
    return waitingCalls.peekFirst() instanceof ClientCall call ? nowMs - call.queuedAtMs : 0;
  }

  int getUnansweredCount() {
    return unansweredCount;
  }

  private List<ClientCall> removeDeferredCalls(Predicate<ClientCall> condition) {
    List<ClientCall> calls = deferredCalls.pollExpired(condition);
    deferredCredits -= calls.stream().mapToInt(ClientCall::getCredits).sum();
    return calls;
  }

  private static boolean fitsInBatch(ClientCall call, int callCount, int byteCount) {
    return callCount < Limits.MAX_BATCH_REQUESTS
        && byteCount + getEncodedBytes(call) <= MAX_CONTENT_BYTES;
  }

  static int getEncodedBytes(ClientCall call) {
    return call.request.getSerializedSize() + FIELD_OVERHEAD_BYTES;
  }
}
