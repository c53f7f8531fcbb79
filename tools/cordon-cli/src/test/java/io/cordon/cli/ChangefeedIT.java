package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.gateway.Json;
import io.cordon.protocol.proto.ChangePath;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows a running cluster, and undoes a bad batch with the runbook's pipeline. */
class ChangefeedIT {
  private static final int PRESCRIPTION_COUNT = 1_200;
  private static final int CANCELLED_COUNT = 500;
  private static final int FILL_COUNT = 600;

  @TempDir Path directory;
  private OperatedCluster cluster;
  private Path prescriberKey;
  private Path pharmacyKey;

  @Test
  void aBadBatchIsUndoneFromTheFeedAndNoFillIsLost() throws Exception {
    try (OperatedCluster started = new OperatedCluster(directory.resolve("cluster"))) {
      cluster = started;
      runCommand(
              "init --domains 4 --objects 3 --shards 1 --replicas 4 --clients 1 --base-port %s --output %s",
              ReservedPorts.reservePorts(8), cluster.root)
          .assertExitCode(0);
      cluster.startManagers();
      prescriberKey = cluster.root.resolve("clients/client-0000.key");
      pharmacyKey = cluster.root.resolve("shop.key");
      cluster.applyChange(
          "enrol_client: {name: shop, public_key: '%s'}".formatted(cluster.generateKey("shop")));
      sendBatch(
          prescriberKey,
          IntStream.range(0, PRESCRIPTION_COUNT).mapToObj(ChangefeedIT::createRegistration));
      sendBatch(prescriberKey, Stream.of(createRequest("cancel", 0)));
      Path backup = directory.resolve("backup");
      runCommand("backup --genesis %s --output %s", cluster.genesis, backup).assertExitCode(0);

      List<JsonNode> badBatch =
          sendBatch(
              prescriberKey,
              IntStream.rangeClosed(0, CANCELLED_COUNT)
                  .mapToObj(index -> createRequest("cancel", index)));
      cluster.applyChange("split_shard: {object: 1}");
      List<JsonNode> fills =
          sendBatch(
              pharmacyKey,
              IntStream.range(PRESCRIPTION_COUNT - FILL_COUNT, PRESCRIPTION_COUNT)
                  .mapToObj(index -> createClaim(index, "first")));

      List<JsonNode> changes = readChanges("--backup %s", backup);
      assertThat(changes).hasSize(1 + CANCELLED_COUNT + FILL_COUNT);
      assertThat(
              readChanges("--client shop").stream()
                  .map(change -> List.of(change.get("request"), change.get("result"))))
          .containsExactlyInAnyOrderElementsOf(
              fills.stream()
                  .map(fill -> List.of(fill.get("request"), fill.get("result")))
                  .toList());
      LongSummaryStatistics timesMs =
          badBatch.stream()
              .mapToLong(response -> response.at("/receipt/log_time_ms").asLong())
              .summaryStatistics();
      checkCursorStopsAt(Instant.ofEpochMilli(timesMs.getMax()));
      sendBatch(
          prescriberKey,
          Stream.of(
              createRequest("cancel", 1),
              createRequest("reinstate", 2),
              createRequest("cancel", 2)));
      undoCancellations(
          Instant.ofEpochMilli(timesMs.getMin()), Instant.ofEpochMilli(timesMs.getMax()));
      checkOnlyTheMistakeIsUndone();
      checkWrongInputsAreRefused();
    }
  }

  private void checkCursorStopsAt(Instant time) {
    Path cursor = directory.resolve("cursor.json");
    List<JsonNode> changes =
        new ArrayList<>(
            readChanges("--follow --cursor %s --until %s", cursor, time.minusMillis(1)));
    assertThat(changes)
        .allMatch(change -> change.path("log_time_ms").asLong() < time.toEpochMilli())
        .hasSizeGreaterThan(PRESCRIPTION_COUNT);

    changes.addAll(readChanges("--cursor %s", cursor));

    assertThat(changes)
        .hasSize(PRESCRIPTION_COUNT + 2 + CANCELLED_COUNT + FILL_COUNT)
        .doesNotHaveDuplicates();
    assertThat(readChanges("--cursor %s", cursor)).isEmpty();
  }

