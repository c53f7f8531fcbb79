package io.cordon.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Charges a TLS connection for input that has given no plaintext: incomplete records and
 * handshakes.
 */
final class CiphertextCounter extends ChannelInboundHandlerAdapter {
  /** An ordinary handshake is free, so that all callers can connect at once. */
  private static final int FREE_BYTES = 4 << 10;

  private final ConnectionTable.Charge charge;
  private int byteCount;

  CiphertextCounter(ConnectionTable.Charge charge) {
    this.charge = charge;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    byteCount += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    charge.setByteCount(Math.max(0, byteCount - FREE_BYTES));
    if (!context.channel().isWritable()) {
      // A response queues only one part, so this output is TLS's own replies, which are not read.
      var _ = context.close();
    }
  }

  /** Returns the handler that follows the TLS handler. */
  ChannelHandler createPlaintextHandler() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) {
        byteCount = 0;
        context.fireChannelRead(message);
      }
    };
  }
}
