package io.cordon.transport;

import static io.cordon.transport.TestNetwork.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectAttemptsTest {
  private static final InetAddress LIVE_ADDRESS = InetAddress.ofLiteral("127.0.0.1");

  /** No packet is sent to it. */
  private static final InetAddress DEAD_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "first address refuses, true, 0",
    "first address does not answer, false, 0",
    "every first packet takes longer than the attempt interval, true, 1000"
  })
  void connectsToTheLiveAddress(String description, boolean refused, long delayMs)
      throws Exception {
    try (IoLoop loop = new IoLoop("test-dialer");
        ServerSocket server = new ServerSocket(0, 8, LIVE_ADDRESS)) {
      BlockingQueue<Object> results = new LinkedBlockingQueue<>();
      ConnectAttempts attempts =
          new ConnectAttempts(
              loop,
              List.of(DEAD_ADDRESS, LIVE_ADDRESS),
              address -> connectSocket(loop, address, server.getLocalPort(), refused, delayMs),
              socket -> results.add(socket.remoteAddress()),
              results::add);

      loop.execute(attempts::startAttempt);

      assertThat(takeNext(results)).isEqualTo(server.getLocalSocketAddress());
    }
  }

  private static ChannelFuture connectSocket(
      IoLoop loop, InetAddress address, int port, boolean refused, long delayMs) {
    var handler =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void connect(
              ChannelHandlerContext context,
              SocketAddress remote,
              SocketAddress local,
              ChannelPromise promise) {
            if (address.equals(LIVE_ADDRESS)) {
              loop.schedule(delayMs, () -> context.connect(remote, local, promise));
            } else if (refused) {
              promise.setFailure(new ConnectException("connection refused"));
            }
          }
        };
    return loop.createBootstrap().handler(handler).connect(address, port);
  }
}
