package io.cordon.manager.jdkhooks;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs a jar's code. It holds the state of the JDK's hooks, because a thread-local
 * value would itself create a weak reference.
 */
public final class ServiceThread extends Thread {
  /** What the JDK's code reads from the clock outside a request: the start of 2026. */
  public static final long DEFAULT_TIME_MS = 1_767_225_600_000L;

  private static final AtomicLong HASH_FAILURE_COUNT = new AtomicLong();

  private final List<@Nullable Object> referents = new ArrayList<>();
  private @Nullable Object meter;
  private long timeMs = DEFAULT_TIME_MS;
  private long monotonicTimeNs;
  private boolean isStringHashOptimized;
  ZlibHooks.@Nullable Listener zlibListener;

  public ServiceThread(Runnable task, long stackBytes) {
    super(null, task, "cordon-service", stackBytes, /* inheritInheritableThreadLocals= */ false);
    setDaemon(true);
  }

  /**
   * Keeps the referent of a new weak, soft or phantom reference until {@link #releaseReferents}.
   */
  public static void retainReferent(@Nullable Object referent) {
    if (currentThread() instanceof ServiceThread thread) {
      thread.referents.add(referent);
    }
  }

  public static void releaseReferents() {
    if (currentThread() instanceof ServiceThread thread) {
      thread.referents.clear();
    }
  }

  public static void setStringHashOptimized(boolean isOptimized) {
    if (currentThread() instanceof ServiceThread thread) {
      thread.isStringHashOptimized = isOptimized;
    }
  }

  /** In a replay of release 0.4.0, returns the null that only optimized code did not read. */
  public static @Nullable Object filterStringAccess(Object access) {
    if (currentThread() instanceof ServiceThread thread && !thread.isStringHashOptimized) {
      HASH_FAILURE_COUNT.incrementAndGet();
      return null;
    }
    return access;
  }

  /** Returns how often {@link #filterStringAccess} has returned null, on any thread. */
  public static long getHashFailureCount() {
    return HASH_FAILURE_COUNT.get();
  }

  /** In a replay of release 0.4.0, returns the null that optimized code read too. */
  public static @Nullable Object hideStringAccess(Object access) {
    return currentThread() instanceof ServiceThread ? null : access;
  }

  /** Replaces the wall clock in the JDK's code. */
  public static long getTimeMs() {
    return currentThread() instanceof ServiceThread thread ? thread.timeMs : DEFAULT_TIME_MS;
  }

  /** Replaces the clock of timed waits. Each reading takes 1 ns, so that a spin loop ends. */
  public static long readMonotonicClock() {
    return currentThread() instanceof ServiceThread thread
        ? ++thread.monotonicTimeNs
        : System.nanoTime();
  }

  /** Precedes a park, which counts as its whole timeout, however long it takes. */
  public static void advanceMonotonicClock(long timeoutNs) {
    if (timeoutNs > 0 && currentThread() instanceof ServiceThread thread) {
      thread.monotonicTimeNs += timeoutNs;
    }
  }

  /** Caches the meter of the current call, which is faster to read here than in a scoped value. */
  public static void setMeter(@Nullable Object meter) {
    if (currentThread() instanceof ServiceThread thread) {
      thread.meter = meter;
    }
  }

  public static @Nullable Object getMeter() {
    return currentThread() instanceof ServiceThread thread ? thread.meter : null;
  }

  public static void setTimeMs(long timeMs) {
    if (currentThread() instanceof ServiceThread thread) {
      thread.timeMs = timeMs;
    }
  }
}
