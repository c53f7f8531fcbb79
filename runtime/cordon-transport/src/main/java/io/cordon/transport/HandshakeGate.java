package io.cordon.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Holds the input of an accepted socket until the scheduler admits it, so that all TLS work of a
 * handshake runs, and is charged, in scheduled tasks. It removes itself after the handshake.
 */
final class HandshakeGate extends PausableReader {
  private final Executor scheduler;
  private final Queue<Object> input = new ArrayDeque<>();

  HandshakeGate(Executor scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    input.add(bytes);
    if (input.size() == 1) {
      context.channel().config().setAutoRead(false);
      scheduler.execute(() -> forwardInput(context));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    input.forEach(ReferenceCountUtil::release);
    input.clear();
  }

  private void forwardInput(ChannelHandlerContext context) {
    while (!input.isEmpty() && context.channel().isActive()) {
      context.fireChannelRead(input.remove());
    }
    if (context.channel().isActive()) {
      context.fireChannelReadComplete();
      if (context.pipeline().get(Handshake.class) == null) {
        context.pipeline().remove(this);
      }
      context.channel().config().setAutoRead(true);
    }
  }
}
