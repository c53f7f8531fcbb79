package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static io.cordon.cli.OperatedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.cordon.api.ObjectRouter;
import io.cordon.backup.JsonLines;
import io.cordon.client.CordonClient;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.gateway.Json;
import io.cordon.manager.StateFile;
import io.cordon.prescriptions.PrescriptionCodec;
import io.cordon.prescriptions.StorageKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports records, backs them up, and restores them into a new and into a running cluster. */
class BackupIT {
  private static final String SHAPE =
      " --domains 4 --objects 3 --replicas 4 --clients 2 --output %s";
  private static final int RECORD_COUNT = 20_000;

  @TempDir Path directory;
  private Path backup;
  private Path key;

  @Test
  void restoredDataGivesTheSameAnswersAndDamageIsRefused() throws Exception {
    backup = directory.resolve("backup");
    try (OperatedCluster original = new OperatedCluster(directory.resolve("original"));
        OperatedCluster restored = new OperatedCluster(directory.resolve("restored"))) {
      runCommand(
              "restore records %s --hosts-per-domain 2 --shards 3 --base-port %s" + SHAPE,
              writeRecords(),
              ReservedPorts.reservePorts(16),
              original.root)
          .assertExitCode(0);
      original.startManagers();
      key = original.root.resolve("shop.key");
      original.applyChange(
          "enrol_client: {name: shop, public_key: '%s'}".formatted(original.generateKey("shop")));
      assertThat(sendRequest(original, "authorize", 1, "C1").path("fill_number").asInt())
          .isEqualTo(1);
      assertThat(sendRequest(original, "authorize", 0, "C1").path("status").asText())
          .isEqualTo("EXPIRED");
      assertThat(
              runCommand(
                      "backup --timeout 1 --genesis %s --key %s --output %s",
                      original.genesis, original.root.resolve("auditor.key"), backup)
                  .assertExitCode(1)
                  .error())
          .contains("does not have the backup role")
          .doesNotContain("cannot be backed up");
      checkRecoveryIsRefused(original);
      sendRequest(original, "authorize", 2, "C1");
      original
          .sendRequest(key, "{\"op\":\"reverse\",\"prescription_id\":\"RX-2\",\"claim_id\":\"C1\"}")
          .assertExitCode(0);
      original
          .sendRequest(
              original.root.resolve("clients/client-0001.key"),
              "{\"op\":\"cancel\",\"prescription_id\":\"RX-3\"}")
          .assertExitCode(0);
      runCommand("backup --genesis %s --output %s", original.genesis, backup).assertExitCode(0);
      List<JsonNode> answers = collectAnswers(original);
      checkDamageIsRefused(original, restored.root);
      Path export = exportRecords(original);

      checkLostObjectsAreRestored(original, answers);
      original.close();

      runCommand(
              "restore cluster --shards 2 --genesis %s --backup %s --base-port %s" + SHAPE,
              original.genesis,
              backup,
              ReservedPorts.reservePorts(8),
              restored.root)
          .assertExitCode(0);
      restored.startManagers();
      assertThat(collectAnswers(restored)).isEqualTo(answers);
      runCommand("verify --genesis %s %s", restored.genesis, backup).assertExitCode(1);
      restored.close();
      checkImportIntoFewerObjects(export, answers);
    }
  }

  private Path exportRecords(OperatedCluster cluster) throws IOException {
    Path export = directory.resolve("export.jsonl");
    runCommand("export --genesis %s --backup %s --output %s", cluster.genesis, backup, export)
        .assertExitCode(0);
    Map<Object, JsonNode> recordsById = new HashMap<>();
    JsonLines.readLines(
        export,
        (line, _) -> {
          if ("P".equals(line.get("patient_id"))) {
            recordsById.put(line.get("prescription_id"), Json.convertToTree(line));
          }
        });
    assertThat(recordsById.size()).isEqualTo(RECORD_COUNT);
    assertThat(recordsById.get("RX-1").at("/claims/0/quantity").asInt()).isEqualTo(30);
    assertThat(recordsById.get("RX-2").at("/claims/0/reversed").asBoolean()).isTrue();
    assertThat(recordsById.get("RX-3").path("cancelled").asBoolean()).isTrue();
    return export;
  }

  private void checkImportIntoFewerObjects(Path export, List<JsonNode> answers) {
    try (OperatedCluster imported = new OperatedCluster(directory.resolve("imported"))) {
      runCommand(
              "restore records %s --domains 1 --objects 2 --shards 1 --replicas 1 --output %s --base-port %s",
              export, imported.root, ReservedPorts.reservePorts(2))
          .assertExitCode(0);
      imported.startManagers();
      assertThat(collectAnswers(imported)).isEqualTo(answers);
    }
  }

