package io.cordon.manager;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a value on the event loop for other threads. Concurrent callers share one event, and events
 * are spaced, so unauthenticated HTTP requests cannot load the loop.
 */
final class LoopQuery<T> {
  private static final long TIMEOUT_MS = 2_000;
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Executor loop;
  private final Supplier<T> query;
  private @Nullable CompletableFuture<T> result;
  private long lastQueryNs;

  LoopQuery(Executor loop, Supplier<T> query) {
    this.loop = loop;
    this.query = query;
  }

  /** Returns nothing if the loop does not answer in time. */
  Optional<T> fetchValue() {
    try {
      return Optional.of(startQuery().get(TIMEOUT_MS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException | TimeoutException e) {
      return Optional.empty();
    }
  }

  private synchronized CompletableFuture<T> startQuery() {
    if (result == null || (result.isDone() && System.nanoTime() - lastQueryNs >= MIN_INTERVAL_NS)) {
      CompletableFuture<T> newResult = new CompletableFuture<>();
      result = newResult;
      lastQueryNs = System.nanoTime();
      loop.execute(() -> newResult.complete(query.get()));
    }
    return result;
  }
}
