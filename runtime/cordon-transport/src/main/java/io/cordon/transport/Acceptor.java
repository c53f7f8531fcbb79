package io.cordon.transport;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.proto.Host;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for connections, bounds the unauthenticated ones, and authenticates hosts. */
final class Acceptor {
  static final int MAX_PENDING_HANDSHAKES = 1024;

  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  private static final int ACCEPTS_PER_SECOND_PER_ADDRESS = 20;
  private static final int ACCEPT_BURST_PER_ADDRESS = 512;
  private static final int MAX_TRACKED_ADDRESSES = 16_384;

  private final ClusterIdentity cluster;
  private final SslContext tlsContext;
  private final Callback callback;
  private final TransportCounters counters;
  private final io.netty.channel.Channel serverSocket;
  private final SequencedSet<SocketChannel> pendingSockets = new LinkedHashSet<>();
  private final Quota acceptQuota =
      new Quota(ACCEPTS_PER_SECOND_PER_ADDRESS, ACCEPT_BURST_PER_ADDRESS, MAX_TRACKED_ADDRESSES);
  private int maxPendingHandshakes = MAX_PENDING_HANDSHAKES;

  interface Callback {
    /** Returns the membership entry of {@code host} if it may connect now. */
    Host getActivePeer(int host) throws InvalidMessageException;

    /** See {@link AddressGroups}. */
    long assignAddressGroup(InetAddress address);

    /** Runs one step of a handshake with a peer at {@code address} as a later event. */
    void submitHandshakeTask(InetAddress address, Runnable task);

    void onPeerAccepted(int host, ConnectionKind kind, SocketChannel socket);

    void onClientAccepted(SocketChannel socket);
  }

  /** Binds {@code address}. Connections wait in the kernel until {@link #startAccepting}. */
  Acceptor(
      IoLoop loop,
      ClusterIdentity cluster,
      HostCertificate certificate,
      InetSocketAddress address,
      Callback callback,
      TransportCounters counters)
      throws IOException {
    this.cluster = cluster;
    this.tlsContext = TlsContexts.createAcceptingContext(certificate);
    this.callback = callback;
    this.counters = counters;
    ChannelFuture binding =
        loop.createServerBootstrap()
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel socket) {
                    admitSocket(socket);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    serverSocket = binding.channel();
  }

  void setMaxPendingHandshakes(int handshakeCount) {
    maxPendingHandshakes = handshakeCount;
  }

  void startAccepting() {
    serverSocket.config().setAutoRead(true);
  }

  private void admitSocket(SocketChannel socket) {
    if (socket.remoteAddress() == null || !tryAcquireAccept(socket.remoteAddress().getAddress())) {
      counters.rejectedConnections().accept(1);
      socket.close();
      return;
    }
    // Evicting the oldest, and not refusing the newest, keeps idle sockets from locking peers out.
    while (pendingSockets.size() >= maxPendingHandshakes) {
      pendingSockets.removeFirst().close();
    }
    pendingSockets.add(socket);
    InetAddress address = socket.remoteAddress().getAddress();
    socket
        .pipeline()
        .addLast(new HandshakeGate(task -> callback.submitHandshakeTask(address, task)));
    new AcceptingHandshake(socket).startHandshake(socket, tlsContext);
  }

  private boolean tryAcquireAccept(InetAddress address) {
    return acceptQuota.tryAcquire(
        callback.assignAddressGroup(address), 1, IoLoop.getMonotonicTimeMs());
  }

  private final class AcceptingHandshake extends Handshake {
    private final SocketChannel acceptedSocket;
    private @Nullable Integer peerHost;

    AcceptingHandshake(SocketChannel acceptedSocket) {
      super(cluster.getClusterId());
      this.acceptedSocket = acceptedSocket;
    }

    @Override
    void authenticatePeer(SocketChannel socket, HostCertificate.@Nullable Binding binding)
        throws InvalidMessageException {
      if (binding != null) {
        binding.verifySignature(cluster, callback.getActivePeer(binding.host()));
        peerHost = binding.host();
      }
    }

    @Override
    void onHello(SocketChannel socket, Hello hello) throws InvalidMessageException {
      if (!hello.hasSupportedVersion()) {
        // The dialer refuses this reply, and reports both versions.
        sendHello(socket, hello.createReply());
      }
      hello.checkVersion();
      if (hello.kind() == ConnectionKind.CLIENT) {
        sendHello(socket, hello.createReply());
        callback.onClientAccepted(socket);
      } else if (peerHost == null) {
        throw new InvalidMessageException("a %s connection needs a host certificate", hello.kind());
      } else {
        // The membership can have changed since the TLS handshake.
        callback.getActivePeer(peerHost);
        sendHello(socket, hello.createReply());
        callback.onPeerAccepted(peerHost, hello.kind(), socket);
      }
      pendingSockets.remove(socket);
    }

    @Override
    void onFailure(String reason) {
      pendingSockets.remove(acceptedSocket);
      counters.rejectedConnections().accept(1);
      LOG.atDebug()
          .addKeyValue("address", acceptedSocket.remoteAddress())
          .addKeyValue("reason", reason)
          .log("connection rejected");
    }
  }
}
