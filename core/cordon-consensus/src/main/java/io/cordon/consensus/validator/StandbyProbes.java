package io.cordon.consensus.validator;

import io.cordon.protocol.Roster;
import java.util.List;

/**
 * Selects the standbys of silent domains that get a validator's announcement. It finds a validator
 * that does not know this one, and shows followers that they reach Q domains.
 *
 * <p>The second purpose needs Q - 1 validators, so it ends while more than f + 1 domains are
 * silent. The standbys then take turns: each probe keeps a dial pending, and after a partition
 * those handshakes would delay the ones between validators. See journal/bugs/slow-heal.md.
 */
final class StandbyProbes {
  /** Connections survive a shorter partition, and a new validator has probed every standby. */
  static final int THROTTLE_DELAY_MS = 4_000;

  /** Validators reconnect within this time of each other. */
  static final int THROTTLE_HOLD_MS = 1_500;

  static final int THROTTLED_INTERVAL_MS = 1_000;

  private long connectedTimeMs;
  private long throttleEndMs;
  private long nextProbeMs;
  private int probeIndex;

  /** Validators start at different standbys, so together they cover them sooner. */
  StandbyProbes(int localHost, long nowMs) {
    probeIndex = localHost;
    connectedTimeMs = nowMs;
    throttleEndMs = nowMs;
    nextProbeMs = nowMs;
  }

  /** Returns the standbys of {@code silentDomains} to probe now. */
  List<Integer> selectHosts(Roster roster, List<Integer> silentDomains, long nowMs) {
    if (silentDomains.size() <= roster.getMaxFaulty() + 1) {
      connectedTimeMs = nowMs;
    } else if (nowMs - connectedTimeMs >= THROTTLE_DELAY_MS) {
      throttleEndMs = nowMs + THROTTLE_HOLD_MS;
    }
    List<Integer> hosts =
        silentDomains.stream().flatMap(domain -> roster.getStandbys(domain).stream()).toList();
    if (nowMs >= throttleEndMs) {
      return hosts;
    }
    if (hosts.isEmpty() || nowMs < nextProbeMs) {
      return List.of();
    }
    nextProbeMs = nowMs + THROTTLED_INTERVAL_MS;
    probeIndex = (probeIndex + 1) % hosts.size();
    return List.of(hosts.get(probeIndex));
  }
}
