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
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Network;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.protocol.runtime.Workload;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
    /** See {@link io.cordon.protocol.runtime.EventHandler#classifyTraffic}. */
    TrafficClass classifyTraffic(int host, Channel channel);

    /** See {@link io.cordon.protocol.runtime.EventHandler#isNeededPeer}. */
    default boolean isNeededPeer(int host) {
      return true;
    }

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

  private static final long FLOOD_CHECK_INTERVAL_MS = 500;

  private record Key(int index, ConnectionKind kind) {}

  private final IoLoop loop;
  private final Options options;
  private final Receiver receiver;
  private final TransportCounters counters;
  private final HostScheduler scheduler;
  private final InboundPriorities priorities;
  private final HandshakeAdmission handshakes;
  private final NameResolver resolver;
  private final Link.Context linkContext;
  private final ClientConnections clients;
  private final Acceptor acceptor;
  private final Map<Key, Link> linksByHost = new HashMap<>();
  private final Map<Key, InboundPriorities.PeerScheduler> schedulersByHost = new HashMap<>();
  private final Map<Key, ConnectionLimits> limitsByDomain = new HashMap<>();
  private final long descriptorLimit = DescriptorLimits.readProcessLimit();
  private Roster roster;
  private boolean floodCheckScheduled;

  /** Binds the listen address. No connection is accepted before {@link #startAccepting}. */
  public HostTransport(
      IoLoop loop, ClusterIdentity cluster, Options options, Metrics metrics, Receiver receiver)
      throws IOException {
    this.loop = loop;
    this.options = options;
    this.receiver = receiver;
    roster = cluster.getGenesisRoster();
    if (findDescriptorShortage().orElse(null) instanceof String shortage) {
      throw new IOException(shortage);
    }
    counters = TransportCounters.registerCounters(metrics);
    scheduler =
        new HostScheduler(loop.createSchedulerDriver(), metrics, roster.getActiveDomains().size());
    priorities = new InboundPriorities(scheduler, options, receiver, roster);
    handshakes =
        new HandshakeAdmission(
            scheduler, priorities, options.domain(), receiver, this::hasControlConnection);
    HostCertificate certificate =
        HostCertificate.generateCertificate(options.host(), options.signer());
    resolver = new NameResolver(loop, InetAddress::getAllByName);
    Dialer dialer =
        new Dialer(loop, cluster, resolver, certificate, options.listenAddress().getAddress());
    linkContext = new Link.Context(loop, dialer, counters);
    clients =
        new ClientConnections(
            loop, options.maxClientConnections(), priorities, counters, receiver::onClientMessage);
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
        "transport_waiting_handshakes",
        "Accepted sockets whose handshake waits for the quota of their domain or address.",
        acceptor::getWaitingCount);
    metrics.registerGauge(
        "transport_queued_bytes", "Bytes in outbound queues.", this::getQueuedBytes);
  }

  public void startAccepting() {
    prefetchAddresses();
    applyDescriptorLimit();
    acceptor.startAccepting();
  }

  /** See {@link HostScheduler#getQueueDelayMs}. */
  public long getQueueDelayMs(TrafficClass trafficClass) {
    return scheduler.getQueueDelayMs(trafficClass);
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
    } else if (!mayReach(host, ConnectionKind.getKindOf(channel))) {
      counters.droppedMessages().accept(1);
    } else {
      scheduler.recordSend(message.size());
      getLink(host, ConnectionKind.getKindOf(channel)).sendMessage(channel, message);
    }
  }

  @Override
  public void prepareConnection(int host) {
    if (host != options.host() && roster.isActiveHost(host)) {
      getLink(host, ConnectionKind.CONTROL).prepareConnection();
    }
  }

  @Override
  public void setSaturated(Workload workload, boolean saturated) {
    scheduler.setSaturated(workload, saturated);
  }

  @Override
  public boolean hasExcessBacklog(int domain) {
    return scheduler.hasExcessBacklog(domain);
  }

  @Override
  public void setRestricted(int domain, boolean restricted) {
    scheduler.setRestricted(domain, restricted);
    if (restricted && !floodCheckScheduled) {
      closeFloodingLinks();
    }
  }

  @Override
  public void setMembership(Membership membership) {
    roster = new Roster(membership);
    for (Key key : List.copyOf(linksByHost.keySet())) {
      Link link = requireNonNull(linksByHost.get(key));
      if (!roster.isActiveHost(key.index()) || !link.hasEndpoint(roster.getHost(key.index()))) {
        linksByHost.remove(key);
        link.close();
      }
    }
    priorities.setRoster(roster);
    prefetchAddresses();
    applyDescriptorLimit();
  }

  /**
   * Every packet costs the kernel time, even if it is never read. So of a restricted domain's
   * flooding connections, only the control connections of needed peers stay open.
   */
  private void closeFloodingLinks() {
    schedulersByHost.forEach(
        (key, peerScheduler) -> {
          if (peerScheduler.isFlooding()
              && (key.kind() == ConnectionKind.BULK || !receiver.isNeededPeer(key.index()))
              && linksByHost.get(key) instanceof Link link) {
            link.abortBackloggedConnections();
          }
        });
    floodCheckScheduled = roster.getActiveDomains().stream().anyMatch(scheduler::isRestricted);
    if (floodCheckScheduled) {
      loop.schedule(FLOOD_CHECK_INTERVAL_MS, this::closeFloodingLinks);
    }
  }

  /** A dial to a stranger of a restricted domain needs that domain's quota, like its own dials. */
  private boolean mayReach(int host, ConnectionKind kind) {
    return !scheduler.isRestricted(roster.getDomainOf(host))
        || !getLink(host, kind).needsDial()
        || receiver.isNeededPeer(host)
        || handshakes.tryAdmitStranger(roster, host) != null;
  }

  private boolean hasControlConnection(int host) {
    return linksByHost.get(new Key(host, ConnectionKind.CONTROL)) instanceof Link link
        && link.isConnected();
  }

  private Optional<String> findDescriptorShortage() {
    return DescriptorLimits.findManagerShortage(descriptorLimit, countActiveHosts());
  }

  private int countActiveHosts() {
    return (int) IntStream.range(0, roster.getHostCount()).filter(roster::isActiveHost).count();
  }

  private void applyDescriptorLimit() {
    findDescriptorShortage().ifPresent(LOG::error);
    DescriptorLimits.InboundLimits limits =
        DescriptorLimits.computeInboundLimits(
            descriptorLimit, countActiveHosts(), options.maxClientConnections());
    acceptor.setMaxPendingHandshakes(limits.maxPendingHandshakes());
    clients.setMaxConnectionCount(limits.maxClientConnections());
    if (limits.maxClientConnections() < options.maxClientConnections()) {
      LOG.atWarn()
          .addKeyValue("open_files", descriptorLimit)
          .addKeyValue("max_client_connections", limits.maxClientConnections())
          .addKeyValue("action", "for more, raise 'ulimit -n' or LimitNOFILE")
          .log("the limit of open files reduces client connections");
    }
  }

  private void prefetchAddresses() {
    for (int index = 0; index < roster.getHostCount(); index++) {
      int host = index;
      if (roster.isActiveHost(host)) {
        resolver.prefetchName(
            roster.getHost(host).getAddress(),
            addresses -> priorities.recordListedAddress(host, addresses.getFirst()));
      }
    }
  }

  private long getQueuedBytes() {
    return clients.getQueuedBytes()
        + limitsByDomain.values().stream()
            .mapToLong(limits -> limits.outboundBudget().getUsedBytes())
            .sum();
  }

  private Link getLink(int host, ConnectionKind kind) {
    return linksByHost.computeIfAbsent(new Key(host, kind), this::createLink);
  }

  private Link createLink(Key key) {
    int host = key.index();
    int domain = roster.getDomainOf(host);
    ConnectionLimits limits =
        limitsByDomain.computeIfAbsent(
            new Key(domain, key.kind()),
            _ -> ConnectionLimits.createDomainLimits(key.kind(), domain == options.domain()));
    return new Link(
        linkContext,
        roster.getHost(host),
        key.kind(),
        limits,
        schedulersByHost.computeIfAbsent(key, _ -> priorities.createPeerScheduler(host)),
        /* preferDialed= */ options.host() < host,
        new Link.Listener() {
          @Override
          public void onMessage(Channel channel, ByteString message) {
            scheduler.recordReceivedBytes(message.size());
            receiver.onPeerMessage(host, channel, message);
          }

          @Override
          public void onConnected(InetAddress address) {
            priorities.recordAddress(host, address);
          }

          @Override
          public void onDisconnected() {
            if (key.kind() == ConnectionKind.CONTROL) {
              loop.defer(() -> receiver.onPeerDisconnected(host));
            }
          }
        });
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
    public long assignAddressGroup(InetAddress address) {
      return priorities.assignAddressGroup(address);
    }

    @Override
    public HandshakeAdmission.@Nullable Permit tryAdmit(InetAddress address) {
      return handshakes.tryAdmit(address);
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
