package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.api.EncodedRequest;
import io.cordon.api.Service;
import io.cordon.api.ServiceCodec;
import io.cordon.client.VerifiedState;
import io.cordon.client.audit.HistoryAuditor;
import io.cordon.execution.BatchExecutor;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ObjectState;
import io.cordon.execution.OfflineObject;
import io.cordon.execution.RequestAuthenticator;
import io.cordon.gateway.Json;
import io.cordon.manager.ClusterFiles;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClientDirectory;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.HistoryPage;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.protocol.proto.VerifiableRecord;
import io.cordon.protocol.proto.WrongExecution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads the files that earlier releases wrote, by default 0.1.0. */
class ReleasedFilesTest {
  private static final Path FIXTURES = Path.of("../../test-vectors/release-0.1.0");
  private static final Path GENESIS = FIXTURES.resolve("genesis.json");
  private static final Path BACKUP = FIXTURES.resolve("backup");
  private static final String VERIFY = "verify --json --genesis %s %s";
  private static final String EXPORT = "export --genesis %s --backup %s --output %s";
  private static final int PHARMACY_ID = 1;
  private static final int REVERSING_PHARMACY_ID = 2;

  @TempDir Path directory;

  @Test
  void receiptsVerifyWithTheirResultsAndShowOnlySignedFields() throws IOException {
    for (String name :
        List.of(
            "register",
            "authorize",
            "authorize-with-unknown-field",
            "reverse",
            "invalid-argument",
            "get",
            "get-cancelled")) {
      CommandResult verification =
          runCommand(VERIFY, GENESIS, getReceiptFile(name)).assertExitCode(0);
      assertThat(verification.parseJson().path("result"))
          .isEqualTo(readReceipt(name).path("result"));
      assertThat(verification.output()).doesNotContain("IGNORED");
    }
    assertThat(runCommand(VERIFY, GENESIS, getReceiptFile("authorize")).parseJson().path("request"))
        .isEqualTo(readReceipt("authorize").path("request"));
  }

  @Test
  void theEpochFileOfRelease030Verifies() throws IOException {
    Path genesis = FIXTURES.resolveSibling("release-0.3.0/genesis.json");
    assertThat(ClusterFiles.readIdentityWithEpochs(genesis).getKnownChain().getRoster().getEpoch())
        .isEqualTo(1);
  }

  @Test
  void theExclusionVerifiesAndTheCorrectHeaderStaysCorrect() throws Exception {
    Path file = FIXTURES.resolve("exclusion.record");
    assertThat(runCommand(VERIFY, GENESIS, file).assertExitCode(0).output())
        .contains("wrong_execution", "d04-h00");

    ClusterIdentity cluster = ClusterFiles.readIdentity(GENESIS);
    WrongExecution evidence =
        VerifiableRecord.parseFrom(Files.readAllBytes(file))
            .getExclusion()
            .getEvidence()
            .getWrongExecution();
    ResultHeader replayed =
        new BatchExecutor(cluster, new RequestAuthenticator(cluster))
            .executeBatch(
                ObjectState.decodeProof(
                    evidence.getDisputed().getHeader().getPreviousStateRoot(),
                    evidence.getStateProof()),
                evidence.getEntries(0),
                evidence.getBatches(0),
                new ClientDirectory(cluster.getGenesis(), evidence.getConfigs(0)),
                findService(evidence.getConfigs(0).getService()))
            .header();
    assertThat(replayed.toByteString()).isEqualTo(readFixture("correct-header.bin"));
  }

  @Test
  void theManagementHistoryMatchesItsCertificateAndPassesTheAudit() throws Exception {
    ClusterIdentity cluster = ClusterFiles.readIdentity(GENESIS);
    VerifiedState state = readCertifiedState();
    List<ManagementRecord> records =
        Messages.parseMessage(HistoryPage.parser(), readFixture("history.bin")).getRecordsList();
    ByteString digest = cluster.getClusterId();
    for (ManagementRecord record : records) {
      digest = MessageDigests.extendHistory(digest, record);
    }
    assertThat(digest).isEqualTo(state.getStatement().getSummary().getHistoryDigest());
    assertThat(HistoryAuditor.auditHistory(cluster.getGenesis(), records, state.getLogTimeMs()))
        .isEmpty();
  }

  @Test
  void theBackupRestoresWithTheSameAnswersAndDeletionTimesUnderTheCurrentRules()
      throws IOException {
    runCommand(VERIFY, GENESIS, BACKUP).assertExitCode(0);
    restoreCluster(exportSpec(), "new").assertExitCode(0);
    checkRestoredAnswers();
  }

