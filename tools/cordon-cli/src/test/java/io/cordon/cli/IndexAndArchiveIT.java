package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.backup.JsonLines;
import io.cordon.client.Outcome;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.ServiceEntries;
import io.cordon.fixtures.GnuPg;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.gateway.Json;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.StateFile;
import io.cordon.prescriptions.PrescriptionRequest;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.Result;
import io.cordon.setup.ClusterDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Indexes and archives a cluster under load, while both commands and a manager are killed. */
class IndexAndArchiveIT {
  private static final int OBJECT_COUNT = 3;
  private static final String SHAPE =
      " --domains 4 --objects 3 --shards 1 --replicas 4 --clients 2";

  @TempDir Path directory;
  private OperatedCluster cluster;
  private int restoreCount;

  @Test
  void theIndexEqualsAnExportAndARestoreEqualsTheReceipts() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("vault", "future-default", "");
    }
    Files.writeString(
        directory.resolve("records"),
        """
        {"client": "client-0001", "time": "%s", "op": "register", "prescription_id": "RX-0", \
        "patient_id": "patient-0", "drug_code": "D", "quantity_per_fill": 30, "fills": 9, \
        "min_refill_interval_ms": 0, "valid_for_ms": 86400000}
        """
            .formatted(Instant.now().minusSeconds(60)));
    List<Outcome.Certified> receipts;
    try (OperatedCluster started = new OperatedCluster(directory.resolve("cluster"))) {
      cluster = started;
      runCommand(
          0,
          "restore records @records --output @cluster --base-port "
              + ReservedPorts.reservePorts(8)
              + SHAPE);
      cluster.startManagers();
      runCommand(0, "backup GENESIS --encrypt-to @vault.pub --output @backup");
      assertThat(runCommand(1, "index GENESIS --database @index.db").error()).contains("backup");
      receipts = runConsumersUnderLoad();
      runCommand(0, "backup GENESIS --output @final");
      assertThat(runCommand(2, "archive GENESIS --output @archive").error())
          .contains("--encrypt-to");
      assertThat(
              runCommand(
                      1,
                      "backup GENESIS --key @cluster/changefeed.key --object 0 --timeout 1 --output @refused")
                  .error())
          .contains("does not have the backup role");
      runCommand(0, "archive GENESIS --backup @final --output @late");
      runCommand(
          0,
          "archive GENESIS --output @plain --since "
              + Instant.ofEpochMilli(receipts.get(receipts.size() / 2).getResult().getLogTimeMs()));
      assertChangeOfExpiredRowIsApplied();
      cluster.close();
      assertConsumersWaitForTheirTimeout();
    }
    assertIndexEqualsExport();
    assertNoPlaintext();

    long middleMs =
        receipts.stream()
            .mapToLong(receipt -> receipt.getResult().getLogTimeMs())
            .sorted()
            .toArray()[receipts.size() / 2];
    for (long untilMs : List.of(middleMs - 1, middleMs, Long.MAX_VALUE)) {
      restoreCluster(
          0,
          "@backup --archive @archive"
              + (untilMs == Long.MAX_VALUE ? "" : " --until " + Instant.ofEpochMilli(untilMs)));
      assertRestoredStates(directory.resolve("restored-" + restoreCount), receipts, untilMs);
    }
    assertWrongArchivesAreRefused(middleMs);
    assertDamageIsRefused();
    assertForgeryIsRefused();
  }

  private List<Outcome.Certified> runConsumersUnderLoad() throws Exception {
    cluster.applyChange(
        "enrol_client: {name: shop, public_key: '%s'}".formatted(cluster.generateKey("shop")));
    String index = "index GENESIS KEY --backup @backup --database @index.db";
    String archive = "archive GENESIS --encrypt-to @vault.pub --output @archive";
    PrescriptionLoad load =
        new PrescriptionLoad(
            cluster,
            List.of(
                cluster.root.resolve("shop.key"), cluster.root.resolve("clients/client-0001.key")));
    try (load) {
      for (int round = 1; round <= 3; round++) {
        long startMs = System.currentTimeMillis();
        List<Process> consumers =
            List.of(startProcess(index + " --follow"), startProcess(archive + " --follow"));
        try {
          Path segment = getSegmentFile(round);
          OperatedCluster.waitUntil(
              "both consumers advance", () -> Files.exists(segment) && readIndexTimeMs() > startMs);
          if (round == 1) {
            cluster.applyChange("split_shard: {object: 1}");
            runCommand(0, "backup GENESIS --output @during-split");
            runCommand(0, "verify GENESIS @during-split");
          } else if (round == 2) {
            cluster.killManager("d01-h00");
          }
          assertThat(consumers).allMatch(Process::isAlive);
        } catch (AssertionError e) {
          throw new AssertionError(Files.readString(directory.resolve("log")), e);
        } finally {
          consumers.forEach(consumer -> consumer.destroyForcibly().onExit().join());
        }
      }
    }
    runCommand(0, index);
    runCommand(0, archive);
    return load.receipts.stream()
        .sorted(
            Comparator.comparing(
                Outcome.Certified::getResult,
                Comparator.comparing(Result::getHeight).thenComparing(Result::getIndex)))
        .toList();
  }

  /**
   * Its object is from before the change, and the backup's newest snapshot from after the expiry.
   */
  private void assertChangeOfExpiredRowIsApplied() throws IOException {
    Path key = cluster.root.resolve("clients/client-0001.key");
    cluster
        .sendRequest(
            key,
            """
            {"op":"register","prescription_id":"expired","patient_id":"expired","drug_code":"D",\
            "quantity_per_fill":1,"fills":1,"min_refill_interval_ms":0,"valid_for_ms":1}\
            """)
        .assertExitCode(0);
    runCommand(0, "backup GENESIS --output @mixed");
    assertThat(
            cluster
                .sendRequest(key, "{\"op\":\"cancel\",\"prescription_id\":\"expired\"}")
                .output())
        .contains("CANCELLED");
    cluster.applyChange("set_service: {name: prescriptions, settings: {record_retention_ms: 0}}");
    int otherObject =
        (new PrescriptionRequest.Cancel("expired").encode().getObjectIndex(OBJECT_COUNT) + 1)
            % OBJECT_COUNT;
    runCommand(0, "backup GENESIS --output @newer --object " + otherObject);
    try (Stream<Path> files = Files.list(directory.resolve("newer"))) {
      for (Path file : files.toList()) {
        Files.copy(
            file,
            directory.resolve("mixed").resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }

    assertThat(runCommand(0, "index GENESIS --backup @mixed --database @mixed.db").output())
        .contains(": 1 change");
    assertThat(runCommand(0, "search --database @mixed.db --patient expired").output())
        .startsWith("Prescriptions: 0.");
  }

  /** Each command starts with another call to the cluster. */
  private void assertConsumersWaitForTheirTimeout() {
    for (String command :
        List.of(
            "index --database @outage.db",
            "archive --output @outage",
            "changefeed --client shop",
            "changefeed --key @cluster/shop.key")) {
      long startNs = System.nanoTime();
      assertThat(runCommand(1, command + " GENESIS --follow --timeout 1").error())
          .contains("no standby returned a certified state");
      assertThat(System.nanoTime() - startNs).as(command).isGreaterThan(1_000_000_000L);
    }
  }

  private long readIndexTimeMs() {
    return CommandResult.runCommand(expandCommand("search --json --database @index.db --patient P"))
        .parseJson()
        .path("complete_until_ms")
        .asLong();
  }

  private void assertIndexEqualsExport() throws IOException {
    runCommand(0, "export GENESIS --backup @final --output @export");
    List<Object> prescriptions = new ArrayList<>();
    List<Object> claims = new ArrayList<>();
    JsonLines.readLines(
        directory.resolve("export"),
        (line, _) -> {
          if (line.remove("claims") instanceof List<?> listed) {
            for (Object claim : listed) {
              Map<Object, Object> row = new HashMap<>((Map<?, ?>) claim);
              Stream.of("prescription_id", "patient_id", "drug_code")
                  .forEach(name -> row.put(name, line.get(name)));
              claims.add(row);
            }
            line.keySet()
                .removeAll(
                    Set.of(
                        "kind",
                        "adjacent_claims",
                        "next_fill_at_ms",
                        "latest_claim_sequence",
                        "unlisted_claim_count"));
            prescriptions.add(line);
          }
        });
    assertThat(searchIndex("--patient patient-0", "--patient patient-\"9"))
        .hasSizeGreaterThan(10)
        .containsExactlyInAnyOrderElementsOf(prescriptions);
    assertThat(searchIndex("--pharmacy shop", "--pharmacy client-0001"))
        .hasSizeGreaterThan(10)
        .containsExactlyInAnyOrderElementsOf(claims);
    assertThat(runCommand(0, "search --database @index.db --pharmacy shop").output())
        .contains("<U+0000>;--");
  }

  private List<Object> searchIndex(String... conditions) {
    List<Object> rows = new ArrayList<>();
    for (String condition : conditions) {
      String output = runCommand(0, "search --json --database @index.db " + condition).output();
      for (JsonNode match : Json.parseResponse(output.getBytes(UTF_8)).path("matches")) {
        rows.add(
            Json.convertToMap(
                ((ObjectNode) match)
                    .remove(List.of("pharmacy_name", "registrant_name", "registered_at_ms"))));
      }
    }
    return rows;
  }

  private void assertNoPlaintext() throws IOException {
    runCommand(
        0, "export GENESIS KEY --backup @backup --encrypt-to @vault.pub --output @export.gpg");
    runCommand(0, "restore records @export.gpg KEY --output @imported" + SHAPE);
    for (String name : List.of("backup", "archive", "export.gpg")) {
      try (Stream<Path> files = Files.walk(directory.resolve(name))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain("patient-");
        }
      }
    }
    assertThat(runCommand(1, "verify GENESIS @archive").output()).contains("--decryption-key");
  }

  /** Executes the clients' own requests in the order of their receipts, without the feed. */
  private void assertRestoredStates(Path restored, List<Outcome.Certified> receipts, long untilMs)
      throws IOException {
    ClusterIdentity identity = ClusterFiles.readIdentity(restored.resolve("genesis.json"));
    for (int object = 0; object < OBJECT_COUNT; object++) {
      OfflineObject expected =
          new OfflineObject(readInitialState(directory.resolve("imported"), object));
      for (Outcome.Certified receipt : receipts) {
        Request request = receipt.request().getRequest();
        long timeMs = receipt.getResult().getLogTimeMs();
        if (request.getObject() == object && timeMs <= untilMs) {
          OfflineObject.Call call =
              new OfflineObject.Call(
                  identity.getInitialConfig().getService(),
                  identity.getGenesis().getClients(request.getClient()),
                  object,
                  OBJECT_COUNT,
                  timeMs,
                  request.getPayload());
          assertThat(expected.executeCall(new PrescriptionService(), call).getPayload())
              .isEqualTo(receipt.getResult().getPayload());
        }
      }
      assertThat(listEntries(readInitialState(restored, object)))
          .isNotEmpty()
          .isEqualTo(listEntries(expected.commitState()));
    }
  }

  private void assertWrongArchivesAreRefused(long middleMs) throws IOException {
    assertThat(
            restoreCluster(
                2, "@backup --archive @archive --until " + Instant.now().plusSeconds(60)))
        .contains("archive/manifest", "incomplete");
    assertThat(
            restoreCluster(
                2, "@final --archive @archive --until " + Instant.ofEpochMilli(middleMs)))
        .contains("use an older backup");
    assertThat(restoreCluster(2, "@backup --archive @late"))
        .contains("late/manifest", "starts after the backup");
    assertThat(runCommand(1, "verify --genesis @imported/genesis.json KEY @archive").output())
        .contains("archive/manifest", "another cluster");
    Files.move(getSegmentFile(1), directory.resolve("segment"));
    restoreCluster(0, "@final --archive @archive");
    Files.move(directory.resolve("segment"), getSegmentFile(1));
  }

  private void assertDamageIsRefused() throws IOException {
    int lastNumber = 1;
    while (Files.exists(getSegmentFile(lastNumber + 1))) {
      lastNumber++;
    }
    for (Path file :
        List.of(
            getSegmentFile(1), getSegmentFile(lastNumber), directory.resolve("archive/manifest"))) {
      byte[] intact = Files.readAllBytes(file);
      byte[] changed = intact.clone();
      changed[intact.length / 2] ^= 1;
      for (byte[] content :
          List.of(
              changed,
              Arrays.copyOf(intact, intact.length - 1),
              Arrays.copyOf(intact, intact.length + 1),
              new byte[0],
              Files.readAllBytes(getSegmentFile(2)))) {
        Files.write(file, content);
        assertThat(restoreCluster(2, "@backup --archive @archive")).contains(file.toString());
      }
      Files.delete(file);
      assertThat(restoreCluster(2, "@backup --archive @archive"))
          .contains(file + ": does not exist");
      assertThat(directory.resolve("restored-" + restoreCount)).doesNotExist();
      Files.write(file, intact);
    }
    runCommand(0, "verify GENESIS KEY @archive");
  }

  /** The altered segment has a valid checksum. */
  private void assertForgeryIsRefused() throws IOException {
    runCommand(0, "verify GENESIS @plain");
    assertThat(restoreCluster(2, "@backup --archive @plain")).contains("starts after the backup");
    Path file = directory.resolve("plain/0000000/0000000001.changes");
    byte[] content;
    try (InputStream input = new InflaterInputStream(Files.newInputStream(file))) {
      content = input.readAllBytes();
    }
    String text = new String(content, StandardCharsets.ISO_8859_1);
    for (int offset : List.of(text.indexOf("\0;--"), text.lastIndexOf("\0;--"))) {
      byte[] altered = content.clone();
      altered[offset] = 'x';
      try (OutputStream output = new DeflaterOutputStream(Files.newOutputStream(file))) {
        output.write(altered);
      }
      assertThat(runCommand(1, "verify GENESIS @plain").output())
          .contains(file + "; the archive has been altered");
    }
  }

  private static ObjectState readInitialState(Path root, int object) throws IOException {
    return StateFile.readState(
            root.resolve("hosts/d00-h00/initial-state/shard-0.state"),
            new ClusterDirectory(root).readGenesis().getShards(0).getInitialStateRoot())
        .getObjectState(object);
  }

  private static List<Object> listEntries(ObjectState state) {
    List<Object> entries = new ArrayList<>();
    new ServiceEntries(state, 0, OptionalLong.empty())
        .visitEntries(
            entry ->
                entries.add(
                    List.of(
                        entry.keyHash(), ByteString.copyFrom(entry.value()), entry.expiresAtMs())));
    return entries;
  }

  private Path getSegmentFile(int number) {
    return directory.resolve("archive/0000000/%010d.changes.gpg".formatted(number));
  }

  private String restoreCluster(int expectedExitCode, String options) {
    return runCommand(
            expectedExitCode,
            "restore cluster GENESIS KEY --output @restored-"
                + ++restoreCount
                + " --backup "
                + options
                + SHAPE)
        .error();
  }

  private CommandResult runCommand(int expectedExitCode, String command) {
    return CommandResult.runCommand(expandCommand(command)).assertExitCode(expectedExitCode);
  }

  private Process startProcess(String command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + directory,
            "-cp",
            System.getProperty("java.class.path"),
            CordonCommand.class.getName());
    builder.command().addAll(List.of(expandCommand(command).split(" ")));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
        .start();
  }

  /** "@name" is a file in the test's directory. */
  private String expandCommand(String command) {
    return command
        .replace("GENESIS", "--genesis @cluster/genesis.json")
        .replace("KEY", "--decryption-key @vault.key")
        .replace("@", directory + "/");
  }
}
