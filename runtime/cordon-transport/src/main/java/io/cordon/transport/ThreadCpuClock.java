package io.cordon.transport;

import java.util.function.LongSupplier;

/**
 * The CPU time of one thread, which is its only caller. The kernel's clock needs a system call, so
 * for {@link #MAX_ERROR_NS} after each reading the thread is assumed to run.
 */
final class ThreadCpuClock {
  static final long MAX_ERROR_NS = 200_000;

  private final LongSupplier monotonicClock;
  private final LongSupplier kernelClock;
  private long readingNs;
  private long readAtNs;
  private long lastResultNs;

  ThreadCpuClock(LongSupplier monotonicClock, LongSupplier kernelClock) {
    this.monotonicClock = monotonicClock;
    this.kernelClock = kernelClock;
    readAtNs = monotonicClock.getAsLong() - MAX_ERROR_NS;
  }

  /** The result never decreases. */
  long getTimeNs() {
    long nowNs = monotonicClock.getAsLong();
    if (nowNs - readAtNs >= MAX_ERROR_NS) {
      readingNs = kernelClock.getAsLong();
      readAtNs = nowNs;
    }
    lastResultNs = Math.max(lastResultNs, readingNs + (nowNs - readAtNs));
    return lastResultNs;
  }
}
