package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.gateway.GatewayBackend;
import io.cordon.manager.ChildJvms;
import io.cordon.operations.change.ChangeChecks;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.operations.change.ChangeSubmitter;
import io.cordon.protocol.proto.SignedOperatorChange;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator commands against four manager processes. */
class LocalClusterIT {
  private static final String REGISTER =
      """
      {"op": "register", "prescription_id": "RX-1", "patient_id": "P", "drug_code": "D",
       "quantity_per_fill": 30, "fills": 2, "min_refill_interval_ms": 0, "valid_for_ms": 3600000}""";

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    runCommand("cluster down --dir %s", directory).assertExitCode(0);
  }

  @Test
  void certifiedWriteSurvivesARestartAndARevokedKeyIsRejected() throws IOException {
    Path genesis = directory.resolve("genesis.json");
    Path key = directory.resolve("clients/client-0000.key");
    Path receipt = directory.resolve("receipt.json");
    runCommand(
            "init --domains 4 --objects 2 --replicas 4 --output %s --base-port %s",
            directory, ReservedPorts.reservePorts(8))
        .assertExitCode(0);
    runCommand("cluster up --dir %s", directory).assertExitCode(0);
    assertThat(
            runCommand("cluster up --json --dir %s", directory)
                .parseJson()
                .path("started_managers")
                .asInt())
        .isZero();
    runCommand("status --genesis %s", genesis).assertExitCode(0);

    String request = "request --json --genesis %s --key %s --idempotency-key %s %s";
    ObjectNode first =
        runCommand(request + " --receipt %s", genesis, key, "a", REGISTER, receipt)
            .assertExitCode(0)
            .parseJson();
    assertThat(first.at("/result/status").asText()).isEqualTo("REGISTERED");
    runCommand("cluster down --dir %s", directory).assertExitCode(0);
    runCommand("verify --genesis %s %s", genesis, receipt).assertExitCode(0);
    assertThat(Files.getPosixFilePermissions(receipt))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    Files.writeString(
        receipt, Files.readString(receipt).replace("\"op\":", "\"cancelled\":true,\"op\":"));
    runCommand("verify --genesis %s %s", genesis, receipt).assertExitCode(1);
    assertThat(runCommand("status --genesis %s", genesis).assertExitCode(1).output())
        .contains("stalled");

    runCommand("cluster up --dir %s", directory).assertExitCode(0);
    ObjectNode repeat =
        runCommand(request, genesis, key, "a", REGISTER).assertExitCode(0).parseJson();
    assertThat(repeat.path("result")).isEqualTo(first.path("result"));
    assertThat(runCommand(request, genesis, key, "b", REGISTER).output())
        .contains("ALREADY_EXISTS");
    assertThat(
            runCommand(request, genesis, key, "a", REGISTER.replace("30", "31"))
                .assertExitCode(1)
                .output())
        .contains("idempotency-key-reused");
    checkBatchUndo(genesis, key);

    Path change = directory.resolve("change.json");
    Files.writeString(
        change, "{\"change\": {\"actions\": [{\"put_client\": {\"id\": 0, \"revoked\": true}}]}}");
    for (int operator = 0; operator < 2; operator++) {
      runCommand(
              "change sign --genesis %s --key %s %s",
              genesis, directory.resolve("operators/operator-" + operator + ".key"), change)
          .assertExitCode(0);
    }
    runCommand("change submit --genesis %s %s", genesis, change).assertExitCode(0);
    assertThat(runCommand(request, genesis, key, "c", REGISTER).assertExitCode(1).output())
        .contains("key-revoked", "is revoked");
    checkGatewayReadiness(genesis, key);
    assertThat(runCommand("audit --genesis %s", genesis).assertExitCode(0).output())
        .doesNotContain("warning:");
    assertThat(
            runCommand("audit --genesis %s --key %s", genesis, directory.resolve("backup.key"))
                .assertExitCode(2)
                .error())
        .contains("lacks the audit role");
  }

  @Test
  @Timeout(120)
  void aManagerThatWasStartedByHandIsUsedAndStopped() throws Exception {
    initializeSingleHost();
    Process manager =
        new ProcessBuilder(
                ChildJvms.getJavaCommand(),
                "-cp",
                ChildJvms.getClassPath(),
                CordonCommand.class.getName(),
                "manager",
                "--config",
                "hosts/d00-h00")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output").toFile())
            .start();
    try {
      assertThat(runCommand("cluster up --dir %s", directory).assertExitCode(0).output())
          .contains("Started 0 managers");
      runCommand("cluster down --dir %s", directory).assertExitCode(0);
      assertThat(manager.waitFor(5, TimeUnit.SECONDS)).isTrue();
    } finally {
      manager.destroyForcibly();
    }
  }

  @Test
  @Timeout(120)
  void onlyOneOfTwoConcurrentSubmissionsSucceeds() throws Exception {
    initializeSingleHost();
    runCommand("cluster up --dir %s", directory).assertExitCode(0);
    Path genesis = directory.resolve("genesis.json");
    Path change = directory.resolve("change.json");
    Files.writeString(
        change, "{\"change\": {\"actions\": [{\"put_client\": {\"id\": 0, \"revoked\": true}}]}}");
    signChange(genesis, change);
    CyclicBarrier start = new CyclicBarrier(2);
    Callable<Boolean> submission =
        () -> {
          try (CordonClient client = CordonClient.connect(genesis, ClientOptions.DEFAULTS)) {
            client.fetchHistory(30_000);
            start.await();
            return new ChangeSubmitter(client, genesis, 30_000, _ -> {})
                .submitParts(ChangeFiles.readParts(change), new ChangeChecks(false))
                .successful();
          } catch (IOException e) {
            assertThat(e).hasMessageContaining("applied");
            return false;
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      assertThat(executor.invokeAll(List.of(submission, submission)))
          .extracting(Future::resultNow)
          .containsExactlyInAnyOrder(true, false);
    }
  }

  /** A hostile host, or a caller of 0.4.0, submits the second part first, without an id. */
  @Test
  @Timeout(120)
  void aSubmissionFailsIfACopyWithoutAnIdWasApplied() throws Exception {
    runCommand(
            "init --domains 1 --objects 1 --replicas 1 --clients 2 --output %s --base-port %s",
            directory, ReservedPorts.reservePorts(2))
        .assertExitCode(0);
    runCommand("cluster up --dir %s", directory).assertExitCode(0);
    Path genesis = directory.resolve("genesis.json");
    long expiryMs = System.currentTimeMillis() + 600_000;
    String part =
        "\"change\": {\"expiry_ms\": %d, \"actions\": [{\"put_client\": {\"id\": %d, \"name\": \"client-%<04d\", \"revoked\": true}}]}";
    Path change =
        Files.writeString(
            directory.resolve("change.json"),
            "{%s, \"further_parts\": [{%s}]}"
                .formatted(part.formatted(expiryMs, 0), part.formatted(expiryMs, 1)));
    signChange(genesis, change);
    List<SignedOperatorChange> parts = ChangeFiles.readParts(change);
    SignedOperatorChange.Builder copy = parts.getLast().toBuilder();
    for (int operator = 0; operator < 2; operator++) {
      copy.getSignaturesBuilder(operator).setKeyIndex(operator).clearPublicKey();
    }

    try (CordonClient client = CordonClient.connect(genesis, ClientOptions.DEFAULTS)) {
      Consumer<String> progress =
          line -> {
            if (line.startsWith("Applied part 1")) {
              assertThatCode(() -> client.submitOperatorChange(copy.build(), 30_000))
                  .doesNotThrowAnyException();
            }
          };
      ChangeSubmitter submitter = new ChangeSubmitter(client, genesis, 30_000, progress);

      assertThatThrownBy(() -> submitter.submitParts(parts, new ChangeChecks(false)))
          .hasMessageContaining("was applied");
    }
  }

  private void signChange(Path genesis, Path change) {
    for (int operator = 0; operator < 2; operator++) {
      runCommand(
              "change sign --genesis %s --key %s %s",
              genesis, directory.resolve("operators/operator-" + operator + ".key"), change)
          .assertExitCode(0);
    }
  }

  private void initializeSingleHost() {
    runCommand(
            "init --domains 1 --objects 1 --replicas 1 --output %s --base-port %s",
            directory, ReservedPorts.reservePorts(2))
        .assertExitCode(0);
  }

  @Test
  @Timeout(180)
  void clusterUpFailsIfAManagerOfAServingClusterCannotListen() throws Exception {
    int basePort = ReservedPorts.reservePorts(12);
    runCommand(
            "init --domains 6 --objects 1 --replicas 4 --output %s --base-port %s",
            directory, basePort)
        .assertExitCode(0);
    runCommand("cluster up --dir %s", directory).assertExitCode(0);
    String pid = Files.readString(directory.resolve("hosts/d00-h00/manager.pid")).strip();
    ProcessHandle manager = ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
    manager.destroyForcibly();
    manager.onExit().join();
    try (CordonClient client =
        CordonClient.connect(directory.resolve("genesis.json"), ClientOptions.DEFAULTS)) {
      while (client.fetchStatus(10_000).getGlobalState().getPurgatoryCount() == 0) {
        Thread.sleep(200);
      }
      client.waitUntilServing(60_000);
    }

    try (Socket occupant = new Socket()) {
      occupant.setReuseAddress(true);
      occupant.bind(new InetSocketAddress("127.0.0.1", basePort));
      // The socket refuses connections, and without this option it also excludes a listener.
      occupant.setReuseAddress(false);

      assertThat(runCommand("cluster up --dir %s", directory).assertExitCode(1).error())
          .contains("a manager exited");
    }
  }

  private void checkGatewayReadiness(Path genesis, Path revokedKey) throws IOException {
    try (CordonClient client =
        CordonClient.connect(genesis, ClientOptions.DEFAULTS.withThreadCount(1))) {
      client.waitUntilServing(60_000);
      GatewayBackend backend = GatewayBackend.createForClient(client);
      assertThat(backend.findNotReadyReason(List.of(client.loadKey(revokedKey))))
          .contains("every client key of the gateway is revoked");
      assertThat(
              backend.findNotReadyReason(List.of(client.loadKey(directory.resolve("auditor.key")))))
          .isEmpty();
    }
  }

  private void checkBatchUndo(Path genesis, Path key) throws IOException {
    Path batch =
        Files.writeString(
            directory.resolve("batch.jsonl"),
"""
{"op": "cancel", "prescription_id": "RX-1"}
{"op": "authorize", "prescription_id": "RX-1", "claim_id": "C", "quantity": 1}
{"op": "reinstate", "prescription_id": "RX-1"}
{"op": "authorize", "prescription_id": "RX-1", "claim_id": "C", "quantity": 1}
{"op": "reverse", "prescription_id": "RX-1", "claim_id": "C", "pharmacy": 0}
""");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              runCommand(
                      "request --genesis %s --key %s --idempotency-key undo --batch %s",
                      genesis, key, batch)
                  .assertExitCode(0)
                  .output())
          .isEqualTo(
"""
{"status":"CANCELLED"}
{"status":"CANCELLED"}
{"status":"REINSTATED"}
{"status":"APPROVED","fill_number":1,"fills_remaining":1}
{"status":"REVERSED","fill_released":true}
""");
    }
  }
}
