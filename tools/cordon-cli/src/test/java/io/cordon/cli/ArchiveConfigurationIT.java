package io.cordon.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.api.ObjectRouter;
import io.cordon.backup.proto.ArchiveManifest;
import io.cordon.execution.ServiceEntries;
import io.cordon.fixtures.GnuPg;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.manager.StateFile;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.Genesis;
import io.cordon.setup.ClusterDirectory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives and indexes a cluster of one host whose clients or retention change. */
class ArchiveConfigurationIT {
  private static final int OBJECT_COUNT = 3;
  private static final String SHAPE = " --domains 1 --objects 3 --replicas 1 --clients 1";

  @TempDir Path directory;
  private OperatedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new OperatedCluster(directory.resolve("cluster"));
    runCommand(0, "init --output @cluster --base-port " + ReservedPorts.reservePorts(2) + SHAPE);
    cluster.startManagers();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void theIdOfAWriterThatTheArchiveDoesNotListIsRevoked() throws IOException {
    runCommand(0, "backup GENESIS --output @backup");
    runCommand(0, "archive GENESIS --output @archive");
    ArchiveManifest earlier = readManifest();
    int newId = readGenesis("cluster").getClientsCount();
    cluster.applyChange(
        "enrol_client: {name: clinic, public_key: '%s', roles: [register]}"
            .formatted(cluster.generateKey("clinic")));
    registerPrescription("clinic.key", "RX", 86_400_000);
    runCommand(0, "archive GENESIS --output @archive");
    // The last commit before a failure of the cluster keeps the previous proof.
    writeManifest(readManifest().toBuilder().setStateProof(earlier.getStateProof()).build());

    assertThat(restoreCluster("restored", "").getClientsList())
        .filteredOn(Client::getRevoked)
        .extracting(Client::getId)
        .containsExactly(newId);
  }

  @Test
  void recordsThatAShorterRetentionDeletedStayDeleted() throws IOException {
    for (int index = 0; index < 9; index++) {
      registerPrescription("clients/client-0000.key", "RX-" + index, 1);
    }
    runCommand(0, "backup GENESIS --output @backup");
    runCommand(0, "index GENESIS --database @index.db");
    assertThat(countIndexedRecords()).isEqualTo(9);
    setRetention(0);
    setRetention(31_536_000_000L);
    Instant purgeTime = fetchLogTime();

    runCommand(0, "archive GENESIS --output @archive");
    runCommand(0, "index GENESIS --database @index.db");
    assertThat(countRestoredEntries("idle", purgeTime)).isZero();
    assertThat(countIndexedRecords()).isZero();

    // After a later change, the manifest has another configuration.
    registerPrescription("clients/client-0000.key", "RX-kept", 86_400_000);
    Instant writeTime = fetchLogTime();
    setRetention(1_000);
    runCommand(0, "archive GENESIS --output @archive");
    assertThat(countRestoredEntries("superseded", purgeTime)).isZero();
    assertThat(countRestoredEntries("written", writeTime)).isOne();
  }

  /** The cluster state in an archive of release 0.4.0 lists no change of the service either. */
  @Test
  void aDeletionThatOnlyTheBlocksShowIsKept() throws IOException {
    for (int index = 0; index < 9; index++) {
      registerPrescription("clients/client-0000.key", "RX-" + index, 1);
    }
    runCommand(0, "backup GENESIS --output @backup");
    runCommand(0, "archive GENESIS --output @archive");
    ArchiveManifest earlier = readManifest();
    setRetention(0);
    setRetention(31_536_000_000L);
    registerPrescription("clients/client-0000.key", "RX-kept", 86_400_000);
    Instant writeTime = fetchLogTime();
    runCommand(0, "archive GENESIS --output @archive");
    writeManifest(readManifest().toBuilder().setStateProof(earlier.getStateProof()).build());

    assertThat(countRestoredEntries("written", writeTime)).isOne();
  }

  @Test
  void aRestoreBetweenTwoChangesThatNoArchiveSawHasTheFirst() throws IOException {
    registerPrescription("clients/client-0000.key", "RX", 1);
    runCommand(0, "backup GENESIS --output @backup");
    Instant retainedTime = fetchLogTime();
    setRetention(0);
    Instant purgeTime = fetchLogTime();
    setRetention(31_536_000_000L);
    runCommand(0, "archive GENESIS --output @archive");

    assertThat(countRestoredEntries("before", retainedTime)).isOne();
    assertThat(countRestoredEntries("between", purgeTime)).isZero();
  }

  @Test
  void aLaterRevocationRevivesNoPurgedRecord() throws IOException {
    registerPrescription("clients/client-0000.key", "RX", 1);
    runCommand(0, "backup GENESIS --output @backup");
    setRetention(0);
    Instant purgeTime = fetchLogTime();
    cluster.applyChange("revoke_client: client-0000");
    runCommand(0, "archive GENESIS --output @archive");

    assertThat(countRestoredEntries("restored", purgeTime)).as("restored entries").isZero();
  }

