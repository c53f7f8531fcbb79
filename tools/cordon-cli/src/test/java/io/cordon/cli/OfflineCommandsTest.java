package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.manager.HostDirectory;
import io.cordon.prescriptions.Status;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.Request;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfflineCommandsTest {
  @TempDir Path directory;

  @Test
  void everyCommandHasHelp() {
    for (String name : CordonCommand.createCommandLine().getSubcommands().keySet()) {
      assertThat(runCommand(name + " --help").assertExitCode(0).output())
          .contains("cordon " + name);
    }
    runCommand("cluster").assertExitCode(2);
  }

  @Test
  void initWritesUsableDirectoriesAndNeverOverwrites() throws IOException {
    String command =
        "init --domains 7 --hosts-per-domain 3 --objects 3 --replicas 5,6,7 --clients 2 --output %s";
    runCommand(command, directory).assertExitCode(0);
    assertThat(HostDirectory.readDirectory(directory.resolve("hosts/d06-h02")).getConfig().host())
        .isEqualTo(20);
    assertThat(directory.resolve("clients").toFile().list()).hasSize(2);
    assertThat(KeyFile.readKey(directory.resolve("auditor.key")).clientId()).hasValue(3);
    assertThat(KeyFile.readKey(directory.resolve("backup.key")).clientId()).hasValue(2);
    assertThat(runCommand(command, directory).assertExitCode(2).error()).contains("is not empty");
  }

  @Test
  void invalidCountsExitWithUsageErrorAndWriteNothing() {
    for (String counts :
        List.of(
            "--domains 4 --replicas 5",
            "--domains 0",
            "--domains 7 --standbys 3",
            "--objects 3",
            "--domains 7 --pin-domain x")) {
      assertThat(
              runCommand("init " + counts + " --json --output %s", directory)
                  .assertExitCode(2)
                  .parseJson()
                  .has("error"))
          .isTrue();
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void verifyDecodesARecordWithALongEpochChain() throws IOException {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    EpochChange.Builder change = EpochChange.newBuilder();
    change.getMembershipBuilder().addHostsBuilder().setName("h".repeat(1 << 20));
    VerifiableRecord.Builder record =
        VerifiableRecord.newBuilder().setFormatVersion(Limits.EXCLUSION_FORMAT_VERSION);
    record
        .addAllEpochs(Collections.nCopies(130, change.build()))
        .getExclusionBuilder()
        .setDomain(1);
    Path file = Files.write(directory.resolve("long.record"), record.build().toByteArray());

    CommandResult result =
        runCommand("verify --genesis %s %s", directory.resolve("genesis.json"), file);

    assertThat(result.assertExitCode(1).output()).contains("record has 130 epoch changes");
  }

  @Test
  void requestIsNotSentIfItsReceiptCannotBeSaved() {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    String command =
        "request --genesis %s/genesis.json --key %s/clients/client-0000.key --receipt %s {}";
    for (Path receipt :
        List.of(
            directory.resolve("absent/receipt.json"),
            directory,
            directory.resolve("clients/client-0000.key"))) {
      assertThat(runCommand(command, directory, directory, receipt).assertExitCode(2).error())
          .contains("the request was not sent");
    }
  }

  @Test
  void aWeakOrPrivateKeyIsRefusedInASpecAndInAChange() throws IOException {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    for (byte[] bytes : List.of(new byte[32], Ed25519.generatePrivateKey().toByteArray())) {
      String key = Base64.getEncoder().encodeToString(bytes);
      Path spec =
          Files.writeString(
              directory.resolve("spec.yaml"),
              "objects: 1\nreplicas: 1\ndomains: 1\noperators: {public_keys: ['" + key + "']}");
      assertThat(runCommand("plan --spec %s", spec).assertExitCode(2).error())
          .contains("line 4", "weak key or a private key")
          .doesNotContain(key);
      Path change =
          Files.writeString(
              directory.resolve("change.json"),
              "{\"change\": {\"actions\": [{\"put_client\": {\"public_key\": \"" + key + "\"}}]}}");
      assertThat(
              runCommand(
                      "change sign --genesis %s/genesis.json --key %s/operators/operator-0.key %s",
                      directory, directory, change)
                  .assertExitCode(2)
                  .error())
          .contains("weak key or a private key");
    }
  }

  @Test
  void aNullOrUnexpandedValueIsNotTakenAsAName() throws IOException {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    Path host = directory.resolve("hosts/d00-h00");
    for (String value : List.of("null", "NULL", "~", "~/data", "$HOME/data")) {
      Files.writeString(
          host.resolve("manager.yaml"),
          "format_version: 1\nhost: d00-h00\ndata_directory: " + value);
      assertThatThrownBy(() -> HostDirectory.readDirectory(host))
          .hasMessageContaining("line 3: data_directory");
    }
    Path spec =
        Files.writeString(
            directory.resolve("spec.yaml"), "name: null\nobjects: 1\nreplicas: 1\ndomains: 1");
    assertThat(runCommand("plan --spec %s", spec).assertExitCode(2).error())
        .contains("line 1: name is null");
  }

  @Test
  void anArgumentThatTheLocaleCannotDecodeIsRefused() throws Exception {
    assertThat(
            runInNewJvm("", "request --genesis absent --key absent $'{\"id\":\"RX-\\303\\251\"}'")
                .assertExitCode(2)
                .output())
        .contains("LC_ALL=C.UTF-8");
  }

  @Test
  void anUnusableTemporaryDirectoryIsNotReportedAsAnInvalidRecord() throws Exception {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    assertThat(
            runInNewJvm("-Djava.io.tmpdir=/proc", "verify --genesis genesis.json genesis.json")
                .assertExitCode(2)
                .output())
        .contains("noexec");
  }

  @Test
  void aManagerThatCannotWriteItsTemporaryDirectoryExitsWithARestartableStatus() throws Exception {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    assertThat(
            runInNewJvm("-Djava.io.tmpdir=genesis.json", "manager --config hosts/d00-h00")
                .assertExitCode(1)
                .output())
        .contains("noexec");
  }

  @Test
  void signingWarnsOfAKeyThatIsNotAGenesisOperators() throws IOException {
    runCommand("init --domains 5 --output %s", directory).assertExitCode(0);
    Path change =
        Files.writeString(
            directory.resolve("change.json"),
            "{\"change\": {\"actions\": [{\"remove_host\": \"h\"}]}}");
    String command = "change sign --genesis %s/genesis.json --key %s %s";
    assertThat(
            runCommand(command, directory, directory.resolve("auditor.key"), change)
                .assertExitCode(0)
                .error())
        .contains("is not an operator key");
    assertThat(
            runCommand(command, directory, directory.resolve("operators/operator-0.key"), change)
                .assertExitCode(0)
                .error())
        .isEmpty();
  }

  @Test
  void planShowsThePlacementThatInitCreates() {
    String counts = "--domains 10 --objects 20 --replicas 5,7 --pin-domain d03";
    runCommand("init " + counts + " --output %s", directory).assertExitCode(0);
    ObjectNode plan = runCommand("plan --json " + counts).assertExitCode(0).parseJson();
    assertThat(runCommand("plan --json --genesis %s/genesis.json", directory).parseJson())
        .isEqualTo(plan);
    assertThat(plan.at("/domains/3/replica_count").asInt()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "4, true"})
  void planSaysWhetherTheClusterSurvivesEachSite(int siteCount, boolean survives)
      throws IOException {
    StringBuilder inventory = new StringBuilder("domain,host,address,site\n");
    for (int index = 0; index < 12; index++) {
      inventory.append("d%d,h%1$d,10.0.0.%1$d,s%d\n".formatted(index, index % siteCount));
    }
    Files.writeString(directory.resolve("hosts.csv"), inventory);
    Path spec =
        Files.writeString(
            directory.resolve("cluster.yaml"),
            "{objects: 20, shards: 4, replicas: 5, inventory: hosts.csv}");

    ObjectNode plan = runCommand("plan --json -k 12 --spec %s", spec).assertExitCode(0).parseJson();

    assertThat(plan.path("sites"))
        .hasSize(siteCount)
        .allMatch(site -> site.path("survives").asBoolean() == survives);
    assertThat(plan.path("groups")).hasSize(20);
    assertThat(plan.at("/exposure/0/captured/targeted_objects").asInt()).isEqualTo(20);
    assertThat(plan.at("/exposure/0/captured/targeted_shards").asInt()).isEqualTo(4);
  }

  @Test
  void planCountsLearnersAsCopies() {
    // With 13 domains f is 4, so the object has 5 members and 4 learners.
    String command = "plan --domains 13 --objects 1 --replicas 5";
    ObjectNode plan = runCommand(command + " --json -k 8").assertExitCode(0).parseJson();
    assertThat(plan.at("/groups/0/hosts")).hasSize(5);
    assertThat(plan.at("/groups/0/learner_hosts"))
        .hasSize(4)
        .doesNotContainAnyElementsOf(plan.at("/groups/0/hosts"));
    assertThat(plan.path("copy_count").asInt()).isEqualTo(9);
    assertThat(plan.path("min_domains_to_destroy").asInt()).isEqualTo(9);
    assertThat(plan.path("readable_object_percent").asInt()).isEqualTo(69);
    String destroyed = "/exposure/0/destroyed/targeted_objects";
    assertThat(plan.at(destroyed).asText()).isEqualTo("0");
    assertThat(runCommand(command + " --json -k 9").parseJson().at(destroyed).asInt()).isEqualTo(1);
    assertThat(runCommand("plan --domains 13 --objects 2 --replicas 5").output())
        .contains("18 copies, at least 9 of each object", "read 69%", "DESTROYED");
  }

  @Test
  void hostThatSubmitsAPublicKeyKeepsItsPrivateKey() throws IOException {
    String publicKey =
        runCommand("keygen --output %s/own.key", directory).assertExitCode(0).output().strip();
    Files.writeString(
        directory.resolve("spec.yaml"),
        "objects: 1\nreplicas: 1\ndomains:\n- name: a\n  hosts:\n  - {name: h, address: 127.0.0.1, public_key: '"
            + publicKey
            + "'}\n");
    runCommand("init --spec %s/spec.yaml --output %s/cluster", directory, directory)
        .assertExitCode(0);
    assertThat(directory.resolve("cluster/hosts/h/host.key")).doesNotExist();
    runCommand(
            "init-host --genesis %s/cluster/genesis.json --key %s/own.key --output %s/h --first-start",
            directory, directory, directory)
        .assertExitCode(0);
    assertThat(HostDirectory.readDirectory(directory.resolve("h")).getConfig().hostName())
        .isEqualTo("h");
  }

  @Test
  void verifyDistinguishesValidInvalidAndMissingRecords() throws Exception {
    TestCluster cluster = TestCluster.newBuilder().setScheme(Ed25519.INSTANCE).build();
    ScriptedAuthority authority = new ScriptedAuthority(cluster);
    Request request = Request.getDefaultInstance();
    Receipt receipt =
        authority.createReceipt(
            request, ByteString.copyFrom(new byte[] {1, (byte) Status.REVERSED.ordinal()}));
    VerifiedState state =
        VerifiedState.verifyState(cluster.getIdentity(), null, false, authority.certifyState(1));
    Path genesisFile = directory.resolve("genesis.json");
    Path recordFile = directory.resolve("record");
    String command = "verify --json --genesis %s %s";
    GenesisFile.writeGenesis(genesisFile, cluster.getGenesis());
    runCommand(command, genesisFile, recordFile).assertExitCode(2);
    Files.write(
        recordFile,
        new Outcome.Certified(cluster.signRequest(request), receipt, state)
            .toRecord()
            .toByteArray());
    assertThat(
            runCommand(command, genesisFile, recordFile)
                .assertExitCode(0)
                .parseJson()
                .at("/result/status")
                .asText())
        .isEqualTo("REVERSED");
    GenesisFile.writeGenesis(
        genesisFile, cluster.getGenesis().toBuilder().setName("other").build());
    runCommand(command, genesisFile, recordFile).assertExitCode(1);
    for (String content : List.of("", "{}", "text", "\b\1")) {
      runCommand(command, genesisFile, Files.writeString(recordFile, content)).assertExitCode(1);
    }
  }

  /** Runs in the C locale. The shell passes bytes that this JVM's locale might not encode. */
  private CommandResult runInNewJvm(String jvmOptions, String arguments) throws Exception {
    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "LC_ALL=C exec \"$0/bin/java\" -cp \"$1\" %s %s %s"
                    .formatted(jvmOptions, CordonCommand.class.getName(), arguments),
                System.getProperty("java.home"),
                System.getProperty("java.class.path"))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new CommandResult(process.waitFor(), output, "");
  }
}