  /**
   * All objects are lost. Only the last is restored, so the backup meets two failures before it.
   */
  private void checkBackupContinuesPastLostObjects(OperatedCluster cluster, List<Path> hosts)
      throws Exception {
    Path change = directory.resolve("restore-last.json");
    runCommand(
            "restore objects --object 2 --genesis %s --backup %s --output %s",
            cluster.genesis, backup, change)
        .assertExitCode(0);
    installState(hosts, 2);
    cluster
        .submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
        .assertExitCode(0);
    runCommand(
            "backup --object 2 --genesis %s --output %s",
            cluster.genesis, directory.resolve("single"))
        .assertExitCode(0);

    Path partial = directory.resolve("partial");
    assertThat(
            runCommand("backup --timeout 2 --genesis %s --output %s", cluster.genesis, partial)
                .assertExitCode(1)
                .error())
        .contains("object 0 cannot be backed up", "lacks objects [0, 1]");
    runCommand("verify --object 2 --genesis %s %s", cluster.genesis, partial).assertExitCode(0);
    runCommand("verify --genesis %s %s", cluster.genesis, partial).assertExitCode(1);
  }

  private void installState(List<Path> hosts, int object) throws IOException {
    for (Path host : hosts) {
      Files.copy(
          StateFile.getPath(backup, object),
          StateFile.getPath(Files.createDirectories(host.resolve("initial-state")), object));
    }
  }

