package io.cordon.transport;

import static io.cordon.transport.TestNetwork.createMessage;
import static io.cordon.transport.TestNetwork.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.RecordedMetrics;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.transport.TestNetwork.TestHost;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many client connections share 64 MiB of socket buffers. They omit TLS, to connect quickly. */
class ClientBuffersTest {
  private static final int KERNEL_BUFFER_BYTES = 4 << 10;

  /** Exceeds a socket's buffer, and the rest stays below the budget of the queues. */
  private static final ByteString REPLY = createMessage(384 << 10);

  private final TestNetwork network = new TestNetwork(4, 1);
  private volatile int sendBufferBytes = KERNEL_BUFFER_BYTES;
  private volatile ByteString reply = REPLY;
  private TestHost host;
  private ClientConnections clients;
  private SocketAddress address;

  @BeforeEach
  void startListening() throws Exception {
    host = network.startHost(0);
    RecordedMetrics metrics = new RecordedMetrics();
    InetSocketAddress listenAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var options =
        new HostTransport.Options(0, 0, network.cluster.createHostSigner(0), listenAddress, 4_096);
    HostScheduler scheduler = new HostScheduler(host.loop.createSchedulerDriver(), metrics, 4);
    clients =
        new ClientConnections(
            host.loop,
            options.maxClientConnections(),
            new InboundPriorities(scheduler, options, host, network.cluster.getRoster()),
            TransportCounters.registerCounters(metrics),
            (connection, _) -> connection.send(reply));
    address =
        host.loop
            .createServerBootstrap()
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    IoLoop.configureSocket(socket);
                    socket.config().setSendBufferSize(sendBufferBytes);
                    clients.addClient(socket);
                  }
                })
            .bind(listenAddress)
            .sync()
            .channel()
            .localAddress();
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void unreadRepliesCloseTheConnectionsWithTheOldestBuffers() throws Exception {
    for (int index = 0; index < 300; index++) {
      assertThat(sendFrame(0, 0).getInputStream().read()).isZero();
    }

    assertThat(getConnectionCount()).as("connections of 256 KiB each").isBetween(128, 256);
    assertNewClientIsServed();
  }

  /** Linux grants this send buffer by default, and grows one that is not set to 4 MiB. */
  @Test
  @ExpectedFailure(
      reason = "No budget counts the replies that the kernel has accepted",
      messagePattern = "bytes of unread replies")
  void unreadRepliesInTheKernelCountAgainstTheBudget() throws Exception {
    sendBufferBytes = 208 << 10;
    reply = createMessage(192 << 10);
    for (int index = 0; index < 600; index++) {
      assertThat(sendFrame(0, 0).getInputStream().read()).isZero();
    }

    assertThat((long) getConnectionCount() * reply.size())
        .as("bytes of unread replies")
        .isLessThanOrEqualTo(96 << 20);
  }

  @Test
  void undecodedInputClosesTheConnectionsWithTheOldestBuffers() throws Exception {
    // The first 128 frames take the memory for large messages, so the others cannot be decoded.
    int connectionCount = 1_500;
    for (int index = 0; index < connectionCount; index++) {
      sendFrame(Limits.MAX_CLIENT_MESSAGE_BYTES, 96 << 10);
    }
    assertNewClientIsServed();

    waitUntil(() -> getConnectionCount() < connectionCount);
  }

  private void assertNewClientIsServed() throws IOException {
    int frameBytes = FrameDecoder.HEADER_BYTES + REPLY.size();
    assertThat(sendFrame(0, 0).getInputStream().readNBytes(frameBytes)).hasSize(frameBytes);
  }

  /** Opens a connection, and sends the first {@code sentBytes} of a message. */
  private Socket sendFrame(int messageBytes, int sentBytes) throws IOException {
    Socket socket = network.addResource(new Socket());
    socket.setReceiveBufferSize(KERNEL_BUFFER_BYTES);
    socket.setSoTimeout((int) TestNetwork.TIMEOUT_SECONDS * 1_000);
    socket.connect(address);
    ByteBuffer frame = ByteBuffer.allocate(FrameDecoder.HEADER_BYTES + sentBytes);
    frame.putInt(messageBytes).put((byte) Channel.CLIENT.getWireId());
    socket.getOutputStream().write(frame.array());
    return socket;
  }

  private int getConnectionCount() {
    return CompletableFuture.supplyAsync(clients::getConnectionCount, host.loop.getExecutor())
        .join();
  }
}
