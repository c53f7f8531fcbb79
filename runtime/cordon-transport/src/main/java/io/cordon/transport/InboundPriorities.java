package io.cordon.transport;

import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.protocol.runtime.TrafficClass;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Gives the input of peers, clients and handshakes its class and source in the scheduler. */
final class InboundPriorities {
  private final HostScheduler scheduler;
  private final HostTransport.Options options;
  private final HostTransport.Receiver receiver;

  private final AddressGroups addressGroups = new AddressGroups();

  /** The address of each host's latest authenticated connection, or of its roster entry. */
  private final Map<Integer, InetAddress> addressesByHost = new HashMap<>();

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

  void recordListedAddress(int host, InetAddress address) {
    addressesByHost.putIfAbsent(host, address);
  }

  void recordAddress(int host, InetAddress address) {
    addressesByHost.put(host, address);
  }

  long assignAddressGroup(InetAddress address) {
    if (address instanceof Inet6Address) {
      for (Map.Entry<Integer, InetAddress> entry : addressesByHost.entrySet()) {
        if (entry.getValue().equals(address) && roster.isActiveHost(entry.getKey())) {
          return AddressGroups.getHostGroupId(entry.getKey());
        }
      }
    }
    return addressGroups.assignGroup(address);
  }

  InboundScheduler createPeerScheduler(int host) {
    int domain = roster.getDomainOf(host);
    if (domain == options.domain()) {
      // Hosts take turns, so that one host's backlog does not delay another's heartbeats.
      return (_, task) -> submitTask(TrafficClass.OWN_DOMAIN, host, task);
    }
    return (channel, task) ->
        submitTask(
            channel == null ? TrafficClass.UNSOLICITED : receiver.classifyTraffic(host, channel),
            domain,
            task);
  }

  InboundScheduler createClientScheduler(long addressGroupId) {
    return (_, task) -> submitTask(TrafficClass.CLIENTS, addressGroupId, task);
  }

  /**
   * Before TLS, only the source address identifies a peer. It selects a priority and grants no
   * access. If several hosts share the address, the one with the highest priority applies.
   */
  void submitHandshakeTask(InetAddress address, Runnable task) {
    TrafficClass bestClass = TrafficClass.HANDSHAKES;
    // The sign bit separates addresses from domain indexes.
    long source = assignAddressGroup(address) | Long.MIN_VALUE;
    for (Map.Entry<Integer, InetAddress> entry : addressesByHost.entrySet()) {
      int host = entry.getKey();
      if (entry.getValue().equals(address) && roster.isActiveHost(host)) {
        TrafficClass hostClass = classifyHandshake(host);
        if (hostClass.compareTo(bestClass) <= 0) {
          bestClass = hostClass;
          source = roster.getDomainOf(host);
        }
      }
    }
    scheduler.submitTask(bestClass, source, task);
  }

  private TrafficClass classifyHandshake(int host) {
    if (roster.getDomainOf(host) == options.domain()) {
      return TrafficClass.OWN_DOMAIN;
    }
    boolean expected =
        (roster.isStandby(host) && roster.isStandby(options.host()))
            || receiver.classifyTraffic(host, Channel.REPLICA) != TrafficClass.UNSOLICITED;
    return expected ? TrafficClass.REPAIR : TrafficClass.HANDSHAKES;
  }

  private void submitTask(TrafficClass trafficClass, long source, LongSupplier task) {
    scheduler.submitTask(trafficClass, source, () -> scheduler.addCost(task.getAsLong()));
  }
}
