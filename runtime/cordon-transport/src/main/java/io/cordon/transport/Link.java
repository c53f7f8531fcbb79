package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.runtime.Channel;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The path of one kind to one host. It dials when it has a message and no connection, and sends on
 * an accepted connection as readily as on a dialed one: with traffic in both directions on one
 * connection, acknowledgements need no packets of their own.
 */
final class Link implements Dialer.Callback, Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long MIN_DIAL_INTERVAL_MS = 25;
  private static final long MAX_DIAL_INTERVAL_MS = 400;

  /** Two connections that are established this close together come from simultaneous dials. */
  private static final long SIMULTANEOUS_DIAL_WINDOW_MS = 2_000;

  /** What all links of one transport share. */
  record Context(IoLoop loop, Dialer dialer, TransportCounters counters) {}

  interface Listener {
    void onMessage(Channel channel, ByteString message);

    /** A dial failed or a connection closed, so earlier messages can have been lost. */
    default void onFailure() {}

    /** A connection with the authenticated peer at {@code address} opened. */
    default void onConnected(InetAddress address) {}

    /** The last connection closed. */
    default void onDisconnected() {}
  }

  private final Context context;
  private final Host endpoint;
  private final ConnectionKind kind;
  private final ConnectionLimits limits;
  private final InboundScheduler scheduler;
  private final boolean preferDialed;
  private final Listener listener;
  private final OutboundQueue pendingMessages;
  private final UnconfirmedMessages unconfirmedMessages;
  private Dialer.@Nullable Dial lastDial;
  private @Nullable Connection dialed;
  private @Nullable Connection accepted;
  private boolean dialing;
  private boolean unreachable;
  private @Nullable String dialFailure;
  private boolean closed;
  private long dialIntervalMs = MIN_DIAL_INTERVAL_MS;
  private long nextDialTimeMs = IoLoop.getMonotonicTimeMs();

  /**
   * @param preferDialed which connection to use after simultaneous dials; the two ends must have
   *     opposite values
   */
  Link(
      Context context,
      Host endpoint,
      ConnectionKind kind,
      ConnectionLimits limits,
      InboundScheduler scheduler,
      boolean preferDialed,
      Listener listener) {
    this.context = context;
    this.endpoint = endpoint;
    this.kind = kind;
    this.limits = limits;
    this.scheduler = scheduler;
    this.preferDialed = preferDialed;
    this.listener = listener;
    this.pendingMessages = new OutboundQueue(limits);
    this.unconfirmedMessages = new UnconfirmedMessages(context.loop());
  }

  /** Returns whether {@code host} has the key, address and port that this link was created for. */
  boolean hasEndpoint(Host host) {
    return endpoint.getPort() == host.getPort()
        && endpoint.getAddress().equals(host.getAddress())
        && endpoint.getPublicKey().equals(host.getPublicKey());
  }

  boolean isConnected() {
    return getConnection() != null;
  }

  boolean needsDial() {
    return !isConnected() && !dialing;
  }

  /** Returns false if the message was dropped. */
  boolean sendMessage(Channel channel, ByteString message) {
    Connection connection = getConnection();
    if (connection != null) {
      unconfirmedMessages.recordSend(channel, message);
      return connection.sendMessage(channel, message);
    }
    if (!pendingMessages.offerMessage(channel, message)) {
      context.counters().droppedMessages().accept(1);
      return false;
    }
    if (!dialing) {
      dialing = true;
      context
          .loop()
          .schedule(Math.max(0, nextDialTimeMs - IoLoop.getMonotonicTimeMs()), this::dialIfNeeded);
    }
    return true;
  }

  /** Dials once, without a message, unless a connection exists or a dial is under way. */
  void prepareConnection() {
    if (needsDial()) {
      dialing = true;
      lastDial = context.dialer().dialHost(endpoint, kind, this);
    }
  }

  /** A peer dials only when it has no connection, so the older connections are dead at its end. */
  void onAccepted(SocketChannel socket) {
    if (lastDial != null && lastDial.tryCancel()) {
      dialing = false;
    }
    if (accepted != null) {
      accepted.close();
    }
    if (dialed != null && dialed.getAgeMs() > SIMULTANEOUS_DIAL_WINDOW_MS) {
      dialed.close();
    }
    accepted = openConnection(socket);
  }

  /** Aborts the connections whose input waits for the scheduler. The link stays usable. */
  void abortBackloggedConnections() {
    if (dialed != null && dialed.hasPendingInput()) {
      dialed.abort();
    }
    if (accepted != null && accepted.hasPendingInput()) {
      accepted.abort();
    }
  }

  void close() {
    closed = true;
    context.counters().droppedMessages().accept(pendingMessages.discardMessages());
    if (dialed != null) {
      dialed.close();
    }
    if (accepted != null) {
      accepted.close();
    }
  }

  @Override
  public void onDialed(SocketChannel socket) {
    dialing = false;
    dialed = openConnection(socket);
    if (closed) {
      close();
    }
  }

  @Override
  public void onDialFailure(String reason) {
    dialing = false;
    dialFailure = reason;
    // Senders retransmit what is still relevant. A backlog of old messages would only delay that.
    context.counters().droppedMessages().accept(pendingMessages.discardMessages());
    context.counters().failedDials().accept(1);
    if (!unreachable && !isConnected() && !context.loop().isClosing()) {
      unreachable = true;
      LOG.atInfo()
          .addKeyValue("host", endpoint.getName())
          .addKeyValue("kind", kind)
          .addKeyValue("reason", reason)
          .log("host unreachable");
    }
    listener.onFailure();
  }

  @Override
  public void onMessage(Channel channel, ByteString message) {
    unconfirmedMessages.recordPeerActivity();
    listener.onMessage(channel, message);
  }

  @Override
  public void onClosed(Connection connection) {
    if (connection == getConnection() && !context.loop().isClosing()) {
      List<UnconfirmedMessages.Message> messages = unconfirmedMessages.takeMessages();
      context.loop().defer(() -> resendMessages(messages));
    }
    if (connection == dialed) {
      dialed = null;
    } else if (connection == accepted) {
      accepted = null;
    }
    // A peer that accepts connections and closes them at once keeps the long interval.
    if (connection.getAgeMs() > MAX_DIAL_INTERVAL_MS) {
      dialIntervalMs = MIN_DIAL_INTERVAL_MS;
    }
    listener.onFailure();
    if (!isConnected() && !context.loop().isClosing()) {
      listener.onDisconnected();
    }
  }

  private @Nullable Connection getConnection() {
    return accepted == null || (preferDialed && dialed != null) ? dialed : accepted;
  }

  private void resendMessages(List<UnconfirmedMessages.Message> messages) {
    if (!closed) {
      messages.forEach(message -> sendMessage(message.channel(), message.bytes()));
    }
  }

  private void dialIfNeeded() {
    if (pendingMessages.isEmpty()) {
      dialing = false;
      return;
    }
    nextDialTimeMs = IoLoop.getMonotonicTimeMs() + dialIntervalMs;
    dialIntervalMs = Math.min(MAX_DIAL_INTERVAL_MS, 2 * dialIntervalMs);
    lastDial = context.dialer().dialHost(endpoint, kind, this);
  }

  /** Returns why the last dial failed, or null if a connection has opened since. */
  @Nullable String getDialFailure() {
    return dialFailure;
  }

  private Connection openConnection(SocketChannel socket) {
    dialFailure = null;
    if (unreachable) {
      unreachable = false;
      LOG.atInfo()
          .addKeyValue("host", endpoint.getName())
          .addKeyValue("kind", kind)
          .log("host reachable");
    }
    if (kind == ConnectionKind.CONTROL) {
      DelayedAcknowledgements.enableDelay(socket);
    }
    Connection connection =
        new Connection(context.loop(), socket, limits, scheduler, context.counters(), this);
    unconfirmedMessages.recordPeerActivity();
    listener.onConnected(socket.remoteAddress().getAddress());
    pendingMessages.drainMessages(connection::sendMessage);
    return connection;
  }
}
