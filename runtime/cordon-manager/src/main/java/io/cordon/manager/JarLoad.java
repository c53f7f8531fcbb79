package io.cordon.manager;

import io.cordon.protocol.files.InvalidFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Instantiates classes of a jar on a thread of its own, because their initializers may not return.
 * All callers share one deadline. A load that ends after it is still used from then on. A failure
 * can be transient, so a later request replaces the load.
 */
final class JarLoad<T> {
  private static final Logger LOG = LoggerFactory.getLogger(JarLoad.class);
  private static final long TIMEOUT_SECONDS = 20;
  private static final long MIN_RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** A load that always fails takes at most a fifth of a processor. */
  private static final int RETRY_DELAY_FACTOR = 4;

  private final Path file;
  private final FutureTask<T> task;
  private final long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
  private final AtomicBoolean failureLogged;
  private volatile long retryAtNs;

  private JarLoad(Path file, Callable<T> factory, AtomicBoolean failureLogged) {
    this.file = file;
    this.failureLogged = failureLogged;
    task = new FutureTask<>(() -> runFactory(factory));
    Thread.ofPlatform().name("cordon-jar-load").daemon().start(task);
  }

  /** Returns {@code previous}, unless there is none or it has failed some time ago. */
  static <T> JarLoad<T> startLoad(@Nullable JarLoad<T> previous, Path file, Callable<T> factory) {
    if (previous == null) {
      return new JarLoad<>(file, factory, new AtomicBoolean());
    }
    return previous.task.state() == Future.State.FAILED
            && System.nanoTime() - previous.retryAtNs >= 0
        ? new JarLoad<>(file, factory, previous.failureLogged)
        : previous;
  }

  private T runFactory(Callable<T> factory) throws Exception {
    long startNs = System.nanoTime();
    try {
      return factory.call();
    } finally {
      long endNs = System.nanoTime();
      retryAtNs = endNs + Math.max(MIN_RETRY_DELAY_NS, RETRY_DELAY_FACTOR * (endNs - startNs));
    }
  }

  T awaitResult() throws InvalidFileException {
    try {
      return task.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      Throwable thrown = Objects.requireNonNullElse(e.getCause(), e);
      throw createError(file, Objects.requireNonNullElse(thrown.getCause(), thrown).toString());
    } catch (TimeoutException e) {
      throw createError(file, "its initializers did not return within " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createError(file, e.toString());
    }
  }

  /** Returns whether {@link #awaitResult} would block. */
  boolean isPending() {
    return !task.isDone() && System.nanoTime() - deadlineNs < 0;
  }

  /** Returns nothing if the load has failed or is still running. */
  Optional<T> findResult(boolean mayBlock) {
    if (!mayBlock && isPending()) {
      return Optional.empty();
    }
    try {
      return Optional.of(awaitResult());
    } catch (InvalidFileException e) {
      if (!failureLogged.getAndSet(true)) {
        LOG.atWarn().addKeyValue("reason", e.getMessage()).log("ignoring a service jar");
      }
      return Optional.empty();
    }
  }

  static InvalidFileException createError(Path file, String reason) {
    return new InvalidFileException(file, "cannot be loaded as a service jar: " + reason);
  }
}