  @Test
  void aRestoreToATimeBeforeADamagedSegmentKeepsLaterRevocations() throws IOException {
    runCommand(0, "backup GENESIS --output @backup");
    registerPrescription("clients/client-0000.key", "RX-1", 86_400_000);
    Instant intactTime = fetchLogTime();
    runCommand(0, "archive GENESIS --output @archive");
    // The writer makes such a copy after every 100th segment.
    String pathFormat = "archive/0000000/%010d.%s";
    long intactCount = readManifest().getSegmentCount();
    Files.copy(
        directory.resolve("archive/manifest"),
        directory.resolve(pathFormat.formatted(intactCount, "manifest")));
    registerPrescription("clients/client-0000.key", "RX-2", 86_400_000);
    Instant damagedTime = fetchLogTime();
    cluster.applyChange("revoke_client: client-0000");
    runCommand(0, "archive GENESIS --output @archive");
    for (String suffix : List.of("changes", "manifest")) {
      Files.writeString(directory.resolve(pathFormat.formatted(intactCount + 1, suffix)), "damage");
    }

    runCommand(
        2,
        "restore cluster GENESIS --backup @backup --archive @archive --output @refused --until "
            + damagedTime
            + SHAPE);
    assertThat(countRestoredEntries("restored", intactTime)).isOne();
    assertThat(readGenesis("restored").getClients(0).getRevoked()).isTrue();
  }

