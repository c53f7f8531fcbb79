package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.transport.TestNetwork.TestClient;
import io.cordon.transport.TestNetwork.TestHost;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClientTransportTest {
  private static final ByteString MESSAGE = createMessage(100);

  private final TestNetwork network = new TestNetwork(4, 1);
  private final TestClient client = network.startClient();

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void messageAtTheClientLimitIsAnsweredAndOneByteMoreIsReportedAsDropped() throws Exception {
    network.startHost(0);
    ByteString largest = createMessage(Limits.MAX_CLIENT_MESSAGE_BYTES);
    client.send(0, largest);
    assertThat(takeNext(client.inbox).equals(largest)).isTrue();
    assertThat(client.failedHosts).isEmpty();

    client.send(0, createMessage(Limits.MAX_CLIENT_MESSAGE_BYTES + 1));
    assertThat(takeNext(client.failedHosts)).isZero();
  }

  @Test
  void refusedConnectionIsReportedAndALaterMessageReconnects() throws Exception {
    client.send(2, MESSAGE);
    assertThat(takeNext(client.failedHosts)).isEqualTo(2);

    network.startHost(2);
    client.send(2, MESSAGE);
    assertThat(takeNext(client.inbox)).isEqualTo(MESSAGE);
  }

  @Test
  void closedConnectionIsReported() throws Exception {
    TestHost host = network.startHost(1);
    client.send(1, MESSAGE);
    takeNext(client.inbox);
    host.close();
    assertThat(takeNext(client.failedHosts)).isEqualTo(1);
  }

  @Test
  void serverWithAnotherKeyReceivesNothing() throws Exception {
    TestHost impostor = network.startHost(0, network.cluster.createHostSigner(1), 16);
    client.send(0, MESSAGE);
    assertThat(takeNext(client.failedHosts)).isZero();
    assertThat(impostor.getMetric("received_messages")).isZero();
    assertThat(impostor.getMetric("client_connections")).isZero();
  }

  @Test
  void leastRecentlyUsedClientIsEvictedAtTheConnectionLimit() throws Exception {
    TestHost host = network.startHost(0, network.cluster.createHostSigner(0), 2);
    TestClient idleClient = network.startClient();
    for (TestClient sender : List.of(client, idleClient, client, network.startClient())) {
      sender.send(0, MESSAGE);
      takeNext(sender.inbox);
    }
    assertThat(takeNext(idleClient.failedHosts)).isZero();
    assertThat(client.failedHosts).isEmpty();
    assertThat(host.getMetric("client_connections")).isEqualTo(2);
  }
}