  @Test
  void theExportImportsWithTheSameAnswersDeletionTimesAndClients() throws IOException {
    String export = exportRecords();
    assertThat(export.lines().filter(line -> line.contains("\"patient_id\":\"P-9\""))).hasSize(3);
    importRecords("\uFEFF" + export.replace("\n", "\r\n\r\n"), exportSpec()).assertExitCode(0);
    checkRestoredAnswers();
    Genesis imported = GenesisFile.readGenesis(directory.resolve("new/genesis.json"));
    assertThat(imported.getClients(PHARMACY_ID))
        .isEqualTo(GenesisFile.readGenesis(GENESIS).getClients(PHARMACY_ID));
    assertThat(imported.getClients(3).getRevoked()).isTrue();
    assertThat(export).contains("\"log_time_ms\":" + imported.getMinLogTimeMs() + ",");
    assertThat(directory.resolve("new")).isDirectoryNotContaining("glob:**/staging-*");
  }

  @Test
  void anImportThatWouldLoseOrChangeExportedDataIsRefused() throws IOException {
    String export = exportRecords();
    String spec = exportSpec();
    String reversal =
        export.lines().filter(line -> line.contains("\"reversed\":true")).findFirst().orElseThrow();
    Map<String, String> causesByText =
        Map.of(
            export.substring(0, export.indexOf(reversal)),
            "is truncated",
            export.replace(reversal, ""),
            "line_count is 14, but the export has 13 lines",
            export.replaceFirst(".*\"reversed\":false.*", reversal),
            "line 13: the line repeats",
            export + export,
            "line 15: the export continues",
            export.substring(export.indexOf('\n')),
            "exactly one 'header'",
            export.replace("\"cancelled\":false", "\"cancelled\":true"),
            "cannot be edited",
            export.replace("\"object_count\":2", "\"object_count\":3"),
            "the export's 3 objects",
            export.replace("\"retention_ms\":3", "\"retention_ms\":4"),
            "raise its retention",
            export.replace("\"format_version\":2", "\"format_version\":3"),
            "format_version is 3");
    for (Map.Entry<String, String> entry : causesByText.entrySet()) {
      assertThat(importRecords(entry.getKey(), spec).assertExitCode(2).error())
          .contains(entry.getValue());
      assertThat(directory.resolve("new")).doesNotExist();
    }
  }

  @Test
  void anExportIsPrivateReplacesNoFileAndLeavesNoneAfterAFailure() throws IOException {
    String export = exportRecords();
    Path file = directory.resolve("export.jsonl");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    runCommand(EXPORT, GENESIS, BACKUP, file).assertExitCode(2);
    assertThat(file).hasContent(export);

    Path incomplete = Files.createDirectory(directory.resolve("incomplete"));
    for (String name : List.of("object-0.proof", "object-0.state", "object-1.proof")) {
      Files.copy(BACKUP.resolve(name), incomplete.resolve(name));
    }
    assertThat(
            runCommand(EXPORT, GENESIS, incomplete, incomplete.resolve("export.jsonl"))
                .assertExitCode(2)
                .error())
        .contains("lacks object 1");
    assertThat(incomplete).isDirectoryNotContaining("glob:**/export*");
  }

  private String exportRecords() throws IOException {
    Path file = directory.resolve("export.jsonl");
    runCommand(EXPORT, GENESIS, BACKUP, file).assertExitCode(0);
    return Files.readString(file);
  }

  private CommandResult importRecords(String export, String spec) throws IOException {
    return runCommand(
        "restore records --spec %s --output %s %s",
        Files.writeString(directory.resolve("spec.yaml"), spec),
        directory.resolve("new"),
        Files.writeString(directory.resolve("import.jsonl"), export));
  }

  private void checkRestoredAnswers() throws IOException {
    long expiresAtMs = readReceipt("get").at("/result/expires_at_ms").asLong();
    long deletionTimeMs = expiresAtMs + Duration.ofDays(365).toMillis();
    for (String name : List.of("get", "get-cancelled", "authorize")) {
      ObjectNode receipt = readReceipt(name);
      assertThat(executeRestored(receipt.withObjectProperty("request"), deletionTimeMs - 1))
          .isEqualTo(receipt.path("result").toString());
    }
    ObjectNode claim = readReceipt("authorize").withObjectProperty("request");
    assertThat(executeRestored(claim, deletionTimeMs)).contains("NOT_FOUND");
    assertThat(executeRestored(claim.put("quantity", 9000), expiresAtMs - 1))
        .contains("CLAIM_CONFLICT");
    assertThat(
            executeRestored(
                claim.put("claim_id", "C-2").put("quantity", 20),
                expiresAtMs - 1,
                REVERSING_PHARMACY_ID))
        .contains("CLAIM_REVERSED");
  }

  @Test
  void theExportedSpecKeepsEveryCurrentKeyAndEachRestoreHasItsOwnClusterId() throws Exception {
    String spec = exportSpec();
    assertThat(restoreCluster(spec, "new").assertExitCode(0).parseJson().path("cluster_id"))
        .isNotEqualTo(
            restoreCluster(spec, "second").assertExitCode(0).parseJson().path("cluster_id"));
    Genesis original = GenesisFile.readGenesis(GENESIS);
    Genesis restored = GenesisFile.readGenesis(directory.resolve("new/genesis.json"));
    assertThat(restored.getMembership().getHostsList())
        .isEqualTo(original.getMembership().getHostsList().subList(0, 4));
    assertThat(restored.getOperators())
        .isEqualTo(readCertifiedState().getGlobalState().getOperators());
    assertThat(restored.getClients(PHARMACY_ID)).isEqualTo(original.getClients(PHARMACY_ID));
    assertThat(restored.getClients(3).getRevoked()).isTrue();
    assertThat(restored.getClientsList().getLast().getName()).isEqualTo("new-branch");
  }

