package io.cordon.cli;

import static io.cordon.cli.CommandResult.runCommand;
import static io.cordon.cli.OperatedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.protobuf.ByteString;
import io.cordon.client.ClientOptions;
import io.cordon.client.CordonClient;
import io.cordon.fixtures.ReservedPorts;
import io.cordon.operations.change.ChangeFiles;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Enrols, rotates and revokes clients while one gateway process serves. */
class EnrolmentIT {
  private static final String REQUEST = "{\"op\":\"get\",\"prescription_id\":\"RX-1\"}";
  private static final String CERTIFIED = "\"NOT_FOUND\"";

  private final HttpClient http = HttpClient.newHttpClient();
  private OperatedCluster cluster;
  private Process gateway;
  private int gatewayPort;
  private volatile boolean loadStopped;

  @TempDir Path directory;

  @BeforeEach
  void startProcesses() throws Exception {
    int basePort = ReservedPorts.reservePorts(9);
    gatewayPort = basePort + 8;
    runCommand(
            "init --domains 4 --objects 2 --replicas 4 --clients 2 --output %s --base-port %s",
            directory, basePort)
        .assertExitCode(0);
    cluster = new OperatedCluster(directory);
    cluster.generateKey("clients/shop-0");
    cluster.startManagers();
    // A JVM cannot handle a SIGHUP that its parent ignores, as under nohup.
    gateway =
        new ProcessBuilder(
                "env",
                "--default-signal=HUP",
                System.getProperty("java.home") + "/bin/java",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                CordonCommand.class.getName(),
                "gateway",
                "--genesis=" + cluster.genesis,
                "--key=" + directory.resolve("clients"),
                "--access-log=" + directory.resolve("access.log"),
                "--listen=127.0.0.1:" + gatewayPort)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("gateway.log").toFile())
            .start();
    waitUntil("the gateway listens", () -> readFile("gateway.log").contains("Listening"));
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    loadStopped = true;
    http.close();
    if (gateway != null) {
      gateway.destroyForcibly().waitFor();
    }
    cluster.close();
  }

  @Test
  void changesOfClientsNeedNoRestartAndFailNoOtherRequest() throws Exception {
    assertThat(sendRequest("shop-0")).contains("key-not-enrolled");
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () -> {
              while (!loadStopped) {
                assertThat(sendRequest("client-0000")).contains(CERTIFIED);
              }
            },
            Thread::startVirtualThread);
    Path revocation = cluster.prepareChange("revoke_client: client-0001");

    enrolClients(1_500);
    assertThat(sendRequest("shop-0")).contains(CERTIFIED);
    reloadGateway();
    assertThat(sendRequest("shop-1499")).contains(CERTIFIED);
    submitChange(revocation).assertExitCode(0);
    assertThat(sendRequest("client-0001")).contains("key-revoked");
    rotateKey("client-0000");
    moveCachedKey();

    loadStopped = true;
    load.get();
    assertThat(readFile("access.log"))
        .containsPattern(
            "\"operation\":\"get\",\"object\":\\d,\"host\":\"d0\\d-h00\",.*\"route\".*\"verify\".*\"reply_ms\"");
  }

  private void enrolClients(int clientCount) throws IOException {
    Path list =
        Files.writeString(
            directory.resolve("shops.csv"),
            IntStream.range(0, clientCount)
                .mapToObj(index -> "shop-" + index)
                .collect(Collectors.joining("\n", "name\n", "\n")));
    Path change = directory.resolve("shops.json");
    runCommand(
            "change prepare --genesis %s --key-directory %s --output %s %s",
            cluster.genesis, directory.resolve("clients"), change, list)
        .assertExitCode(0);
    submitFirstPart(change);
    assertThat(submitChange(change).assertExitCode(0).error())
        .contains("part 2 of 2")
        .doesNotContain("part 1");
    assertThat(submitChange(change).assertExitCode(1).error()).contains("already applied");
  }

  private void submitFirstPart(Path change) throws IOException {
    Path part = directory.resolve("part.json");
    ChangeFiles.writeParts(part, ChangeFiles.readParts(change).subList(0, 1));
    submitChange(part).assertExitCode(0);
  }

  private void rotateKey(String name) throws Exception {

    Path keyFile = directory.resolve("clients/" + name + ".key");
    Path oldKey = Files.copy(keyFile, directory.resolve("old.key"));
    cluster.applyChange(
        "rotate_client_key: {name: %s, public_key: '%s'}"
            .formatted(name, cluster.generateKey("new")));
    cluster.sendRequest(oldKey, REQUEST).assertExitCode(0);
    Files.move(directory.resolve("new.key"), keyFile, StandardCopyOption.ATOMIC_MOVE);
    reloadGateway();
    cluster.applyChange("rotate_client_key: {name: %s, overlap_seconds: 0}".formatted(name));
    assertThat(cluster.sendRequest(oldKey, REQUEST).assertExitCode(1).output())
        .contains("key-revoked");
    assertThat(sendRequest(name)).contains(CERTIFIED);
  }

  /** The cached client id of a key must not survive that key's move to another client. */
  private void moveCachedKey() throws IOException {
    StartupCache cache = new StartupCache(Files.createDirectory(directory.resolve("cache")));
    Path keyFile = directory.resolve("clients/shop-1.key");
    try (CordonClient client = CordonClient.connect(cluster.genesis, ClientOptions.DEFAULTS)) {
      client.fetchStatus(10_000);
      assertThat(cache.loadKey(client, keyFile).clientId())
          .isGreaterThan(1)
          .isEqualTo(cache.loadKey(client, keyFile).clientId());
      assertThat(cache.directory()).isNotEmptyDirectory();

      cluster.applyChange(
          "update_client: {name: shop-1, public_key: '%s'}"
              .formatted(cluster.generateKey("other")));
      ByteString publicKey =
          Ed25519.INSTANCE.derivePublicKey(KeyFile.readKey(keyFile).privateKey());
      cluster.applyChange(
          "update_client: {name: client-0001, public_key: '%s'}"
              .formatted(Base64.getEncoder().encodeToString(publicKey.toByteArray())));
      client.refreshClients();
      assertThat(cache.loadKey(client, keyFile).clientId()).isOne();
    }
  }

  /** It signals twice, because an earlier automatic reload can print the first confirmation. */
  private void reloadGateway() throws Exception {
    for (int index = 0; index < 2; index++) {
      int logLength = readFile("gateway.log").length();
      assertThat(new ProcessBuilder("sh", "-c", "kill -HUP " + gateway.pid()).start().waitFor())
          .isZero();
      waitUntil(
          "the gateway has reloaded",
          () -> readFile("gateway.log").indexOf("Client keys loaded", logLength) >= 0);
    }
  }

  private CommandResult submitChange(Path change) {
    return cluster.submitChange(change, cluster.getOperatorKey(0), cluster.getOperatorKey(1));
  }

  private String sendRequest(String clientName) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gatewayPort + "/v1/requests"))
            .header(
                "Authorization", "Bearer " + readFile("clients/" + clientName + ".token").strip())
            .POST(HttpRequest.BodyPublishers.ofString(REQUEST))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
  }

  private String readFile(String name) {
    return contentOf(directory.resolve(name).toFile());
  }
}
