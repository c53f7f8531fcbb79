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
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP/1.1 server with asynchronous handlers. At its connection limit it closes the connection
 * that has been idle longest, so idle connections cannot block a health check or a request. The
 * JDK's server would refuse the new connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a connection cannot fail.
final class HttpServer implements AutoCloseable {
  /**
   * One received request.
   *
   * @param request its decoder result may be a failure; its headers are cleared when the handler
   *     returns
   * @param body truncated if it exceeds {@link #MAX_BODY_BYTES}
   * @param loop the event loop of the connection
   * @param certificate the caller has proven possession of its private key
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  record Exchange(
      HttpRequest request,
      byte[] body,
      InetSocketAddress remoteAddress,
      @Nullable X509Certificate certificate,
      long receivedNs,
      Executor loop) {}

  /** Answers one request. It runs on the connection's event loop, so it must not block. */
  interface Handler {
    CompletableFuture<FullHttpResponse> handleRequest(Exchange exchange);
  }

  static final int MAX_BODY_BYTES = 64 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final int FLUSH_TIMEOUT_SECONDS = 1;
  private static final int MAX_LOOPS = 8;

  /** Exceeds the default limit of a request's timeout. */
  private static final int CLOSE_TIMEOUT_SECONDS = 30;

  private static final AttributeKey<ConnectionTable.Connection> CONNECTION =
      AttributeKey.valueOf("connection");

  /** Bounds the pipelined input that is decoded while a request is in progress. */
  private static final int READ_BUFFER_BYTES = 2048;

