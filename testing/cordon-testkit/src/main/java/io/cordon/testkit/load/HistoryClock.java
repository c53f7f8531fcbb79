package io.cordon.testkit.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Nanoseconds since the Unix epoch, monotonic within a process. Histories from several machines are
 * comparable to within the error of their wall clocks.
 */
public final class HistoryClock {
  public static final long NANOS_PER_MILLI = 1_000_000;

  private static final long OFFSET_NS = toNanos(Instant.now()) - System.nanoTime();

  private HistoryClock() {}

  public static long getTimeNs() {
    return OFFSET_NS + System.nanoTime();
  }

  /** Returns this clock minus {@link System#nanoTime}, which is Linux's {@code CLOCK_MONOTONIC}. */
  public static long getMonotonicOffsetNs() {
    return OFFSET_NS;
  }

  public static long toNanos(Instant instant) {
    return Duration.between(Instant.EPOCH, instant).toNanos();
  }

  /** Returns the time {@code offsetMs} after {@code startNs}. */
  public static long addMillis(long startNs, double offsetMs) {
    return startNs + Math.round(offsetMs * NANOS_PER_MILLI);
  }

  public static void sleepUntil(long timeNs) throws InterruptedException {
    for (long now = getTimeNs(); now < timeNs; now = getTimeNs()) {
      LockSupport.parkNanos(timeNs - now);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
