package io.cordon.manager.containment;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls on threads whose stacks hold {@link CallMeter#MAX_DEPTH} frames. Each caller blocks
 * until its call ends, so the callers bound the number of busy threads.
 */
final class ServiceThreads {
  /** With the JDK's interpreted frames above it, a frame of the jar was measured at about 2 KiB. */
  private static final long STACK_BYTES = 4096 * CallMeter.addMargin(CallMeter.MAX_DEPTH);

  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform()
              .name("cordon-service-", 0)
              .daemon()
              .stackSize(STACK_BYTES)
              // The caller has received the error.
              .uncaughtExceptionHandler((_, _) -> {})
              .factory());

  private ServiceThreads() {}

  /** An interrupt does not end the wait, because {@code call} uses the caller's state. */
  static <T, X extends Throwable> T runCall(ScopedValue.CallableOp<T, X> call) throws X {
    Task<T, X> task = new Task<>(call);
    EXECUTOR.execute(task);
    return task.awaitResult();
  }

  /** Completes without an allocation, so that an exhausted heap cannot block the caller. */
  private static final class Task<T, X extends Throwable> implements Runnable {
    private final ScopedValue.CallableOp<T, X> call;
    private final Semaphore completion = new Semaphore(0);
    private @Nullable T result;
    private @Nullable Throwable failure;

    Task(ScopedValue.CallableOp<T, X> call) {
      this.call = call;
    }

    @Override
    public void run() {
      try {
        result = call.call();
      } catch (Throwable thrown) {
        failure = thrown;
      }
      completion.release();
      // A throw ends the thread, which frees the stack pages that a recursion has made resident.
      if (failure instanceof Error error) {
        throw error;
      }
    }

    // The call throws no checked exception but X, and result is null only if the call returned
    // null.
    @SuppressWarnings({"unchecked", "NullAway"})
    T awaitResult() throws X {
      completion.acquireUninterruptibly();
      if (failure != null) {
        throw (X) failure;
      }
      return result;
    }
  }
}
