package io.cordon.transport;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * A handler below TLS that makes {@code setAutoRead(false)} effective. The TLS handler otherwise
 * requests further reads for as long as its input yields no plaintext.
 */
abstract class PausableReader extends ChannelDuplexHandler {
  @Override
  public final void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }
}
