package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ClusterStateMachine;
import io.cordon.execution.ObjectState;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.gateway.Json;
import io.cordon.manager.StateFile;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.EpochFile;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.proto.CertifiedNames;
import io.cordon.protocol.proto.CertifiedState;
import io.cordon.protocol.proto.StateProof;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** In epoch 1, two of six domains sign a certificate. A seventh domain then raises f to 2. */
class GrownClusterTest {
  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setScheme(Ed25519.INSTANCE)
          .setDomains(7, 1)
          .setObjects(1, 4)
          .build();
  private final ScriptedAuthority authority = createAuthority();
  private final ScriptedAuthority forger = createAuthority();

  @TempDir Path directory;
  private Path genesisFile;
  private Path backupDirectory;

  @BeforeEach
  void writeGenesis() throws IOException {
    genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    backupDirectory = directory.resolve("backup");
    GenesisFile.writeGenesis(genesisFile, cluster.getGenesis());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "verify --genesis %s %s",
        "export --genesis %s --backup %s --output %s",
        "spec export --genesis %s --backup %s --output %s",
        "restore cluster --new-operators --domains 4 --objects 1 --replicas 4 --genesis %s --backup %s --output %s"
      })
  void aBackupFromBeforeAnIncreaseOfFNeedsConsent(String command) throws Exception {
    Path output = directory.resolve("output");
    writeBackup(forger);
    EpochFile.writeEpochs(raiseMaxFaulty(), genesisFile);

    CommandResult refusal = runCommand(command, genesisFile, backupDirectory, output);

    assertThat(refusal.exitCode()).isNotZero();
    assertThat(refusal.output() + refusal.error())
        .contains("object-0.proof", "epoch 1", "risen to 2", "--allow-old-certificates");
    assertThat(output).doesNotExist();
    runCommand(command + " --allow-old-certificates", genesisFile, backupDirectory, output)
        .assertExitCode(0);
  }

  @Test
  void aBackupOfAnEarlierEpochWithTheSameFNeedsNoConsent() throws Exception {
    writeBackup(authority);
    authority.moveHost(0, 1_001, 2);
    EpochFile.writeEpochs(createChain(), genesisFile);

    runCommand("verify --genesis %s %s", genesisFile, backupDirectory).assertExitCode(0);
  }

  /** Domains 0 and 1 are compromised and removed in turn, and then sign a backup of epoch 1. */
  @Test
  @ExpectedFailure(
      reason = "The keys of removed domains still certify the epochs in which they were active",
      messagePattern = "exit code for a forged backup")
  void aBackupThatRemovedDomainsForgedIsInvalid() throws Exception {
    authority.resetDomain(0, /* removed= */ true, 2);
    authority.resetDomain(1, /* removed= */ true, 2);
    EpochFile.writeEpochs(createChain(), genesisFile);
    writeBackup(forger);

    assertThat(runCommand("verify --genesis %s %s", genesisFile, backupDirectory).exitCode())
        .as("exit code for a forged backup")
        .isNotZero();
  }

  @Test
  void aBackupOfAForkedEpochIsInvalidDespiteConsent() throws Exception {
    forger.moveHost(0, 1_001, 2);
    forger.moveHost(0, 1_002, 3);
    writeBackup(forger);
    EpochFile.writeEpochs(raiseMaxFaulty(), genesisFile);
    Path epochFile =
        Files.move(directory.resolve(EpochFile.FILE_NAME), directory.resolve("latest.json"));

    CommandResult result =
        runCommand(
            "verify --allow-old-certificates --epochs %s --genesis %s %s",
            epochFile, genesisFile, backupDirectory);

    assertThat(result.assertExitCode(1).output()).contains("epoch 1 is not in the known chain");
  }

  @Test
  void restoreObjectsReadsAForkedEpochOnlyAsADiscardedHistory() throws Exception {
    forger.moveHost(0, 1_001, 2);
    writeBackup(forger);
    ClusterIdentity grown = cluster.getIdentity().withKnownEpochs(raiseMaxFaulty().getChanges());

    assertThatThrownBy(
            () -> parseRestoreCommand("--allow-old-certificates").openBackup(grown).readObject(0))
        .hasMessageContaining("not in the known chain");
    assertThat(parseRestoreCommand("--discarded-history").openBackup(grown).readObject(0).root())
        .isEqualTo(ObjectState.EMPTY.getRoot());
  }

  @Test
  void verifyIgnoresNoUnusableEpochFileSilently() throws IOException {
    Path vectors = Path.of("../../test-vectors/release-0.1.0");
    Path record = vectors.resolve("exclusion.record");
    Files.write(genesisFile, Files.readAllBytes(vectors.resolve(GenesisFile.FILE_NAME)));
    Path epochFile = Files.writeString(directory.resolve(EpochFile.FILE_NAME), "{");

    runCommand("verify --epochs %s --genesis %s %s", epochFile, genesisFile, record)
        .assertExitCode(2);
    runCommand("verify --genesis %s %s", genesisFile, vectors.resolve("backup")).assertExitCode(2);
    assertThat(runCommand("verify --genesis %s %s", genesisFile, record).assertExitCode(2).error())
        .contains(EpochFile.FILE_NAME);
  }

  @Test
  void aReceiptOfAtMostTheLaterFDomainsNeedsConsent() throws IOException {
    Path vectors = Path.of("../../test-vectors/generated/grown");
    String line =
        Files.readAllLines(vectors.resolve("vectors.jsonl")).stream()
            .filter(vector -> vector.contains("forgeable receipt of version 1"))
            .findFirst()
            .orElseThrow();
    Path record =
        Files.write(
            directory.resolve("receipt"),
            Json.parseObject(line.getBytes(StandardCharsets.UTF_8)).path("record").binaryValue());
    Path genesis = vectors.resolve(GenesisFile.FILE_NAME);

    assertThat(runCommand("verify --genesis %s %s", genesis, record).assertExitCode(1).output())
        .contains("--allow-unendorsed");
    assertThat(
            runCommand("verify --allow-unendorsed --genesis %s %s", genesis, record)
                .assertExitCode(0)
                .output())
        .contains("WARNING");
  }

  @Test
  void aLongerForkWithTheSameFReplacesNoEpochFileAndCertifiesNoBackup() throws Exception {
    authority.moveHost(0, 1_000, 2);
    EpochFile.writeEpochs(createChain(), genesisFile);
    forger.moveHost(0, 1_001, 2);
    forger.moveHost(0, 1_002, 3);
    writeBackup(forger);
    EpochChain fork =
        new EpochChain(cluster.getIdentity()).extendChain(forger.certifyState(4).getEpochsList());

    assertThatThrownBy(() -> EpochFile.mergeEpochs(fork, genesisFile))
        .hasMessageContaining("conflicts");
    assertThat(
            runCommand("verify --genesis %s %s", genesisFile, backupDirectory)
                .assertExitCode(1)
                .output())
        .contains("epoch 1 is not in the known chain");
  }

  @Test
  void forgeableClientNamesAreIgnoredAndReplacedByAShorterLaterList() throws Exception {
    int clientId = forger.enrolClient("forged");
    forger.enrolClient("surplus");
    authority.enrolClient("shop");
    EpochFile.writeEpochs(createChain().withClientNames(certifyNames(forger)), genesisFile);

    EpochFile.mergeEpochs(raiseMaxFaulty(), genesisFile);
    assertThat(readChain().findClientName(clientId)).isEmpty();

    // The latest certificate can still be the one that ends epoch 1.
    EpochChain chain = createChain();
    CertifiedNames names =
        certifyNames(authority).toBuilder()
            .setCertificate(
                chain.minimizeCertificate(chain.getChanges().getLast().getCertificate()))
            .build();
    EpochFile.mergeEpochs(chain.withClientNames(names), genesisFile);
    assertThat(readChain().findClientName(clientId)).hasValue("shop");
  }

  private RestoreObjectsCommand parseRestoreCommand(String option) {
    return CommandLine.populateCommand(
        new RestoreObjectsCommand(),
        "--genesis=" + genesisFile,
        "--backup=" + backupDirectory,
        "--output=change.json",
        option);
  }

  private ScriptedAuthority createAuthority() {
    ScriptedAuthority created = new ScriptedAuthority(cluster);
    created.resetDomain(6, /* removed= */ true, 1);
    return created;
  }

  private EpochChain raiseMaxFaulty() throws InvalidMessageException {
    authority.resetDomain(6, /* removed= */ false, 2);
    return createChain();
  }

  private EpochChain createChain() throws InvalidMessageException {
    return new EpochChain(cluster.getIdentity())
        .extendChain(authority.certifyState(3).getEpochsList());
  }

  private EpochChain readChain() throws IOException {
    return EpochFile.loadEpochs(cluster.getIdentity(), genesisFile).getKnownChain();
  }

  private static CertifiedNames certifyNames(ScriptedAuthority signers) {
    return CertifiedNames.newBuilder()
        .setCertificate(signers.certifyState(3).getCertificate())
        .setNames(signers.listClientNames())
        .build();
  }

  private void writeBackup(ScriptedAuthority signers) throws IOException {
    CertifiedState state = signers.certifyState(1_000);
    ByteString clusterState =
        new ClusterStateMachine(cluster.getIdentity()).createSnapshot().state();
    StateFile.writeState(StateFile.getPath(backupDirectory, 0), ObjectState.EMPTY);
    Files.write(
        backupDirectory.resolve("object-0.proof"),
        StateProof.newBuilder()
            .setFormatVersion(Limits.STATE_PROOF_FORMAT_VERSION)
            .addAllEpochs(state.getEpochsList())
            .setCertificate(signers.certifyClusterState(clusterState, 1_000))
            .setClusterState(clusterState)
            .build()
            .toByteArray());
  }
}
