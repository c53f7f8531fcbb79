package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.ReservedPorts;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults around {@code changefeed} and {@code archive} skip no change. */
class ConsumerFaultIT {
  @TempDir static Path clusterDirectory;
  private static OperatedCluster cluster;
  private static int prescriptionCount;

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new OperatedCluster(clusterDirectory.resolve("cluster"));
    runCommand(
            "init --domains 1 --objects 1 --replicas 1 --clients 1 --base-port %s --output %s",
            ReservedPorts.reservePorts(2), cluster.root)
        .assertExitCode(0);
    cluster.startManagers();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void linesThatAPipesReaderHadNotProcessedAreRepeated() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(10);
    Process crashed = startCommand("changefeed --follow --cursor " + cursor);
    crashed.inputReader().readLine();
    // Longer than the first intervals between two updates of the cursor.
    Thread.sleep(2_500);
    crashed.destroyForcibly().waitFor();

    Process failed = startCommand("changefeed --cursor " + cursor);
    assertThat(failed.inputReader().readLine()).isNotNull();
    failed.inputReader().close();
    assertThat(awaitExit(failed)).isEqualTo(1);

    assertThat(readChanges(cursor)).hasSize(10);
  }

  @Test
  @ExpectedFailure(
      reason =
          "The command stores its cursor before the reader of its pipe has processed the lines",
      messagePattern = "lines after the reader failed")
  void theLinesOfAReaderThatFailsAfterTheCommandAreRepeated() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(3);
    String script = "set -o pipefail; \"$@\" | { [ $(wc -l) = 3 ] && exit 7; }";
    assertThat(awaitExit(startCommand("changefeed --cursor " + cursor, "bash", "-c", script, "-")))
        .isEqualTo(7);

    assertThat(readChanges(cursor)).as("lines after the reader failed").hasSize(3);
  }

  /** The reader holds all lines in its buffer, as a filter whose output is no terminal can. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunningFeedPassesOnlyTheLinesOfAnUnbufferedReader(boolean isUnbuffered) throws Exception {
    Path cursor = createCursor();
    int changeCount = 5_000;
    registerPrescriptions(changeCount);
    Process feed =
        startCommand(
            "changefeed --follow --cursor "
                + cursor
                + (isUnbuffered ? " --unbuffered-reader" : ""));
    assertThat(feed.inputReader().lines().limit(changeCount).mapToInt(String::length).sum())
        .isGreaterThan(5 << 18);
    // Longer than the intervals between two updates of the cursor.
    Thread.sleep(6_000);
    feed.destroyForcibly().waitFor();

    assertThat(readChanges(cursor).size() < changeCount).isEqualTo(isUnbuffered);
  }

  @Test
  void theManualsPipelineRepeatsTheLinesOfAFailedFirstRun() throws Exception {
    registerPrescriptions(3);
    String script = createPipelineScript("cat >billed; [ -e ready ]");

    assertThat(awaitExit(startCommand("changefeed", "bash", "-c", script, "-"))).isEqualTo(1);
    List<String> firstLines = Files.readAllLines(directory.resolve("billed"));
    Files.createFile(directory.resolve("ready"));
    assertThat(awaitExit(startCommand("changefeed", "bash", "-c", script, "-"))).isZero();

    assertThat(Files.readAllLines(directory.resolve("billed"))).isNotEmpty().isEqualTo(firstLines);
  }

  /** The reader starts the second run itself, after the first run's command has ended. */
  @Test
  void theManualsPipelineRefusesAnOverlappingRun() throws Exception {
    registerPrescriptions(3);
    String script =
        createPipelineScript(
            "cat >/dev/null; echo run >>runs; [ -n \"$NESTED\" ]"
                + " || ! NESTED=1 bash -c \"$BASH_EXECUTION_STRING\" - \"${arguments[@]}\" 9>&-");

    assertThat(awaitExit(startCommand("changefeed", "bash", "-c", script, "-"))).isZero();

    assertThat(Files.readAllLines(directory.resolve("runs"))).hasSize(1);
  }

  private String createPipelineScript(String readerCommands) throws IOException {
    Files.copy(cluster.genesis, directory.resolve("genesis.json"));
    Files.copy(cluster.root.resolve("changefeed.key"), directory.resolve("changefeed.key"));
    String manual =
        Files.readString(Path.of(System.getProperty("cordon.root"), "docs/change-feed.md"));
    int start = manual.lastIndexOf("```sh", manual.indexOf("| bill")) + "```sh".length();
    // The script takes the Java command from its arguments, without the subcommand's three.
    return "arguments=(\"$@\"); java=(\"${@:1:$#-3}\"); cordon() { \"${java[@]}\" \"$@\"; }; cd "
        + directory
        + "; bill() { "
        + readerCommands
        + "; }"
        + manual.substring(start, manual.indexOf("```", start));
  }

  @Test
  void linesThatASocketsReaderHadNotReadAreRepeated() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(10);
    // The parent reads one byte. It gives the command time to end, and then closes the socket.
    String parent =
        """
        import socket, subprocess, sys, time
        reader, writer = socket.socketpair()
        child = subprocess.Popen(sys.argv[1:], stdout=writer)
        reader.recv(1)
        time.sleep(3)
        reader.close()
        sys.exit(child.wait())
        """;
    Process failed = startCommand("changefeed --cursor " + cursor, "python3", "-c", parent);

    assertThat(awaitExit(failed)).isEqualTo(1);
    assertThat(readChanges(cursor)).hasSize(10);
  }

  @Test
  void aCursorIsRefusedWithANetworkSocket() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(10);
    String parent =
        """
        import socket, subprocess, sys
        server = socket.create_server(("127.0.0.1", 0))
        sys.exit(subprocess.call(sys.argv[1:], stdout=socket.create_connection(server.getsockname())))
        """;
    Process failed = startCommand("changefeed --cursor " + cursor, "python3", "-c", parent);

    assertThat(awaitExit(failed)).isEqualTo(2);
    assertThat(readChanges(cursor)).hasSize(10);
  }

  @Test
  void sigtermRepeatsNoLineForASlowReader() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(3_000);
    Process feed = startCommand("changefeed --follow --cursor " + cursor);
    List<String> lines = new ArrayList<>();
    BufferedReader reader = feed.inputReader(StandardCharsets.UTF_8);
    while (reader.readLine() instanceof String line) {
      lines.add(line);
      if (lines.size() == 100) {
        feed.toHandle().destroy();
      }
      Thread.sleep(5);
    }
    awaitExit(feed);

    lines.addAll(readChanges(cursor));
    assertThat(lines.size()).isEqualTo(3_000);
    assertThat(lines).doesNotHaveDuplicates();
  }

  @Test
  void aCursorThatIsInUseIsRefused() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(1);
    Process feed = startCommand("changefeed --follow --cursor " + cursor);
    assertThat(feed.inputReader().readLine()).isNotNull();

    for (Path path : List.of(cursor, Files.createSymbolicLink(directory.resolve("link"), cursor))) {
      assertThat(
              runCommand("changefeed --genesis %s --cursor %s", cluster.genesis, path)
                  .assertExitCode(1)
                  .error())
          .contains("is using the cursor");
    }
    feed.destroyForcibly().waitFor();
    assertThat(readChanges(cursor)).hasSize(1);
  }

  @Test
  void aLinkedCursorAdvancesItsTarget() throws Exception {
    Path cursor = createCursor();
    registerPrescriptions(2);

    assertThat(readChanges(Files.createSymbolicLink(directory.resolve("link"), cursor))).hasSize(2);
    assertThat(readChanges(cursor)).isEmpty();
  }

  @Test
  void anIntervalThatHasNotEndedIsAnError() {
    Instant now = Instant.now();
    assertThat(
            runCommand(
                    "changefeed --genesis %s --since %s --until %s",
                    cluster.genesis, now, now.plusSeconds(3_600))
                .assertExitCode(1)
                .error())
        .contains("complete only until");
  }

  @Test
  void anArchiveWhoseDirectoryDisappearsEnds() throws Exception {
    Path archive = directory.resolve("archive");
    registerPrescriptions(1);
    Process writer = startCommand("archive --follow --output " + archive);
    OperatedCluster.waitUntil("a segment exists", () -> Files.exists(getFirstSegment(archive)));
    Files.move(archive, directory.resolve("renamed"));
    registerPrescriptions(1);

    assertThat(awaitExit(writer)).isEqualTo(1);
  }

  @Test
  void anArchiveWithoutItsFirstSegmentIsNeitherValidNorContinued() throws Exception {
    Path archive = directory.resolve("archive");
    for (int run = 0; run < 2; run++) {
      registerPrescriptions(1);
      runCommand("archive --genesis %s --output %s", cluster.genesis, archive).assertExitCode(0);
    }
    Files.delete(getFirstSegment(archive));

    String cause = getFirstSegment(archive) + ": does not exist";
    assertThat(
            runCommand("verify --genesis %s %s", cluster.genesis, archive)
                .assertExitCode(1)
                .output())
        .contains(cause);
    assertThat(
            runCommand("archive --genesis %s --output %s", cluster.genesis, archive)
                .assertExitCode(1)
                .error())
        .contains(cause);
  }

  @Test
  void anUnreadableFileOfABackupIsNotTakenForAnAbsentOne() throws Exception {
    Path backup = directory.resolve("backup");
    runCommand("backup --genesis %s --output %s", cluster.genesis, backup).assertExitCode(0);
    Path file = backup.resolve("object-0.uncertified");
    Files.createSymbolicLink(file, file);

    assertThat(
            runCommand("verify --genesis %s %s", cluster.genesis, backup)
                .assertExitCode(1)
                .output())
        .contains(file.toString());
  }

  private static Path getFirstSegment(Path archive) {
    return archive.resolve("0000000/0000000001.changes");
  }

  private Path createCursor() {
    Path cursor = directory.resolve("cursor");
    readChanges(cursor);
    return cursor;
  }

  private static List<String> readChanges(Path cursor) {
    return runCommand("changefeed --genesis %s --cursor %s", cluster.genesis, cursor)
        .assertExitCode(0)
        .output()
        .lines()
        .toList();
  }

  private void registerPrescriptions(int count) throws IOException {
    String format =
        """
        {"op":"register","prescription_id":"RX-%d","patient_id":"P","drug_code":"D",\
        "quantity_per_fill":1,"fills":1,"min_refill_interval_ms":0,"valid_for_ms":86400000}\
        """;
    Path batch =
        Files.write(
            directory.resolve("batch.jsonl"),
            IntStream.range(0, count)
                .mapToObj(_ -> format.formatted(prescriptionCount++))
                .toList());
    runCommand(
            "request --genesis %s --key %s --batch %s",
            cluster.genesis, cluster.root.resolve("clients/client-0000.key"), batch)
        .assertExitCode(0);
  }

  private Process startCommand(String command, String... launcher) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            CordonCommand.class.getName());
    builder.command().addAll(List.of((command + " --genesis " + cluster.genesis).split(" ")));
    builder.command().addAll(0, List.of(launcher));
    processes.add(builder.redirectError(ProcessBuilder.Redirect.DISCARD).start());
    return processes.getLast();
  }

  private static int awaitExit(Process process) throws InterruptedException {
    assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("the command exits").isTrue();
    return process.exitValue();
  }
}
