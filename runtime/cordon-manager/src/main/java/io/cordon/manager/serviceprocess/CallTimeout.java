package io.cordon.manager.serviceprocess;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Ends a call that hangs in a shared {@link ServiceProcess}, by killing that process. The calls of
 * other threads are repeated in the next one.
 */
public final class CallTimeout {
  private static final ScopedValue<CallTimeout> CURRENT = ScopedValue.newInstance();

  /** The common pool has one thread on a small host, which the call itself can occupy. */
  static final Executor KILL_EXECUTOR =
      task -> Thread.ofPlatform().name("cordon-service-timeout").daemon().start(task);

  private final Duration timeout;
  private volatile boolean hasKilledProcess;

  public CallTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /** Runs {@code task}. A call of a jar that times out throws a {@link VirtualMachineError}. */
  public <T> T runTask(Supplier<T> task) {
    return ScopedValue.where(CURRENT, this).call(task::get);
  }

  public boolean hasKilledProcess() {
    return hasKilledProcess;
  }

  static boolean isInUse() {
    return CURRENT.isBound();
  }

  /** The caller completes the result when its call ends. A timeout completes it exceptionally. */
  static CompletableFuture<Void> startTimer(ProcessKind kind) {
    CompletableFuture<Void> timer = new CompletableFuture<>();
    if (CURRENT.isBound() && !DisposableProcess.isInUse(kind)) {
      CallTimeout current = CURRENT.get();
      var _ =
          timer
              .orTimeout(current.timeout.toMillis(), TimeUnit.MILLISECONDS)
              .exceptionallyAsync(
                  _ -> {
                    current.hasKilledProcess = true;
                    ServiceProcess.stopProcess(kind);
                    return null;
                  },
                  KILL_EXECUTOR);
    }
    return timer;
  }
}
