package io.cordon.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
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
import java.security.cert.X509Certificate;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server that runs each request on a virtual thread. At its connection limit it closes
 * the connection that has been idle longest, so idle connections cannot block a health check or a
 * request. The JDK's server would refuse the new connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a connection cannot fail.
final class HttpServer implements AutoCloseable {
  /**
   * One received request.
   *
   * @param request its decoder result may be a failure
   * @param body truncated if it exceeds {@link #MAX_BODY_BYTES}
   * @param certificate the caller has proven possession of its private key
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Exchange(
      HttpRequest request,
      byte[] body,
      InetSocketAddress remoteAddress,
      @Nullable X509Certificate certificate,
      long receivedNs) {}

  /** Answers one request. It may block. */
  interface Handler {
    FullHttpResponse handleRequest(Exchange exchange);
  }

  static final int MAX_BODY_BYTES = 64 << 10;

  /** From the last response, or the accept, until the next request is complete. */
  private static final int IDLE_TIMEOUT_SECONDS = 60;

  private static final int FLUSH_TIMEOUT_SECONDS = 1;

  /** Of all incomplete requests together. Beyond it, the connection of the oldest one is closed. */
  static final int MAX_INCOMPLETE_BYTES = 8 << 20;

  /** Bounds the pipelined input that is decoded while a request is in progress. */
  private static final int READ_BUFFER_BYTES = 2048;

  private final Handler handler;
  private final int maxConnections;

  /** One thread, so connections become idle in the order of their accepts. */
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Channel> connections = new HashSet<>();
  private final SequencedMap<Channel, Future<?>> idleTimeouts = new LinkedHashMap<>();
  private final SequencedMap<Channel, Integer> incompleteBytesByChannel = new LinkedHashMap<>();
  private final Channel listener;
  private int incompleteByteCount;

  HttpServer(
      InetSocketAddress address,
      @Nullable Supplier<SSLEngine> tls,
      int maxConnections,
      Handler handler)
      throws IOException {
    this.handler = handler;
    this.maxConnections = maxConnections;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(READ_BUFFER_BYTES))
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

  private void acceptConnection(Channel channel, @Nullable Supplier<SSLEngine> tls) {
    if (tls != null) {
      channel.pipeline().addLast(new SslHandler(tls.get()));
    }
    channel
        .pipeline()
        .addLast(
            new InputCounter(),
            new HttpServerCodec(),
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
    if (incompleteBytesByChannel.remove(channel) instanceof Integer byteCount) {
      incompleteByteCount -= byteCount;
    }
    Future<?> timeout = idleTimeouts.remove(channel);
    return timeout != null && timeout.cancel(false);
  }

  private synchronized void countInput(Channel channel, int byteCount) {
    if (!idleTimeouts.containsKey(channel)) {
      return;
    }
    incompleteBytesByChannel.merge(channel, byteCount, Integer::sum);
    incompleteByteCount += byteCount;
    while (incompleteByteCount > MAX_INCOMPLETE_BYTES) {
      Channel oldest = incompleteBytesByChannel.sequencedKeySet().getFirst();
      removeConnection(oldest);
      oldest.close();
    }
  }

  private final class InputCounter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      countInput(context.channel(), ((ByteBuf) message).readableBytes());
      context.fireChannelRead(message);
    }
  }

  /** Reads one request at a time, so pipelined requests are answered in order. */
  private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest request;

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpRequest head) {
        request = head;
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
        body = new ByteArrayOutputStream();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private static @Nullable X509Certificate findCertificate(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null || !tls.engine().getWantClientAuth()
          ? null
          : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException e) {
      return null;
    }
  }

  private void dispatchRequest(Channel channel, HttpRequest request, byte[] body) {
    if (!cancelIdleTimeout(channel)) {
      return;
    }
    channel.config().setAutoRead(false);
    Exchange exchange =
        new Exchange(
            request,
            body,
            (InetSocketAddress) channel.remoteAddress(),
            findCertificate(channel),
            System.nanoTime());
    executor.execute(
        () -> {
          FullHttpResponse response;
          try {
            response = handler.handleRequest(exchange);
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