  @Test
  void eachObjectGetsTheNewerOfItsBackupAndTheArchive() throws IOException {
    runCommand(0, "backup GENESIS --output @backup");
    for (int index = 0; index < 18; index++) {
      if (index == 9) {
        runCommand(0, "archive GENESIS --output @archive");
      }
      registerPrescription("clients/client-0000.key", "RX-" + index, 86_400_000);
    }
    runCommand(0, "backup GENESIS --output @newer");
    assertThat(
            runCommand(
                    2,
                    "restore cluster GENESIS --backup @newer --archive @archive --output @refused"
                        + SHAPE)
                .error())
        .contains("archive/manifest", "ends before");
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory.resolve("newer"), "{object-0.*,cluster-*}")) {
      for (Path file : files) {
        Files.copy(file, directory.resolve("backup").resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }
    long laterCount =
        IntStream.range(9, 18)
            .filter(
                index ->
                    ObjectRouter.getObjectIndex(("RX-" + index).getBytes(UTF_8), OBJECT_COUNT) == 0)
            .count();

    assertThat(laterCount).isBetween(1L, 8L);
    assertThat(countEntries("restored", restoreCluster("restored", ""), Instant.now()))
        .isEqualTo(9 + laterCount);
  }

  @Test
  void anEncryptedArchiveWithoutSegmentsDoesNotContinueInPlaintext() throws Exception {
    try (GnuPg gpg = new GnuPg(directory)) {
      gpg.generateKey("vault", "future-default", "");
    }
    runCommand(0, "archive GENESIS --encrypt-to @vault.pub --output @archive");
    assertThat(runCommand(2, "archive GENESIS --output @archive").error()).contains("--encrypt-to");
  }

  @Test
  void anExportedSpecHasTheKeysOfTheNewerOfTheBackupAndTheArchive() throws IOException {
    runCommand(0, "backup GENESIS --output @backup");
    rotateOperatorKey("archived");
    runCommand(0, "archive GENESIS --output @archive");
    restoreWithExportedSpec("backup");

    rotateOperatorKey("latest");
    runCommand(0, "backup GENESIS --output @newer");
    restoreWithExportedSpec("newer");
    assertThat(
            runCommand(2, "spec export GENESIS --archive @archive --output @refused.yaml").error())
        .contains("--archive needs --backup");
  }

  @Test
  void anArchiveHasTheLastWriteOfAFrozenObject() throws IOException {
    runCommand(0, "backup GENESIS --output @backup");
    runCommand(0, "archive GENESIS --output @archive");
    registerPrescription("clients/client-0000.key", "RX", 86_400_000);
    cluster.applyChange(
        "freeze_object: " + ObjectRouter.getObjectIndex("RX".getBytes(UTF_8), OBJECT_COUNT));
    CommandResult.runCommand(
        "archive --genesis %s --timeout 2 --output %s",
        cluster.genesis, directory.resolve("archive"));

    assertThat(countEntries("restored", restoreCluster("restored", ""), Instant.now()))
        .as("restored entries of a frozen object")
        .isOne();
  }

  @Test
  void aDeniedClaimKeepsItsIdempotencyKeyAfterARestore() throws IOException {
    String request = "request --key @cluster/clients/client-0000.key ";
    String claim =
        "{\"op\":\"authorize\",\"prescription_id\":\"RX\",\"claim_id\":\"%s\",\"quantity\":1}";
    String deniedRequest = request + "--idempotency-key denied " + claim.formatted("B");
    registerPrescription("clients/client-0000.key", "RX", 86_400_000);
    runCommand(0, "backup GENESIS --output @backup");
    runCommand(0, request + claim.formatted("A") + " GENESIS");
    assertThat(runCommand(0, deniedRequest + " GENESIS").output()).contains("NO_FILLS_LEFT");
    runCommand(
        0, request + "{\"op\":\"reverse\",\"prescription_id\":\"RX\",\"claim_id\":\"A\"} GENESIS");
    assertThat(runCommand(0, deniedRequest + " GENESIS").output()).contains("NO_FILLS_LEFT");
    runCommand(0, "archive GENESIS --output @archive");
    cluster.close();
    restoreCluster("restored", " --base-port " + ReservedPorts.reservePorts(2));
    cluster = new OperatedCluster(directory.resolve("restored"));
    cluster.startManagers();

    assertThat(runCommand(0, deniedRequest + " --genesis @restored/genesis.json").output())
        .as("repeat of a denied claim")
        .contains("NO_FILLS_LEFT");
  }

  private void rotateOperatorKey(String keyName) throws IOException {
    cluster.applyChange(
        "rotate_operator_key: {index: 2, public_key: '%s'}"
            .formatted(cluster.generateKey(keyName)));
  }

  private void restoreWithExportedSpec(String backupName) {
    String source = "GENESIS --archive @archive --backup @" + backupName;
    runCommand(0, "spec export %s --output @%s.yaml".formatted(source, backupName));
    runCommand(
        0,
        "restore cluster %s --spec @%2$s.yaml --output @from-%2$s".formatted(source, backupName));
  }

  private void registerPrescription(String keyName, String id, long validForMs) {
    String request =
        """
        {"op":"register","prescription_id":"%s","patient_id":"P","drug_code":"D",\
        "quantity_per_fill":1,"fills":1,"min_refill_interval_ms":0,"valid_for_ms":%d}\
        """
            .formatted(id, validForMs);
    assertThat(cluster.sendRequest(cluster.root.resolve(keyName), request).output())
        .contains("REGISTERED");
  }

  private void setRetention(long retentionMs) throws IOException {
    cluster.applyChange(
        "set_service: {name: prescriptions, settings: {record_retention_ms: %d}}"
            .formatted(retentionMs));
  }

  /** Returns a log time that is no earlier than any confirmed write or operator change. */
  private Instant fetchLogTime() {
    return Instant.ofEpochMilli(
        runCommand(
                0,
                "request GENESIS --json --key @cluster/clients/client-0000.key {\"op\":\"get\",\"prescription_id\":\"none\"}")
            .parseJson()
            .at("/receipt/log_time_ms")
            .asLong());
  }

  private int countIndexedRecords() {
    return runCommand(0, "search --database @index.db --patient P --json")
        .parseJson()
        .path("matches")
        .size();
  }

  private int countRestoredEntries(String name, Instant until) throws IOException {
    return countEntries(name, restoreCluster(name, " --until " + until), until);
  }

  private int countEntries(String name, Genesis genesis, Instant until) throws IOException {
    AtomicInteger entryCount = new AtomicInteger();
    for (int object = 0; object < OBJECT_COUNT; object++) {
      Path file =
          StateFile.getPath(directory.resolve(name + "/hosts/d00-h00/initial-state"), object);
      new ServiceEntries(
              StateFile.readState(file, genesis.getObjects(object).getInitialStateRoot()),
              until.toEpochMilli(),
              OptionalLong.of(31_536_000_000L))
          .visitEntries(_ -> entryCount.incrementAndGet());
    }
    return entryCount.get();
  }

  private Genesis restoreCluster(String name, String options) throws IOException {
    runCommand(
        0,
        "restore cluster GENESIS --backup @backup --archive @archive --output @"
            + name
            + options
            + SHAPE);
    return readGenesis(name);
  }

  private Genesis readGenesis(String name) throws IOException {
    return new ClusterDirectory(directory.resolve(name)).readGenesis();
  }

  private ArchiveManifest readManifest() throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new InflaterInputStream(Files.newInputStream(directory.resolve("archive/manifest"))))) {
      return ArchiveManifest.parseFrom(input.readNBytes(input.readInt()));
    }
  }

  private void writeManifest(ArchiveManifest manifest) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(
            new DeflaterOutputStream(
                Files.newOutputStream(directory.resolve("archive/manifest"))))) {
      output.writeInt(manifest.getSerializedSize());
      output.write(manifest.toByteArray());
    }
  }

  /** "@name" is a file in the test's directory. */
  private CommandResult runCommand(int expectedExitCode, String command) {
    return CommandResult.runCommand(
            command
                .replace("GENESIS", "--genesis @cluster/genesis.json")
                .replace("@", directory + "/"))
        .assertExitCode(expectedExitCode);
  }
}
