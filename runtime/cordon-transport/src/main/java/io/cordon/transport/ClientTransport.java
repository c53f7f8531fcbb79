package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.TrafficClass;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's connections to hosts, opened on demand. Each host is pinned to its key; the client is
 * anonymous. It owns one thread, and its methods are thread-safe.
 */
public final class ClientTransport implements AutoCloseable {
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** For the incomplete replies of all hosts of one domain. */
  private static final long INBOUND_BYTES_PER_DOMAIN = 2 << 20;

  private static final Metrics NO_METRICS =
      new Metrics() {
        @Override
        public LongConsumer registerCounter(String name, String description) {
          return _ -> {};
        }

        @Override
        public void registerGauge(String name, String description, LongSupplier value) {}
      };

  /** Called on the event loop, and never inside {@link #send}. */
  public interface Listener {
    /** Precedes the allocation of a reply. Returns false to close the connection instead. */
    default boolean admitReply(int host, int domain, int byteCount) {
      return true;
    }

    void onMessage(int host, ByteString message);

    /**
     * Reports that a dial failed, a connection closed or a message was dropped. Any earlier message
     * to {@code host} may or may not have been delivered.
     */
    void onConnectionFailure(int host);
  }

  private final IoLoop loop = new IoLoop("cordon-client");

  /** Domains take turns by the time that their replies cost. */
  private final HostScheduler scheduler =
      new HostScheduler(loop.createSchedulerDriver(), NO_METRICS, /* domainCount= */ 1);

  private final Map<Integer, ByteBudget> inboundBudgetsByDomain = new HashMap<>();
  private final NameResolver resolver = new NameResolver(loop, InetAddress::getAllByName);
  private final Dialer dialer;
  private final Listener listener;
  private final Map<Integer, Link> linksByHost = new HashMap<>();
  private final Map<Integer, AtomicLong> receivedBytesByHost = new ConcurrentHashMap<>();
  private long prefetchedEpoch = -1;

  public ClientTransport(ClusterIdentity cluster, Listener listener) {
    this.listener = listener;
    this.dialer = new Dialer(loop, cluster, resolver, null, null);
  }

  /** Returns the bytes that {@code host} has sent so far, including incomplete messages. */
  public long getReceivedBytes(int host) {
    return getByteCounter(host).get();
  }

  /** Returns why the last dial of {@code host} failed, or null. Call it on the event loop. */
  public @Nullable String getDialFailure(int host) {
    return linksByHost.get(host) instanceof Link link ? link.getDialFailure() : null;
  }

  /** Returns the executor that runs the listener. Code that runs on it sends without a handoff. */
  public ScheduledExecutorService getEventLoop() {
    return loop.getExecutor();
  }

  /**
   * Queues an encoded {@code ClientMessage} for the host with index {@code host} and membership
   * entry {@code endpoint}. It does nothing once the transport is closed.
   */
  public void send(int host, Host endpoint, ByteString message) {
    if (loop.isClosing()) {
      return;
    }
    if (!loop.isCurrentThread()) {
      loop.getExecutor().execute(() -> send(host, endpoint, message));
    } else if (message.size() > Limits.MAX_CLIENT_MESSAGE_BYTES
        || !getLink(host, endpoint).sendMessage(Channel.CLIENT, message)) {
      reportFailure(host);
    }
  }

  /** Dials {@code host} before its first message, unless a connection exists or is being made. */
  public void prepareConnection(int host, Host endpoint) {
    loop.execute(() -> getLink(host, endpoint).prepareConnection());
  }

  /**
   * Resolves the hosts' names once an epoch, so that a first dial can be during an outage of DNS.
   * Call it on the event loop.
   */
  public void prefetchAddresses(Roster roster) {
    if (roster.getEpoch() != prefetchedEpoch) {
      prefetchedEpoch = roster.getEpoch();
      for (int host = 0; host < roster.getHostCount(); host++) {
        if (roster.isActiveHost(host)) {
          resolver.prefetchName(roster.getHost(host).getAddress(), _ -> {});
        }
      }
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  private AtomicLong getByteCounter(int host) {
    return receivedBytesByHost.computeIfAbsent(host, _ -> new AtomicLong());
  }

  private void reportFailure(int host) {
    if (!loop.isClosing()) {
      loop.defer(() -> listener.onConnectionFailure(host));
    }
  }

  private Link getLink(int host, Host endpoint) {
    Link link = linksByHost.get(host);
    if (link == null || !link.hasEndpoint(endpoint)) {
      if (link != null) {
        link.close();
      }
      link = createLink(host, endpoint);
      linksByHost.put(host, link);
    }
    return link;
  }

  private Link createLink(int host, Host endpoint) {
    int domain = endpoint.getDomain();
    ConnectionLimits limits =
        new ConnectionLimits(
            channel ->
                channel == Channel.CLIENT
                    ? channel.getMaxMessageBytes()
                    : ConnectionLimits.FORBIDDEN,
            inboundBudgetsByDomain.computeIfAbsent(
                domain, _ -> new ByteBudget(INBOUND_BYTES_PER_DOMAIN)),
            MAX_QUEUED_BYTES,
            ByteBudget.createUnlimited(),
            byteCount -> listener.admitReply(host, domain, byteCount));
    Link.Listener linkListener =
        new Link.Listener() {
          @Override
          public void onMessage(Channel channel, ByteString message) {
            listener.onMessage(host, message);
          }

          @Override
          public void onFailure() {
            reportFailure(host);
          }
        };
    return new Link(
        new Link.Context(
            loop,
            dialer,
            TransportCounters.createDiscardingCounters(getByteCounter(host)::addAndGet)),
        endpoint,
        ConnectionKind.CLIENT,
        limits,
        (_, task) ->
            scheduler.submitTask(
                TrafficClass.CLIENTS, domain, () -> scheduler.addCost(task.getAsLong())),
        /* preferDialed= */ true,
        linkListener);
  }
}
