package io.cordon.replica.ordering;

import io.cordon.protocol.proto.Admission;

/**
 * Detects a standing queue of one connection's unread calls; see docs/overload.md. An {@link
 * AdmissionQueue} cannot see it, because calls then arrive only as fast as the host reads them.
 *
 * <p>A call's delay is the difference between its arrival and send times, less the connection's
 * lowest difference. A client that lies about its clock affects only its own connection.
 */
public final class ConnectionBacklog {
  private static final long MIN_DELAY_MS = 250;

  /** As in CoDel, a queue stands if it has not shrunk in this interval. */
  private static final long INTERVAL_MS = 250;

  /** A shorter queue shows that the host is slow, and refusing its calls would save little. */
  private static final int MIN_QUEUED_CALLS = 64;

  /** In a standing queue, every call with this delay is refused, and half of the others. */
  private static final long MAX_DELAY_MS = 1_000;

  /** After this long without a call, the host has been paused or the client's clock has stopped. */
  private static final long MAX_GAP_MS = 1_500;

  /** The fraction by which the client's clock may be slower than the host's. */
  private static final double MAX_CLOCK_DRIFT = 0.01;

  /** The lowest offset in a window of this length is nearly free of scheduling jitter. */
  private static final long WINDOW_MS = 1_000;

  /** If two successive windows' lowest offsets differ by at most this, the delay is constant. */
  private static final long CONSTANT_DELAY_TOLERANCE_MS = 25;

  private double minOffsetMs;
  private long windowStartMs;
  private double windowMinOffsetMs;
  private double previousWindowMinOffsetMs;

  /** The part of the delay that arose between two calls, from a pause or a change of the link. */
  private long stepDelayMs;

  private long lastArrivalMs = Long.MIN_VALUE / 2;
  private long delayMs;
  private long intervalStartMs;
  private long intervalStartDelayMs;
  private long intervalStartSendTimeMs;
  private int intervalCallCount;
  private boolean standing;
  private boolean refusedLastCall;

  /** Records a call, and returns false if it must be refused. Only a busy host has a backlog. */
  public boolean tryAdmitCall(long sendTimeMs, Admission admission, long nowMs, boolean hostBusy) {
    double offsetMs = (double) nowMs - (double) sendTimeMs;
    long gapMs = nowMs - lastArrivalMs;
    lastArrivalMs = nowMs;
    minOffsetMs =
        hostBusy && gapMs < MAX_GAP_MS
            ? Math.min(offsetMs, minOffsetMs + MAX_CLOCK_DRIFT * gapMs)
            : offsetMs;
    long previousDelayMs = delayMs;
    boolean wasLate = previousDelayMs >= MIN_DELAY_MS;
    if (wasLate) {
      discountConstantDelay(offsetMs, nowMs);
    } else {
      startWindow(/* previousMinOffsetMs= */ Double.POSITIVE_INFINITY, offsetMs, nowMs);
    }
    delayMs = (long) (offsetMs - minOffsetMs);
    intervalCallCount++;

    if (!wasLate || delayMs < MIN_DELAY_MS) {
      standing = false;
      stepDelayMs = delayMs - previousDelayMs >= MIN_DELAY_MS ? delayMs : 0;
      startInterval(sendTimeMs, nowMs);
    } else if (nowMs - intervalStartMs >= INTERVAL_MS) {
      double sendIntervalMs = (double) (sendTimeMs - intervalStartSendTimeMs) / intervalCallCount;
      standing |=
          delayMs >= MIN_QUEUED_CALLS * sendIntervalMs
              && delayMs - stepDelayMs >= MIN_DELAY_MS
              && (delayMs >= intervalStartDelayMs
                  || admission == Admission.ADMISSION_DURING_OVERLOAD);
      startInterval(sendTimeMs, nowMs);
    }
    refusedLastCall =
        standing
            && (!refusedLastCall
                || delayMs >= MAX_DELAY_MS
                || admission == Admission.ADMISSION_IF_IDLE);
    return !refusedLastCall;
  }

  /** Returns how long the last call waited unread. */
  public long getDelayMs() {
    return delayMs;
  }

  /** A queue grows, or shrinks once calls are refused. A constant delay belongs to the link. */
  private void discountConstantDelay(double offsetMs, long nowMs) {
    windowMinOffsetMs = Math.min(windowMinOffsetMs, offsetMs);
    if (nowMs - windowStartMs >= WINDOW_MS) {
      if (Math.abs(windowMinOffsetMs - previousWindowMinOffsetMs) <= CONSTANT_DELAY_TOLERANCE_MS) {
        minOffsetMs = windowMinOffsetMs;
        stepDelayMs = 0;
        standing = false;
      }
      startWindow(windowMinOffsetMs, Double.POSITIVE_INFINITY, nowMs);
    }
  }

  private void startWindow(double previousMinOffsetMs, double initialOffsetMs, long nowMs) {
    previousWindowMinOffsetMs = previousMinOffsetMs;
    windowMinOffsetMs = initialOffsetMs;
    windowStartMs = nowMs;
  }

  private void startInterval(long sendTimeMs, long nowMs) {
    intervalStartSendTimeMs = sendTimeMs;
    intervalCallCount = 0;
    intervalStartMs = nowMs;
    intervalStartDelayMs = delayMs;
  }
}
