package io.cordon.adversary;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Selects the links for a flood. A receiver reads a domain's invalid messages at a fixed rate,
 * whichever of its hosts sends it. So the flood loses nothing by sparing the links that the domain
 * needs in order to stay a timely member, where a backlog would delay its own blocks, batches and
 * transfers.
 */
final class FloodLinks {
  private static final long REFRESH_INTERVAL_MS = 200;

  /** Messages a second on a needed link, if the domain has idle links too, and if it has none. */
  private static final int SHARED_RATE = 1;

  private static final int SOLE_RATE = 10;

  private final AttackContext attack;
  private final BitSet groupPeers = new BitSet();
  private final Quota neededLinkLimiter;
  private final boolean soleHost;
  private long nextRefreshMs = Long.MIN_VALUE;
  private boolean validator;

  FloodLinks(AttackContext attack) {
    this.attack = attack;
    Roster roster = attack.host().cluster().getGenesisRoster();
    soleHost = roster.getActiveHosts(attack.host().domain()).size() == 1;
    neededLinkLimiter =
        new Quota(soleHost ? Quota.scaleLimit(SOLE_RATE, roster.getDomainCount()) : SHARED_RATE);
  }

  /** A validator leaves the flood to its domain's other hosts, and spends its core on the log. */
  boolean isSender() {
    refreshLinks();
    return soleHost || !validator;
  }

  /** Returns whether a backlog on the links to {@code host} would cost the domain nothing. */
  boolean isIdle(int host) {
    refreshLinks();
    return !groupPeers.get(host) && !(validator && attack.getView().getRoster().isStandby(host));
  }

  boolean tryAcquireMessage(int host) {
    return isIdle(host)
        || neededLinkLimiter.tryAcquire(host, 1, attack.host().environment().getMonotonicTimeMs());
  }

  private void refreshLinks() {
    long nowMs = attack.host().environment().getMonotonicTimeMs();
    if (nowMs < nextRefreshMs) {
      return;
    }
    nextRefreshMs = nowMs + REFRESH_INTERVAL_MS;
    validator = attack.observations().getNode().getStatus().getValidator();
    groupPeers.clear();
    Stream.concat(attack.listOwnMembers().stream(), attack.listOwnCandidates().stream())
        .map(self -> attack.getView().getGroup(ReplicaIds.getShard(self.getReplicaId())))
        .flatMap(
            group ->
                Stream.concat(
                    group.getView().getMembersList().stream(), group.getCandidatesList().stream()))
        .forEach(peer -> groupPeers.set(peer.getHost()));
  }
}
