package io.cordon.transport;

import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.HostScheduler;
import io.cordon.protocol.runtime.TrafficClass;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an accepted socket may start TLS, and in which class. Before TLS, only the source
 * address identifies a peer. It selects a quota and a priority, and grants no access. If several
 * hosts share the address, the one with the highest priority applies.
 */
final class HandshakeAdmission {
  /** The connections that the strangers of one domain may open at once. */
  static final int STRANGER_BURST = 2;

  /** A domain may open one stranger's connection a second, and more if it has more hosts. */
  private static final int MAX_SECONDS_FOR_ALL_HOSTS = 8;

  private static final int RESTRICTED_COST_FACTOR = 16;
  private static final int TOKENS_PER_CONNECTION = 1_000;

  /**
   * The permission for one handshake.
   *
   * @param scheduler runs each step of the handshake as a later event
   * @param refundAction returns the quota if the peer turns out to be a client on a host's machine
   */
  record Permit(Executor scheduler, Runnable refundAction) {}

  private final HostScheduler scheduler;
  private final InboundPriorities priorities;
  private final int localDomain;
  private final HostTransport.Receiver receiver;
  private final IntPredicate hasControlConnection;
  private final Quota strangerQuota =
      new Quota(TOKENS_PER_CONNECTION, STRANGER_BURST * TOKENS_PER_CONNECTION);

  HandshakeAdmission(
      HostScheduler scheduler,
      InboundPriorities priorities,
      int localDomain,
      HostTransport.Receiver receiver,
      IntPredicate hasControlConnection) {
    this.scheduler = scheduler;
    this.priorities = priorities;
    this.localDomain = localDomain;
    this.receiver = receiver;
    this.hasControlConnection = hasControlConnection;
  }

  /** Returns null if the socket has to wait. */
  @Nullable Permit tryAdmit(InetAddress address) {
    Roster roster = priorities.getRoster();
    List<Integer> hosts = priorities.listHostsAt(address);
    if (hosts.isEmpty()) {
      if (priorities.findExcludedHostAt(address).orElse(null) instanceof Integer host) {
        return tryAdmitStranger(roster, host);
      }
      return createPermit(
          TrafficClass.CLIENT_HANDSHAKES, priorities.assignAddressGroup(address), () -> {});
    }
    for (int host : hosts) {
      if (roster.getDomainOf(host) == localDomain) {
        // The negative source keeps handshakes out of the hosts' own turns.
        return createPermit(TrafficClass.OWN_DOMAIN, -1, () -> {});
      }
    }
    for (int host : hosts) {
      // A needed host of a restricted domain gets only its control connection without the quota.
      int domain = roster.getDomainOf(host);
      if (!(scheduler.isRestricted(domain) && hasControlConnection.test(host))
          && receiver.isNeededPeer(host)) {
        return createPermit(TrafficClass.REPAIR, domain, () -> {});
      }
    }
    for (int host : hosts) {
      if (tryAdmitStranger(roster, host) instanceof Permit permit) {
        return permit;
      }
    }
    return null;
  }

  /** Returns null if the domain of {@code host} has no quota for a stranger's connection. */
  @Nullable Permit tryAdmitStranger(Roster roster, int host) {
    long nowMs = IoLoop.getMonotonicTimeMs();
    if (!strangerQuota.tryAcquire(roster, host, TOKENS_PER_CONNECTION, nowMs)) {
      return null;
    }
    int domain = roster.getDomainOf(host);
    int hostCount = Math.max(MAX_SECONDS_FOR_ALL_HOSTS, roster.getActiveHosts(domain).size());
    long tokenCount =
        scheduler.isRestricted(domain) || !roster.isActiveDomain(domain)
            ? RESTRICTED_COST_FACTOR * TOKENS_PER_CONNECTION
            : TOKENS_PER_CONNECTION * MAX_SECONDS_FOR_ALL_HOSTS / hostCount;
    strangerQuota.chargeTokens(roster, host, tokenCount - TOKENS_PER_CONNECTION, nowMs);
    return createPermit(
        TrafficClass.HANDSHAKES,
        domain,
        () -> strangerQuota.chargeTokens(roster, host, -tokenCount, nowMs));
  }

  private Permit createPermit(TrafficClass trafficClass, long source, Runnable refundAction) {
    return new Permit(task -> scheduler.submitTask(trafficClass, source, task), refundAction);
  }
}
