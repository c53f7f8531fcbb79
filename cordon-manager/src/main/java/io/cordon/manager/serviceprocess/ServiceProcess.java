package io.cordon.manager.serviceprocess;

import io.cordon.manager.jdkhooks.JdkHooks;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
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
  private static final long HEAP_MIB = Math.max(512, Runtime.getRuntime().maxMemory() / (4 << 20));

  private static final List<String> JVM_OPTIONS =
      List.of(
          // Optimized code would omit the messages of exceptions.
          "-XX:-OmitStackTraceInFastThrow",
          "-XX:+UseSerialGC",
          // Managers up to 0.3.0 had this option, so their calls allocated no less than a replay
          // does.
          "-XX:+UseCompactObjectHeaders",
          "-XX:-UsePerfData",
          "-Xms32m",
          "-Xmx" + HEAP_MIB + "m",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED");

  private static final List<String> DETERMINISM_OPTIONS =
      List.of(
          // Every identity hash is 1. A class data archive would contain others.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=2",
          "-Xshare:off",
          // Optimized code would skip the limit on buffers.
          "-XX:-OptimizeStringConcat",
          "--add-exports=java.base/" + JdkHooks.class.getPackageName() + "=ALL-UNNAMED");

  /**
   * {@code service check} varies most of these options, and containment version 0 can depend on
   * them. The manager's properties show whose child a process is.
   */
  private static final Pattern INHERITED_OPTIONS =
      Pattern.compile("-Xss.*|-D(user[.]|cordon[.]|file[.]encoding=).*");

  private static final Map<ProcessKind, ServiceProcess> PROCESSES_BY_KIND =
      new EnumMap<>(ProcessKind.class);

  private final ProcessDirectory directory = new ProcessDirectory();
  private final Process process;

  private ServiceProcess(ProcessKind kind) throws IOException {
    try {
      process = startJvm(kind);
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

  private Process startJvm(ProcessKind kind) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    if (kind != ProcessKind.RELEASE_0_3) {
      Path patchDirectory = directory.getPath().resolve("java.base");
      JdkPatch.writePatch(patchDirectory);
      command.addAll(DETERMINISM_OPTIONS);
      command.add("--patch-module=java.base=" + patchDirectory);
    }
    if (Boolean.getBoolean(RemoteService.INTERPRETER_PROPERTY)) {
      command.add("-Xint");
    }
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED_OPTIONS.asMatchPredicate())
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(
        List.of(ServiceProcessMain.class.getName(), directory.getPath().toString(), kind.name()));
    ProcessBuilder builder =
        new ProcessBuilder(command).inheritIO().redirectInput(ProcessBuilder.Redirect.PIPE);
    List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")
        .forEach(builder.environment()::remove);
    return builder.start();
  }

  private Connection awaitConnection() throws IOException {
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

  private void destroyProcess() throws IOException {
    process.destroyForcibly();
    directory.close();
  }
}
