package io.cordon.manager;

import io.cordon.transport.IoLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a host's events on the thread that polls its sockets. Netty logs the exception of a task and
 * continues; here, the first exception ends all event processing.
 */
final class EventLoop implements Executor {
  private final IoLoop ioLoop;
  private final ProcessHalt halt = new ProcessHalt();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();

  EventLoop(IoLoop ioLoop) {
    this.ioLoop = ioLoop;
  }

  /** Completes when events stop: normally after {@link #stopEvents}, or with the crash's cause. */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Lets the current event finish, and discards all later ones. It is thread-safe. */
  void stopEvents() {
    termination.complete(null);
  }

  /** Stops events because of {@code cause}. It is thread-safe. */
  void reportCrash(Throwable cause) {
    try {
      termination.completeExceptionally(cause);
    } catch (Throwable _) {
      // The heap is exhausted, so no other thread would learn of the crash.
      halt.reportOutOfMemory();
      halt.haltProcess(1);
    }
  }

  /** Waits until events stop, and returns the cause if it is a crash. */
  @Nullable Throwable awaitCrash() throws InterruptedException {
    while (true) {
      try {
        termination.get(1, TimeUnit.SECONDS);
        return null;
      } catch (ExecutionException e) {
        return e.getCause();
      } catch (TimeoutException _) {
        // Netty only logs an error that ends its thread.
        if (ioLoop.getExecutor().isShutdown()) {
          reportCrash(new IllegalStateException("the event loop's thread has ended"));
        }
      }
    }
  }

  boolean isCurrentThread() {
    return ((EventExecutor) ioLoop.getExecutor()).inEventLoop();
  }

  /** Runs {@code event} now. The caller is on the loop's thread. */
  void runEvent(Runnable event) {
    if (!termination.isDone()) {
      try {
        event.run();
      } catch (Throwable e) {
        reportCrash(e);
      }
    }
  }

  /** Queues {@code event} from any thread. */
  @Override
  public void execute(Runnable event) {
    try {
      ioLoop.getExecutor().execute(() -> runEvent(event));
    } catch (RejectedExecutionException e) {
      // The loop is closed only after events have stopped.
    }
  }

  void schedule(long delayMs, Runnable event) {
    ioLoop.schedule(delayMs, () -> runEvent(event));
  }

  void defer(Runnable event) {
    ioLoop.defer(() -> runEvent(event));
  }
}
