package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.transport.TestNetwork.Received;
import io.cordon.transport.TestNetwork.TestHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Host 0 dials host 2 through a proxy, which imitates the effects of a partition. */
class ReconnectionTest {
  private static final ByteString MESSAGE = createMessage(100);
  private static final int BACKLOG = 1;
  private static final long SHORT_INTERVAL_MS = 150;

  private final TestNetwork network = new TestNetwork(4, 2);
  private ServerSocket proxy;
  private TestHost dialer;
  private TestHost peer;

  @BeforeEach
  void startHosts() throws IOException {
    proxy = network.addResource(new ServerSocket(0, BACKLOG, InetAddress.ofLiteral("127.0.0.1")));
    proxy.setSoTimeout((int) TimeUnit.SECONDS.toMillis(TestNetwork.TIMEOUT_SECONDS));
    dialer = network.startHost(0);
    peer = network.startHost(2);
    Membership.Builder membership = network.cluster.getGenesis().getMembership().toBuilder();
    membership.getHostsBuilder(2).setAddress("127.0.0.1").setPort(proxy.getLocalPort());
    dialer.runOnLoop(() -> dialer.transport.setMembership(membership.build()));
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void messagesThatFindAnIdleConnectionResetAreSentAgain() throws Exception {
    dialer.send(2, Channel.REPLICA, MESSAGE);
    Socket dialerSide = network.addResource(proxy.accept());
    Host endpoint = network.getEndpoint(2);
    Socket peerSide = network.addResource(new Socket(endpoint.getAddress(), endpoint.getPort()));
    peerSide.setSoLinger(true, 0);
    forwardBytes(dialerSide, peerSide, new AtomicBoolean());
    forwardBytes(peerSide, dialerSide, new AtomicBoolean());
    takeNext(peer.inbox);
    dialerSide.close();
    Thread.sleep(UnconfirmedMessages.MIN_IDLE_MS + 100);
    assertThat(peer.getMetric("connected_links")).isOne();

    peer.runOnLoop(
        () -> {
          peer.transport.send(0, Channel.REPLICA, MESSAGE);
          peer.transport.send(0, Channel.PROBE, MESSAGE);
        });

    assertThat(takeNext(dialer.inbox)).isEqualTo(new Received(2, Channel.REPLICA, MESSAGE));
    assertThat(takeNext(dialer.inbox)).isEqualTo(new Received(2, Channel.PROBE, MESSAGE));
  }

  @Test
  void aConnectionThatARelayStopsForwardingIsReplaced() throws Exception {
    dialer.runOnLoop(() -> dialer.loop.setKeepAliveIntervalMs(SHORT_INTERVAL_MS));
    dialer.send(2, Channel.REPLICA, MESSAGE);
    AtomicBoolean isStalled = acceptAndRelay();
    takeNext(peer.inbox);
    isStalled.set(true);
    dialer.send(2, Channel.REPLICA, MESSAGE);
    TestNetwork.waitUntil(() -> dialer.getMetric("connected_links") == 0);

    dialer.send(2, Channel.PROBE, MESSAGE);
    acceptAndRelay();
    assertThat(takeNext(peer.inbox)).isEqualTo(new Received(0, Channel.PROBE, MESSAGE));
  }

  @Test
  void aPeerThatSendsNoMessageKeepsTheConnectionWithKeepAlives() throws Exception {
    dialer.runOnLoop(() -> dialer.loop.setKeepAliveIntervalMs(2 * SHORT_INTERVAL_MS));
    peer.runOnLoop(() -> peer.loop.setKeepAliveIntervalMs(2 * SHORT_INTERVAL_MS));
    dialer.send(2, Channel.REPLICA, MESSAGE);
    acceptAndRelay();
    for (int index = 0; index < KeepAliveMonitor.MAX_SILENT_CHECKS + 2; index++) {
      takeNext(peer.inbox);
      Thread.sleep(2 * SHORT_INTERVAL_MS);
      dialer.send(2, Channel.REPLICA, MESSAGE);
    }
    assertThat(dialer.getMetric("closed_connections")).isZero();
    assertThat(dialer.inbox).isEmpty();
  }

  /** Returns a flag that makes the relay discard the bytes of this connection. */
  private AtomicBoolean acceptAndRelay() throws IOException {
    AtomicBoolean isStalled = new AtomicBoolean();
    Socket dialerSide = network.addResource(proxy.accept());
    Host endpoint = network.getEndpoint(2);
    Socket peerSide = network.addResource(new Socket(endpoint.getAddress(), endpoint.getPort()));
    forwardBytes(dialerSide, peerSide, isStalled);
    forwardBytes(peerSide, dialerSide, isStalled);
    return isStalled;
  }

  /** Linux drops connection attempts while BACKLOG + 1 connections wait to be accepted. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void anAcceptedConnectionCancelsThePendingDial() throws Exception {
    for (int index = 0; index <= BACKLOG; index++) {
      network.addResource(new Socket(proxy.getInetAddress(), proxy.getLocalPort()));
    }
    dialer.send(2, Channel.CONSENSUS, MESSAGE);
    peer.send(0, Channel.CONSENSUS, MESSAGE);
    takeNext(dialer.inbox);
    for (int index = 0; index <= BACKLOG; index++) {
      proxy.accept().close();
    }

    proxy.setSoTimeout(1_500);
    assertThatThrownBy(() -> proxy.accept().close()).isInstanceOf(SocketTimeoutException.class);
  }

  /** Closes {@code source} once a write to {@code target} fails. */
  private static void forwardBytes(Socket source, Socket target, AtomicBoolean isStalled) {
    Thread.startVirtualThread(
        () -> {
          try (source) {
            byte[] buffer = new byte[8_192];
            for (int count; (count = source.getInputStream().read(buffer)) >= 0; ) {
              target.getOutputStream().write(buffer, 0, isStalled.get() ? 0 : count);
            }
          } catch (IOException _) {
            // The test closes the sockets.
          }
        });
  }
}
