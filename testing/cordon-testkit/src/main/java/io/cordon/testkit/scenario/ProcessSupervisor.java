package io.cordon.testkit.scenario;

import java.io.IOException;
import java.io.Writer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Starts child processes and guarantees that they end with this one.
 *
 * <p>A shutdown hook covers Ctrl-C and SIGTERM. For SIGKILL and JVM crashes, a watchdog shell
 * receives the list of live process ids after each change, and kills the last list when its input
 * closes. SIGKILL also ends a stopped process.
 */
final class ProcessSupervisor implements AutoCloseable {
  private static final String WATCHDOG_SCRIPT =
      "trap '' INT TERM HUP; pids=; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -9 $pids";

  private final Set<Process> processes = new LinkedHashSet<>();
  private final Thread shutdownHook = new Thread(this::killAll);
  private final Writer watchdog;
  private boolean closed;

  ProcessSupervisor() throws IOException {
    watchdog =
        new ProcessBuilder("sh", "-c", WATCHDOG_SCRIPT)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .outputWriter();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (closed) {
      throw new IOException("the scenario is stopping");
    }
    Process process = builder.start();
    processes.add(process);
    updateWatchdog();
    var _ = process.onExit().thenRun(this::updateWatchdog);
    return process;
  }

  /** Sends SIGKILL to all of {@code victims} before it waits for any. */
  static void killProcesses(Collection<Process> victims) {
    victims.forEach(Process::destroyForcibly);
    for (Process victim : victims) {
      try {
        victim.waitFor();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private synchronized void updateWatchdog() {
    processes.removeIf(process -> !process.isAlive());
    try {
      watchdog.write(
          processes.stream()
              .map(process -> "" + process.pid())
              .collect(Collectors.joining(" ", "", "\n")));
      watchdog.flush();
    } catch (IOException _) {
      // The watchdog has ended. The shutdown hook still covers every exit but SIGKILL.
    }
  }

  private synchronized void killAll() {
    closed = true;
    killProcesses(processes);
    updateWatchdog();
  }

  @Override
  public void close() throws IOException {
    killAll();
    watchdog.close();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is already shutting down.
    }
  }
}