  private final Handler handler;
  private final ConnectionTable connections;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.min(MAX_LOOPS, Runtime.getRuntime().availableProcessors()),
          NioIoHandler.newFactory());

  /** Netty accepts 16 connections per iteration, and an iteration of a busy loop is long. */
  private final EventLoopGroup acceptLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  /** Its parties are the open server and each request whose response is not yet written. */
  private final Phaser activeRequests = new Phaser(1);

  private final Channel listener;

  private volatile boolean closing;

  HttpServer(
      InetSocketAddress address,
      @Nullable Supplier<SSLEngine> tls,
      int maxConnections,
      Handler handler)
      throws IOException {
    this.handler = handler;
    connections = new ConnectionTable(maxConnections);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop, loops)
            .channel(NioServerSocketChannel.class)
            .handler(new ConnectionLimiter())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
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
    acceptLoop.scheduleWithFixedDelay(connections::closeIdleConnections, 1, 1, TimeUnit.SECONDS);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Stops accepting connections and lets the requests in progress finish. */
  @Override
  public void close() {
    closing = true;
    listener.close().awaitUninterruptibly();
    try {
      activeRequests.awaitAdvanceInterruptibly(
          activeRequests.arriveAndDeregister(), CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException _) {
      // A caller does not read its response.
    }
    stopLoops();
  }

  private void stopLoops() {
    for (EventLoopGroup group : List.of(acceptLoop, loops)) {
      group.shutdownGracefully(0, FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void acceptConnection(Channel channel, @Nullable Supplier<SSLEngine> tls) {
    ConnectionTable.Connection connection = channel.attr(CONNECTION).get();
    if (tls != null) {
      CiphertextCounter counter = new CiphertextCounter(connection.createCharge());
      channel
          .pipeline()
          .addLast(counter, new SslHandler(tls.get()), counter.createPlaintextHandler());
    }
    MeteredRequestDecoder decoder =
        new MeteredRequestDecoder(connection.createCharge()::setByteCount);
    RequestReader reader = new RequestReader(connection, decoder);
    channel
        .pipeline()
        .addLast(
            new PipeliningDetector(reader),
            decoder,
            new HttpResponseEncoder(),
            new PipeliningDetector(reader),
            new FlowControlHandler(),
            new HttpServerExpectContinueHandler(),
            reader);
    channel.closeFuture().addListener(_ -> connections.removeConnection(connection));
  }

  /** Runs on the listener's loop, so connections become idle in the order of their accepts. */
  private final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      ConnectionTable.Connection connection = connections.addConnection(channel);
      channel.attr(CONNECTION).set(connection);
      // This assigns the event loop, without which the connection cannot be closed.
      context.fireChannelRead(message);
      connections.enforceConnectionLimit(connection);
    }
  }

  /**
   * Suspends reading if input arrives during a request. Doing so for every request would cost two
   * system calls each.
   */
  private static final class PipeliningDetector extends ChannelInboundHandlerAdapter {
    private final RequestReader reader;

    PipeliningDetector(RequestReader reader) {
      this.reader = reader;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (reader.requestInProgress) {
        reader.pipelining = true;
        context.channel().config().setAutoRead(false);
      }
      context.fireChannelRead(message);
    }
  }

  /** Reads one request at a time, so pipelined requests are answered in order. */
  private final class RequestReader extends SimpleChannelInboundHandler<HttpObject> {
    private final ConnectionTable.Connection connection;
    private final MeteredRequestDecoder decoder;
    private ByteArrayOutputStream body = new ByteArrayOutputStream();
    private @Nullable HttpRequest request;
    private boolean requestInProgress;
    private boolean pipelining;
    private boolean inputClosed;
    private boolean outputClosed;

    RequestReader(ConnectionTable.Connection connection, MeteredRequestDecoder decoder) {
      this.decoder = decoder;
      this.connection = connection;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpRequest head && !outputClosed) {
        request = head;
      }
      if (message instanceof LastHttpContent) {
        decoder.recordDispatch();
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

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      inputClosed |= event instanceof ChannelInputShutdownEvent;
      closeIfFinished(context.channel());
    }

    private void closeIfFinished(Channel channel) {
      if (inputClosed && !requestInProgress) {
        channel.close();
      }
    }

    /**
     * Ends the output, and discards input until the caller closes or the idle timeout passes (RFC
     * 9112, section 9.6). Closing a socket with unread input sends a reset, which can destroy the
     * response.
     */
    private void closeOutput(Channel channel) {
      outputClosed = true;
      channel
          .pipeline()
          .addFirst(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {}
              });
      SslHandler tls = channel.pipeline().get(SslHandler.class);
      (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
          .addListener(_ -> ((SocketChannel) channel).shutdownOutput());
    }

    private void dispatchRequest(Channel channel, HttpRequest head, byte[] content) {
      if (closing || !connection.markBusy() || activeRequests.register() < 0) {
        channel.close();
        return;
      }
      requestInProgress = true;
      channel.config().setAutoRead(!pipelining);
      // Closing discards the rest of an oversized body without charging it to the connection.
      boolean keepAlive = HttpUtil.isKeepAlive(head) && content.length <= MAX_BODY_BYTES;
      Exchange exchange =
          new Exchange(
              head,
              content,
              (InetSocketAddress) channel.remoteAddress(),
              findCertificate(channel),
              System.nanoTime(),
              channel.eventLoop());
      CompletableFuture.completedFuture(exchange)
          .thenCompose(handler::handleRequest)
          .exceptionally(HttpServer::createFailureResponse)
          .thenAcceptAsync(
              response -> writeResponse(channel, head, keepAlive, response), channel.eventLoop());
      // The collector copies whatever a request retains while it waits for its receipt.
      head.headers().clear();
    }

    private void writeResponse(
        Channel channel, HttpRequest head, boolean keepAlive, FullHttpResponse response) {
      connection.markIdle();
      HttpUtil.setContentLength(response, response.content().readableBytes());
      boolean keepsOpen = keepAlive && !closing && head.decoderResult().isSuccess();
      if (keepsOpen) {
        HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), true);
      } else {
        HttpUtil.setKeepAlive(response, false);
      }
      response.headers().set("Date", DateFormatter.format(Date.from(Instant.now())));
      if (head.method().equals(HttpMethod.HEAD)) {
        response.content().skipBytes(response.content().readableBytes());
      }
      Runnable completionListener =
          () -> {
            activeRequests.arriveAndDeregister();
            requestInProgress = false;
            if (!keepsOpen) {
              closeOutput(channel);
            }
            channel.config().setAutoRead(true); // This dispatches a pipelined request.
            closeIfFinished(channel);
          };
      new ResponseWriter(channel, response, connection.createCharge(), completionListener)
          .startWriting();
    }
  }

  private static FullHttpResponse createFailureResponse(Throwable failure) {
    LOGGER.error("the request handler failed", failure);
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1, HttpResponseStatus.INTERNAL_SERVER_ERROR);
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
}
