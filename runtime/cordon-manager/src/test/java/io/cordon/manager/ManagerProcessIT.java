package io.cordon.manager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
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

  @Test
  void anIoErrorDuringTheStartGivesTheRestartableStatusAndLosesNothing() throws Exception {
    Process first = startLiveProcess();
    assertThat(hosts.sendCommand(0, "put kept")).isEqualTo("synced");
    first.destroyForcibly().waitFor();
    assertThat(hosts.takeReply()).isEqualTo("disconnected");

    for (String path :
        List.of("", "genesis.json", "epochs/epochs.json", "data/stores/lost", "data/stores/log")) {
      Files.delete(getLogFile());
      String calls = path.equals("genesis.json") ? "read" : "%%stat";
      assertThat(waitForExit(startWithIoError(ManagerMain.class, path, calls)))
          .as(path)
          .isEqualTo(1);
      assertThat(getLogFile()).content().contains("Input/output error");
    }

    startLiveProcess();
    assertThat(hosts.sendCommand(0, "get")).isEqualTo("EXISTING kept");
  }

  @Test
  void aServiceJarIsReadAgainAfterAnIoError() throws Exception {
    Path jar = Files.createDirectory(hosts.getDirectory(0).resolve("services")).resolve("a.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("META-INF/services/io.cordon.api.Service"));
      output.write('A');
    }

    assertThat(waitForExit(startWithIoError(JarWaiter.class, "services/a.jar", "read"))).isZero();
    assertThat(getLogFile()).content().contains("Input/output error");
  }

  @Test
  void aHostThatHadNtpWaitsForItAfterABoot() throws Exception {
    Process first = startWithClockError(/* maxErrorUs= */ 1_000);
    hosts.waitForPage(0, "/readyz", "no command yet");
    first.destroyForcibly().waitFor();
    Path file = hosts.getDirectory(0).resolve("data").resolve(ClockSynchronization.FILE_NAME);
    assertThat(file).isNotEmptyFile();
    Files.writeString(file, "an earlier boot");
    Files.delete(getLogFile());

    Process second = startWithClockError(/* maxErrorUs= */ 16_000_000);
    while (second.isAlive()
        && !Files.readString(getLogFile()).matches("(?s).*(waiting for NTP|manager started).*")) {
      Thread.sleep(50);
    }
    second.destroy();

    assertThat(waitForExit(second)).isZero();
    assertThat(getLogFile()).content().contains("waiting for NTP").doesNotContain("started");
  }

  @Test
  void aFullLogPipeDelaysNeitherTheStartNorTheExit() throws Exception {
    // Nothing reads this pipe, and dd fills it.
    String script =
        "mkfifo $0 && exec 2<>$0; dd if=/dev/zero of=$0 bs=512 oflag=nonblock 2>&-; exec \"$@\"";
    Process process = startProcess(CommandHandler.class, "sh", "-c", script, root + "/pipe");
    hosts.waitForPage(0, "/readyz", "no command yet");
    assertThat(hosts.sendCommand(0, "put kept")).isEqualTo("synced");
    assertThat(hosts.sendCommand(0, "throw timer")).isEqualTo("disconnected");
    assertThat(waitForExit(process)).isEqualTo(1);
  }

  @Test
  void idleConnectionsCannotTakeAllOf1024Descriptors() throws Exception {
    Process process =
        startProcess(CommandHandler.class, "sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh");
    hosts.waitForPage(0, "/readyz", "no command yet");
    ManagerConfig config = HostDirectory.readDirectory(hosts.getDirectory(0)).getConfig();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 1_200) {
        InetAddress source = InetAddress.ofLiteral("127.202.0." + (1 + sockets.size() % 4));
        sockets.add(new Socket(config.listenAddress(), config.port(), source, 0));
      }
      assertThat(hosts.sendCommand(0, "put kept")).isEqualTo("synced");
      assertThat(new File("/proc/" + process.pid() + "/fd").list()).hasSizeLessThan(768);
      assertThat(getLogFile()).content().doesNotContain("Too many open files");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Exits once the catalog of a host directory has a jar. */
  static final class JarWaiter {
    public static void main(String[] arguments) throws InterruptedException {
      ServiceCatalog catalog = new ServiceCatalog(Path.of(arguments[0], "services"));
      while (catalog.listJars().isEmpty()) {
        Thread.sleep(50);
      }
    }
  }

  /** The first of the system {@code calls} on {@code path} fails with EIO. */
  private Process startWithIoError(Class<?> mainClass, String path, String calls)
      throws IOException {
    return startTracedProcess(
        mainClass,
        "--trace-path=" + hosts.getDirectory(0).resolve(path),
        "--inject=" + calls + ":error=EIO:when=1");
  }

  /** Overwrites the first four fields of each {@code struct timex} that the kernel returns. */
  private Process startWithClockError(long maxErrorUs) throws IOException {
    String fields = "00".repeat(24) + HexFormat.of().toHexDigits(Long.reverseBytes(maxErrorUs));
    return startTracedProcess(
        CommandHandler.class,
        "--trace=clock_adjtime",
        "--inject=clock_adjtime:poke_exit=@arg2=" + fields);
  }

  private Process startTracedProcess(Class<?> mainClass, String filter, String injection)
      throws IOException {
    try {
      return startProcess(
          mainClass,
          "strace",
          "--daemonize",
          "--follow-forks",
          "--output=" + root.resolve("strace.log"),
          filter,
          injection);
    } catch (IOException e) {
      assumeTrue(System.getenv("CORDON_REQUIRE_TOOLS") != null, "strace is not on PATH");
      throw e;
    }
  }

  private Process startLiveProcess() throws Exception {
    Process process = startProcess(CommandHandler.class);
    hosts.waitForPage(0, "/readyz", "no command yet");
    return process;
  }

  private Process startProcess(Class<?> mainClass, String... wrapperCommand) throws IOException {
    List<String> command = new ArrayList<>(List.of(wrapperCommand));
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
