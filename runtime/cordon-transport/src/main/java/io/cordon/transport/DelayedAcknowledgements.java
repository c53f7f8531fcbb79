package io.cordon.transport;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes Linux hold each acknowledgement for up to 40 ms, so that it can travel with the next
 * message. After one such timeout the kernel acknowledges at every read, so {@code TCP_QUICKACK} is
 * cleared before each. The allocator of receive buffers is the only code that Netty calls at that
 * point. See journal/message-cost.md.
 */
final class DelayedAcknowledgements extends AdaptiveRecvByteBufAllocator {
  private boolean enabled;

  /** Takes a socket of {@link IoLoop#configureSocket}. */
  static void enableDelay(SocketChannel socket) {
    socket.config().<DelayedAcknowledgements>getRecvByteBufAllocator().enabled = true;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still declares the base type of handles.
  public Handle newHandle() {
    return new DelayingHandle((ExtendedHandle) super.newHandle());
  }

  private final class DelayingHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle delegate;

    DelayingHandle(ExtendedHandle delegate) {
      super(delegate);
      this.delegate = delegate;
    }

    @Override
    public void reset(ChannelConfig config) {
      super.reset(config);
      if (enabled && config instanceof EpollSocketChannelConfig epollConfig) {
        epollConfig.setTcpQuickAck(false);
      }
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
      return delegate.continueReading(maybeMoreData);
    }
  }
}
