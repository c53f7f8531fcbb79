package io.cordon.cluster.suspicion;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import java.util.BitSet;

/**
 * Counts the domains whose witnesses have found a member late. Active time is divided into periods,
 * and a complaint counts in its own period and the next, so it needs one bit and no deadline.
 */
public final class Complaints {
  private final ClusterState state;

  public Complaints(ClusterState state) {
    this.state = state;
  }

  public void applyComplaint(int domain, long replicaId) {
    if (state.findGroupOfReplica(replicaId) instanceof GroupState group
        && group.findMember(replicaId) instanceof MemberState member) {
      member.complaints.set(domain);
    }
  }

  /**
   * Updates every member's level. The previous call was {@code elapsedMs} of active time ago. In a
   * commit that has ended the epoch, complaints that the new thresholds would give more effect
   * lapse.
   */
  public void updateLevels(long elapsedMs) {
    long periodMs = state.timeouts.complaintPeriodMs;
    boolean periodEnded =
        state.getActiveMs() / periodMs != (state.getActiveMs() - elapsedMs) / periodMs;
    BitSet activeDomains = new BitSet();
    int heardDomainCount = 0;
    for (int domain : state.roster.getActiveDomains()) {
      activeDomains.set(domain);
      heardDomainCount += state.domains.get(domain).getSilent() ? 0 : 1;
    }
    BitSet domains = new BitSet();
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        if (periodEnded) {
          member.previousComplaints.clear();
          member.previousComplaints.or(member.complaints);
          member.complaints.clear();
        }
        domains.clear();
        domains.or(member.complaints);
        domains.or(member.previousComplaints);
        domains.and(activeDomains);
        ComplaintLevel level = computeLevel(domains.cardinality(), heardDomainCount);
        if (state.changes.update.hasMembership() && !member.complaintLevel.isAtLeast(level)) {
          // The member may have recovered long ago. Witnesses that still find it late complain
          // again.
          member.complaints.clear();
          member.previousComplaints.clear();
          level = ComplaintLevel.NONE;
        }
        state.changes.placementRequired |= level != member.complaintLevel;
        member.complaintLevel = level;
      }
    }
  }

  private ComplaintLevel computeLevel(int complaintCount, int heardDomainCount) {
    if (complaintCount <= state.roster.getMaxFaulty()) {
      return ComplaintLevel.NONE;
    }
    if (2 * complaintCount > state.roster.getActiveDomains().size()) {
      return ComplaintLevel.PURGATORY;
    }
    return 2 * complaintCount > heardDomainCount
        ? ComplaintLevel.DISPLACE
        : ComplaintLevel.SUBSTITUTE;
  }
}
