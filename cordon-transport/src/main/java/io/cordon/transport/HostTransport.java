package io.cordon.transport;

import static io.cordon.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.crypto.Signer;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Network;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} of a manager, and its endpoint for clients. Construct it off the event loop;
 * call everything else on it. Closing the loop closes the transport.
 */
public final class HostTransport implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(HostTransport.class);

  /** Receives messages on the event loop. */
  public interface Receiver {
    void onPeerMessage(int host, Channel channel, ByteString message);

    /** Reports that the last control connection with {@code host} has closed. */
    default void onPeerDisconnected(int host) {}

    void onClientMessage(ClientConnection connection, ByteString message);
  }

  /**
   * Who and where the local host is.
   *
   * @param domain the local host's domain; a host added after genesis is not in the first roster
   */
  public record Options(
      int host,
      int domain,
      Signer signer,
      InetSocketAddress listenAddress,
      int maxClientConnections) {}

  private record Key(int index, ConnectionKind kind) {}

  private final IoLoop loop;
  private final Options options;
  private final Receiver receiver;
  private final TransportCounters counters;
  private final Link.Context linkContext;
  private final ClientConnections clients;
  private final Acceptor acceptor;
  private final Map<Key, Link> linksByHost = new HashMap<>();
  private final Map<Key, DomainLimits> limitsByDomain = new HashMap<>();
  private Roster roster;

  /** Binds the listen address. No connection is accepted before {@link #startAccepting}. */
  public HostTransport(
      IoLoop loop, ClusterIdentity cluster, Options options, Metrics metrics, Receiver receiver)
      throws IOException {
    this.loop = loop;
    this.options = options;
    this.receiver = receiver;
    roster = cluster.getGenesisRoster();
    counters = TransportCounters.registerCounters(metrics);
    HostCertificate certificate =
        HostCertificate.generateCertificate(options.host(), options.signer());
    Dialer dialer = new Dialer(loop, cluster, certificate, options.listenAddress().getAddress());
    linkContext = new Link.Context(loop, dialer, counters);
    clients =
        new ClientConnections(
            loop, options.maxClientConnections(), counters, receiver::onClientMessage);
    acceptor =
        new Acceptor(
            loop, cluster, certificate, options.listenAddress(), new Admission(), counters);
    metrics.registerGauge(
        "transport_client_connections", "Open client connections.", clients::getConnectionCount);
    metrics.registerGauge(
        "transport_connected_links",
        "Control and bulk links to peers that have a connection.",
        () -> linksByHost.values().stream().filter(Link::isConnected).count());
    metrics.registerGauge(
        "transport_queued_bytes", "Bytes in outbound queues.", this::getQueuedBytes);
  }

  public void startAccepting() {
    acceptor.startAccepting();
  }

  @Override
  public void send(int host, Channel channel, ByteString message) {
    checkInvariant(channel != Channel.CLIENT, "the CLIENT channel cannot be sent to a host");
    if (host == options.host()) {
      loop.defer(() -> receiver.onPeerMessage(host, channel, message));
    } else if (!roster.isActiveHost(host)) {
      counters.droppedMessages().accept(1);
    } else if (message.size() > channel.getMaxMessageBytes()
        || (channel.isDomainLocal() && roster.getDomainOf(host) != options.domain())) {
      // Sending it would make the peer close the connection. Crashing would turn any way to inflate
      // a message into a way to stop every correct host.
      counters.droppedMessages().accept(1);
      LOG.atError()
          .addKeyValue("host", host)
          .addKeyValue("channel", channel)
          .addKeyValue("bytes", message.size())
          .log("message violates its channel's limits");
    } else {
      getLink(host, ConnectionKind.getKindOf(channel)).sendMessage(channel, message);
    }
  }

  @Override
  public void grantCredit(int host, Channel channel, long byteCount) {
    if (host != options.host() && roster.isActiveHost(host)) {
      getLink(host, ConnectionKind.getKindOf(channel)).grantCredit(byteCount);
    }
  }

  @Override
  public void chargeCost(int host, Channel channel, long costBytes) {
    if (host != options.host() && roster.isActiveHost(host)) {
      getLink(host, ConnectionKind.getKindOf(channel)).chargeCost(costBytes);
    }
  }

  @Override
  public void prepareConnection(int host) {
    if (host != options.host() && roster.isActiveHost(host)) {
      getLink(host, ConnectionKind.CONTROL).prepareConnection();
    }
  }

  @Override
  public void setMembership(Membership membership) {
    Roster oldRoster = roster;
    roster = new Roster(membership);
    for (Key key : List.copyOf(linksByHost.keySet())) {
      Link link = requireNonNull(linksByHost.get(key));
      if (!roster.isActiveHost(key.index()) || !link.hasEndpoint(roster.getHost(key.index()))) {
        linksByHost.remove(key);
        link.close();
      }
    }
    // A readmitted domain does not inherit the debt of its former hosts.
    limitsByDomain
        .keySet()
        .removeIf(key -> roster.isKnownDomain(key.index()) && !roster.isActiveDomain(key.index()));
    if (roster.getEpoch() != oldRoster.getEpoch()) {
      limitsByDomain.forEach(
          (key, limits) ->
              limits.setShape(getDomainCount(), roster.getActiveHosts(key.index()).size()));
    }
  }

  private int getDomainCount() {
    return roster.getActiveDomains().size();
  }

  private long getQueuedBytes() {
    return clients.getQueuedBytes()
        + limitsByDomain.values().stream()
            .mapToLong(limits -> limits.getLimits().outboundBudget().getUsedBytes())
            .sum();
  }

  private Link getLink(int host, ConnectionKind kind) {
    return linksByHost.computeIfAbsent(new Key(host, kind), this::createLink);
  }

  private Link createLink(Key key) {
    int host = key.index();
    int domain = roster.getDomainOf(host);
    DomainLimits limits =
        limitsByDomain.computeIfAbsent(
            new Key(domain, key.kind()),
            _ ->
                new DomainLimits(
                    key.kind(),
                    domain == options.domain(),
                    getDomainCount(),
                    roster.getActiveHosts(domain).size()));
    Link link =
        new Link(
            linkContext,
            roster.getHost(host),
            key.kind(),
            limits.getLimits(),
            /* preferDialed= */ options.host() < host,
            new Link.Listener() {
              @Override
              public void onMessage(Channel channel, ByteString message) {
                receiver.onPeerMessage(host, channel, message);
              }

              @Override
              public void onDisconnected() {
                if (key.kind() == ConnectionKind.CONTROL) {
                  loop.defer(() -> receiver.onPeerDisconnected(host));
                }
              }
            });
    limits.applyBudget(link);
    return link;
  }

  private final class Admission implements Acceptor.Callback {
    @Override
    public Host getActivePeer(int host) throws InvalidMessageException {
      if (host == options.host() || !roster.isActiveHost(host)) {
        throw new InvalidMessageException(
            "host %d is not an active peer in epoch %d", host, roster.getEpoch());
      }
      return roster.getHost(host);
    }

    @Override
    public boolean isOverBudget(int host, ConnectionKind kind) {
      return getLink(host, kind).isOverBudget();
    }

    @Override
    public void onPeerAccepted(int host, ConnectionKind kind, SocketChannel socket) {
      getLink(host, kind).onAccepted(socket);
    }

    @Override
    public void onClientAccepted(SocketChannel socket) {
      clients.addClient(socket);
    }
  }
}
