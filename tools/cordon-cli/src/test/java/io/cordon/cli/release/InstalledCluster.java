package io.cordon.cli.release;

import static io.cordon.cli.release.Programs.createProcess;
import static io.cordon.cli.release.Programs.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ReservedPorts;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Host;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/** Four hosts whose managers run from an installed launcher, and log at the debug level. */
final class InstalledCluster implements AutoCloseable {
  private final Path launcher;
  private final Path directory;
  private final List<Host> hosts;
  private final Map<String, Process> processes = new HashMap<>();
  private final HttpClient httpClient = HttpClient.newHttpClient();

  InstalledCluster(Path launcher, Path directory) throws IOException, InterruptedException {
    this.launcher = launcher;
    this.directory = directory;
    runProgram(
        directory,
        launcher,
        "init",
        "--domains=4",
        "--objects=2",
        "--replicas=4",
        "--output=.",
        "--base-port=" + ReservedPorts.reservePorts(8));
    hosts =
        GenesisFile.readGenesis(directory.resolve("genesis.json")).getMembership().getHostsList();
  }

  void startManager(int host, Map<String, String> environment) throws IOException {
    String name = hosts.get(host).getName();
    startProcess(name, environment, launcher, "manager", "--config=hosts/" + name);
  }

  void startProcess(String name, Map<String, String> environment, Object... command)
      throws IOException {
    ProcessBuilder builder =
        createProcess(directory, command)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(name + ".log").toFile()));
    builder.environment().putAll(environment);
    builder.environment().put("CORDON_LOG_LEVEL", "debug");
    builder.environment().put("CORDON_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1");
    processes.put(name, builder.start());
  }

  /** Sends SIGTERM and returns the exit status. */
  int stopProcess(String name) throws InterruptedException {
    Process process = processes.remove(name);
    process.destroy();
    return process.waitFor();
  }

  void killProcess(String name) throws InterruptedException {
    processes.remove(name).destroyForcibly().waitFor();
  }

  String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }

  String getUrl(int host, String path) {
    return "http://%s:%d%s"
        .formatted(hosts.get(host).getAddress(), hosts.get(host).getHttpPort(), path);
  }

  String fetchPage(String url) throws InterruptedException {
    return sendRequest(HttpRequest.newBuilder(URI.create(url)));
  }

  /** Returns the body of the response, or the text of a connection error. */
  String sendRequest(HttpRequest.Builder request) throws InterruptedException {
    try {
      return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException e) {
      return e.toString();
    }
  }

  static void waitForText(Callable<String> source, String expectedText) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(3);
    for (String text = source.call(); !text.contains(expectedText); text = source.call()) {
      assertThat(System.nanoTime() - deadlineNs)
          .as("waiting for %s in %s", expectedText, text)
          .isNegative();
      Thread.sleep(200);
    }
  }

  @Override
  public void close() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    httpClient.close();
  }
}
