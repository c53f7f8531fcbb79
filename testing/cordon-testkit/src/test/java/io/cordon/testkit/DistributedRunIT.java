package io.cordon.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.cli.setup.ClusterDirectory;
import io.cordon.cli.setup.LocalCluster;
import io.cordon.cli.setup.LoopbackPorts;
import io.cordon.testkit.files.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedure for separate machines in docs/testing.md, on loopback. */
@Timeout(300)
class DistributedRunIT {
  private static final String GENESIS = " --genesis DIR/cluster/genesis.json";
  private static final String REPORT =
      "report --load DIR/a DIR/b --audit DIR/audit --metrics DIR/metrics.jsonl --warm-up-ms 2000 --output DIR"
          + GENESIS;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void reportsTwoLoadProcessesOnAPreloadedCluster() throws Exception {
    LocalCluster cluster = createCluster();
    try {
      cluster.startManagers(120_000);
      long startMs = System.currentTimeMillis() + 10_000;
      List<CompletableFuture<Integer>> commands =
          List.of(
              startCommand(
                  "load --trace DIR/a/trace.jsonl --output DIR/a --start-at " + startMs + GENESIS),
              startCommand(
                  "load --trace DIR/b/trace.jsonl --output DIR/b --start-at " + startMs + GENESIS),
              startCommand("monitor --seconds 17 --interval-ms 1000 --output DIR" + GENESIS));
      assertThat(commands.stream().map(CompletableFuture::join)).containsOnly(0);
      assertThat(runCommand("save-audit --output DIR/audit" + GENESIS)).isZero();
    } finally {
      cluster.stopManagers();
    }
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("b/history.jsonl.gz")))) {
      Files.copy(directory.resolve("b/history.jsonl"), output);
    }
    Files.delete(directory.resolve("b/history.jsonl"));

    assertThat(runCommand(REPORT + " --preload DIR/preload")).isZero();
    JsonNode report = readReport();
    // The ramp has 100 of the 500 requests on average, and is not measured.
    assertThat(report.get("requests_sent").asInt()).isBetween(350, 450);
    assertThat(report.at("/timeline/0/live_replica_count").asInt()).isEqualTo(8);
    assertThat(report.get("signature_verifications").asLong()).isPositive();
    assertThat(report.at("/read_back/certified").asInt()).isPositive();

    assertThat(runCommand(REPORT))
        .as("preloaded records are unexplained without --preload")
        .isEqualTo(1);

    Path audit = directory.resolve("audit/audit.json");
    Files.writeString(audit, Files.readString(audit).replace("\"d00-h00\",", ""));
    assertThat(runCommand(REPORT + " --preload DIR/preload")).isEqualTo(1);
    assertThat(readReport().at("/violations/0/promise").asText()).isEqualTo("crash");
  }

  /** Host d03-h00 gets no state files, so it must fetch its replicas from the others. */
  private LocalCluster createCluster() throws IOException {
    int port = LoopbackPorts.findFreeRange(8);
    Files.write(
        directory.resolve("hosts.txt"),
        IntStream.range(0, 4).mapToObj(host -> "127.0.0.1:" + (port + 2 * host)).toList());
    for (String arguments :
        List.of(
            "generate-preload --prescriptions 5000 --objects 2 --pharmacies 10 --output DIR/preload",
            "init-hosts --hosts DIR/hosts.txt --hosts-per-domain 1 --replicas 4 --output DIR/cluster",
            "preload --config DIR/cluster/hosts/d00-h00",
            "preload --config DIR/cluster/hosts/d01-h00",
            "preload --config DIR/cluster/hosts/d02-h00",
            "generate --rate 50 --seconds 6 --ramp-seconds 2 --seed 1 --output DIR/a",
            "generate --rate 50 --seconds 6 --ramp-seconds 2 --seed 2 --output DIR/b")) {
      String preload = arguments.startsWith("generate-preload") ? "" : " --preload DIR/preload";
      assertThat(runCommand(arguments + preload)).as(arguments).isZero();
    }
    return new LocalCluster(new ClusterDirectory(directory.resolve("cluster")));
  }

  private JsonNode readReport() throws IOException {
    return Json.MAPPER.readTree(directory.resolve("report.json").toFile());
  }

  private CompletableFuture<Integer> startCommand(String arguments) {
    return CompletableFuture.supplyAsync(() -> runCommand(arguments), Thread.ofPlatform()::start);
  }

  private int runCommand(String arguments) {
    return TestkitCommand.createCommandLine()
        .execute(
            Arrays.stream(arguments.split(" ", -1))
                .map(word -> word.replace("DIR", directory.toString()))
                .toArray(String[]::new));
  }
}
