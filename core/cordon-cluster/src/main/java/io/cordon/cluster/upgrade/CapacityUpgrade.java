package io.cordon.cluster.upgrade;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.suspicion.Epochs;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;

/**
 * Raises the hosts' capacities in a cluster that was sized without learners, if they would not fit.
 */
public final class CapacityUpgrade {
  private CapacityUpgrade() {}

  /** A commit ends at most one epoch, so the upgrade waits for one without an exclusion. */
  public static void applyIfPending(ClusterState state, Epochs epochs) {
    if (!state.progress.getCapacityUpgradePending() || state.changes.update.hasMembership()) {
      return;
    }
    state.progress.clearCapacityUpgradePending();
    int copyCount = state.groups.stream().mapToInt(state::getCopyCount).sum();
    int factor =
        Math.ceilDiv(
            copyCount,
            state.groups.stream().mapToInt(group -> group.placement.getTargetCount()).sum());
    // The share of a domain after f others are lost.
    int domainCopyCount =
        Math.min(state.groups.size(), Math.ceilDiv(copyCount, state.roster.getQuorum()));
    if (factor > 1
        && state.roster.getActiveDomains().stream()
            .anyMatch(domain -> countLearnerCapacity(state.roster, domain) < domainCopyCount)) {
      Membership.Builder membership = state.roster.getMembership().toBuilder();
      for (Host.Builder host : membership.getHostsBuilderList()) {
        host.setCapacity(Math.clamp((long) host.getCapacity() * factor, 0, Integer.MAX_VALUE));
      }
      epochs.startEpoch(membership, Cause.CAUSE_OPERATOR);
    }
  }

  private static long countLearnerCapacity(Roster roster, int domain) {
    return roster.getActiveHosts(domain).stream()
        .filter(host -> !Placement.isDedicatedStandby(roster, host))
        .mapToLong(host -> roster.getHost(host).getCapacity() - 1L)
        .sum();
  }
}
