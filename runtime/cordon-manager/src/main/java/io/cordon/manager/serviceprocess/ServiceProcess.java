package io.cordon.manager.serviceprocess;

import java.io.IOException;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The child JVM that runs all service jars of this JVM. It starts with the first connection, and
 * again whenever it refuses one. It has no state that a result depends on.
 *
 * <p>Jars of earlier releases can need a further one of another {@link ProcessKind}, and service
 * versions one on another {@link Jdk}.
 */
final class ServiceProcess {
  static final String SOCKET_NAME = "socket";

  private static final Logger LOG = LoggerFactory.getLogger(ServiceProcess.class);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(10);
  private static final List<ServiceProcess> SHARED_PROCESSES = new ArrayList<>();

  private final ProcessDirectory directory = new ProcessDirectory();
  private final ProcessKind kind;
  private final Jdk jdk;
  private final Process process;
  private boolean wasHeapExhausted;

  ServiceProcess(ProcessKind kind, Jdk jdk) throws IOException {
    this.kind = kind;
    this.jdk = jdk;
    try {
      process = ProcessLauncher.startJvm(kind, jdk, directory.getPath());
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  static synchronized Connection openConnection(ProcessKind kind, Jdk jdk) throws IOException {
    for (ServiceProcess current : listProcesses(kind)) {
      if (current.jdk.equals(jdk)) {
        try {
          return current.connectSocket();
        } catch (SocketException e) {
          LOG.atWarn().addKeyValue("reason", e.getMessage()).log("restarting the service process");
        }
      } else if (current.process.isAlive()) {
        continue;
      }
      SHARED_PROCESSES.remove(current);
      current.destroyProcess();
    }
    ServiceProcess started = new ServiceProcess(kind, jdk);
    SHARED_PROCESSES.add(started);
    return started.awaitConnection();
  }

  static synchronized void recordHeapExhaustion(ProcessKind kind) {
    listProcesses(kind).forEach(current -> current.wasHeapExhausted = true);
  }

  /** Returns whether the process was stopped. The next connection starts another. */
  static synchronized boolean stopIfHeapWasExhausted(ProcessKind kind) {
    if (listProcesses(kind).stream().noneMatch(current -> current.wasHeapExhausted)) {
      return false;
    }
    stopProcess(kind);
    return true;
  }

  /** Stops the process of {@code kind} on every JDK. The next connection starts another. */
  static synchronized void stopProcess(ProcessKind kind) {
    for (ServiceProcess current : listProcesses(kind)) {
      current.wasHeapExhausted = false;
      current.process.destroyForcibly().onExit().join();
    }
  }

  private static List<ServiceProcess> listProcesses(ProcessKind kind) {
    return SHARED_PROCESSES.stream().filter(current -> current.kind == kind).toList();
  }

  Connection awaitConnection() throws IOException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    while (process.isAlive() && System.nanoTime() - deadlineNs < 0) {
      try {
        return connectToSelectedJdk();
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

  /** An update during the start can have given the process another JDK than the selected one. */
  private Connection connectToSelectedJdk() throws IOException {
    Connection connection = connectSocket();
    try {
      jdk.checkUnchanged();
    } catch (IOException e) {
      connection.close();
      destroyProcess();
      throw e;
    }
    return connection;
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
