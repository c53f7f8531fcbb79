package io.cordon.operations.request;

import java.util.concurrent.CompletableFuture;

/** A task that a loop repeats on another thread, with at most one run at a time. */
final class BackgroundTask {
  private final Runnable task;
  private CompletableFuture<?> lastRun = CompletableFuture.completedFuture(null);

  BackgroundTask(Runnable task) {
    this.task = task;
  }

  /** Throws a {@code CompletionException} if the previous run has failed. */
  void startIfIdle() {
    if (lastRun.isDone()) {
      lastRun.join();
      lastRun = CompletableFuture.runAsync(task, Thread::startVirtualThread);
    }
  }
}
