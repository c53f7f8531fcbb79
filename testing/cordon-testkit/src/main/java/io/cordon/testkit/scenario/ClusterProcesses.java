package io.cordon.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Host;
import io.cordon.setup.ClusterDirectory;
import io.cordon.setup.ManagerLauncher;
import io.cordon.testkit.files.Json;
import io.cordon.testkit.load.HistoryClock;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The manager and adversary processes of a scenario. */
final class ClusterProcesses implements AutoCloseable {
  private static final String ADVERSARY_MAIN_CLASS = "io.cordon.adversary.AdversaryMain";

  private static final long START_TIMEOUT_MS = 60_000;
  private static final int EXIT_INVALID_DIRECTORY = 2;

  /** A process that ended without being killed by the scenario. */
  record UnexpectedExit(LocalHost host, int exitCode) {}

  private final ProcessSupervisor supervisor = new ProcessSupervisor();
  private final Map<String, LocalHost> hosts = new LinkedHashMap<>();
  private final List<Path> adversaryReports = new ArrayList<>();
  private final List<UnexpectedExit> unexpectedExits = new CopyOnWriteArrayList<>();
  private final List<String> jvmOptions;
  private final List<String> adversaryOptions;
  private final Path adversaryDirectory;
  private final Path coalitionFile;

  ClusterProcesses(
      ClusterDirectory directory,
      Genesis genesis,
      List<String> jvmOptions,
      List<String> adversaryOptions,
      Path adversaryDirectory)
      throws IOException {
    this.jvmOptions = jvmOptions;
    this.adversaryOptions = adversaryOptions;
    this.adversaryDirectory = adversaryDirectory;
    this.coalitionFile = adversaryDirectory.resolve("coalition.txt");
    for (Host host : genesis.getMembership().getHostsList()) {
      String name = host.getName();
      hosts.put(
          name, new LocalHost(host, directory.getHostDirectory(name), directory.getLogFile(name)));
    }
  }

  List<LocalHost> getHosts() {
    return List.copyOf(hosts.values());
  }

  LocalHost getHost(String name) {
    return requireNonNull(hosts.get(name));
  }

  List<UnexpectedExit> getUnexpectedExits() {
    return unexpectedExits;
  }

  /** Starts each host's manager, or its adversary if one is installed. */
  void startHosts(List<LocalHost> targets) throws IOException {
    for (LocalHost host : targets) {
      Process process =
          launchProcess(
              host,
              host.installedBehaviors.isEmpty()
                  ? ManagerLauncher.buildCommand(host.directory, jvmOptions)
                  : buildAdversaryCommand(host));
      host.process = process;
      var _ =
          process
              .onExit()
              .thenRun(
                  () -> {
                    if (process.equals(host.process)) {
                      unexpectedExits.add(new UnexpectedExit(host, process.exitValue()));
                    }
                  });
    }
  }

  /** Runs each stopped host's manager, which must refuse its directory. */
  void checkStartIsRefused(List<LocalHost> targets) throws IOException, InterruptedException {
    for (LocalHost host : targets) {
      Process process =
          launchProcess(host, ManagerLauncher.buildCommand(host.directory, jvmOptions));
      if (!process.waitFor(START_TIMEOUT_MS, TimeUnit.MILLISECONDS)
          || process.exitValue() != EXIT_INVALID_DIRECTORY) {
        throw new IOException(host.getName() + " did not refuse its data; see " + host.logFile);
      }
    }
  }

  /** Waits until {@code /readyz} of each target answers 200. */
  static void waitUntilReady(List<LocalHost> targets) throws IOException, InterruptedException {
    long deadlineNs = HistoryClock.addMillis(HistoryClock.getTimeNs(), START_TIMEOUT_MS);
    try (HttpClient client = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
      for (LocalHost host : targets) {
        while (!isReady(client, host)) {
          if (HistoryClock.getTimeNs() > deadlineNs) {
            throw new IOException(
                "%s is not ready after %d ms; see %s"
                    .formatted(host.getName(), START_TIMEOUT_MS, host.logFile));
          }
          Thread.sleep(100);
        }
      }
    }
  }

