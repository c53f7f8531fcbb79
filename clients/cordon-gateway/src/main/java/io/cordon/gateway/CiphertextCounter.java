package io.cordon.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;

/**
 * Charges a TLS connection for input that has given no plaintext: incomplete records and
 * handshakes. The TLS session keeps parts of its handshake, such as server names and certificates,
 * so a large handshake stays charged until the connection closes.
 */
final class CiphertextCounter extends ChannelInboundHandlerAdapter {
  /** An ordinary handshake is free, so that all callers can connect at once. */
  private static final int FREE_BYTES = 4 << 10;

  /** Exceeds a handshake with a chain of RSA certificates, and the read that completes it. */
  private static final int FREE_SESSION_BYTES = 10 << 10;

  private final ConnectionTable.Charge charge;
  private int byteCount;
  private int sessionBytes;

  CiphertextCounter(ConnectionTable.Charge charge) {
    this.charge = charge;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    byteCount += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    charge.setByteCount(sessionBytes + Math.max(0, byteCount - FREE_BYTES));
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

      @Override
      public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent) {
          sessionBytes += Math.max(0, byteCount - FREE_SESSION_BYTES);
          byteCount = 0;
        }
        context.fireUserEventTriggered(event);
      }
    };
  }
}
