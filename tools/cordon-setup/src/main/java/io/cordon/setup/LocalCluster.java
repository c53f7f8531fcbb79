package io.cordon.setup;

import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.files.InvalidFileException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops the managers of a cluster directory. A process id file records each. */
public final class LocalCluster {
  private static final String PID_FILE_NAME = "manager.pid";
  private static final long STOP_TIMEOUT_MS = 15_000;
  private static final long POLL_INTERVAL_MS = 50;
  private static final long SERVING_CHECK_MS = 6_000;
  private static final int LOG_TAIL_LINES = 10;

  private final ClusterDirectory directory;

  public LocalCluster(ClusterDirectory directory) {
    this.directory = directory;
  }

  /**
   * Starts the managers that are not running, waits until all objects serve, and returns how many
   * it started. On failure it stops those again, unless the log runs, which a repair needs. On
   * success they outlive this process.
   */
  public int startManagers(long timeoutMs) throws IOException, InterruptedException {
    ClusterIdentity cluster = ClusterFiles.readIdentityWithEpochs(directory.getGenesisFile());
    Map<Path, Process> started = new LinkedHashMap<>();
    String refusalReason;
    try {
      List<Path> hostDirectories = listHostDirectories();
      Map<Path, ProcessHandle> running = findManagers(hostDirectories);
      for (Path hostDirectory : hostDirectories) {
        if (!running.containsKey(hostDirectory)) {
          Process process = ManagerLauncher.startManager(hostDirectory);
          started.put(hostDirectory, process);
          Files.writeString(hostDirectory.resolve(PID_FILE_NAME), process.pid() + "\n");
        }
      }
      refusalReason = waitUntilServing(cluster, started, timeoutMs);
      if (refusalReason == null) {
        return started.size();
      }
    } catch (IOException e) {
      stopManagers(started.keySet());
      throw e;
    }
    throw new IOException("the managers are running, but refuse requests: " + refusalReason);
  }

  /** Stops every running manager, with SIGKILL after a timeout, and returns how many there were. */
  public int stopManagers() throws IOException, InterruptedException {
    return stopManagers(listHostDirectories());
  }

  private static int stopManagers(Collection<Path> hostDirectories)
      throws IOException, InterruptedException {
    Map<Path, ProcessHandle> running = findManagers(hostDirectories);
    int runningCount = running.size();
    running.values().forEach(ProcessHandle::destroy);
    long startNs = System.nanoTime();
    while (!running.isEmpty()) {
      if (getElapsedMs(startNs) > 2 * STOP_TIMEOUT_MS) {
        throw new IOException("the managers of " + running.keySet() + " survived SIGKILL");
      } else if (getElapsedMs(startNs) > STOP_TIMEOUT_MS) {
        running.values().forEach(ProcessHandle::destroyForcibly);
      }
      Thread.sleep(POLL_INTERVAL_MS);
      running = findManagers(running.keySet());
    }
    for (Path hostDirectory : hostDirectories) {
      Files.deleteIfExists(hostDirectory.resolve(PID_FILE_NAME));
    }
    return runningCount;
  }

  /** Returns null if the cluster serves, or why it does not although its log runs. */
  private static @Nullable String waitUntilServing(
      ClusterIdentity cluster, Map<Path, Process> started, long timeoutMs)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    try (CordonClient client =
        CordonClient.connect(cluster, ClientOptions.DEFAULTS.withThreadCount(1))) {
      while (true) {
        try {
          client.waitUntilServing(Math.min(SERVING_CHECK_MS, timeoutMs));
          break;
        } catch (IOException e) {
          checkAlive(started);
          Optional<VerifiedState> state = tryFetchState(client);
          if (state.isPresent() && state.get().getGlobalState().getTimeUnconfirmed()) {
            return Limits.UNCONFIRMED_TIME_REASON;
          } else if (getElapsedMs(startNs) >= timeoutMs) {
            if (state.isPresent()
                && state.get().isRecent(cluster.getParameters(), client.getLogTimeMs())) {
              return String.valueOf(e.getMessage());
            }
            throw e;
          }
        }
      }
      waitUntilAnswering(client, started);
    }
    checkAlive(started);
    return null;
  }

  /** The other managers can serve before a started one has tried to open its ports. */
  private static void waitUntilAnswering(CordonClient client, Map<Path, Process> started)
      throws IOException, InterruptedException {
    Roster roster = client.fetchStatus(SERVING_CHECK_MS).getRoster();
    List<String> names =
        started.keySet().stream().map(path -> String.valueOf(path.getFileName())).toList();
    List<Integer> hosts =
        IntStream.range(0, roster.getHostCount())
            .filter(
                host -> roster.isActiveHost(host) && names.contains(roster.getHost(host).getName()))
            .boxed()
            .toList();
    long startNs = System.nanoTime();
    while (getElapsedMs(startNs) < STOP_TIMEOUT_MS
        && !hosts.isEmpty()
        && !client.queryHosts(SERVING_CHECK_MS).keySet().containsAll(hosts)) {
      checkAlive(started);
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private static Optional<VerifiedState> tryFetchState(CordonClient client) {
    try {
      return Optional.of(client.fetchStatus(SERVING_CHECK_MS));
    } catch (IOException _) {
      return Optional.empty(); // No manager has a certified state yet.
    }
  }

  private static void checkAlive(Map<Path, Process> processes) throws IOException {
    for (Map.Entry<Path, Process> entry : processes.entrySet()) {
      if (!entry.getValue().isAlive()) {
        Path logFile = ManagerLauncher.getLogFile(entry.getKey());
        List<String> lines = Files.readAllLines(logFile, StandardCharsets.ISO_8859_1);
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
        throw new IOException(
            "a manager exited with status %d; end of %s:%n%s"
                .formatted(entry.getValue().exitValue(), logFile, String.join("\n", tail)));
      }
    }
  }

  private static Map<Path, ProcessHandle> findManagers(Collection<Path> hostDirectories)
      throws IOException {
    Map<Path, ProcessHandle> managers = ManagerProcesses.findByDirectory(hostDirectories);
    for (Path hostDirectory : hostDirectories) {
      findManager(hostDirectory).ifPresent(manager -> managers.put(hostDirectory, manager));
    }
    return managers;
  }

  private static Optional<ProcessHandle> findManager(Path hostDirectory) throws IOException {
    Path pidFile = hostDirectory.resolve(PID_FILE_NAME);
    String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
    if (!pid.matches("\\d{1,18}")) {
      return Optional.empty();
    }
    Optional<ProcessHandle> process = ProcessHandle.of(Long.parseLong(pid));
    return process.isPresent() && ManagerLauncher.isManagerOf(process.get(), hostDirectory)
        ? process
        : Optional.empty();
  }

  private List<Path> listHostDirectories() throws IOException {
    if (!Files.isDirectory(directory.getHostsDirectory())) {
      throw new InvalidFileException(directory.getRoot(), "has no hosts directory");
    }
    try (Stream<Path> entries = Files.list(directory.getHostsDirectory())) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }

  private static long getElapsedMs(long startNs) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }
}
