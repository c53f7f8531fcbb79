package io.cordon.manager.serviceprocess;

import java.io.IOException;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM that runs all service jars of this JVM. It starts with the first connection, and
 * again whenever it refuses one. It has no state that a result depends on.
 *
 * <p>Jars of earlier releases can need a further one of another {@link ProcessKind}.
 */
final class ServiceProcess {
  static final String SOCKET_NAME = "socket";

  private static final Logger LOG = LoggerFactory.getLogger(ServiceProcess.class);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(10);
  private static final Map<ProcessKind, ServiceProcess> PROCESSES_BY_KIND =
      new EnumMap<>(ProcessKind.class);

  private final ProcessDirectory directory = new ProcessDirectory();
  private final Process process;
  private boolean wasHeapExhausted;

  ServiceProcess(ProcessKind kind) throws IOException {
    try {
      process = ProcessLauncher.startJvm(kind, directory.getPath());
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  static synchronized Connection openConnection(ProcessKind kind) throws IOException {
    if (PROCESSES_BY_KIND.get(kind) instanceof ServiceProcess current) {
      try {
        return current.connectSocket();
      } catch (SocketException e) {
        LOG.atWarn().addKeyValue("reason", e.getMessage()).log("restarting the service process");
        PROCESSES_BY_KIND.remove(kind);
        current.destroyProcess();
      }
    }
    ServiceProcess started = new ServiceProcess(kind);
    PROCESSES_BY_KIND.put(kind, started);
    return started.awaitConnection();
  }

  static synchronized void recordHeapExhaustion(ProcessKind kind) {
    if (PROCESSES_BY_KIND.get(kind) instanceof ServiceProcess current) {
      current.wasHeapExhausted = true;
    }
  }

  /** Returns whether the process was stopped. The next connection starts another. */
  static synchronized boolean stopIfHeapWasExhausted(ProcessKind kind) {
    if (!(PROCESSES_BY_KIND.get(kind) instanceof ServiceProcess current
        && current.wasHeapExhausted)) {
      return false;
    }
    stopProcess(kind);
    return true;
  }

  /** The next connection starts another process. */
  static synchronized void stopProcess(ProcessKind kind) {
    if (PROCESSES_BY_KIND.get(kind) instanceof ServiceProcess current) {
      current.wasHeapExhausted = false;
      current.process.destroyForcibly().onExit().join();
    }
  }

  Connection awaitConnection() throws IOException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (process.isAlive() && System.nanoTime() - deadlineNs < 0) {
      try {
        return connectSocket();
      } catch (SocketException _) {
        LockSupport.parkNanos(CONNECT_INTERVAL.toNanos());
      }
    }
    String reason =
        process.isAlive()
            ? "did not start within " + START_TIMEOUT.toSeconds() + " s"
            : "exited with status " + process.exitValue();
    destroyProcess();
    throw new IOException("the service process " + reason);
  }

  private Connection connectSocket() throws IOException {
    return new Connection(
        SocketChannel.open(UnixDomainSocketAddress.of(directory.getPath().resolve(SOCKET_NAME))));
  }

  void destroyProcess() throws IOException {
    process.destroyForcibly().onExit().join();
    directory.close();
  }
}
