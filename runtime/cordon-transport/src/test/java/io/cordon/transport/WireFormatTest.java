package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.takeNext;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.transport.TestNetwork.TestHost;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Speaks the documented format to host 0 with the JDK's TLS, independently of the transport. */
class WireFormatTest {
  private static final int CONTROL = 1;
  private static final int BULK = 2;
  private static final int CLIENT = 3;
  private static final int ANONYMOUS = -1;

  private final TestNetwork network = new TestNetwork(4, 2);
  private final ByteString clusterId = network.cluster.getIdentity().getClusterId();
  private TestHost host;
  private InetAddress sourceAddress;

  @BeforeEach
  void startHost() throws IOException {
    host = network.startHost(0);
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void clientFrameIsDecodedWhenItArrivesOneByteAtATime() throws Exception {
    Socket socket = connect(ANONYMOUS, CLIENT);
    byte[] frame = {0, 0, 0, 2, 10, 'h', 'i'};
    for (byte value : frame) {
      socket.getOutputStream().write(value);
    }
    assertThat(socket.getInputStream().readNBytes(frame.length)).isEqualTo(frame);
  }

  @Test
  void hostFrameIsAttributedToTheHostOfTheCertificate() throws Exception {
    writeHeader(connect(5, CONTROL), 0, Channel.CONSENSUS.getWireId());
    assertThat(takeNext(host.inbox).host()).isEqualTo(5);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "client on a peer channel, -1, 3, 1, 0",
    "client message one byte too large, -1, 3, 10, 262145",
    "domain-local channel from another domain, 2, 1, 4, 0",
    "bulk channel on a control connection, 2, 1, 7, 0",
    "client channel from a host, 2, 1, 10, 0",
    "unknown channel, 2, 1, 99, 0",
    "peer message one byte too large, 2, 1, 1, 4194305",
    "length with the top bit set, 2, 2, 7, -1"
  })
  void invalidFrameHeaderClosesTheConnection(
      String description, int sender, int kind, int channelId, int length) throws Exception {
    Socket socket = connect(sender, kind);
    writeHeader(socket, length, channelId);
    assertClosed(socket);
    assertThat(host.getMetric("received_messages")).isZero();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "anonymous control connection, -1, 1, 1, 6",
    "anonymous bulk connection, -1, 2, 1, 6",
    "unknown kind, 2, 9, 1, 6"
  })
  void invalidHelloClosesTheConnection(
      String description, int sender, int kind, int minVersion, int maxVersion) throws Exception {
    Socket socket = openTls(createCertificate(sender), "TLSv1.3");
    socket.getOutputStream().write(encodeHello(minVersion, maxVersion, kind, clusterId));
    assertClosed(socket);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "2, 3", "2, 4", "1, 5", "1, 7"})
  void helloOfAnotherVersionIsAnsweredAndRefused(int minVersion, int version) throws Exception {
    Socket socket = openTls(createCertificate(2), "TLSv1.3");
    socket.getOutputStream().write(encodeHello(minVersion, version, 1, clusterId));
    assertThat(socket.getInputStream().readNBytes(41)).isEqualTo(encodeHello(6, 6, 1, clusterId));
    assertClosed(socket);
  }

  @Test
  void helloOfAnotherClusterClosesTheConnection() throws Exception {
    Socket socket = openTls(null, "TLSv1.3");
    socket.getOutputStream().write(encodeHello(1, 6, CLIENT, createMessage(32)));
    assertClosed(socket);
  }

  @ParameterizedTest
  @ValueSource(ints = {-7, 0, 3, 8})
  void certificateThatClaimsAnotherHostIndexIsRejected(int claimedHost) throws Exception {
    Socket socket =
        openTls(
            HostCertificate.generateCertificate(claimedHost, network.cluster.createHostSigner(2)),
            "TLSv1.3");
    assertClosed(socket);
  }

  @Test
  void copiedCertificateWithoutItsPrivateKeyIsRejected() throws Exception {
    HostCertificate copy =
        new HostCertificate(createCertificate(3).privateKey(), createCertificate(2).certificate());
    assertClosed(openTls(copy, "TLSv1.3"));
  }

  @Test
  void tls12IsRefused() {
    assertThatThrownBy(() -> openTls(null, "TLSv1.2")).isInstanceOf(IOException.class);
  }

  @Test
  void incompleteLargeFramesOfADomainShareOneMemoryBudget() throws Exception {
    Socket first = connect(2, BULK);
    writeHeader(first, 16 << 20, Channel.EVIDENCE.getWireId());
    first.getOutputStream().write(new byte[1 << 20]);
    waitUntil(() -> host.getMetric("received_bytes") > 1 << 20);
    Socket second = connect(3, BULK);
    writeHeader(second, 16 << 20, Channel.EVIDENCE.getWireId());
    waitUntil(() -> host.getMetric("throttled_reads") > 0);

    network.startHost(4).send(0, Channel.EVIDENCE, createMessage(16 << 20));
    assertThat(takeNext(host.inbox).host()).isEqualTo(4);
    first.close();
    second.getOutputStream().write(new byte[16 << 20]);
    assertThat(takeNext(host.inbox).host()).isEqualTo(3);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void handshakesAreChargedToTheDomainAndClassOfTheirSourceAddress() throws Exception {
    host.unexpectedHosts.add(2);
    Membership.Builder membership = network.cluster.getRoster().getMembership().toBuilder();
    membership.getDomainsBuilder(1).clearStandbys().addStandbys(3);
    host.runOnLoop(() -> host.transport.setMembership(membership.build()));
    sourceAddress = InetAddress.getByName(network.getEndpoint(2).getAddress());
    waitUntil(
        () -> {
          connect(2, BULK).close();
          return host.getMetric("scheduler_excess_cost_us") > 0;
        });
    assertThat(host.getMetric("scheduler_repair_cost_us")).isZero();

    sourceAddress = InetAddress.getByName(network.getEndpoint(3).getAddress());
    connect(3, BULK);

    assertThat(host.getMetric("scheduler_repair_cost_us")).isPositive();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void addressWithManyClientConnectionsEvictsOnlyItsOwn() throws Exception {
    sourceAddress = InetAddress.getByName("127.201.1.1");
    Socket idle = connect(ANONYMOUS, CLIENT);
    sourceAddress = InetAddress.getByName("127.201.1.2");
    for (int count = 0; count < 20; count++) {
      connect(ANONYMOUS, CLIENT);
    }
    waitUntil(() -> host.getMetric("rejected_connections") == 5);

    writeHeader(idle, 0, Channel.CLIENT.getWireId());
    assertThat(idle.getInputStream().readNBytes(FrameDecoder.HEADER_BYTES))
        .hasSize(FrameDecoder.HEADER_BYTES);
  }

  private void assertClosed(Socket socket) {
    try {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    } catch (IOException e) {
      assertThat(e).isNotInstanceOf(SocketTimeoutException.class);
    }
    assertThat(host.getMetric("rejected_connections")).isEqualTo(1);
  }

  private Socket connect(int sender, int kind) throws Exception {
    Socket socket = openTls(createCertificate(sender), "TLSv1.3");
    socket.getOutputStream().write(encodeHello(1, 6, kind, clusterId));
    assertThat(socket.getInputStream().readNBytes(41))
        .isEqualTo(encodeHello(6, 6, kind, clusterId));
    return socket;
  }

  private HostCertificate createCertificate(int sender) {
    return sender == ANONYMOUS
        ? null
        : HostCertificate.generateCertificate(sender, network.cluster.createHostSigner(sender));
  }

  private Socket openTls(HostCertificate certificate, String protocol) throws Exception {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        certificate == null ? null : createKeyManagers(certificate),
        InsecureTrustManagerFactory.INSTANCE.getTrustManagers(),
        null);
    Host endpoint = network.getEndpoint(0);
    SSLSocket socket =
        network.addResource(
            (SSLSocket)
                context
                    .getSocketFactory()
                    .createSocket(endpoint.getAddress(), endpoint.getPort(), sourceAddress, 0));
    // Below the host's handshake timeout, so that a timeout cannot pass for a rejection.
    socket.setSoTimeout(8_000);
    socket.setTcpNoDelay(true);
    socket.setEnabledProtocols(new String[] {protocol});
    socket.startHandshake();
    return socket;
  }

  private static KeyManager[] createKeyManagers(HostCertificate certificate) throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry(
        "host",
        certificate.privateKey(),
        new char[0],
        new X509Certificate[] {certificate.certificate()});
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, new char[0]);
    return factory.getKeyManagers();
  }

  private static byte[] encodeHello(int minVersion, int maxVersion, int kind, ByteString id) {
    return ByteBuffer.allocate(41)
        .put("CRDN".getBytes(StandardCharsets.US_ASCII))
        .putShort((short) minVersion)
        .putShort((short) maxVersion)
        .put((byte) kind)
        .put(id.toByteArray())
        .array();
  }

  private static void writeHeader(Socket socket, int length, int channelId) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(5).putInt(length).put((byte) channelId).array());
  }
}
