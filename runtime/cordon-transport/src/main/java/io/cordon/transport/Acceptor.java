package io.cordon.transport;

import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Quota;
import io.cordon.protocol.proto.Host;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens for connections, bounds the unauthenticated ones, and authenticates hosts. */
final class Acceptor {
  /** All clients that a host has by default can reconnect at once from one address. */
  static final int ACCEPT_BURST_PER_ADDRESS = 4096;

  private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
  static final int ACCEPTS_PER_SECOND_PER_ADDRESS = 50;
  private static final int MAX_TRACKED_ADDRESSES = 16_384;

  private static final long WAITING_POLL_INTERVAL_MS = 100;

  /** Below the dialer's timeout, so that no quota is spent on a dial that is about to end. */
  private static final long MAX_WAIT_MS = 9_000;

  private static final String WAITING_HANDLER = "waiting";

  private record WaitingSocket(SocketChannel socket, InetAddress address, long acceptedAtMs) {}

  private final IoLoop loop;
  private final ClusterIdentity cluster;
  private final SslContext tlsContext;
  private final Callback callback;
  private final TransportCounters counters;
  private final io.netty.channel.Channel serverSocket;
  private final PendingSockets pendingSockets = new PendingSockets(this::rejectSocket);
  private final Quota acceptQuota =
      new Quota(ACCEPTS_PER_SECOND_PER_ADDRESS, ACCEPT_BURST_PER_ADDRESS, MAX_TRACKED_ADDRESSES);

  /** The pending sockets that have not been read. A refusal would only cause a further dial. */
  private final List<WaitingSocket> waitingSockets = new ArrayList<>();

  private boolean pollScheduled;

  interface Callback {
    /** Returns the membership entry of {@code host} if it may connect now. */
    Host getActivePeer(int host) throws InvalidMessageException;

    /** See {@link AddressGroups}. */
    long assignAddressGroup(InetAddress address);

    /** Returns null if a socket from {@code address} may not start its handshake now. */
    HandshakeAdmission.@Nullable Permit tryAdmit(InetAddress address);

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
    this.loop = loop;
    this.cluster = cluster;
    this.tlsContext = TlsContexts.createAcceptingContext(certificate);
    this.callback = callback;
    this.counters = counters;
    ChannelFuture binding =
        loop.createServerBootstrap()
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.AUTO_READ, false)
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
    pendingSockets.setMaxSocketCount(handshakeCount);
  }

  int getWaitingCount() {
    return waitingSockets.size();
  }

  void startAccepting() {
    serverSocket.config().setAutoRead(true);
  }

  private void admitSocket(SocketChannel socket) {
    if (socket.remoteAddress() == null) {
      rejectSocket(socket);
      return;
    }
    InetAddress address = socket.remoteAddress().getAddress();
    long groupId = callback.assignAddressGroup(address);
    if (!acceptQuota.tryAcquire(groupId, 1, IoLoop.getMonotonicTimeMs())) {
      rejectSocket(socket);
      return;
    }
    pendingSockets.addSocket(socket, groupId);
    if (socket.isOpen() && !tryStartHandshake(socket, address)) {
      socket.pipeline().addLast(WAITING_HANDLER, new ResetHandler());
      waitingSockets.add(new WaitingSocket(socket, address, IoLoop.getMonotonicTimeMs()));
      schedulePoll();
    }
  }

  private boolean tryStartHandshake(SocketChannel socket, InetAddress address) {
    if (!pendingSockets.mayStart(socket)
        || !(callback.tryAdmit(address) instanceof HandshakeAdmission.Permit permit)) {
      return false;
    }
    pendingSockets.recordStart(socket);
    if (socket.pipeline().get(WAITING_HANDLER) != null) {
      socket.pipeline().remove(WAITING_HANDLER);
    }
    socket.pipeline().addLast(new HandshakeGate(permit.scheduler()));
    new AcceptingHandshake(socket, permit).startHandshake(socket, tlsContext);
    socket.config().setAutoRead(true);
    return true;
  }

  private void schedulePoll() {
    if (!pollScheduled && !waitingSockets.isEmpty() && !loop.isClosing()) {
      pollScheduled = true;
      loop.schedule(WAITING_POLL_INTERVAL_MS, this::pollWaitingSockets);
    }
  }

  /** A stranger also stops waiting once this host's state shows that it is needed. */
  private void pollWaitingSockets() {
    pollScheduled = false;
    long nowMs = IoLoop.getMonotonicTimeMs();
    waitingSockets.removeIf(
        waiting -> {
          if (waiting.socket().isActive() && nowMs - waiting.acceptedAtMs() < MAX_WAIT_MS) {
            return tryStartHandshake(waiting.socket(), waiting.address());
          }
          if (pendingSockets.removeSocket(waiting.socket())) {
            rejectSocket(waiting.socket());
          }
          return true;
        });
    schedulePoll();
  }

  private void rejectSocket(SocketChannel socket) {
    counters.rejectedConnections().accept(1);
    socket.close();
  }

  /** Keeps the reset of a waiting socket out of the log. */
  private static final class ResetHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private final class AcceptingHandshake extends Handshake {
    private final SocketChannel acceptedSocket;
    private final HandshakeAdmission.Permit permit;
    private @Nullable Integer peerHost;

    AcceptingHandshake(SocketChannel acceptedSocket, HandshakeAdmission.Permit permit) {
      super(cluster.getClusterId());
      this.acceptedSocket = acceptedSocket;
      this.permit = permit;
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
        permit.refundAction().run();
        callback.onClientAccepted(socket);
      } else if (peerHost == null) {
        throw new InvalidMessageException("a %s connection needs a host certificate", hello.kind());
      } else {
        // The membership can have changed since the TLS handshake.
        callback.getActivePeer(peerHost);
        sendHello(socket, hello.createReply());
        callback.onPeerAccepted(peerHost, hello.kind(), socket);
      }
      pendingSockets.removeSocket(socket);
    }

    @Override
    void onFailure(String reason) {
      if (pendingSockets.removeSocket(acceptedSocket)) {
        counters.rejectedConnections().accept(1);
      }
      LOG.atDebug()
          .addKeyValue("address", acceptedSocket.remoteAddress())
          .addKeyValue("reason", reason)
          .log("connection rejected");
    }
  }
}
