package io.cordon.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayConnectionsTest extends GatewayFixture {
  private long nowNs;

  @Test
  void smallRequestsLeaveConnectionsForOtherCallersAndHealthChecks() {
    RequestBudget budget = new RequestBudget();
    int requestCount = reserveAllRequests(budget, 0);
    assertThat(requestCount).isBetween(9_000, Gateway.MAX_CONNECTIONS * 3 / 4);

    for (int clientId = 1; clientId < 100; clientId++) {
      requestCount += reserveAllRequests(budget, clientId);
    }
    assertThat(requestCount).isLessThan(Gateway.MAX_CONNECTIONS - 1_000);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void aLongDownloadStaysOpenAtTheMinimumRate(int secondsPerPart, boolean expectedOpen) {
    List<ChannelPromise> writes = new ArrayList<>();
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                writes.add(promise);
              }
            });
    ConnectionTable connections = new ConnectionTable(1, () -> nowNs);
    new ResponseWriter(
            channel,
            new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.OK,
                Unpooled.wrappedBuffer(new byte[1 << 20]).asReadOnly()),
            connections.addConnection(channel).createCharge(),
            () -> {})
        .startWriting();

    for (int index = 0; index < 100 && channel.isOpen(); index++) {
      nowNs += TimeUnit.SECONDS.toNanos(secondsPerPart);
      connections.closeIdleConnections();
      assertThat(writes.getLast().trySuccess()).isTrue();
    }
    assertThat(channel.isOpen()).isEqualTo(expectedOpen);
  }

  private int reserveAllRequests(RequestBudget budget, int clientId) {
    Caller caller = createCaller(clientId);
    int requestCount = 0;
    while (budget.tryReserve(caller, BODY.length()) != null) {
      requestCount++;
    }
    return requestCount;
  }
}