  private static boolean isReady(HttpClient client, LocalHost host) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(host.getMetricsUri().resolve("readyz"))
            .timeout(Duration.ofSeconds(5))
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  void killHosts(List<LocalHost> targets) {
    List<Process> processes = listProcesses(targets);
    for (LocalHost host : targets) {
      if (host.process != null) {
        host.killedAtNs = HistoryClock.getTimeNs();
      }
      host.process = null;
      host.pausedUntilNs = 0;
    }
    ProcessSupervisor.killProcesses(processes);
  }

  void signalHosts(String signal, List<LocalHost> targets)
      throws IOException, InterruptedException {
    SystemCommands.sendSignal(signal, listProcesses(targets));
  }

  private List<String> buildAdversaryCommand(LocalHost host) throws IOException {
    Files.createDirectories(adversaryDirectory);
    Path report =
        adversaryDirectory.resolve(host.getName() + "." + adversaryReports.size() + ".json");
    adversaryReports.add(report);
    List<String> arguments = new ArrayList<>(adversaryOptions);
    arguments.add("--behavior=" + String.join(",", host.installedBehaviors));
    arguments.add("--coalition=" + coalitionFile);
    arguments.add("--report=" + report);
    if (!host.isCompromised()) {
      arguments.add("--attack-on-stdin");
    }
    List<String> command =
        new ArrayList<>(
            ManagerLauncher.buildCommand(
                host.directory, ADVERSARY_MAIN_CLASS, jvmOptions, arguments));
    // The launcher puts the host directory first, where the adversary expects an option.
    command.add(command.indexOf(ADVERSARY_MAIN_CLASS) + 1, "--config");
    return command;
  }

  /**
   * Starts the attack of the adversaries that run as correct managers, and restarts the other
   * targets. A restart can exceed the suspicion timeout, so that the attack runs from purgatory.
   */
  void compromiseHosts(List<LocalHost> targets, List<String> behaviors) throws IOException {
    List<LocalHost> inactive =
        targets.stream()
            .filter(
                host -> !host.isCompromised() && host.process != null && host.pausedUntilNs == 0)
            .toList();
    for (LocalHost host : targets) {
      host.behaviors = behaviors;
      host.installedBehaviors = behaviors;
    }
    Path temporary = adversaryDirectory.resolve("coalition.tmp");
    Files.write(
        temporary,
        hosts.values().stream()
            .filter(LocalHost::isCompromised)
            .map(host -> host.directory.toString())
            .toList());
    Files.move(temporary, coalitionFile, StandardCopyOption.ATOMIC_MOVE);
    for (Process process : listProcesses(inactive)) {
      process.getOutputStream().write("start\n".getBytes(UTF_8));
      process.getOutputStream().flush();
    }
    List<LocalHost> restarted = targets.stream().filter(host -> !inactive.contains(host)).toList();
    killHosts(restarted);
    startHosts(restarted);
  }

  /** Returns what each adversary says it did. Call it after the processes have ended. */
  List<JsonNode> readAdversaryReports() throws IOException {
    List<JsonNode> reports = new ArrayList<>();
    for (Path file : adversaryReports) {
      if (Files.exists(file)) {
        reports.add(Json.MAPPER.readTree(file.toFile()));
      }
    }
    return reports;
  }

  private Process launchProcess(LocalHost host, List<String> command) throws IOException {
    Files.createDirectories(requireNonNull(host.logFile.getParent()));
    return supervisor.startProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(host.logFile.toFile())));
  }

  static List<Process> listProcesses(List<LocalHost> targets) {
    return targets.stream().flatMap(host -> Stream.ofNullable(host.process)).toList();
  }

  @Override
  public void close() throws IOException {
    killHosts(getHosts());
    supervisor.close();
  }
}
