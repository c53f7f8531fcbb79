package io.cordon.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedure for separate machines in docs/testing.md, on loopback. */
@Timeout(300)
class DistributedRunIT {
  private static final String REPORT =
      "report --genesis DIR/cluster/genesis.json --load DIR/result/load-0 DIR/result/load-1 --audit DIR/result --warm-up-ms 2000 --output DIR/result";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();
  private int firstPort;

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroy);
  }

  @Test
  void reportsTwoLoadProcessesOnAPreloadedCluster() throws Exception {
    createCluster();
    startRole(
        "coordinator --load-count 2 --faults DIR/faults.jsonl --idle-seconds 0 --warm-up-seconds 2 --output DIR/result");
    for (int index = 0; index < 4; index++) {
      startRole("host --work DIR/work --faults DIR/faults.jsonl --name d0" + index + "-h00");
    }
    for (int index = 0; index < 2; index++) {
      startRole("load --work DIR/work --rate 50 --seconds 6 --ramp-seconds 2 --index " + index);
    }
    for (Process process : processes) {
      waitForSuccess(process);
    }

    JsonNode report = readReport();
    // The ramp has 100 of the 500 requests on average, and is not measured.
    assertThat(report.get("requests_sent").asInt()).isBetween(350, 450);
    assertThat(report.at("/timeline/0/live_replica_count").asInt()).isEqualTo(6 * 4);
    assertThat(report.at("/splits/0/objects").asText()).isEqualTo("1-2");
    assertThat(report.at("/from_fault/requests_sent").asInt())
        .isBetween(1, report.get("requests_sent").asInt());
    assertThat(report.get("signature_verifications").asLong()).isPositive();
    assertThat(report.at("/read_back/certified").asInt())
        .isPositive()
        .isEqualTo(report.at("/read_back/written").asInt());
    assertThat(report.at("/requests_by_hostile_members/0/hostile_member_count").asInt()).isOne();
    assertThat(report.at("/adversaries/0/counters")).isNotEmpty();
    assertThat(directory.resolve("result/summary.txt"))
        .content()
        .containsPattern("Clock error between histories: at most \\d\\.\\d\\d ms")
        .containsPattern("validator: .*cordon-loop");
    assertThat(directory.resolve("result/hosts/d03-h00/manager.log"))
        .content()
        .contains("fetching the state from peers");

    waitForSuccess(startProcess(directory + "/kit/reference/time_breakdown.py", "result"));
    assertThat(directory.resolve("log"))
        .content()
        .contains("Hosts ready after the launch (4)", "Load machines that have read back (2)")
        .containsPattern("Receipts \\(\\d+\\): median \\d+ ms");

    assertThat(runCommand(REPORT))
        .as("preloaded records are unexplained without --preload")
        .isEqualTo(1);

    Path audit = directory.resolve("result/audit.json");
    Files.writeString(audit, Files.readString(audit).replace("\"d00-h00\",", ""));
    assertThat(runCommand(REPORT + " --preload DIR/preload")).isEqualTo(1);
    assertThat(readReport().at("/violations/0/promise").asText()).isEqualTo("crash");
  }

  /** Host d03-h00 gets an empty cache of state files, so it must fetch its replicas from peers. */
  private void createCluster() throws Exception {
    firstPort = ReservedPorts.reservePorts(9);
    Files.write(
        directory.resolve("hosts.txt"),
        IntStream.range(0, 4).mapToObj(host -> "127.0.0.1:" + (firstPort + 1 + 2 * host)).toList());
    Files.writeString(
        directory.resolve("faults.jsonl"),
        """
        {"at_ms":2500,"action":"pause","targets":["d02"],"duration_ms":200}
        {"at_ms":3000,"action":"compromise","targets":["d02"],"behavior":"false-accuse"}
        {"at_ms":3500,"action":"split","shard":0}
        """);
    waitForSuccess(
        startProcess(
            System.getProperty("cordon.root") + "/bin/package-testkit", "--no-aot-cache kit"));
    assertThat(
            runCommand(
                "generate-preload --prescriptions 5000 --objects 6 --pharmacies 10 --output DIR/preload"))
        .isZero();
    waitForSuccess(
        startScript(
            "init --hosts hosts.txt --hosts-per-domain 1 --replicas 4 --shards 2 --sites 2 --preload preload"));
    byte[] genesis = Files.readAllBytes(directory.resolve("cluster/genesis.json"));
    String digest =
        HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(genesis), 0, 8);
    Files.createDirectories(directory.resolve("work/initial-state-d03-h00-" + digest));
  }

  private void startRole(String arguments) throws IOException {
    startScript(arguments + " --trial first --coordinator 127.0.0.1:" + firstPort);
  }

  private Process startScript(String arguments) throws IOException {
    return startProcess(directory + "/kit/reference-run", arguments + " --cluster cluster");
  }

  private Process startProcess(String program, String arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(Stream.of(program), splitArguments(arguments)).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CORDON_JAVA_OPTIONS", "-Xmx512m -XX:TieredStopAtLevel=1");
    processes.add(builder.start());
    return processes.getLast();
  }

  private void waitForSuccess(Process process) throws IOException, InterruptedException {
    assertThat(process.waitFor()).as("%s", Files.readString(directory.resolve("log"))).isZero();
  }

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("result/report.json").toFile());
  }

  private int runCommand(String arguments) {
    return TestkitCommand.createCommandLine()
        .execute(splitArguments(arguments).toArray(String[]::new));
  }

  private Stream<String> splitArguments(String arguments) {
    return Arrays.stream(arguments.split(" ", -1))
        .map(word -> word.replace("DIR", directory.toString()));
  }
}
