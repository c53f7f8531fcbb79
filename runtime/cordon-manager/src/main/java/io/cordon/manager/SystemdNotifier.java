package io.cordon.manager;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.DomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;

/** The readiness message of sd_notify(3). It uses Netty, as the JDK has no Unix datagrams. */
final class SystemdNotifier {
  private SystemdNotifier() {}

  /** Does nothing unless {@code NOTIFY_SOCKET} is set. */
  static void notifyReady() {
    String path = System.getenv("NOTIFY_SOCKET");
    if (path == null) {
      return;
    }
    EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try {
      var connection =
          new Bootstrap()
              .group(group)
              .channel(EpollDomainDatagramChannel.class)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(new DomainSocketAddress(path.replaceFirst("^@", "\0")));
      connection.get();
      connection
          .channel()
          .writeAndFlush(Unpooled.copiedBuffer("READY=1", StandardCharsets.US_ASCII))
          .get();
    } catch (ExecutionException e) {
      LoggerFactory.getLogger(SystemdNotifier.class)
          .atWarn()
          .addKeyValue("reason", e.getMessage())
          .log("cannot write to NOTIFY_SOCKET");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      var _ = group.shutdownGracefully();
    }
  }
}
