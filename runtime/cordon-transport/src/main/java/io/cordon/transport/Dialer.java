package io.cordon.transport;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Host;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens connections that are pinned to the key of the dialed host. */
final class Dialer {

  private final IoLoop loop;
  private final ClusterIdentity cluster;
  private final NameResolver resolver;
  private final SslContext tlsContext;
  private final @Nullable InetAddress localAddress;

  /** Receives exactly one call on the event loop, unless the dial is cancelled. */
  interface Callback {
    void onDialed(SocketChannel socket);

    void onDialFailure(String reason);
  }

  interface Dial {
    /** Ends a dial that still waits for its TCP connection, and returns whether it did. */
    boolean tryCancel();
  }

  /**
   * @param localAddress the source address for loopback destinations if it is a loopback address
   *     itself, so that a packet filter can tell the hosts of one machine apart
   */
  Dialer(
      IoLoop loop,
      ClusterIdentity cluster,
      NameResolver resolver,
      @Nullable HostCertificate certificate,
      @Nullable InetAddress localAddress) {
    this.loop = loop;
    this.cluster = cluster;
    this.resolver = resolver;
    this.tlsContext = TlsContexts.createDialingContext(certificate);
    this.localAddress =
        localAddress != null && localAddress.isLoopbackAddress() ? localAddress : null;
  }

  Dial dialHost(Host endpoint, ConnectionKind kind, Callback callback) {
    DialingHandshake handshake = new DialingHandshake(endpoint, kind, callback);
    resolver.resolveName(
        endpoint.getAddress(),
        addresses -> connectHost(addresses, handshake),
        handshake::reportFailure);
    return () -> handshake.attempts != null && handshake.attempts.tryCancel();
  }

  private void connectHost(List<InetAddress> addresses, DialingHandshake handshake) {
    int port = handshake.endpoint.getPort();
    if (port < 1 || port > 0xffff) {
      handshake.reportFailure("port " + port + " is outside 1 to 65535");
      return;
    }
    handshake.attempts =
        new ConnectAttempts(
            loop,
            addresses,
            address -> connectSocket(address, port),
            socket -> handshake.startHandshake(socket, tlsContext),
            handshake::reportFailure);
    handshake.attempts.startAttempt();
  }

  private ChannelFuture connectSocket(InetAddress address, int port) {
    Bootstrap bootstrap =
        loop.createBootstrap().disableResolver().handler(new ChannelInboundHandlerAdapter());
    if (localAddress != null
        && address.isLoopbackAddress()
        && address.getClass() == localAddress.getClass()) {
      bootstrap.localAddress(localAddress, 0);
    }
    return bootstrap.connect(address, port);
  }

  private final class DialingHandshake extends Handshake {
    private final Host endpoint;
    private final ConnectionKind kind;
    private final Callback callback;
    private @Nullable ConnectAttempts attempts;

    DialingHandshake(Host endpoint, ConnectionKind kind, Callback callback) {
      super(cluster.getClusterId());
      this.endpoint = endpoint;
      this.kind = kind;
      this.callback = callback;
    }

    @Override
    void authenticatePeer(SocketChannel socket, HostCertificate.@Nullable Binding binding)
        throws InvalidMessageException {
      if (binding == null) {
        throw new InvalidMessageException("host %s presented no certificate", endpoint.getName());
      }
      binding.verifySignature(cluster, endpoint);
      sendHello(socket, Hello.createRequest(kind, cluster.getClusterId()));
    }

    @Override
    void onHello(SocketChannel socket, Hello hello) throws InvalidMessageException {
      hello.checkVersion();
      if (hello.kind() != kind) {
        throw new InvalidMessageException("connection kind is %s, expected %s", hello.kind(), kind);
      }
      callback.onDialed(socket);
    }

    @Override
    void onFailure(String reason) {
      callback.onDialFailure(reason);
    }
  }
}