  private void undoCancellations(Instant since, Instant until)
      throws IOException, InterruptedException {
    Path root = Path.of(System.getProperty("cordon.root"));
    Matcher pipeline =
        Pattern.compile("(?s)```sh\\n(set -o pipefail\\ncordon changefeed .*?)```")
            .matcher(Files.readString(root.resolve("docs/runbook.md")));
    assertThat(pipeline.find()).isTrue();
    String launcher =
        "cordon() { \"$JAVA\" -XX:TieredStopAtLevel=1 %s \"$@\"; }\n"
            .formatted(CordonCommand.class.getName());
    ProcessBuilder shell =
        new ProcessBuilder("bash", "-o", "pipefail", "-c", launcher + pipeline.group(1))
            .directory(cluster.root.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    shell
        .environment()
        .putAll(
            Map.of(
                "JAVA",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "CLASSPATH",
                System.getProperty("java.class.path"),
                "CLIENT",
                "client-0000",
                "CLIENT_KEY",
                prescriberKey.toString(),
                "SINCE",
                since.toString(),
                "UNTIL",
                until.toString()));
    Process process = shell.start();

    assertThat(
            parseLines(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8)))
        .hasSize(CANCELLED_COUNT - 2)
        .allMatch(response -> response.path("status").asText().equals("REINSTATED"));
    assertThat(process.waitFor()).isZero();
  }

  private void checkOnlyTheMistakeIsUndone() throws IOException {
    List<String> statuses =
        sendBatch(
                pharmacyKey,
                IntStream.range(0, PRESCRIPTION_COUNT)
                    .mapToObj(index -> createClaim(index, "second")))
            .stream()
            .map(response -> response.at("/result/status").asText())
            .toList();

    assertThat(statuses.subList(0, 3)).containsOnly("CANCELLED");
    assertThat(statuses.subList(3, PRESCRIPTION_COUNT - FILL_COUNT)).containsOnly("APPROVED");
    assertThat(statuses.subList(PRESCRIPTION_COUNT - FILL_COUNT, PRESCRIPTION_COUNT))
        .containsOnly("NO_FILLS_LEFT");
  }

  private void checkWrongInputsAreRefused() throws IOException {
    Path cursor = directory.resolve("cursor.json");
    String content = Files.readString(cursor);
    String otherDigest = "$1" + Base64.getEncoder().encodeToString(new byte[32]);
    Files.writeString(cursor, content.replaceFirst("(\"digest\": \")[^\"]*", otherDigest));
    assertThat(runChangefeed("--cursor %s", cursor).assertExitCode(1).error())
        .contains("history of object 0 does not continue");
    Files.writeString(cursor, content.replaceFirst("(\"cluster_id\": \")[^\"]*", otherDigest));
    assertThat(runChangefeed("--cursor %s", cursor).assertExitCode(2).error())
        .contains("cursor.json", "is of cluster 0000");
    assertThat(runChangefeed("--client shpo").assertExitCode(2).error()).contains("shpo");
    assertThat(runChangefeed("--key %s", pharmacyKey).assertExitCode(1).error())
        .contains("client shop does not have the changefeed role");
    try (CordonClient client = cluster.connectClient()) {
      ClientKey key = client.loadKey(pharmacyKey);
      assertThatThrownBy(
              () ->
                  client
                      .getMaintenanceCalls()
                      .fetchChangeBlocks(0, key, ChangePath.getDefaultInstance()))
          .hasMessageContaining("does not have the changefeed role");
    }
  }

  private CommandResult runChangefeed(String options, Object... values) {
    return runCommand(
        "changefeed --genesis %s " + options,
        Stream.concat(Stream.of(cluster.genesis), Stream.of(values)).toArray());
  }

  private List<JsonNode> readChanges(String options, Object... values) {
    return parseLines(runChangefeed(options, values).assertExitCode(0).output());
  }

  private List<JsonNode> sendBatch(Path key, Stream<ObjectNode> requests) throws IOException {
    Path file =
        Files.write(directory.resolve("batch.jsonl"), requests.map(ObjectNode::toString).toList());
    return parseLines(
        runCommand("request --json --genesis %s --key %s --batch %s", cluster.genesis, key, file)
            .assertExitCode(0)
            .output());
  }

  private static List<JsonNode> parseLines(String text) {
    return text.lines()
        .<JsonNode>map(line -> Json.parseResponse(line.getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  private static ObjectNode createRequest(String operation, int index) {
    return Json.createObject().put("op", operation).put("prescription_id", "RX\"'\n; é--" + index);
  }

  private static ObjectNode createRegistration(int index) {
    return createRequest("register", index)
        .put("patient_id", "P-" + index)
        .put("drug_code", "D")
        .put("quantity_per_fill", 30)
        .put("fills", 1)
        .put("min_refill_interval_ms", 0)
        .put("valid_for_ms", 86_400_000);
  }

  private static ObjectNode createClaim(int index, String claimId) {
    return createRequest("authorize", index).put("claim_id", claimId).put("quantity", 30);
  }
}
