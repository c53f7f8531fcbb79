package io.cordon.replica.ordering;

import io.cordon.protocol.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One proposer's unanswered calls: their number, and those that wait for a batch. */
final class CallQueue {
  /** Leaves room for the batch's own fields. */
  private static final int MAX_CONTENT_BYTES = Limits.MAX_BATCH_BYTES - 64;

  private static final int FIELD_OVERHEAD_BYTES = 4;

  private final ArrayDeque<ClientCall> waitingCalls = new ArrayDeque<>();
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

  /** Removes and returns the oldest calls that fit in one batch. */
  List<ClientCall> takeBatch() {
    List<ClientCall> calls = new ArrayList<>();
    int byteCount = 0;
    while (calls.size() < Limits.MAX_BATCH_REQUESTS
        && waitingCalls.peekFirst() instanceof ClientCall call
        && byteCount + getEncodedBytes(call) <= MAX_CONTENT_BYTES) {
      waitingCalls.removeFirst();
      waitingBytes -= getEncodedBytes(call);
      calls.add(call);
      byteCount += getEncodedBytes(call);
    }
    return calls;
  }

  /** Reverts the {@link #takeBatch} that returned {@code calls}. */
  void restoreBatch(List<ClientCall> calls) {
    for (ClientCall call : calls.reversed()) {
      waitingCalls.addFirst(call);
      waitingBytes += getEncodedBytes(call);
    }
  }

  boolean hasWaitingCalls() {
    return !waitingCalls.isEmpty();
  }

  boolean hasFullBatch() {
    return waitingCalls.size() >= Limits.MAX_BATCH_REQUESTS || waitingBytes >= MAX_CONTENT_BYTES;
  }

  /** Returns how long the oldest waiting call has waited, or 0 if there is none. */
  long getWaitMs(long nowMs) {
    return waitingCalls.peekFirst() instanceof ClientCall call ? nowMs - call.queuedAtMs : 0;
  }

  int getUnansweredCount() {
    return unansweredCount;
  }

  private static int getEncodedBytes(ClientCall call) {
    return call.request.getSerializedSize() + FIELD_OVERHEAD_BYTES;
  }
}
