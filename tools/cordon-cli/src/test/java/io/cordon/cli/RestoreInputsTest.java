package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.backup.BackupDirectory;
import io.cordon.manager.ClusterFiles;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.OperatorPolicy;
import io.cordon.protocol.proto.StateProof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of a spec and an export, on the backup of a cluster that has retired keys. */
class RestoreInputsTest {
  private static final Path GENESIS = Path.of("../../test-vectors/release-0.1.0/genesis.json");
  private static final String SOURCE =
      "--genesis " + GENESIS + " --backup " + GENESIS.resolveSibling("backup");

  @TempDir Path directory;
  private Path exportFile;
  private Path outputDirectory;
  private String spec;
  private OperatorPolicy operators;

  @BeforeEach
  void exportBackup() throws IOException {
    exportFile = directory.resolve("export.jsonl");
    outputDirectory = directory.resolve("new");
    runCommand("export --output %s " + SOURCE, exportFile).assertExitCode(0);
    runCommand("spec export --output %s " + SOURCE, directory.resolve("spec.yaml"))
        .assertExitCode(0);
    spec = Files.readString(directory.resolve("spec.yaml"));
    operators =
        new BackupDirectory(ClusterFiles.readIdentity(GENESIS), GENESIS.resolveSibling("backup"))
            .readNewestSnapshot()
            .reader()
            .getOperators();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster", "records"})
  void aRetiredKeyIsRefusedEvenWithNewOperators(String command) throws IOException {
    String outdated =
        spec.replace(
            formatSecondKey(operators),
            formatSecondKey(GenesisFile.readGenesis(GENESIS).getOperators()));
    assertThat(runRestore(command + " --new-operators", outdated).assertExitCode(2).error())
        .contains("operator 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster", "records"})
  void generatedOperatorKeysNeedConfirmation(String command) throws IOException {
    String additional = spec.replace("operators:\n", "operators:\n  count: 4\n");
    for (String changed :
        List.of(additional, removeOperators() + "operators: {count: 3, threshold: 2}\n")) {
      assertThat(runRestore(command, changed).assertExitCode(2).error())
          .contains("--new-operators");
    }
    runRestore(command + " --new-operators", additional).assertExitCode(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster", "records"})
  void aSpecWithoutOperatorsKeepsThoseOfTheBackup(String command) throws IOException {
    runRestore(command, removeOperators()).assertExitCode(0);
    assertThat(GenesisFile.readGenesis(outputDirectory.resolve("genesis.json")).getOperators())
        .isEqualTo(operators);
  }

  @ParameterizedTest
  @CsvSource({
    "(entry_object.:)0, $11",
    "(entry_expiry_ms.:)[0-9]+, $15",
    "(entry_key_hash.:.{8}).{8}, $100000000"
  })
  void anEditedEntryIsRefused(String pattern, String replacement) throws IOException {
    Files.writeString(exportFile, Files.readString(exportFile).replaceFirst(pattern, replacement));
    assertThat(runRestore("records", spec).assertExitCode(2).error()).contains("cannot be edited");
  }

  @Test
  void anExportOfRelease020GivesTheSameStates() throws IOException {
    runRestore("records", spec).assertExitCode(0);
    Genesis expected = GenesisFile.readGenesis(outputDirectory.resolve("genesis.json"));
    exportFile = GENESIS.resolveSibling("export-by-0.2.0.jsonl");
    outputDirectory = directory.resolve("second");
    assertThat(runRestore("records --new-operators", spec).assertExitCode(0).error())
        .contains("lists no retired key");
    assertThat(GenesisFile.readGenesis(outputDirectory.resolve("genesis.json")).getObjectsList())
        .isEqualTo(expected.getObjectsList());
  }

  @Test
  void anExportOfAJarIsNotImportedUnderTheBuiltInServiceOfThatName() throws IOException {
    String digest = "ab".repeat(32);
    Files.writeString(
        exportFile,
        Files.readString(exportFile).replaceFirst("(service_jar_digest.:.)", "$1" + digest));
    assertThat(runRestore("records", spec).assertExitCode(2).error()).contains(digest);
  }

  @Test
  void anExportOfRelease020GetsNoDefaultService() throws IOException {
    exportFile = GENESIS.resolveSibling("export-by-0.2.0.jsonl");
    String withoutService = spec.replaceFirst("service:\n( .*\n)+", "");
    assertThat(runRestore("records", withoutService).assertExitCode(2).error())
        .contains("the spec has no service");
    runRestore("records --new-operators", withoutService + "service: {name: prescriptions}\n")
        .assertExitCode(0);
  }

  @Test
  void aRestoreOfABackupDoesNotNeedTheJarOfTheSpec() throws IOException {
    String withJar = spec.replace("service:\n", "service:\n  jar: missing.jar\n");
    assertThat(runRestore("records", withJar).assertExitCode(2).error()).contains("missing.jar");
    runRestore("cluster", withJar).assertExitCode(0);
  }

  @Test
  void anInvalidSpecIsRefusedBeforeAnyObjectIsRead() throws IOException {
    String oversized = spec.replaceFirst("replicas:.*", "replicas: 5");
    assertThat(runRestore("cluster", oversized).assertExitCode(2).error())
        .contains("the replica count is 5")
        .doesNotContain("object 0");
  }

  @Test
  void theErrorForTheOldClustersEpochFileNamesTheRemedy() throws Exception {
    runRestore("cluster", spec).assertExitCode(0);
    ClusterIdentity source = ClusterFiles.readIdentity(GENESIS);
    StateProof proof =
        new BackupDirectory(source, GENESIS.resolveSibling("backup")).readNewestSnapshot().proof();
    Path genesisFile = outputDirectory.resolve("genesis.json");
    EpochFile.writeEpochs(new EpochChain(source).extendChain(proof.getEpochsList()), genesisFile);

    assertThat(runCommand("status --genesis %s", genesisFile).assertExitCode(2).error())
        .contains("epochs.json", "move this file aside with the old genesis file");
  }

  @Test
  void hostsWithGeneratedKeysAreAccepted() {
    runCommand(
            "restore records --domains 4 --objects 2 --replicas 4 --output %s %s",
            outputDirectory, exportFile)
        .assertExitCode(0);
  }

  @Test
  void anExportOfRelease020IsNotImportedWithARetiredKey() throws IOException {
    exportFile = GENESIS.resolveSibling("export-by-0.2.0.jsonl");
    String outdated =
        spec.replace(
            formatSecondKey(operators),
            formatSecondKey(GenesisFile.readGenesis(GENESIS).getOperators()));
    assertThat(outdated).isNotEqualTo(spec);

    assertThat(runRestore("records", outdated).exitCode())
        .as("exit code with a retired operator key")
        .isEqualTo(2);
  }

  private CommandResult runRestore(String command, String specText) throws IOException {
    return runCommand(
        "restore "
            + command
            + " --spec %s --output %s "
            + (command.startsWith("cluster") ? SOURCE : exportFile),
        Files.writeString(directory.resolve("spec.yaml"), specText),
        outputDirectory);
  }

  private String removeOperators() {
    return spec.replaceFirst("operators:\n.*\n.*\n", "");
  }

  private static String formatSecondKey(OperatorPolicy policy) {
    return Base64.getEncoder().encodeToString(policy.getPublicKeys(1).toByteArray());
  }
}
