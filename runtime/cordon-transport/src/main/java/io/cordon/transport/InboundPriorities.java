package io.cordon.transport;

import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.protocol.runtime.TrafficClass;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gives the input of peers and clients its class and source in the scheduler. */
final class InboundPriorities {
  private final HostScheduler scheduler;
  private final HostTransport.Options options;
  private final HostTransport.Receiver receiver;

  private final AddressGroups addressGroups = new AddressGroups();

  /** The address of each host's latest authenticated connection, or of its roster entry. */
  private final Map<Integer, InetAddress> addressesByHost = new HashMap<>();

  private final Map<InetAddress, Set<Integer>> hostsByAddress = new HashMap<>();
  private Roster roster;

  InboundPriorities(
      HostScheduler scheduler,
      HostTransport.Options options,
      HostTransport.Receiver receiver,
      Roster roster) {
    this.scheduler = scheduler;
    this.options = options;
    this.receiver = receiver;
    this.roster = roster;
    setRoster(roster);
  }

  void setRoster(Roster newRoster) {
    roster = newRoster;
    scheduler.setDomainCount(roster.getActiveDomains().size());
  }

  Roster getRoster() {
    return roster;
  }

  void recordListedAddress(int host, InetAddress address) {
    if (!addressesByHost.containsKey(host)) {
      recordAddress(host, address);
    }
  }

  void recordAddress(int host, InetAddress address) {
    if (addressesByHost.put(host, address) instanceof InetAddress previousAddress) {
      hostsByAddress.computeIfPresent(
          previousAddress, (_, hosts) -> hosts.remove(host) && hosts.isEmpty() ? null : hosts);
    }
    hostsByAddress.computeIfAbsent(address, _ -> new TreeSet<>()).add(host);
  }

  /** Returns the active hosts that are known to have {@code address}. */
  List<Integer> listHostsAt(InetAddress address) {
    return hostsByAddress.getOrDefault(address, Set.of()).stream()
        .filter(roster::isActiveHost)
        .toList();
  }

  /** Returns a host of an excluded domain that is known to have {@code address}. */
  Optional<Integer> findExcludedHostAt(InetAddress address) {
    return hostsByAddress.getOrDefault(address, Set.of()).stream()
        .filter(host -> roster.isKnownHost(host) && !roster.getHost(host).getRemoved())
        .filter(host -> roster.getDomain(roster.getDomainOf(host)).hasExclusion())
        .findFirst();
  }

  long assignAddressGroup(InetAddress address) {
    List<Integer> hosts = address instanceof Inet6Address ? listHostsAt(address) : List.of();
    return hosts.isEmpty()
        ? addressGroups.assignGroup(address)
        : AddressGroups.getHostGroupId(hosts.getFirst());
  }

  PeerScheduler createPeerScheduler(int host) {
    return new PeerScheduler(host);
  }

  InboundScheduler createClientScheduler(long addressGroupId) {
    return (_, task) -> submitTask(TrafficClass.CLIENTS, addressGroupId, task);
  }

  private void submitTask(TrafficClass trafficClass, long source, LongSupplier task) {
    scheduler.submitTask(trafficClass, source, () -> scheduler.addCost(task.getAsLong()));
  }

  /** Schedules the input of one link. */
  final class PeerScheduler implements InboundScheduler {
    private final int host;
    private final int domain;
    private TrafficClass lastClass = TrafficClass.OWN_DOMAIN;

    private PeerScheduler(int host) {
      this.host = host;
      domain = roster.getDomainOf(host);
    }

    @Override
    public void submitTask(@Nullable Channel channel, LongSupplier task) {
      if (domain == options.domain()) {
        // Hosts take turns, so that one host's backlog does not delay another's heartbeats.
        InboundPriorities.this.submitTask(TrafficClass.OWN_DOMAIN, host, task);
      } else {
        lastClass =
            channel == null ? TrafficClass.UNSOLICITED : receiver.classifyTraffic(host, channel);
        InboundPriorities.this.submitTask(lastClass, domain, task);
      }
    }

    /**
     * Returns whether the last input is unsolicited, and beyond a restricted domain's allowance.
     */
    boolean isFlooding() {
      return lastClass == TrafficClass.UNSOLICITED
          && scheduler.isRestricted(domain)
          && scheduler.hasExcessBacklog(domain);
    }
  }
}