  private void checkLostObjectsAreRestored(OperatedCluster cluster, List<JsonNode> answers)
      throws Exception {
    Path change = directory.resolve("restore.json");
    String restore = "restore objects --object 0,1 --genesis %s --backup %s --output %s";
    assertThat(runCommand(restore, cluster.genesis, backup, change).assertExitCode(1).error())
        .contains("has a quorum");
    assertThat(sendRequest(cluster, "authorize", 1, "C2").path("fill_number").asInt()).isEqualTo(2);
    Path archive = directory.resolve("archive");
    runCommand("archive --genesis %s --backup %s --output %s", cluster.genesis, backup, archive)
        .assertExitCode(0);
    // Only the second host of each domain has replicas. One of them keeps its disk, and returns
    // after the restore.
    for (String host : List.of("d00-h01", "d01-h01", "d02-h01", "d03-h01")) {
      cluster.killManager(host);
    }
    for (String host : List.of("d00-h01", "d01-h01", "d02-h01")) {
      Files.move(cluster.getHostDirectory(host).resolve("data"), directory.resolve(host));
    }
    List<Path> hosts = Stream.of("d00-h00", "d01-h00").map(cluster::getHostDirectory).toList();
    waitUntil(
        "no member is left",
        () -> {
          JsonNode groups = cluster.fetchStatus().path("groups");
          return !groups.isEmpty()
              && groups.valueStream().allMatch(group -> group.path("members").isEmpty());
        });
    try (CordonClient client = cluster.connectClient()) {
      client.startTracking();
      waitUntil(
          "the client reports the lost object",
          () -> client.findNotReadyReason().orElse("").contains("shard 0 has fewer members"));
    }
    checkArchiveRestoresTheLaterClaim(cluster, archive);
    checkBackupContinuesPastLostObjects(cluster, hosts);
    runCommand(restore, cluster.genesis, backup, change).assertExitCode(0);
    installState(hosts, 0);
    installState(hosts, 1);
    cluster
        .submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1))
        .assertExitCode(0);
    cluster.startManagers();
    assertThat(collectAnswers(cluster)).isEqualTo(answers);
    checkArchiveRevivesNoDiscardedClaim(cluster, archive);
    assertThat(sendRequest(cluster, "authorize", 1, "C3").path("fill_number").asInt()).isEqualTo(2);
    runCommand("backup --genesis %s --output %s", cluster.genesis, directory.resolve("later"))
        .assertExitCode(0);
    assertThat(cluster.fetchStatus().path("exclusions")).isEmpty();
  }

  /** The archive's claim continues the chain of a backup from after the restore. */
  private void checkArchiveRevivesNoDiscardedClaim(OperatedCluster cluster, Path archive) {
    Path laterBackup = directory.resolve("after-restore");
    runCommand("backup --genesis %s --output %s", cluster.genesis, laterBackup).assertExitCode(0);
    assertThat(
            runCommand(
                    "restore cluster --genesis %s --backup %s --archive %s" + SHAPE,
                    cluster.genesis,
                    laterBackup,
                    archive,
                    directory.resolve("revived"))
                .assertExitCode(2)
                .error())
        .contains("ends before the backup");
  }

  private void checkArchiveRestoresTheLaterClaim(OperatedCluster cluster, Path archive)
      throws IOException {
    int object = ObjectRouter.getObjectIndex("RX-1".getBytes(UTF_8), 3);
    Path change = directory.resolve("replay.json");
    runCommand(
            "restore objects --object %s --genesis %s --backup %s --archive %s --output %s",
            object, cluster.genesis, backup, archive, change)
        .assertExitCode(0);
    Path stateFile = StateFile.getPath(directory.resolve("replay.json.states"), object);
    FileTime writeTime = Files.getLastModifiedTime(stateFile);
    runCommand(
            "restore objects --object %s --genesis %s --backup %s --archive %s --output %s",
            object, cluster.genesis, backup, archive, change)
        .assertExitCode(2);
    assertThat(Files.getLastModifiedTime(stateFile))
        .as("state file after a repeat with an existing --output")
        .isEqualTo(writeTime);
    ObjectState state =
        StateFile.readState(
            stateFile,
            ByteString.copyFrom(
                Json.parseObject(Files.readAllBytes(change))
                    .findValue("state_root")
                    .binaryValue()));
    assertThat(
            new PrescriptionCodec()
                .exportRecord(
                    state.findValue(StorageKeys.createPrescriptionKey("RX-1"), 0).orElseThrow(),
                    storageKey -> state.findValue(storageKey, 0))
                .orElseThrow())
        .containsEntry("fills_remaining", 1);
  }

  private void checkDamageIsRefused(OperatedCluster cluster, Path outputDirectory)
      throws IOException {
    for (String name :
        List.of(
            "object-0.state",
            "object-1.proof",
            Files.readString(backup.resolve("object-1.proof")))) {
      Path file = backup.resolve(name);
      byte[] intact = Files.readAllBytes(file);
      for (int offset = 0; offset < intact.length; offset += intact.length / 20) {
        byte[] damaged = intact.clone();
        damaged[offset] ^= 1;
        for (byte[] content : List.of(damaged, Arrays.copyOf(intact, offset))) {
          Files.write(file, content);
          assertThat(
                  runCommand("verify --genesis %s %s", cluster.genesis, backup)
                      .assertExitCode(1)
                      .output())
              .contains(name);
        }
      }
      Files.delete(file);
      runCommand(
              "restore cluster --genesis %s --backup %s" + SHAPE,
              cluster.genesis,
              backup,
              outputDirectory)
          .assertExitCode(2);
      assertThat(outputDirectory).doesNotExist();
      Files.write(file, intact);
    }
    runCommand("verify --genesis %s %s", cluster.genesis, backup).assertExitCode(0);
  }

  /** The repeated claim is recognized only if the client kept its id. */
  private List<JsonNode> collectAnswers(OperatedCluster cluster) {
    List<JsonNode> answers = new ArrayList<>(List.of(sendRequest(cluster, "authorize", 1, "C1")));
    for (int index : List.of(0, 1, 2, 3, RECORD_COUNT - 1, RECORD_COUNT)) {
      answers.add(sendRequest(cluster, "get", index, ""));
    }
    answers.add(sendRequest(cluster, "history", 2, ""));
    answers.add(sendRequest(cluster, "authorize", 2, "C1"));
    return answers;
  }

  private JsonNode sendRequest(OperatedCluster cluster, String operation, int index, String claim) {
    String claimFields =
        claim.isEmpty() ? "" : ", \"claim_id\": \"" + claim + "\", \"quantity\": 30";
    return cluster
        .sendRequest(
            key,
            """
        {"op": "%s", "prescription_id": "RX-%d"%s}"""
                .formatted(operation, index, claimFields))
        .assertExitCode(0)
        .parseJson()
        .path("result");
  }

  /** The first prescription has expired. */
  private Path writeRecords() throws IOException {
    Instant time = Instant.now().minusSeconds(3600);
    return Files.write(
        directory.resolve("records.jsonl"),
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(
                index ->
                    """
        {"client": "client-0001", "time": "%s", "op": "register", "prescription_id": "RX-%d", \
        "patient_id": "P", "drug_code": "D", "quantity_per_fill": 30, "fills": 3, \
        "min_refill_interval_ms": 0, "valid_for_ms": %d}"""
                        .formatted(time, index, index == 0 ? 1_000 : 86_400_000))
            .toList());
  }

  private static void checkRecoveryIsRefused(OperatedCluster cluster) {
    Path changeFile = cluster.root.resolve("recover.json");
    String command = "service recover --object 0 --genesis %s --output %s --key %s";
    assertThat(
            runCommand(command, cluster.genesis, changeFile, cluster.root.resolve("auditor.key"))
                .assertExitCode(1)
                .error())
        .contains("does not have the backup role", "no host with a copy of object 0 answered");
    assertThat(
            runCommand(command, cluster.genesis, changeFile, cluster.root.resolve("backup.key"))
                .assertExitCode(1)
                .error())
        .contains("has not confirmed a fence", "object 0 has nothing to discard")
        .doesNotContain("No answer");
    assertThat(changeFile).doesNotExist();
  }
}
