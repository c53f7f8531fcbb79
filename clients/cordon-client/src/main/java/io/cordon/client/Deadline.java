package io.cordon.client;

import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The end of a blocking operation, on the monotonic clock. */
final class Deadline {
  private final long endNs;

  Deadline(long timeoutMs) {
    endNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  long getRemainingMs() {
    return Math.max(0, TimeUnit.NANOSECONDS.toMillis(endNs - System.nanoTime()));
  }

  boolean hasPassed() {
    return getRemainingMs() == 0;
  }

  /** Returns the earlier of this deadline and one {@code timeoutMs} from now. */
  Deadline limitTo(long timeoutMs) {
    return new Deadline(Math.min(timeoutMs, getRemainingMs()));
  }

  /** Returns a deadline that is {@code durationMs} later than this one, or than now. */
  Deadline extendBy(long durationMs) {
    return new Deadline(getRemainingMs() + durationMs);
  }

  void sleepUpTo(long durationMs) throws InterruptedIOException {
    try {
      Thread.sleep(Math.min(durationMs, getRemainingMs()));
    } catch (InterruptedException e) {
      throw convertInterrupt();
    }
  }

  /** Returns the head of {@code queue}, or null once the deadline has passed. */
  <T> @Nullable T pollQueue(BlockingQueue<T> queue) throws InterruptedIOException {
    try {
      return queue.poll(getRemainingMs(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw convertInterrupt();
    }
  }

  private static InterruptedIOException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for the cluster");
  }
}
