package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a manager in its own JVM, with the launchers' options. */
class ManagerProcessIT {
  private final List<Process> processes = new ArrayList<>();
  @TempDir private Path root;
  private TestHosts hosts;

  @BeforeEach
  void createHosts() throws IOException {
    hosts = new TestHosts(root);
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    hosts.close();
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void syncedWriteSurvivesSigkillAndSigtermExitsWithZero() throws Exception {
    Process first = startLiveProcess();
    assertThat(hosts.sendCommand(0, "put kept")).isEqualTo("synced");
    first.destroyForcibly().waitFor();
    assertThat(hosts.takeReply()).isEqualTo("disconnected");

    Process second = startLiveProcess();
    assertThat(hosts.sendCommand(0, "get")).isEqualTo("EXISTING kept");
    second.destroy();
    assertThat(waitForExit(second)).isZero();
    assertThat(readLastLogLine().get("message").getAsString()).isEqualTo("manager stopped");
  }

  @Test
  void brokenInvariantHaltsTheProcessAndLogsOneJsonLine() throws Exception {
    Process process = startLiveProcess();
    assertThat(hosts.sendCommand(0, "throw timer")).isEqualTo("disconnected");
    assertThat(waitForExit(process)).isEqualTo(1);
    assertThat(readLastLogLine().get("stack_trace").getAsString()).contains("broken in timer");
  }

  @Test
  void aRenamedDataDirectoryHaltsAnIdleProcessAndTheNextStartReportsTheLoss() throws Exception {
    Process process = startLiveProcess();
    assertThat(hosts.sendCommand(0, "put lost")).isEqualTo("synced");
    Files.move(hosts.getDirectory(0).resolve("data"), root.resolve("renamed"));

    assertThat(waitForExit(process)).isEqualTo(1);
    assertThat(readLastLogLine().get("reason").getAsString()).contains("renamed or unmounted");
    assertThat(hosts.takeReply()).isEqualTo("disconnected");
    startLiveProcess();
    assertThat(hosts.sendCommand(0, "get")).isEqualTo("LOST ");
  }

  @Test
  void secondProcessOnOneDirectoryIsRefused() throws Exception {
    startLiveProcess();
    assertThat(waitForExit(startProcess(ManagerMain.class))).isEqualTo(1);
    assertThat(getLogFile()).content().contains("in use by another manager");
    assertThat(hosts.sendCommand(0, "get")).isEqualTo("FIRST_START ");
  }

  private Process startLiveProcess() throws Exception {
    Process process = startProcess(CommandHandler.class);
    hosts.waitForPage(0, "/readyz", "no command yet");
    return process;
  }

  private Process startProcess(Class<?> mainClass) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.getManagerOptions(4));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            hosts.getDirectory(0).toString()));
    processes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .start());
    return processes.getLast();
  }

  private Path getLogFile() {
    return root.resolve("manager.log");
  }

  private JsonObject readLastLogLine() throws IOException {
    return JsonParser.parseString(Files.readAllLines(getLogFile()).getLast()).getAsJsonObject();
  }

  private static int waitForExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("the process exited").isTrue();
    return process.exitValue();
  }
}
