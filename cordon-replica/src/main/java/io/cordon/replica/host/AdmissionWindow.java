package io.cordon.replica.host;

import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.runtime.Environment;
import java.util.function.LongSupplier;

/**
 * Limits the unanswered calls of a host that is short of processor time to those that it has
 * recently completed in {@link #TARGET_LATENCY_MS}. By Little's law that is also their latency.
 *
 * <p>A limit on the delay of admitted calls is not enough: admission is several times faster than
 * completion, so seconds of work enter before the first of it is late. The shortage is measured on
 * this host alone, so other members cannot shrink the window by answering slowly.
 */
public final class AdmissionWindow {
  static final long TARGET_LATENCY_MS = 1_500;
  static final int MIN_CALLS = 32;

  /** A call waits about six rounds, which refusals do not shorten. */
  private static final int MIN_TARGET_ROUNDS = 12;

  /**
   * The window starts only above this many calls, and above the receipts of {@link
   * #TOLERATED_LATENCY_MS}. A shorter backlog, as after a pause or a few slow rounds, clears within
   * the requests' timeout, and refusals would fail requests that can succeed.
   */
  static final int TOLERATED_CALLS = 256;

  private static final long TOLERATED_LATENCY_MS = 4_000;

  /**
   * Calls at this rate need about a sixth of a small core. While no more arrive, all are admitted:
   * other work is then the cause of the shortage, and would take the time that refusals free.
   * Refused calls count too, or a host that completes fewer would queue without bound.
   */
  private static final int GUARANTEED_CALLS_PER_SECOND = 150;

  /** The window stays for this long, because it removes the delay that caused it. */
  static final long HOLD_MS = 3_000;

  private final Environment environment;
  private final LoadMonitor load;
  private final LongSupplier roundMs;
  private final TokenBucket guaranteedCalls;
  private int callCount;
  private long limitedUntilMs = Long.MIN_VALUE;

  /** Receipts, decayed with the time constant {@link #TARGET_LATENCY_MS}. */
  private double receiptCount;

  /** The same, with the time constant {@link #TOLERATED_LATENCY_MS}. */
  private double toleratedCount;

  private long decayedAtMs;

  /** {@code roundMs} is the length of a round, or 0 if the host's own requests can slow the log. */
  AdmissionWindow(Environment environment, LoadMonitor load, LongSupplier roundMs) {
    this.roundMs = roundMs;
    this.load = load;
    guaranteedCalls =
        new TokenBucket(
            GUARANTEED_CALLS_PER_SECOND, 2 * MIN_CALLS, environment.getMonotonicTimeMs());
    this.environment = environment;
  }

  /** Returns the used share of the window, or 0 if the window does not apply to the next call. */
  public double getLoad() {
    return isLimited() && !hasGuaranteedCall() ? callCount / getCapacity() : 0;
  }

  /**
   * Returns how many requests are worth verifying at a time, since those that find the window full
   * afterwards are refused. A mostly empty window sets no limit, so forgeries clear quickly.
   */
  int getVerificationLimit() {
    return getLoad() < 0.5 ? Integer.MAX_VALUE : Math.max(1, (int) getCapacity() - callCount);
  }

  public boolean isLimited() {
    return environment.getMonotonicTimeMs() < limitedUntilMs;
  }

  public void addCall() {
    callCount++;
    recordArrival();
    updateWindow();
  }

  /** Counts a call that is admitted, or refused for overload, against the guaranteed rate. */
  public void recordArrival() {
    guaranteedCalls.tryAcquire(1, environment.getMonotonicTimeMs());
  }

  public void removeCall() {
    callCount--;
    updateWindow();
  }

  public void recordReceipt() {
    receiptCount++;
    toleratedCount++;
  }

  /** The lower half of the bucket is a debt, so a short gap between calls admits none. */
  private boolean hasGuaranteedCall() {
    return guaranteedCalls.hasTokens(MIN_CALLS, environment.getMonotonicTimeMs());
  }

  private double getCapacity() {
    return Math.max(MIN_CALLS, receiptCount);
  }

  private void updateWindow() {
    long nowMs = environment.getMonotonicTimeMs();
    if (nowMs != decayedAtMs) {
      long targetMs =
          Math.clamp(
              MIN_TARGET_ROUNDS * roundMs.getAsLong(), TARGET_LATENCY_MS, TOLERATED_LATENCY_MS);
      receiptCount *= StrictMath.exp((decayedAtMs - nowMs) / (double) targetMs);
      toleratedCount *= StrictMath.exp((decayedAtMs - nowMs) / (double) TOLERATED_LATENCY_MS);
      decayedAtMs = nowMs;
    }
    if (load.isSaturated()
        && callCount
            > (isLimited() ? getCapacity() / 2 : Math.max(TOLERATED_CALLS, toleratedCount))) {
      limitedUntilMs = nowMs + HOLD_MS;
    }
  }
}
