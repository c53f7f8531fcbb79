package io.cordon.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server that runs each request on a virtual thread. At its connection limit it closes
 * the connection that has been idle longest, so idle connections cannot block a health check or a
 * request. The JDK's server would refuse the new connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a connection cannot fail.
final class HttpServer implements AutoCloseable {
  /** Answers one request. It may block. */
  interface Handler {
    /**
     * A {@code body} over {@link #MAX_BODY_BYTES} is truncated. The decoder's result may be a
     * failure.
     */
    FullHttpResponse handleRequest(HttpRequest request, byte[] body);
  }

  static final int MAX_BODY_BYTES = 64 << 10;

  /** From the last response, or the accept, until the next request is complete. */
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  private static final int FLUSH_TIMEOUT_SECONDS = 1;

  private final Handler handler;
  private final int maxConnections;

  /** One thread, so connections become idle in the order of their accepts. */
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Channel> connections = new HashSet<>();
  private final SequencedMap<Channel, Future<?>> idleTimeouts = new LinkedHashMap<>();
  private final Channel listener;

  HttpServer(
      InetSocketAddress address, @Nullable SSLContext tls, int maxConnections, Handler handler)
      throws IOException {
    this.handler = handler;
    this.maxConnections = maxConnections;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel, tls);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopLoops();
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
    listener = binding.channel();
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Stops accepting connections and lets the requests in progress finish. */
  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    executor.close();
    stopLoops();
  }

  private void stopLoops() {
    loops.shutdownGracefully(0, FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void acceptConnection(Channel channel, @Nullable SSLContext tls) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_BODY_BYTES)),
            new FlowControlHandler(),
            new HttpServerKeepAliveHandler(),
            new HttpServerExpectContinueHandler(),
            new RequestReader());
    addConnection(channel);
    channel.closeFuture().addListener(_ -> removeConnection(channel));
  }

  private synchronized void addConnection(Channel channel) {
    connections.add(channel);
    markIdle(channel);
    if (connections.size() > maxConnections) {
      Channel oldest = idleTimeouts.sequencedKeySet().getFirst();
      removeConnection(oldest);
      oldest.close();
    }
  }

  private synchronized void removeConnection(Channel channel) {
    connections.remove(channel);
    cancelIdleTimeout(channel);
  }

  private synchronized void markIdle(Channel channel) {
    if (connections.contains(channel)) {
      idleTimeouts.put(
          channel,
          channel
              .eventLoop()
              .schedule(() -> channel.close(), IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    }
  }

  /** Returns false if the connection is being closed. */
  private synchronized boolean cancelIdleTimeout(Channel channel) {
    Future<?> timeout = idleTimeouts.remove(channel);
    return timeout != null && timeout.cancel(false);
  }

  /** Reads one request at a time, so pipelined requests are answered in order. */
  private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest request;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpRequest head) {
        request = head;
        body.reset();
      }
      if (request == null) {
        return;
      }
      if (message instanceof HttpContent content) {
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
      }
      if (message instanceof LastHttpContent
          || message.decoderResult().isFailure()
          || body.size() > MAX_BODY_BYTES) {
        request.setDecoderResult(message.decoderResult());
        dispatchRequest(context.channel(), request, body.toByteArray());
        request = null;
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private void dispatchRequest(Channel channel, HttpRequest request, byte[] body) {
    if (!cancelIdleTimeout(channel)) {
      return;
    }
    channel.config().setAutoRead(false);
    executor.execute(
        () -> {
          FullHttpResponse response;
          try {
            response = handler.handleRequest(request, body);
          } finally {
            markIdle(channel);
          }
          HttpUtil.setContentLength(response, response.content().readableBytes());
          HttpUtil.setKeepAlive(
              response.headers(), request.protocolVersion(), HttpUtil.isKeepAlive(request));
          if (request.decoderResult().isFailure()) {
            HttpUtil.setKeepAlive(response, false);
          }
          channel
              .writeAndFlush(response)
              .addListener(_ -> channel.config().setAutoRead(true))
              .awaitUninterruptibly(FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        });
  }
}
