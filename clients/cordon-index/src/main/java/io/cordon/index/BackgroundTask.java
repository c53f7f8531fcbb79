package io.cordon.index;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Runs one task at a time on its own thread. The caller gets a failure once, and no task follows
 * it.
 */
final class BackgroundTask implements AutoCloseable {
  /** The work of one task. */
  interface Body {
    void runTask() throws IOException;
  }

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private Future<?> task = CompletableFuture.completedFuture(true);

  boolean isDone() {
    return task.isDone();
  }

  /** Waits for the previous task first. */
  void startTask(Body body) throws IOException {
    waitForTask();
    if (!thread.isShutdown()) {
      task =
          thread.submit(
              () -> {
                body.runTask();
                return true;
              });
    }
  }

  void waitForTask() throws IOException {
    try {
      if (!thread.isShutdown()) {
        task.get();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the database");
    } catch (ExecutionException e) {
      thread.shutdown();
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (thread) {
      waitForTask();
    }
  }
}
