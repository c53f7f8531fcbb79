package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.transport.TestNetwork.TestClient;
import io.cordon.transport.TestNetwork.TestHost;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client receives every reply, or its connection closes. */
class ClientRepliesTest {
  private static final ByteString CALL = createMessage(100);

  /** Exceeds the socket buffers. Four of these leave under 4 KiB of the shared budget. */
  private static final ByteString LARGE_REPLY = createMessage((32 << 20) - 1024);

  private final TestNetwork network = new TestNetwork(4, 1);
  private final TestClient client = network.startClient();
  private final CompletableFuture<Void> resumeSignal = new CompletableFuture<>();
  private TestHost host;

  @BeforeEach
  void startHost() throws Exception {
    host = network.startHost(0);
  }

  @AfterEach
  void closeNetwork() throws Exception {
    resumeSignal.complete(null);
    network.close();
  }

  @Test
  void clientsThatDoNotReadCauseNoLostReplyForAnotherClient() throws Exception {
    ClientConnection connection = connectClient(client);
    fillSharedBudget();

    sendReplies(connection, createMessage(1_000), 1_000);

    assertThat(countRepliesBeforeEcho()).as("replies received").isEqualTo(1_000);
    assertThat(client.failedHosts).isEmpty();
    assertThat(host.getMetric("client_connections")).isEqualTo(4);
    assertThat(host.getMetric("queued_bytes")).isLessThanOrEqualTo(128 << 20);
  }

  @Test
  void aClientThatCallsFasterThanItReadsReceivesEveryReply() throws Exception {
    connectClient(client);
    ByteString reply = createMessage(1 << 20);
    host.clientHandler = (connection, _) -> connection.send(reply);
    host.pauseLoop();
    for (int index = 0; index < 60; index++) {
      client.send(0, CALL);
    }
    // The refused dial takes further loop iterations, so the calls have been flushed by its end.
    client.send(1, CALL);
    assertThat(takeNext(client.failedHosts)).isEqualTo(1);
    pauseClient(client);
    host.resumeLoop();
    waitUntil(() -> host.getMetric("throttled_reads") + host.getMetric("dropped_messages") > 0);

    resumeSignal.complete(null);

    waitUntil(() -> client.inbox.size() + host.getMetric("dropped_messages") == 60);
    assertThat(client.inbox.size()).as("replies received").isEqualTo(60);
    assertThat(client.failedHosts).isEmpty();
  }

  @Test
  void aReplyBeyondTheQueueLimitClosesTheConnection() throws Exception {
    sendReplies(connectClient(client), LARGE_REPLY, 2);

    assertThat(host.getMetric("client_connections")).isZero();
    assertThat(host.getMetric("queued_bytes")).isZero();
    assertThat(takeNext(client.failedHosts)).isZero();
  }

  @Test
  void aShortQueueIsNotExemptFromTheSharedBudget() throws Exception {
    ClientConnection connection = connectClient(client);
    fillSharedBudget();

    sendReplies(connection, createMessage(64 << 10), 1);

    assertThat(countRepliesBeforeEcho()).as("replies received").isEqualTo(1);
    assertThat(host.getMetric("client_connections")).isEqualTo(4);
  }

  private void fillSharedBudget() throws InterruptedException {
    for (int index = 0; index < 4; index++) {
      TestClient stalledClient = network.startClient();
      ClientConnection stalledConnection = connectClient(stalledClient);
      pauseClient(stalledClient);
      sendReplies(stalledConnection, LARGE_REPLY, 1);
    }
  }

  private ClientConnection connectClient(TestClient caller) throws InterruptedException {
    CompletableFuture<ClientConnection> accepted = new CompletableFuture<>();
    host.clientHandler =
        (connection, message) -> {
          accepted.complete(connection);
          connection.send(message);
        };
    caller.send(0, CALL);
    takeNext(caller.inbox);
    return accepted.join();
  }

  private void pauseClient(TestClient caller) {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    caller
        .transport
        .getEventLoop()
        .execute(
            () -> {
              paused.complete(null);
              resumeSignal.join();
            });
    paused.join();
  }

  private void sendReplies(ClientConnection connection, ByteString reply, int replyCount) {
    host.runOnLoop(
        () -> {
          for (int index = 0; index < replyCount; index++) {
            connection.send(reply);
          }
        });
  }

  private int countRepliesBeforeEcho() throws InterruptedException {
    client.send(0, CALL);
    int replyCount = 0;
    while (!takeNext(client.inbox).equals(CALL)) {
      replyCount++;
    }
    return replyCount;
  }
}
