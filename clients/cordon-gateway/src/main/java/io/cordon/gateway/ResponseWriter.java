package io.cordon.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.TimeUnit;

/**
 * Writes one response. A large body goes in parts, each after the socket has taken the previous
 * one, because TLS would otherwise keep an encrypted copy of all of it for a caller that does not
 * read.
 */
final class ResponseWriter {
  private static final int PART_BYTES = 8 << 10;

  /**
   * A part's duration at 64 kbit/s, which does not count as idle time. Without a minimum rate, a
   * caller could keep every superseded epoch file in memory.
   */
  private static final long MAX_PART_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

  private final Channel channel;
  private final FullHttpResponse response;
  private final ConnectionTable.Charge charge;
  private final Runnable completionListener;

  /** A read-only body is shared among connections, so it is not charged. */
  ResponseWriter(
      Channel channel,
      FullHttpResponse response,
      ConnectionTable.Charge charge,
      Runnable completionListener) {
    this.channel = channel;
    this.response = response;
    this.charge = charge;
    this.completionListener = completionListener;
  }

  void startWriting() {
    if (response.content().readableBytes() <= PART_BYTES) {
      channel.writeAndFlush(response).addListener(_ -> completionListener.run());
    } else {
      var _ =
          channel.write(
              new DefaultHttpResponse(
                  response.protocolVersion(), response.status(), response.headers()));
      writeParts(channel.newSucceededFuture());
    }
  }

  private void writeParts(ChannelFuture previousWrite) {
    ByteBuf body = response.content();
    ChannelFuture write = previousWrite;
    while (write.isSuccess() && body.isReadable()) {
      charge.getConnection().reduceIdleTime(MAX_PART_DURATION_NS);
      ByteBuf part = body.readRetainedSlice(Math.min(PART_BYTES, body.readableBytes()));
      write =
          channel.writeAndFlush(
              body.isReadable() ? new DefaultHttpContent(part) : new DefaultLastHttpContent(part));
    }
    if (write.isDone()) {
      body.release();
      charge.setByteCount(0);
      completionListener.run();
    } else {
      ChannelFuture blockedWrite = write;
      charge.setByteCount(body.isReadOnly() ? 0 : body.capacity());
      blockedWrite.addListener(_ -> writeParts(blockedWrite));
    }
  }
}
