package io.cordon.cluster.placement;

import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.PurgatoryChange;
import io.cordon.protocol.proto.PurgatoryEntry;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A host in purgatory has no candidate and gets none. */
public final class Purgatory {
  /** A late domain's entry outlasts the paced replacement of all its members. */
  private static final int LATE_DOMAIN_OFFENCE_COUNT = 3;

  private final ClusterState state;
  private final ViewChanges viewChanges;

  public Purgatory(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  /** Puts the hosts in purgatory and removes all their replicas. */
  public void convictHosts(Collection<Integer> hosts, Cause cause) {
    addEntries(hosts, cause);
    if (hosts.stream().anyMatch(host -> state.hostLoads[host] > 0)) {
      viewChanges.removeReplicas(hosts::contains, cause);
    }
  }

  /**
   * Replaces the entries of all hosts of {@code domain} with ones that make their members
   * displaceable. More than f late domains show an overload, which transfers would increase.
   */
  public void convictLateDomain(int domain) {
    if (!isLate(domain)
        && state.roster.getActiveDomains().stream().filter(this::isLate).count()
            < state.roster.getMaxFaulty()) {
      setEntries(
          state.roster.getActiveHosts(domain), Cause.CAUSE_COMPLAINTS, /* domainLate= */ true);
    }
  }

  /**
   * Marks {@code domain} as slow, unless it is late. Its hosts stay out of purgatory: it loses its
   * candidates, and ranks last where it has no member. The limit of f is that of late domains.
   */
  public void markSlowDomain(int domain) {
    List<Integer> delayingDomains =
        state.roster.getActiveDomains().stream()
            .filter(other -> state.isSlowDomain(other) || isLate(other))
            .toList();
    if (!state.isEnabled(ProtocolFeature.DOMAIN_COMPLAINTS)
        || delayingDomains.contains(domain)
        || delayingDomains.size() >= state.roster.getMaxFaulty()) {
      return;
    }
    long endMs =
        state.getActiveMs()
            + Timeouts.doubleDuration(state.timeouts.purgatoryMs, LATE_DOMAIN_OFFENCE_COUNT);
    state.domains.get(domain).setSlowEndMs(endMs);
    state.progress.setUnreliableEndMs(endMs);
    for (GroupState group : state.groups) {
      viewChanges.cancelCandidates(group, candidate -> candidate.getMember().getDomain() == domain);
    }
  }

  /** The hosts keep their members, so that one shard's complaints cost no other its quorum. */
  void convictOnComplaints() {
    BitSet hosts = findHostsWithComplaints();
    if (!hosts.isEmpty()) {
      addEntries(hosts.stream().boxed().toList(), Cause.CAUSE_COMPLAINTS);
    }
  }

  /**
   * Releases one reachable host in each of the first {@code maxCount} of {@code domains} that have
   * one, for a group that lacks a quorum and has no other domain left.
   */
  void releaseEarly(GroupState group, List<Integer> domains, int maxCount) {
    if (maxCount <= 0) {
      return;
    }
    BitSet hostsWithComplaints = findHostsWithComplaints();
    List<Integer> hosts = new ArrayList<>();
    for (int domain : domains) {
      // The minimum stay bounds the records that a host causes by offending again.
      state.roster.getActiveHosts(domain).stream()
          .filter(host -> !hostsWithComplaints.get(host) && !state.hosts.get(host).getDraining())
          .filter(host -> !state.hosts.get(host).getQuarantined())
          .filter(host -> isReleasable(host, state.timeouts.maxLagMs))
          .min(
              Comparator.<Integer, Boolean>comparing(
                      host -> !HostSelector.isFormerHost(group, host))
                  .thenComparing(Placement.createHostOrder(state.roster, domain, state.hostLoads)))
          .ifPresent(hosts::add);
    }
    removeEntries(hosts.stream().limit(maxCount).toList());
  }

  private boolean isLate(int domain) {
    return state.roster.getActiveHosts(domain).stream()
        .anyMatch(host -> state.hosts.get(host).getPurgatory().getDomainLate());
  }

  /** A host that is already in purgatory keeps its current entry. */
  private void addEntries(Collection<Integer> hosts, Cause cause) {
    List<Integer> newHosts =
        hosts.stream()
            .filter(
                host -> state.roster.isActiveHost(host) && !state.hosts.get(host).hasPurgatory())
            .toList();
    if (!newHosts.isEmpty()) {
      setEntries(newHosts, cause, /* domainLate= */ false);
    }
  }

  private void setEntries(List<Integer> hosts, Cause cause, boolean domainLate) {
    long nowMs = state.getActiveMs();
    for (int host : hosts) {
      HostRecord.Builder record = state.hosts.get(host);
      int offenceCount =
          Math.max(
              domainLate ? LATE_DOMAIN_OFFENCE_COUNT : 0,
              state.timeouts.decayOffences(
                  record.getOffenceCount(), nowMs - record.getLastReleaseMs()));
      record
          .setOffenceCount(offenceCount + 1)
          .setPurgatory(
              PurgatoryEntry.newBuilder()
                  .setHost(host)
                  .setDomainLate(domainLate)
                  .setStartTimeMs(state.getLogTimeMs())
                  .setEndActiveMs(
                      nowMs + Timeouts.doubleDuration(state.timeouts.purgatoryMs, offenceCount)));
    }
    recordChange(PurgatoryChange.newBuilder().addAllHosts(hosts).setEntered(true).setCause(cause));
  }

  /**
   * Releases the hosts whose entry has expired and whose fault has ended, and inactive hosts.
   * Doubling keeps a repeatedly convicted host behind better hosts. Where there is none it would
   * only endanger a shard, so there an entry lasts as long as a first one.
   */
  public void releaseHosts() {
    boolean hostsNeeded = state.groups.stream().anyMatch(this::lacksEligibleHost);
    long maxDurationMs = hostsNeeded ? state.timeouts.purgatoryMs : Long.MAX_VALUE;
    BitSet hostsWithComplaints = findHostsWithComplaints();
    removeEntries(
        IntStream.range(0, state.hosts.size())
            .filter(host -> state.hosts.get(host).hasPurgatory() && !hostsWithComplaints.get(host))
            .filter(host -> !state.roster.isActiveHost(host) || isReleasable(host, maxDurationMs))
            .boxed()
            .toList());
  }

  private void removeEntries(List<Integer> hosts) {
    hosts.forEach(
        host -> state.hosts.get(host).clearPurgatory().setLastReleaseMs(state.getActiveMs()));
    if (!hosts.isEmpty()) {
      recordChange(PurgatoryChange.newBuilder().addAllHosts(hosts).setCause(Cause.CAUSE_EXPIRED));
    }
  }

  private BitSet findHostsWithComplaints() {
    BitSet hosts = new BitSet();
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        if (member.complaintLevel == ComplaintLevel.PURGATORY) {
          hosts.set(member.host);
        }
      }
    }
    return hosts;
  }

  /** The group lacks a member, and a whole attempt has found it no candidate. */
  private boolean lacksEligibleHost(GroupState group) {
    int requiredCount =
        state.isEnabled(ProtocolFeature.VACANCY_RELEASES)
            ? group.placement.getTargetCount()
            : group.getQuorum() + 1;
    return group.members.size() < requiredCount
        && group.candidates.isEmpty()
        && group.placement.getMissedAttemptCount() > 0;
  }

  private boolean isReleasable(int host, long maxDurationMs) {
    HostRecord.Builder record = state.hosts.get(host);
    if (!record.hasPurgatory()) {
      return false;
    }
    long durationMs =
        Timeouts.doubleDuration(state.timeouts.purgatoryMs, record.getOffenceCount() - 1);
    long reductionMs = Math.max(0, durationMs - maxDurationMs);
    return state.getActiveMs() >= record.getPurgatory().getEndActiveMs() - reductionMs
        && !record.getDown()
        && !state.domains.get(state.roster.getDomainOf(host)).getSilent();
  }

  private void recordChange(PurgatoryChange.Builder change) {
    state.changes.markGlobalStateChanged();
    state.addRecord(ManagementRecord.newBuilder().setPurgatoryChange(change));
  }
}
