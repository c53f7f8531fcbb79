package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Host;
import io.cordon.transport.TestNetwork.TestClient;
import io.cordon.transport.TestNetwork.TestHost;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ConnectionStormTest implements Dialer.Callback {
  private static final ByteString MESSAGE = createMessage(100);

  private final TestNetwork network = new TestNetwork(4, 1);
  private final AtomicInteger connectedCount = new AtomicInteger();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private TestHost host;

  @BeforeEach
  void startHost() throws IOException {
    host = network.startHost(0, network.cluster.createHostSigner(0), 4096);
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void moreClientsOfOneAddressThanMayHandshakeAtOnceAllConnectAtTheirFirstDial() throws Exception {
    int clientCount = PendingSockets.MAX_STARTED + 200;

    dialHost("127.201.1.1", clientCount);

    waitUntil(() -> connectedCount.get() + failures.size() == clientCount);
    assertThat(failures).isEmpty();
    assertThat(host.getMetric("client_connections")).isEqualTo(clientCount);
  }

  @Test
  void anAddressBeyondItsRateGetsARefusalThatNamesTheLimit() throws Exception {
    long startNs = System.nanoTime();
    int socketCount = 0;
    // These sockets stay open and silent, so no failed handshake adds to the counter.
    while (host.getMetric("rejected_connections") == 0) {
      openSockets("127.201.1.1", 64);
      socketCount += 64;
    }
    long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) + 1;
    assertThat(socketCount)
        .isGreaterThan(Acceptor.ACCEPT_BURST_PER_ADDRESS)
        .isLessThan(
            Acceptor.ACCEPT_BURST_PER_ADDRESS
                + Acceptor.ACCEPTS_PER_SECOND_PER_ADDRESS * (int) elapsedSeconds
                + 512);

    dialHost("127.201.1.1", 200);

    waitUntil(() -> failures.stream().anyMatch(reason -> reason.contains("4096 new connections")));
  }

  @Test
  void silentSocketsOfSeveralAddressesDoNotLockOutAnotherOne() throws Exception {
    for (int index = 1; index <= 9; index++) {
      openSockets("127.201.1." + index, PendingSockets.MAX_STARTED_PER_ADDRESS + 1);
    }

    TestClient client = network.startClient();
    client.send(0, MESSAGE);

    assertThat(takeNext(client.inbox)).isEqualTo(MESSAGE);
    assertThat(host.getMetric("rejected_connections")).isZero();
  }

  @Test
  void aBusyLoopAcceptsManySocketsInEachIteration() throws Exception {
    host.pauseLoop();
    openSockets("127.201.1.1", PendingSockets.MAX_STARTED_PER_ADDRESS + 1);
    CompletableFuture<Integer> iterationCount = new CompletableFuture<>();
    host.loop.execute(() -> countIterationsUntilASocketWaits(0, iterationCount));

    host.resumeLoop();

    assertThat(iterationCount.get(TestNetwork.TIMEOUT_SECONDS, TimeUnit.SECONDS)).isLessThan(10);
  }

  private void countIterationsUntilASocketWaits(int count, CompletableFuture<Integer> result) {
    if (host.readMetric("waiting_handshakes") > 0) {
      result.complete(count);
    } else {
      host.loop.executeAfterIteration(
          () -> host.loop.execute(() -> countIterationsUntilASocketWaits(count + 1, result)));
    }
  }

  @Override
  public void onDialed(SocketChannel socket) {
    connectedCount.incrementAndGet();
  }

  @Override
  public void onDialFailure(String reason) {
    failures.add(reason);
  }

  private void dialHost(String sourceAddress, int dialCount) {
    IoLoop loop = network.addResource(new IoLoop("test-dialer"));
    Dialer dialer =
        new Dialer(
            loop,
            network.cluster.getIdentity(),
            new NameResolver(loop, InetAddress::getAllByName),
            null,
            InetAddress.ofLiteral(sourceAddress));
    for (int index = 0; index < dialCount; index++) {
      loop.execute(() -> dialer.dialHost(network.getEndpoint(0), ConnectionKind.CLIENT, this));
    }
  }

  private void openSockets(String sourceAddress, int socketCount) throws IOException {
    Host endpoint = network.getEndpoint(0);
    for (int index = 0; index < socketCount; index++) {
      network.addResource(
          new Socket(
              endpoint.getAddress(), endpoint.getPort(), InetAddress.ofLiteral(sourceAddress), 0));
    }
  }
}
