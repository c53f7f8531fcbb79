package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CiphertextCounterTest {
  private final ConnectionTable table = new ConnectionTable(Gateway.MAX_CONNECTIONS);

  @Test
  void largeHandshakesStayChargedAfterTheFirstRequest() {
    List<EmbeddedChannel> channels =
        Stream.generate(() -> openConnection(30_000)).limit(1_000).toList();

    assertThat(channels).filteredOn(EmbeddedChannel::isOpen).hasSizeBetween(300, 450);
  }

  @Test
  void handshakesWithCertificateChainsAndLargeRequestsLeaveNoCharge() {
    List<EmbeddedChannel> channels =
        Stream.generate(() -> openConnection(9_000)).limit(3_000).toList();

    assertThat(channels).allMatch(EmbeddedChannel::isOpen);
  }

  /** The connection completes a handshake, and then receives a request of 16 KiB. */
  private EmbeddedChannel openConnection(int handshakeBytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    CiphertextCounter counter = new CiphertextCounter(table.addConnection(channel).createCharge());
    ChannelInboundHandlerAdapter tls =
        new ChannelInboundHandlerAdapter() {
          private boolean established;

          @Override
          public void channelRead(ChannelHandlerContext context, Object message) {
            if (established) {
              context.fireChannelRead(Unpooled.EMPTY_BUFFER);
            } else {
              established = true;
              context.fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
            }
          }
        };
    channel.pipeline().addLast(counter, tls, counter.createPlaintextHandler());
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[handshakeBytes]));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[16 << 10]));
    return channel;
  }
}
