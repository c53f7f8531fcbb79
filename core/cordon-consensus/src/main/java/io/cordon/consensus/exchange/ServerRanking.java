package io.cordon.consensus.exchange;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Orders the domains that offer to serve a catch-up. Records are per domain and outlast a claim, so
 * a hostile domain gains nothing from having many hosts or from falling silent. Among domains
 * without failures, the one that has had the least time goes first, so f domains that serve slowly
 * get under a third of a long catch-up.
 */
final class ServerRanking {
  /** A domain's record is forgotten this long after its last session. */
  private static final int MEMORY_MS = 30_000;

  private record Usage(int failureCount, long sessionTimeMs, long endMs) {}

  private static final Usage UNUSED = new Usage(0, 0, 0);

  private final int ownDomain;
  private final Map<Integer, Usage> usageByDomain = new HashMap<>();

  ServerRanking(int ownDomain) {
    this.ownDomain = ownDomain;
  }

  void recordSession(int domain, boolean failed, long startMs, long endMs) {
    Usage usage = getUsage(domain);
    usageByDomain.put(
        domain,
        new Usage(
            failed ? usage.failureCount() + 1 : 0, usage.sessionTimeMs() + endMs - startMs, endMs));
  }

  void discardExpired(long nowMs) {
    usageByDomain.values().removeIf(usage -> nowMs - usage.endMs() >= MEMORY_MS);
  }

  /** Returns the number of failures since the domain's last useful session. */
  int countFailures(int domain) {
    return getUsage(domain).failureCount();
  }

  /** Returns the order of preference, best first. */
  Comparator<Peers.Peer> createComparator() {
    return Comparator.<Peers.Peer>comparingInt(peer -> countFailures(peer.domain))
        .thenComparing(peer -> peer.domain != ownDomain)
        .thenComparingLong(peer -> getUsage(peer.domain).sessionTimeMs());
  }

  private Usage getUsage(int domain) {
    return usageByDomain.getOrDefault(domain, UNUSED);
  }
}
