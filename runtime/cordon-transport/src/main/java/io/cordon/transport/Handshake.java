package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.InvalidMessageException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Takes a socket through TLS, authentication of the peer, and the exchange of hellos. The dialer
 * sends its hello first; an answer with the same version means that the connection was accepted.
 */
abstract class Handshake extends ByteToMessageDecoder {
  /** Long, because a peer that is starting or paused accepts TCP long before it answers. */
  private static final long TIMEOUT_MS = 10_000;

  private final ByteString clusterId;
  private boolean authenticated;
  private boolean finished;

  Handshake(ByteString clusterId) {
    this.clusterId = clusterId;
  }

  /** Checks the peer's certificate, which is null if the peer is anonymous. */
  abstract void authenticatePeer(SocketChannel socket, HostCertificate.@Nullable Binding binding)
      throws InvalidMessageException;

  /** Checks the authenticated peer's hello, and appends a {@link Connection} to the pipeline. */
  abstract void onHello(SocketChannel socket, Hello hello) throws InvalidMessageException;

  /** Called at most once, and never after {@link #onHello} returned. */
  abstract void onFailure(String reason);

  final void startHandshake(SocketChannel socket, SslContext tlsContext) {
    IoLoop.configureSocket(socket);
    SslHandler tlsHandler = tlsContext.newHandler(socket.alloc());
    tlsHandler.setHandshakeTimeoutMillis(0);
    tlsHandler.setCloseNotifyFlushTimeoutMillis(1);
    socket.pipeline().addLast(tlsHandler, this);
    socket
        .eventLoop()
        .schedule(
            () -> failHandshake(socket, "no handshake within " + TIMEOUT_MS + " ms"),
            TIMEOUT_MS,
            TimeUnit.MILLISECONDS);
  }

  static void sendHello(SocketChannel socket, Hello hello) {
    socket.writeAndFlush(hello.encodeHello());
  }

  final void reportFailure(String reason) {
    if (!finished) {
      finished = true;
      onFailure(reason);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent completion)) {
      return;
    }
    SocketChannel socket = (SocketChannel) context.channel();
    if (!completion.isSuccess()) {
      failHandshake(socket, describeFailure(completion.cause()));
      return;
    }
    try {
      authenticatePeer(socket, readBinding(socket));
      authenticated = true;
    } catch (InvalidMessageException e) {
      failHandshake(socket, String.valueOf(e.getMessage()));
    }
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    SocketChannel socket = (SocketChannel) context.channel();
    if (finished || !authenticated) {
      input.skipBytes(input.readableBytes());
      failHandshake(socket, "data arrived before authentication");
    } else if (input.readableBytes() >= Hello.ENCODED_BYTES) {
      try {
        onHello(socket, Hello.decodeHello(input, clusterId));
        finished = true;
        context.pipeline().remove(this);
      } catch (InvalidMessageException e) {
        failHandshake(socket, String.valueOf(e.getMessage()));
      }
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    reportFailure("the peer closed the connection during the handshake");
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failHandshake((SocketChannel) context.channel(), describeFailure(cause));
  }

  /** A host refuses a connection by closing it before TLS. */
  private String describeFailure(Throwable cause) {
    return authenticated || !(cause instanceof IOException) || cause instanceof SSLException
        ? cause.toString()
        : "the peer closed the connection before TLS; a host accepts %d new connections from one address at once, and then %d a second"
            .formatted(Acceptor.ACCEPT_BURST_PER_ADDRESS, Acceptor.ACCEPTS_PER_SECOND_PER_ADDRESS);
  }

  private void failHandshake(SocketChannel socket, String reason) {
    if (!finished) {
      reportFailure(reason);
      socket.close();
    }
  }

  private static HostCertificate.@Nullable Binding readBinding(SocketChannel socket)
      throws InvalidMessageException {
    try {
      var session = socket.pipeline().get(SslHandler.class).engine().getSession();
      return HostCertificate.parseBinding((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      return null;
    } catch (IllegalStateException | IllegalArgumentException e) {
      // Netty parses the certificate lazily, and reports a malformed one in this way.
      throw new InvalidMessageException("the certificate is malformed: %s", e);
    }
  }
}
