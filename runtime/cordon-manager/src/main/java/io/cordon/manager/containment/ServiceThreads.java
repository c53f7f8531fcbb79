package io.cordon.manager.containment;

import io.cordon.manager.jdkhooks.ServiceThread;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Creates the threads that run a jar's code. They all have one name, which the jar can read. */
public final class ServiceThreads {
  /** With the JDK's interpreted frames above it, a frame of the jar was measured at about 2 KiB. */
  private static final long STACK_BYTES = 4096 * CallMeter.addMargin(CallMeter.MAX_DEPTH);

  private ServiceThreads() {}

  /** Under version 0 a stack overflow is a result, so the stack keeps its default size. */
  public static void startThread(int containmentVersion, Runnable task) {
    new ServiceThread(task, containmentVersion == 0 ? 0 : STACK_BYTES).start();
  }

  static <T, X extends Throwable> T runOnNewThread(
      int containmentVersion, ScopedValue.CallableOp<T, X> call) throws X {
    Task<T, X> task = new Task<>(call);
    startThread(containmentVersion, task);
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
