package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.setup.ManagerLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A local cluster that a test operates through the commands only. */
final class OperatedCluster implements AutoCloseable {
  private static final long TIMEOUT_MS = 90_000;

  final Path root;
  final Path genesis;
  private int fileCount;

  OperatedCluster(Path root) {
    this.root = root;
    genesis = root.resolve("genesis.json");
  }

  void startManagers() {
    runCommand("cluster up --dir %s", root).assertExitCode(0);
  }

  /**
   * Limits each service process to its minimum heap of 512 MiB. With the default options, their
   * heaps can take a quarter of the machine's memory in all.
   */
  void startManagersWithSmallHeaps() throws IOException {
    List<String> heapOptions = List.of("-Xmn64m", "-Xms160m", "-Xmx1g");
    try (Stream<Path> hosts = Files.list(root.resolve("hosts"))) {
      for (Path host : hosts.toList()) {
        Process process =
            new ProcessBuilder(ManagerLauncher.buildCommand(host, heapOptions))
                .redirectErrorStream(true)
                .redirectOutput(ManagerLauncher.getLogFile(host).toFile())
                .start();
        Files.writeString(host.resolve("manager.pid"), process.pid() + "\n");
      }
    }
    runCommand("wait --genesis %s", genesis).assertExitCode(0);
  }

  @Override
  public void close() {
    if (Files.exists(root.resolve("hosts"))) {
      runCommand("cluster down --dir %s", root).assertExitCode(0);
    }
  }

  Path getHostDirectory(String name) {
    return root.resolve("hosts").resolve(name);
  }

  Path getOperatorKey(int index) {
    return root.resolve("operators/operator-" + index + ".key");
  }

  void killManager(String name) throws IOException {
    long pid =
        Long.parseLong(Files.readString(getHostDirectory(name).resolve("manager.pid")).strip());
    ProcessHandle.of(pid)
        .ifPresent(
            process -> {
              process.destroyForcibly();
              process.onExit().join();
            });
  }

  /** Writes {@code name}.key and returns its public key. */
  String generateKey(String name) {
    return runCommand("keygen --output %s", root.resolve(name + ".key"))
        .assertExitCode(0)
        .output()
        .strip();
  }

  void initializeHost(String keyName, String directoryName) {
    runCommand(
            "init-host --genesis %s --key %s --output %s --first-start",
            genesis, root.resolve(keyName + ".key"), getHostDirectory(directoryName))
        .assertExitCode(0);
  }

  Path prepareChange(String yaml, String... options) throws IOException {
    Path actions = Files.writeString(root.resolve("change-" + fileCount + ".yaml"), yaml);
    Path change = root.resolve("change-" + fileCount++ + ".json");
    String command = ("change prepare " + String.join(" ", options)).strip();
    runCommand(command + " --genesis %s --output %s %s", genesis, change, actions)
        .assertExitCode(0);
    return change;
  }

  /** Adds the signatures and submits. */
  CommandResult submitChange(Path change, Path... keys) {
    for (Path key : keys) {
      runCommand("change sign --genesis %s --key %s %s", genesis, key, change).assertExitCode(0);
    }
    return runCommand("change submit --genesis %s %s", genesis, change);
  }

  void applyChange(String yaml) throws IOException {
    submitChange(prepareChange(yaml), getOperatorKey(0), getOperatorKey(1)).assertExitCode(0);
  }

  CommandResult sendRequest(Path key, String json) {
    return runCommand("request --json --genesis %s --key %s %s", genesis, key, json);
  }

  ObjectNode fetchStatus() {
    return runCommand("status --json --genesis %s", genesis).parseJson();
  }

  JsonNode fetchHost(String name) {
    return fetchStatus()
        .path("hosts")
        .valueStream()
        .filter(host -> host.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void waitUntilActive(String name) throws InterruptedException {
    try {
      waitUntil(
          name + " is active and ready",
          () -> {
            JsonNode host = fetchHost(name);
            return host.path("state").asText().equals("active")
                && host.at("/reported/not_ready_reason").asText("unreachable").isEmpty();
          });
    } catch (AssertionError e) {
      throw new AssertionError(fetchStatus().path("hosts") + "\n" + readLoggedProblems(), e);
    }
  }

  /** The logs are deleted with the test's directory, so a failure must quote them. */
  private String readLoggedProblems() {
    StringBuilder text = new StringBuilder();
    try (Stream<Path> files = Files.walk(root.resolve("hosts"), 2)) {
      for (Path log : files.filter(file -> file.endsWith("manager.log")).toList()) {
        List<String> lines =
            Files.readAllLines(log).stream().filter(line -> !line.contains("\"INFO\"")).toList();
        text.append(log)
            .append(": ")
            .append(lines.subList(Math.max(0, lines.size() - 5), lines.size()))
            .append('\n');
      }
    } catch (IOException e) {
      text.append(e);
    }
    return text.toString();
  }

  CordonClient connectClient() throws IOException {
    return CordonClient.connect(genesis, ClientOptions.DEFAULTS.withThreadCount(1));
  }

  List<ManagementRecord> fetchHistory() throws IOException {
    try (CordonClient client = connectClient()) {
      return client.fetchHistory(TIMEOUT_MS).records();
    }
  }

  void assertNoSanction() throws IOException {
    assertThat(fetchHistory())
        .noneMatch(
            record ->
                record.getPurgatoryChange().getEntered()
                    || record.getMembershipChange().getCause() == Cause.CAUSE_EXCLUDED);
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))
          .as("milliseconds until " + description)
          .isLessThan(TIMEOUT_MS);
      Thread.sleep(200);
    }
  }
}
