package io.cordon.manager.serviceprocess;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A {@link ServiceProcess} for one task, which is killed when the task ends or times out. A jar can
 * hang inside the JDK on a state that a liar has invented, and no thread can be stopped.
 */
public final class DisposableProcess {
  private static final ScopedValue<DisposableProcess> CURRENT = ScopedValue.newInstance();

  private final Map<ConnectionPool, ConnectionPool> poolsBySharedPool = new HashMap<>();
  private final Map<Jdk, ServiceProcess> processesByJdk = new HashMap<>();
  private boolean isDestroyed;

  private DisposableProcess() {}

  /**
   * Runs {@code task} on this thread. The process starts with its first call of a jar. After {@code
   * timeout}, such calls throw a {@link VirtualMachineError}.
   */
  public static <T> T runTask(Supplier<T> task, Duration timeout) {
    DisposableProcess disposable = new DisposableProcess();
    CompletableFuture.delayedExecutor(
            timeout.toMillis(), TimeUnit.MILLISECONDS, CallTimeout.KILL_EXECUTOR)
        .execute(disposable::destroyProcess);
    try {
      return ScopedValue.where(CURRENT, disposable).call(task::get);
    } finally {
      disposable.destroyProcess();
    }
  }

  /**
   * Returns whether this thread's calls must not affect the shared process of {@code kind}. In the
   * other kinds, a result can depend on the jars that were loaded before.
   */
  static boolean isInUse(ProcessKind kind) {
    return CURRENT.isBound() && kind == ProcessKind.CURRENT;
  }

  /** Returns the pool for this thread's calls of {@code code}. */
  static ConnectionPool selectPool(ConnectionPool sharedPool, ServiceCode code) {
    return isInUse(ProcessKind.selectKind(code))
        ? CURRENT.get().poolsBySharedPool.computeIfAbsent(sharedPool, _ -> new ConnectionPool(code))
        : sharedPool;
  }

  /** Connects to the process of this thread's task, or outside a task to the shared one. */
  static Connection openConnection(ProcessKind kind, Jdk jdk) throws IOException {
    return isInUse(kind)
        ? CURRENT.get().startProcess(kind, jdk).awaitConnection()
        : ServiceProcess.openConnection(kind, jdk);
  }

  private synchronized ServiceProcess startProcess(ProcessKind kind, Jdk jdk) throws IOException {
    if (isDestroyed) {
      throw new IOException("the task has timed out");
    }
    ServiceProcess process = processesByJdk.get(jdk);
    if (process == null) {
      process = new ServiceProcess(kind, jdk);
      processesByJdk.put(jdk, process);
    }
    return process;
  }

  private synchronized void destroyProcess() {
    isDestroyed = true;
    for (ServiceProcess process : processesByJdk.values()) {
      try {
        process.destroyProcess();
      } catch (IOException _) {
        // The process is killed before its directory is closed.
      }
    }
    processesByJdk.clear();
  }
}
