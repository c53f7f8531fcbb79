package io.cordon.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.TextFormat;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.View;
import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands as a user does, on small clusters of real processes. */
@Timeout(300)
class ScenarioIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopCommands() {
    processes.forEach(Process::destroy);
  }

  @Test
  void replacesAKilledDomainAndExcludesOnlyTheLiar() throws Exception {
    JsonNode report =
        runScenario(
            "--domains 7 --objects 6 --replicas 4,5 --pin-domain d01",
            """
            {"at_ms":2000,"action":"compromise","targets":["d01"],"behavior":"wrong-reply"}
            {"at_ms":14000,"action":"kill","targets":["d03"]}
            """,
            16);
    assertThat(report.get("excluded_domains").toString()).isEqualTo("[\"d01\"]");
    assertThat(report.get("recoveries"))
        .hasSize(2)
        .allMatch(recovery -> recovery.get("recovery_ms").isNumber());
    assertThat(report.at("/recoveries/0/replica_count").asInt()).isEqualTo(6);
    assertThat(report.at("/adversaries/0/counters")).anyMatch(count -> count.asLong() > 0);
    assertThat(report.get("signature_verifications").asLong()).isPositive();
    assertThat(directory.resolve("out/exclusions/d01.record")).isNotEmptyFile();
    assertThat(runCommand("check --genesis out/genesis.json --history out/history.jsonl")).isZero();

    Path history = directory.resolve("out/history.jsonl");
    Files.writeString(
        history,
        Files.readString(history).replaceFirst("\"fill_number\":1,", "\"fill_number\":2,"));
    assertThat(runCommand("check --genesis out/genesis.json --history out/history.jsonl"))
        .isEqualTo(1);
  }

  @Test
  void splitsUnderLoadFailNoRequest() throws Exception {
    JsonNode report =
        runScenario(
            "--domains 4 --objects 8 --replicas 4 --shards 2",
            """
            {"at_ms":2000,"action":"split","shard":0}
            {"at_ms":4000,"action":"split","object":5}
            """,
            8);
    assertThat(report.get("splits").findValuesAsText("objects")).containsExactly("2-3", "5");
    assertThat(report.get("requests_failed").asInt()).isZero();
    assertThat(report.get("purgatory_hosts")).isEmpty();
  }

  @Test
  void killingEveryProcessLosesNoCertifiedWrite() throws Exception {
    JsonNode report =
        runScenario(
            "--domains 4 --objects 4 --replicas 4",
            """
            {"at_ms":3000,"action":"kill","targets":["d00","d01","d02","d03"]}
            {"at_ms":9000,"action":"restart","targets":["d00","d01","d02","d03"],"disk":"keep"}
            """,
            12);
    assertThat(report.get("requests_unknown").asInt()).isPositive();
    assertThat(report.get("max_object_outage_ms").asDouble()).isGreaterThan(5000);
  }

  @Test
  void aHostRejoinsAfterAPauseAndWithAnOldDamagedOrEmptyDisk() throws Exception {
    runScenario(
        "--domains 5 --objects 4 --replicas 4,5 --parameter purgatory_ms=4000",
        """
        {"at_ms":500,"action":"pause","targets":["d00"],"duration_ms":1000}
        {"at_ms":2999,"action":"await-ready","targets":["d00"]}
        {"at_ms":3000,"action":"restart","targets":["d01"],"disk":"old"}
        {"at_ms":3001,"action":"await-ready","targets":["d01"]}
        {"at_ms":9000,"action":"restart","targets":["d01"],"disk":"damaged"}
        {"at_ms":9001,"action":"await-ready","targets":["d01"]}
        {"at_ms":14000,"action":"restart","targets":["d01"],"disk":"foreign"}
        {"at_ms":15000,"action":"restart","targets":["d01"],"disk":"empty"}
        {"at_ms":15001,"action":"await-ready","targets":["d01"]}
        """,
        16);

    // Object 1 has a member in every domain, so its view is full only if d01 has joined again.
    View lastView = View.getDefaultInstance();
    for (String line : Files.readAllLines(directory.resolve("out/management.txt"))) {
      View view = TextFormat.parse(line, ManagementRecord.class).getViewChange().getView();
      lastView = view.getShard() == 1 ? view : lastView;
    }
    assertThat(lastView.getMembersList())
        .hasSize(5)
        .anyMatch(member -> member.getHost() == 1 && member.getJoinHeight() > 0);
  }

  @Test
  void aPartitionedDomainIsReplaced() throws Exception {
    Assumptions.assumeTrue(
        new ProcessBuilder(
                    "sh",
                    "-c",
                    "PATH=$PATH:/usr/sbin:/sbin unshare --net --map-root-user nft list ruleset")
                .start()
                .waitFor()
            == 0,
        "partitions need nftables and network namespaces");
    JsonNode report =
        runScenario(
            "--domains 5 --objects 4 --replicas 4 --pin-domain d02",
            """
            {"at_ms":2000,"action":"partition","targets":["d02"]}
            {"at_ms":10000,"action":"heal","targets":["d02"]}
            """,
            12);
    assertThat(report.at("/recoveries/0/replica_count").asInt()).isEqualTo(4);
    assertThat(report.at("/recoveries/0/recovery_ms").isNumber()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aScenarioThatIsStoppedLeavesNoProcess(boolean forcibly) throws Exception {
    assertThat(runCommand("generate --rate 1 --seconds 600 --output .")).isZero();
    Process scenario =
        startCommand(
            "scenario --domains 4 --objects 1 --replicas 4 --trace trace.jsonl --output out");
    while (!Files.exists(directory.resolve("out/history.jsonl"))) {
      assertThat(scenario.waitFor(50, TimeUnit.MILLISECONDS)).as(readOutput()).isFalse();
    }
    List<ProcessHandle> children = scenario.children().toList();
    assertThat(children).hasSizeGreaterThanOrEqualTo(4);
    if (forcibly) {
      scenario.destroyForcibly();
    } else {
      scenario.destroy();
    }
    // An orphan that nobody has reaped yet is alive to the JDK, but has no command.
    while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
      Thread.sleep(50);
    }
  }

  /** Requires a run with no finding in which everything written was read back. */
  private JsonNode runScenario(String cluster, String faults, int seconds) throws Exception {
    Files.writeString(directory.resolve("faults.jsonl"), faults);
    assertThat(runCommand("generate --rate 100 --pharmacies 10 --output . --seconds " + seconds))
        .isZero();
    int exitCode =
        runCommand("scenario --trace trace.jsonl --faults faults.jsonl --output out " + cluster);
    assertThat(exitCode).as("%s%nfiles: %s", readOutput(), directory).isZero();
    JsonNode report = Json.MAPPER.readTree(directory.resolve("out/report.json").toFile());
    assertThat(report.get("requests_sent").asInt()).isEqualTo(100 * seconds);
    assertThat(report.get("requests_certified").asInt()).isPositive();
    assertThat(report.at("/read_back/certified").asInt())
        .isPositive()
        .isEqualTo(report.at("/read_back/written").asInt());
    return report;
  }

  private int runCommand(String arguments) throws IOException, InterruptedException {
    return startCommand(arguments).waitFor();
  }

  private Process startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), TestkitCommand.class.getName()));
    command.addAll(List.of(arguments.split(" ", -1)));
    processes.add(
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.txt").toFile())
            .start());
    return processes.getLast();
  }

  private String readOutput() throws IOException {
    return Files.readString(directory.resolve("output.txt"));
  }
}
