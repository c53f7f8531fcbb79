package io.cordon.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.client.core.ClientSession;
import io.cordon.client.core.LogTimeEstimator;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.crypto.Ed25519;
import io.cordon.protocol.files.GenesisFile;
import io.cordon.protocol.files.KeyFile;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.StateQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CordonClientTest {
  private static final long TIMEOUT_MS = 20_000;

  private ScriptedManagers managers;
  private CordonClient client;
  private ClientKey key;

  @BeforeEach
  void connectClient() throws IOException {
    managers = new ScriptedManagers();
    // Eight threads give each of the two objects its own event loop.
    client =
        CordonClient.connect(
            managers.cluster.getIdentity(), ClientOptions.DEFAULTS.withThreadCount(8));
    key = client.createKey(0, TestCluster.getClientKey(0));
  }

  @AfterEach
  void closeClient() {
    client.close();
    managers.close();
  }

  @Test
  void aClientSavesTheEpochsThatItLearnsNextToItsGenesisFile(@TempDir Path directory)
      throws IOException {
    Path genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    GenesisFile.writeGenesis(genesisFile, managers.cluster.getGenesis());
    managers.moveHost(3);

    try (CordonClient first = CordonClient.connect(genesisFile, ClientOptions.DEFAULTS)) {
      first.fetchStatus(TIMEOUT_MS);
    }

    try (CordonClient second = CordonClient.connect(genesisFile, ClientOptions.DEFAULTS)) {
      assertThat(second.getCluster().getKnownChain().getRoster().getEpoch()).isOne();
    }
  }

  @Test
  void aWarmedUpClientHasARecentStateAndSendsRequests() throws IOException {
    client.getWarmup().connectToAllHosts();
    VerifiedState state = client.getWarmup().waitForRecentState(TIMEOUT_MS);
    client.getWarmup().connectToMembers(1);

    assertThat(state.isRecent(client.getCluster().getParameters(), client.getLogTimeMs())).isTrue();
    assertThat(sendRequest(1)).isInstanceOf(Outcome.Certified.class);
  }

  @Test
  void stateAboveTheCommonLimitIsAcceptedOnceMoreThanFDomainsSendIt() throws IOException {
    managers.paddingBytes = 3 << 20;

    assertThat(client.getWarmup().waitForRecentState(TIMEOUT_MS)).isNotNull();
  }

  @Test
  void oneHostsReplyAboveTheLimitOfItsCallIsNotReceived() throws Exception {
    managers.paddingBytes = 20 << 20;
    ClusterIdentity cluster = managers.cluster.getIdentity();
    LogTimeEstimator logTime =
        new LogTimeEstimator(System::currentTimeMillis, () -> System.nanoTime() / 1_000_000);
    ClientLoop loop =
        new ClientLoop(
            cluster,
            ClientOptions.DEFAULTS,
            new ReceiptVerifier(cluster),
            new ClientSession(cluster, new SecureRandom()),
            logTime,
            new ClusterQueries(cluster, logTime, (_, _, _, _) -> new CompletableFuture<>()),
            List.<Executor>of(Runnable::run),
            _ -> {});
    ClientMessage.Builder call =
        ClientMessage.newBuilder().setStateQuery(StateQuery.getDefaultInstance());

    assertThat(loop.callHost(0, cluster.getGenesisRoster().getHost(0), call, TIMEOUT_MS))
        .failsWithin(Duration.ofMillis(TIMEOUT_MS))
        .withThrowableThat()
        .withCauseInstanceOf(IOException.class);
    assertThat(loop.getReceivedBytes(0)).isLessThan(10 << 20);
    loop.startClosing();
    loop.waitUntilClosed();
  }

  @Test
  void waitingForARecentStateNamesTheErrorOfAnUnreachableCluster() {
    managers.close();
    assertThatThrownBy(() -> client.getWarmup().waitForRecentState(400))
        .hasMessageContaining("no standby returned a certified state");
  }

  @Test
  void aReplacedKeyIsRefusedOnlyIfItsRequestWasNotSent() {
    putClientKey(/* clientId= */ 0, /* keyIndex= */ 7);
    managers.rejecting = true;
    assertThat(sendRequest(0))
        .isInstanceOfSatisfying(
            Outcome.Unknown.class, unknown -> assertThat(unknown.isKeyRevoked()).isTrue());

    assertKeyRevoked(sendRequest(1));
    assertThat(managers.receivedRequests).noneMatch(request -> request.getObject() == 1);

    putClientKey(/* clientId= */ 0, /* keyIndex= */ 0);
    managers.rejecting = false;
    assertThat(sendRequest(0)).isInstanceOf(Outcome.Certified.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSentRequestIsRefusedAfterItsDeadlineOnlyIfItsKeyWasNeverValid(boolean validMeanwhile)
      throws IOException {
    putClientKey(/* clientId= */ 0, /* keyIndex= */ 7);
    long historyLength =
        client.fetchStatus(TIMEOUT_MS).getStatement().getSummary().getHistoryLength();
    long deadlineMs = System.currentTimeMillis() + 300;
    Outcome unknown =
        new Outcome.Unknown("rejected", new Outcome.Rejection(historyLength, deadlineMs, true));
    if (validMeanwhile) {
      putClientKey(/* clientId= */ 0, /* keyIndex= */ 0);
      putClientKey(/* clientId= */ 0, /* keyIndex= */ 7);
      assertThat(client.resolveRevocation(key, unknown)).isSameAs(unknown);
    } else {
      assertKeyRevoked(client.resolveRevocation(key, unknown));
      assertThat(System.currentTimeMillis()).isGreaterThan(deadlineMs);
    }
  }

  @Test
  void aReplacedKeyWithoutAClientIdLoadsAndIsRefused(@TempDir Path directory) throws IOException {
    putClientKey(/* clientId= */ 2, /* keyIndex= */ 7);
    putClientKey(/* clientId= */ 2, /* keyIndex= */ 8);
    Path file = directory.resolve("replaced.key");
    new KeyFile(TestCluster.getClientKey(7), OptionalInt.empty()).writeKey(file);

    key = client.loadKey(file);

    assertThat(key.clientId()).isEqualTo(2);
    assertKeyRevoked(sendRequest(0));
  }

  @Test
  void aClientIdFromAnotherClusterIsIgnored(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("foreign.key");
    new KeyFile(TestCluster.getClientKey(7), OptionalInt.of(0)).writeKey(file);
    assertThatThrownBy(() -> client.loadKey(file))
        .hasMessageContaining("not the key of an enrolled client");

    putClientKey(/* clientId= */ 2, /* keyIndex= */ 7);
    key = client.loadKey(file);

    assertThat(key.clientId()).isEqualTo(2);
    assertThat(client.isRevoked(key)).isFalse();
  }

  @Test
  void aPreviousKeyIsRefusedOnlyForADeadlineAfterItsExpiry() {
    Client.Builder rotated =
        client.getCluster().getGenesis().getClients(key.clientId()).toBuilder();
    rotated
        .setPreviousPublicKey(rotated.getPublicKey())
        .setPreviousKeyExpiryMs(System.currentTimeMillis() + 15_000)
        .setPublicKey(Ed25519.INSTANCE.derivePublicKey(TestCluster.getClientKey(7)));
    managers.changeState(state -> state.putClient(rotated.build()));

    assertThat(client.isRevoked(key)).isFalse();
    assertKeyRevoked(client.submitRequest(key, 0, new byte[1], /* timeoutMs= */ 20_000).join());
  }

  @Test
  void aGenesisKeyThatMovedToAnotherClientLoadsAsThatClient(@TempDir Path directory)
      throws IOException {
    putClientKey(/* clientId= */ 0, /* keyIndex= */ 7);
    putClientKey(/* clientId= */ 1, /* keyIndex= */ 0);
    Path file = directory.resolve("moved.key");
    new KeyFile(TestCluster.getClientKey(0)).writeKey(file);
    assertThat(client.loadKey(file).clientId()).isEqualTo(1);
  }

  @Test
  void queriesAndAnUnstartedLoopUseTheRosterThatAnotherLoopTracked() throws Exception {
    assertThat(sendRequest(1)).isInstanceOf(Outcome.Certified.class);
    for (int host = 0; host < ScriptedManagers.HOST_COUNT; host += 2) {
      managers.moveHost(host);
      managers.moveHost(host + 1);
      while (client.findTrackedState().orElseThrow().getRoster().getEpoch() < host + 2) {
        Thread.sleep(10);
      }
    }
    assertThat(sendRequest(0)).isInstanceOf(Outcome.Certified.class);
    assertThat(client.fetchStatus(TIMEOUT_MS).getRoster().getEpoch()).isEqualTo(4);
  }

  @Test
  void closingReleasesAThreadThatAwaitsAudits() throws InterruptedException {
    assertThat(sendRequest(0)).isInstanceOf(Outcome.Certified.class);
    Thread waiter = Thread.startVirtualThread(client::awaitAudits);
    assertThat(waiter.join(Duration.ofMillis(100))).isFalse();
    client.close();
    assertThat(waiter.join(Duration.ofMillis(TIMEOUT_MS))).isTrue();
  }

  private Outcome sendRequest(int object) {
    return client.submitRequest(key, object, new byte[1], TIMEOUT_MS).join();
  }

  private void putClientKey(int clientId, int keyIndex) {
    Client entry =
        Client.newBuilder()
            .setId(clientId)
            .setPublicKey(Ed25519.INSTANCE.derivePublicKey(TestCluster.getClientKey(keyIndex)))
            .build();
    managers.changeState(state -> state.putClient(entry));
  }

  private static void assertKeyRevoked(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.cause()).isEqualTo(Outcome.RefusalCause.KEY_REVOKED));
  }
}
