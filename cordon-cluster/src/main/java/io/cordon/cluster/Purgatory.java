package io.cordon.cluster;

import io.cordon.cluster.proto.HostRecord;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.PurgatoryEntry;
import java.util.Collection;
import java.util.List;

/** A host in purgatory has no member or candidate and gets none. */
final class Purgatory {
  private final ClusterState state;
  private final ViewChanges viewChanges;

  Purgatory(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  /** Convicts the hosts' replicas. A host that is already in purgatory keeps its current entry. */
  void convictHosts(Collection<Integer> hosts, Cause cause) {
    List<Integer> newHosts =
        hosts.stream()
            .filter(
                host -> state.roster.isActiveHost(host) && !state.hosts.get(host).hasPurgatory())
            .toList();
    if (newHosts.isEmpty()) {
      return;
    }
    long nowMs = state.getActiveMs();
    for (int host : newHosts) {
      HostRecord.Builder record = state.hosts.get(host);
      int offenceCount =
          state.timeouts.decayOffences(record.getOffenceCount(), nowMs - record.getLastReleaseMs());
      record
          .setOffenceCount(offenceCount + 1)
          .setPurgatory(
              PurgatoryEntry.newBuilder()
                  .setHost(host)
                  .setStartTimeMs(state.getLogTimeMs())
                  .setEndActiveMs(
                      nowMs + Timeouts.doubleDuration(state.timeouts.purgatoryMs, offenceCount)));
    }
    recordChange(
        PurgatoryChange.newBuilder().addAllHosts(newHosts).setEntered(true).setCause(cause));
    viewChanges.removeReplicas(host -> state.hosts.get(host).hasPurgatory(), cause);
  }

  /** Releases the hosts whose entry has expired and that are heard again, and inactive hosts. */
  void releaseHosts() {
    boolean hostsNeeded = state.groups.stream().anyMatch(Purgatory::lacksEligibleHost);
    PurgatoryChange.Builder change = PurgatoryChange.newBuilder().setCause(Cause.CAUSE_EXPIRED);
    for (int host = 0; host < state.hosts.size(); host++) {
      HostRecord.Builder record = state.hosts.get(host);
      if (record.hasPurgatory()
          && (!state.roster.isActiveHost(host) || isReleasable(host, hostsNeeded))) {
        record.clearPurgatory().setLastReleaseMs(state.getActiveMs());
        change.addHosts(host);
      }
    }
    if (change.getHostsCount() > 0) {
      recordChange(change);
    }
  }

  /** The group cannot lose another member, and a whole attempt has found it no candidate. */
  private static boolean lacksEligibleHost(GroupState group) {
    return group.members.size() <= group.getQuorum()
        && group.candidates.isEmpty()
        && group.placement.getMissedAttemptCount() > 0;
  }

  /**
   * Doubling keeps a repeatedly convicted host behind better hosts. Where there is none it would
   * only stop an object, so with {@code hostsNeeded} an entry lasts as long as a first one.
   */
  private boolean isReleasable(int host, boolean hostsNeeded) {
    HostRecord.Builder record = state.hosts.get(host);
    long firstMs = state.timeouts.purgatoryMs;
    long reductionMs =
        hostsNeeded ? Timeouts.doubleDuration(firstMs, record.getOffenceCount() - 1) - firstMs : 0;
    return state.getActiveMs() >= record.getPurgatory().getEndActiveMs() - reductionMs
        && !record.getDown()
        && !state.domains.get(state.roster.getDomainOf(host)).getSilent();
  }

  private void recordChange(PurgatoryChange.Builder change) {
    state.changes.markStandingChanged();
    state.addRecord(ManagementRecord.newBuilder().setPurgatoryChange(change));
  }
}