  @Test
  void aSpecWithRetiredKeysOrOtherOperatorsIsRefused() throws Exception {
    String spec = exportSpec();
    Genesis original = GenesisFile.readGenesis(GENESIS);
    String outdated =
        spec.replace(
                formatKey(original.getMembership().getHosts(3).getPublicKey()),
                formatKey(original.getMembership().getHosts(4).getPublicKey()))
            .replace(
                formatKey(readCertifiedState().getGlobalState().getOperators().getPublicKeys(1)),
                formatKey(original.getOperators().getPublicKeys(1)));
    assertThat(restoreCluster(outdated, "new").assertExitCode(2).error())
        .contains("host d03-h00, operator 1", "cordon spec export");
    assertThat(
            restoreCluster(spec.replace("threshold: 2", "threshold: 1"), "new")
                .assertExitCode(2)
                .error())
        .contains("--new-operators");
    assertThat(directory.resolve("new")).doesNotExist();
  }

  @Test
  void aRestoreReplacesALostOperatorKeyOnceThatIsConfirmed() throws Exception {
    String newKey =
        runCommand("keygen --output %s", directory.resolve("operator.key")).output().strip();
    String spec =
        exportSpec()
            .replace(
                formatKey(readCertifiedState().getGlobalState().getOperators().getPublicKeys(0)),
                newKey);
    restoreCluster(spec, "new").assertExitCode(2);
    runCommand(
            "restore cluster --new-operators --genesis %s --backup %s --spec %s --output %s",
            GENESIS, BACKUP, directory.resolve("spec.yaml"), directory.resolve("new"))
        .assertExitCode(0);
    assertThat(
            formatKey(
                GenesisFile.readGenesis(directory.resolve("new/genesis.json"))
                    .getOperators()
                    .getPublicKeys(0)))
        .isEqualTo(newKey);
  }

  private String exportSpec() throws IOException {
    Path file = directory.resolve("exported.yaml");
    runCommand("spec export --genesis %s --backup %s --output %s", GENESIS, BACKUP, file)
        .assertExitCode(0);
    return Files.readString(file);
  }

  private CommandResult restoreCluster(String spec, String outputName) throws IOException {
    return runCommand(
        "restore cluster --json --genesis %s --backup %s --spec %s --output %s",
        GENESIS,
        BACKUP,
        Files.writeString(directory.resolve("spec.yaml"), spec),
        directory.resolve(outputName));
  }

  private String executeRestored(ObjectNode request, long logTimeMs) throws IOException {
    return executeRestored(request, logTimeMs, PHARMACY_ID);
  }

  private String executeRestored(ObjectNode request, long logTimeMs, int clientId)
      throws IOException {
    Genesis genesis = GenesisFile.readGenesis(directory.resolve("new/genesis.json"));
    ServiceCodec codec = ServiceCodec.loadCodec(genesis.getService().getName());
    EncodedRequest encoded = codec.encodeRequest(Json.convertToMap(request));
    int object = encoded.getObjectIndex(genesis.getObjectsCount());
    ObjectState state =
        StateFile.readState(
            StateFile.getPath(directory.resolve("new/hosts/d00-h00/initial-state"), object),
            genesis.getObjects(object).getInitialStateRoot());
    Result result =
        new OfflineObject(state)
            .executeCall(
                findService(genesis.getService()),
                new OfflineObject.Call(
                    genesis.getService(),
                    genesis.getClients(clientId),
                    object,
                    genesis.getObjectsCount(),
                    logTimeMs,
                    ByteString.copyFrom(encoded.payload())));
    return Json.convertToTree(codec.decodeResult(result.getPayload().toByteArray())).toString();
  }

  private static Service findService(ServiceVersion version) {
    return new ClassPathServiceResolver().findService(version).orElseThrow();
  }

  private static VerifiedState readCertifiedState() throws Exception {
    return VerifiedState.verifyState(
        ClusterFiles.readIdentity(GENESIS),
        null,
        true,
        Messages.parseMessage(CertifiedState.parser(), readFixture("certified-state.bin")));
  }

  private static ByteString readFixture(String name) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(FIXTURES.resolve(name)));
  }

  private static Path getReceiptFile(String name) {
    return FIXTURES.resolve("receipts/" + name + ".json");
  }

  private static ObjectNode readReceipt(String name) throws IOException {
    return Json.parseObject(Files.readAllBytes(getReceiptFile(name)));
  }

  private static String formatKey(ByteString key) {
    return Base64.getEncoder().encodeToString(key.toByteArray());
  }
}
