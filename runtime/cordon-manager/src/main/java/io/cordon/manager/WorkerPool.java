package io.cordon.manager;

import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Environment;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The threads behind {@link Environment#compute} or {@link Environment#performIo}. */
final class WorkerPool implements AutoCloseable {
  /** Even on one core, a long task such as a proof must not delay a batch's execution. */
  static final int MIN_THREADS = 3;

  private static final int MAX_BASE_THREADS = 16;

  /** A service can hang on every object, and each object has one task at a time. */
  private static final int MAX_THREADS = 4 * MAX_BASE_THREADS + Limits.MAX_OBJECTS;

  private final EventLoop loop;
  private final int baseThreadCount;
  private final ThreadPoolExecutor executor;
  private long lastCompletedCount = -1;

  WorkerPool(EventLoop loop, int processorCount) {
    this(loop, "cordon-worker-", processorCount);
  }

  WorkerPool(EventLoop loop, String threadPrefix, int processorCount) {
    this.loop = loop;
    baseThreadCount = Math.clamp(processorCount, MIN_THREADS, MAX_BASE_THREADS);
    executor =
        new ThreadPoolExecutor(
            baseThreadCount,
            MAX_THREADS,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadPrefix, 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  <T> void submitTask(Supplier<T> task, Consumer<T> callback) {
    executor.execute(
        () -> {
          try {
            T result = task.get();
            loop.execute(() -> callback.accept(result));
          } catch (Throwable e) {
            loop.reportCrash(e);
          }
        });
  }

  long getQueuedTaskCount() {
    return executor.getQueue().size();
  }

  /**
   * Adds a thread if tasks waited since the previous call and none finished, so that a service that
   * hangs cannot take the other objects' threads. The pool shrinks again when threads are idle.
   */
  void adjustThreadCount() {
    long completedCount = executor.getCompletedTaskCount();
    boolean waiting = getQueuedTaskCount() > 0;
    int threadCount = executor.getCorePoolSize();
    if (waiting && completedCount == lastCompletedCount) {
      executor.setCorePoolSize(Math.min(MAX_THREADS, threadCount + 1));
    } else if (threadCount > baseThreadCount && executor.getActiveCount() < threadCount - 1) {
      executor.setCorePoolSize(threadCount - 1);
    }
    lastCompletedCount = waiting ? completedCount : -1;
  }

  /** Waits for the tasks that were running at {@link #close}. */
  void awaitTermination() {
    executor.close();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
