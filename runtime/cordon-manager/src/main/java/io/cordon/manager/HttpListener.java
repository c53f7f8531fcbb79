package io.cordon.manager;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one HTTP request on each connection. At the connection limit, it closes the oldest
 * connection that waits for its client, so idle or slow clients cannot block a health check. The
 * JDK's server closes the new connection instead.
 */
final class HttpListener implements AutoCloseable {
  static final int MAX_CONNECTIONS = 128;

  private static final Logger LOG = LoggerFactory.getLogger(HttpListener.class);

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1,
          new DefaultThreadFactory("cordon-http", /* daemon= */ true),
          NioIoHandler.newFactory());
  private final ExecutorService handlerThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("cordon-http-", 0).daemon().factory());
  private final Function<HttpRequest, FullHttpResponse> handler;

  // Only the thread of group uses these sets. A connection is in one of them.
  private final SequencedSet<Channel> waitingForClient = new LinkedHashSet<>();
  private final Set<Channel> waitingForHandler = new HashSet<>();

  /**
   * @param handler may block, and also gets the requests that failed to decode
   */
  HttpListener(InetSocketAddress address, Function<HttpRequest, FullHttpResponse> handler)
      throws IOException {
    this.handler = handler;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    handlerThreads.shutdownNow();
  }

  private void acceptConnection(Channel channel) {
    waitingForClient.add(channel);
    var _ = channel.closeFuture().addListener(_ -> waitingForClient.remove(channel));
    channel.pipeline().addLast(new HttpServerCodec(), new RequestReader());
    if (waitingForClient.size() + waitingForHandler.size() > MAX_CONNECTIONS) {
      var _ = waitingForClient.removeFirst().close();
    }
  }

  private void sendResponse(
      Channel channel, @Nullable FullHttpResponse response, @Nullable Throwable failure) {
    waitingForHandler.remove(channel);
    if (response == null) {
      LOG.warn("a monitoring request failed", failure);
      var _ = channel.close();
    } else if (channel.isOpen()) {
      waitingForClient.add(channel);
      HttpUtil.setKeepAlive(response, false);
      HttpUtil.setContentLength(response, response.content().readableBytes());
      var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }
  }

  private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private boolean requestReceived;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (requestReceived || !(message instanceof HttpRequest request)) {
        return;
      }
      requestReceived = true;
      Channel channel = context.channel();
      channel.config().setAutoRead(false);
      waitingForClient.remove(channel);
      waitingForHandler.add(channel);
      var _ =
          CompletableFuture.supplyAsync(() -> handler.apply(request), handlerThreads)
              .whenCompleteAsync(
                  (response, failure) -> sendResponse(channel, response, failure), group);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
