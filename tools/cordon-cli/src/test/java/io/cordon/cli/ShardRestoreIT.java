package io.cordon.cli;

import static io.cordon.cli.OperatedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cordon.api.ObjectRouter;
import io.cordon.fixtures.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saves and restores objects that share shards, before and after a split. */
class ShardRestoreIT {
  private static final int OBJECT_COUNT = 5;
  private static final int RECORD_COUNT = 400;
  private static final String REPLICA_HOST = "d00-h01";

  @TempDir Path directory;
  private OperatedCluster cluster;

  /**
   * Objects 0 and 1 are shard 0, and objects 2 to 4 are shard 1. The split makes object 3 shard 2.
   */
  @Test
  void lostShardsAreRestoredFromABackupFromBeforeTheirSplit() throws Exception {
    writeRecords();
    try (OperatedCluster started = new OperatedCluster(directory.resolve("cluster"))) {
      cluster = started;
      runCommand(
          0,
          "restore records @records --domains 1 --hosts-per-domain 2 --objects 5 --shards 2 --replicas 1 --clients 2 --output @cluster --base-port "
              + ReservedPorts.reservePorts(4));
      cluster.startManagers();
      runCommand(0, "backup GENESIS --output @backup");
      checkDamagedDirectoryIsRefused();
      assertThat(authorizeClaims("before")).containsOnly(1);
      cluster.applyChange("split_shard: {object: 3}");
      waitUntil(
          "object 3 has its own shard",
          () -> cluster.fetchStatus().at("/groups/3/shard").asInt() == 2);
      runCommand(0, "backup GENESIS --object 3,4 --output @split");
      runCommand(0, "verify GENESIS --object 3,4 @split");
      assertThat(authorizeClaims("after")).containsOnly(2);
      runCommand(0, "archive GENESIS --backup @backup --output @archive");
      checkStaleBackupHasEveryClaim();

      restoreLostShards();

      assertThat(authorizeClaims("restored")).containsOnly(3);
      runCommand(0, "backup GENESIS --output @last");
      assertThat(countExportedRecords("last")).isEqualTo(RECORD_COUNT);
    }
  }

  private void checkDamagedDirectoryIsRefused() throws IOException {
    List<Path> proofs;
    try (Stream<Path> files = Files.list(directory.resolve("backup"))) {
      proofs = files.filter(file -> file.toString().endsWith(".directory.proof")).toList();
    }
    assertThat(proofs).hasSize(2);
    byte[] intact = Files.readAllBytes(proofs.getFirst());
    for (int offset = 0; offset < intact.length; offset += intact.length / 20) {
      byte[] damaged = intact.clone();
      damaged[offset] ^= 1;
      Files.write(proofs.getFirst(), damaged);
      assertThat(runCommand(1, "verify GENESIS @backup").output())
          .contains(proofs.getFirst().toString());
    }
    Files.write(proofs.getFirst(), intact);
  }

  private void checkStaleBackupHasEveryClaim() throws IOException {
    runCommand(0, "backup GENESIS --allow-stale --source " + REPLICA_HOST + " --output @stale");
    assertThat(countExportedRecords("stale")).isEqualTo(RECORD_COUNT);
    assertThat(Files.readAllLines(directory.resolve("stale.jsonl")))
        .filteredOn(line -> line.contains("\"after\""))
        .hasSize(OBJECT_COUNT);
  }

  private void restoreLostShards() throws Exception {
    cluster.killManager(REPLICA_HOST);
    Files.move(cluster.getHostDirectory(REPLICA_HOST).resolve("data"), directory.resolve("lost"));
    waitUntil(
        "no member is left",
        () -> {
          JsonNode groups = cluster.fetchStatus().path("groups");
          return !groups.isEmpty()
              && groups.valueStream().allMatch(group -> group.path("members").isEmpty());
        });
    String restore = "restore objects GENESIS --backup @backup --archive @archive --output @change";
    assertThat(runCommand(2, restore + " --object 0,2,3").error()).contains("must also name 1,4");

    String messages = runCommand(0, restore + " --object 0-4").error();

    Path stateDirectory =
        Files.createDirectories(cluster.getHostDirectory("d00-h00").resolve("initial-state"));
    for (String name : List.of("shard-0.state", "shard-1.state", "shard-2.state")) {
      Path file = directory.resolve("change.states").resolve(name);
      assertThat(messages).contains("copy " + file);
      Files.copy(file, stateDirectory.resolve(name));
    }
    cluster
        .submitChange(
            directory.resolve("change"), cluster.getOperatorKey(0), cluster.getOperatorKey(1))
        .assertExitCode(0);
    cluster.startManagers();
  }

  private long countExportedRecords(String backup) throws IOException {
    runCommand(
        0,
        "export GENESIS --allow-uncertified --backup @%1$s --output @%1$s.jsonl".formatted(backup));
    return Files.readAllLines(directory.resolve(backup + ".jsonl")).stream()
        .filter(line -> line.contains("\"patient_id\""))
        .count();
  }

  /** Returns the fill number of one claim in each object. */
  private List<Integer> authorizeClaims(String claimId) {
    return IntStream.range(0, OBJECT_COUNT)
        .mapToObj(
            object ->
                cluster
                    .sendRequest(
                        cluster.root.resolve("clients/client-0000.key"),
                        """
                        {"op":"authorize","prescription_id":"%s","claim_id":"%s","quantity":1}"""
                            .formatted(findPrescription(object), claimId))
                    .assertExitCode(0)
                    .parseJson()
                    .at("/result/fill_number")
                    .asInt())
        .toList();
  }

  private static String findPrescription(int object) {
    return IntStream.range(0, RECORD_COUNT)
        .mapToObj(index -> "RX-" + index)
        .filter(id -> ObjectRouter.getObjectIndex(id.getBytes(UTF_8), OBJECT_COUNT) == object)
        .findFirst()
        .orElseThrow();
  }

  private void writeRecords() throws IOException {
    Instant time = Instant.now().minusSeconds(60);
    Files.write(
        directory.resolve("records"),
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(
                index ->
                    """
                    {"client": "client-0001", "time": "%s", "op": "register", \
                    "prescription_id": "RX-%d", "patient_id": "P", "drug_code": "D", \
                    "quantity_per_fill": 1, "fills": 3, "min_refill_interval_ms": 0, \
                    "valid_for_ms": 86400000}"""
                        .formatted(time, index))
            .toList());
  }

  private CommandResult runCommand(int exitCode, String command) {
    return CommandResult.runCommand(
            command
                .replace("GENESIS", "--genesis @cluster/genesis.json")
                .replace("@", directory + "/"))
        .assertExitCode(exitCode);
  }
}
