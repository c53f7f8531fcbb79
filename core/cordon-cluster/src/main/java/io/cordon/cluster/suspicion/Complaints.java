package io.cordon.cluster.suspicion;

import io.cordon.cluster.placement.Substitutions;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.ProtocolFeature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * Counts the domains whose witnesses have found a member late. Active time is divided into periods,
 * and a complaint counts in its own period and the next, so it needs one bit and no deadline.
 *
 * <p>In a shard whose holders include a correct quorum, complaints only cause substitutions. No
 * witness can tell a saturated host from one that withholds, and a purgatory or a transfer would
 * add to the load. Other shards may need a new copy, and so have the further {@link ComplaintLevel
 * levels}.
 */
public final class Complaints {
  /** One failed or slow host never makes its domain late. */
  private static final int MIN_LATE_HOSTS = 2;

  private static final int HOSTS_PER_LATE_HOST = 5;

  /** With this many checkpoints that are not final, the log limits a shard's rate. */
  private static final int MAX_AWAITED_CHECKPOINTS = 8;

  private final ClusterState state;

  public Complaints(ClusterState state) {
    this.state = state;
  }

  public void applyComplaint(int domain, long encoding) {
    Complaint complaint = Complaint.decodeComplaint(encoding);
    if (complaint.slow() && !state.isEnabled(ProtocolFeature.DOMAIN_COMPLAINTS)) {
      return;
    }
    if (complaint.isAboutBlocking()) {
      applyBlockingComplaint(domain, complaint.getBlockingReplicaId());
      return;
    }
    if (complaint.isAboutContradiction()) {
      applyContradiction(domain, complaint.getBlockingReplicaId());
      return;
    }
    long replicaId = complaint.replicaId();
    if (!(state.findGroupOfReplica(replicaId) instanceof GroupState group)) {
      return;
    }
    if (complaint.isAboutLearners()) {
      extendProofPeriod(group, domain);
    } else if (group.findMember(replicaId) instanceof MemberState member
        && !isLagging(member.domain)) {
      member.complaints.set(domain);
      member.slowComplaints.set(domain, complaint.slow());
    }
  }

  /** Such complaints count for one suspicion timeout from the first, and witnesses repeat them. */
  private void applyBlockingComplaint(int domain, long replicaId) {
    if (!state.isEnabled(ProtocolFeature.SUBSTITUTION)
        || !(state.findGroupOfReplica(replicaId) instanceof GroupState group)
        || !(group.findMember(replicaId) instanceof MemberState member)) {
      return;
    }
    if (state.getActiveMs() >= member.blockingEndMs) {
      member.blockingComplaints.clear();
      member.blockingEndMs = state.getActiveMs() + state.timeouts.suspicionMs;
    }
    member.blockingComplaints.set(domain);
    int complaintCount = state.roster.countActiveDomains(member.blockingComplaints);
    boolean blocking =
        complaintCount > state.roster.getMaxFaulty()
            && isHeardMajority(member.blockingComplaints, collectHeardDomains());
    state.changes.placementRequired |= blocking && !member.blocking;
    member.blocking = blocking;
  }

  private void applyContradiction(int domain, long replicaId) {
    if (state.isEnabled(ProtocolFeature.SUBSTITUTION)
        && state.findGroupOfReplica(replicaId) instanceof GroupState group
        && group.findMember(replicaId) instanceof MemberState member) {
      member.contradictions.set(domain);
      applyComplaint(domain, replicaId);
    }
  }

  private BitSet collectHeardDomains() {
    BitSet heardDomains = new BitSet();
    for (int domain : state.roster.getActiveDomains()) {
      heardDomains.set(
          domain,
          !state.domains.get(domain).getSilent()
              && !isLagging(domain)
              && !state.isQuarantinedDomain(domain));
    }
    return heardDomains;
  }

  /**
   * Only heard complainants count. Otherwise f domains could complain and fall silent, and one
   * correct witness would complete their majority.
   */
  private boolean isHeardMajority(BitSet complainants, BitSet heardDomains) {
    BitSet counted = (BitSet) complainants.clone();
    if (state.isEnabled(ProtocolFeature.SUBSTITUTION)) {
      counted.and(heardDomains);
    }
    return 2 * state.roster.countActiveDomains(counted) > heardDomains.cardinality();
  }

  /** Only members complain, because no witness can see whose signatures reach a proposer. */
  private void extendProofPeriod(GroupState group, int domain) {
    if (state.getRequiredHolderCount(group) > 0
        && group.findMemberInDomain(domain) instanceof MemberState member
        && recordProofComplaint(group, member)) {
      if (state.getActiveMs() >= group.placement.getProofEndMs()) {
        group.placement.setProofStartMs(state.getActiveMs());
      }
      group.placement.setProofEndMs(state.getActiveMs() + state.timeouts.suspicionMs);
    }
  }

  /**
   * Returns whether more than n - q members, and at least two, now complain about proofs. The
   * correct members of a group that is not captured are that many. From protocol version 6 they
   * must also be a majority.
   */
  private boolean recordProofComplaint(GroupState group, MemberState member) {
    if (!state.isEnabled(ProtocolFeature.CORROBORATED_PROOFS)) {
      return true;
    }
    long nowMs = state.getActiveMs();
    member.proofComplaintEndMs = nowMs + state.timeouts.suspicionMs;
    int targetCount = group.placement.getTargetCount();
    int requiredCount = Math.max(Math.min(2, targetCount), targetCount - group.getQuorum() + 1);
    if (state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)) {
      requiredCount = Math.max(requiredCount, targetCount / 2 + 1);
    }
    return group.members.stream().filter(other -> nowMs < other.proofComplaintEndMs).count()
        >= requiredCount;
  }

  /** The previous call was {@code elapsedMs} of active time ago. */
  public void expireComplaints(long elapsedMs) {
    long periodMs = state.timeouts.complaintPeriodMs;
    if (state.getActiveMs() / periodMs == (state.getActiveMs() - elapsedMs) / periodMs) {
      return;
    }
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        member.previousComplaints.clear();
        member.previousComplaints.or(member.complaints);
        member.complaints.clear();
      }
    }
  }

  /**
   * Returns the <em>late</em> domains: those in which a majority of all domains each complain about
   * withholding on a fifth of the hosts, and at least two. The witnesses need not have probed the
   * same members, so the more groups a domain blocks, the fewer of their probes must complete.
   */
  public List<Integer> findLateDomains() {
    BitSet[] complainantsByHost = collectComplainants(Complaints::getWithholdingComplainants);
    // A displaced member takes its complaints with it.
    for (int host = 0; host < complainantsByHost.length; host++) {
      if (state.getActiveMs() < state.hosts.get(host).getWithholdingEndMs()) {
        complainantsByHost[host].set(0, state.domains.size());
      }
    }
    return state.roster.getActiveDomains().stream()
        .filter(
            domain ->
                isLate(state.roster.getActiveHosts(domain), complainantsByHost)
                    || isSoleHostLate(domain, complainantsByHost))
        .toList();
  }

  /** Returns the domains of several hosts that would be late if slow complaints counted too. */
  public List<Integer> findSlowDomains() {
    BitSet[] complainantsByHost = collectComplainants(MemberState::getComplainants);
    return state.roster.getActiveDomains().stream()
        .filter(domain -> isLate(state.roster.getActiveHosts(domain), complainantsByHost))
        .toList();
  }

  /**
   * In a commit that has ended the epoch, complaints that the new thresholds would give more effect
   * lapse.
   */
  public void updateLevels() {
    BitSet activeDomains = new BitSet();
    state.roster.getActiveDomains().forEach(activeDomains::set);
    BitSet heardDomains = collectHeardDomains();
    BitSet withholdingHosts = findWithholdingHosts(activeDomains);
    BitSet domains = new BitSet();
    for (GroupState group : state.groups) {
      List<ComplaintLevel> levels = new ArrayList<>();
      for (MemberState member : group.members) {
        domains.clear();
        domains.or(member.complaints);
        domains.or(member.previousComplaints);
        domains.and(activeDomains);
        int complaintCount = domains.cardinality();
        domains.andNot(member.slowComplaints);
        ComplaintLevel level =
            withholdingHosts.get(member.host) && !domains.isEmpty()
                ? ComplaintLevel.PURGATORY
                : computeLevel(member, complaintCount, domains.cardinality(), heardDomains);
        if (state.changes.update.hasMembership() && !member.complaintLevel.isAtLeast(level)) {
          // The member may have recovered long ago. Witnesses that still find it late complain
          // again.
          member.complaints.clear();
          member.previousComplaints.clear();
          level = ComplaintLevel.NONE;
        }
        if (level == ComplaintLevel.PURGATORY && withholdingHosts.get(member.host)) {
          state
              .hosts
              .get(member.host)
              .setWithholdingEndMs(state.getActiveMs() + state.timeouts.complaintPeriodMs);
        }
        if (!level.isAtLeast(ComplaintLevel.DISPLACE)
            && (state.hosts.get(member.host).getPurgatory().getDomainLate()
                || (isLagging(member.domain) && !canWaitForReports(group)))) {
          level = ComplaintLevel.DISPLACE;
        }
        levels.add(level);
      }
      setLevels(group, levels);
    }
  }

  /**
   * Returns the hosts of which a majority of all domains each complain that a member withholds. The
   * witnesses need not have probed the same one.
   */
  private BitSet findWithholdingHosts(BitSet activeDomains) {
    BitSet hosts = new BitSet();
    if (state.isEnabled(ProtocolFeature.HOST_COMPLAINTS)) {
      BitSet[] complainantsByHost = collectComplainants(Complaints::getWithholdingComplainants);
      for (int host = 0; host < complainantsByHost.length; host++) {
        complainantsByHost[host].and(activeDomains);
        hosts.set(host, isMajority(complainantsByHost[host].cardinality()));
      }
    }
    return hosts;
  }

  private boolean canWaitForReports(GroupState group) {
    return state.isEnabled(ProtocolFeature.HOST_COMPLAINTS)
        && group.checkpoints.pending.size() < MAX_AWAITED_CHECKPOINTS;
  }

  /** Returns whether the host or domain of {@code member} has been late elsewhere. */
  private boolean isSuspected(MemberState member) {
    return state.isSlowDomain(member.domain)
        || (state.isEnabled(ProtocolFeature.HOST_COMPLAINTS)
            && (isLagging(member.domain) || state.hosts.get(member.host).hasPurgatory()));
  }

  /** Suspected members become displaceable if the others are no quorum. */
  private void setLevels(GroupState group, List<ComplaintLevel> levels) {
    boolean onlySubstitutes = Candidates.hasCorrectQuorum(state, group);
    int timelyCount = 0;
    for (int index = 0; index < levels.size(); index++) {
      if (!levels.get(index).isAtLeast(ComplaintLevel.DISPLACE)
          && !isSuspected(group.members.get(index))) {
        timelyCount++;
      }
    }
    for (int index = 0; index < levels.size(); index++) {
      MemberState member = group.members.get(index);
      ComplaintLevel level = levels.get(index);
      if (timelyCount < group.getQuorum()
          && isSuspected(member)
          && !level.isAtLeast(ComplaintLevel.DISPLACE)) {
        level = ComplaintLevel.DISPLACE;
      }
      // No load explains a signature that a correct domain has found wrong.
      boolean hasLied =
          state.roster.countActiveDomains(member.contradictions) > state.roster.getMaxFaulty();
      member.uncappedLevel = onlySubstitutes && !hasLied ? level : ComplaintLevel.NONE;
      if (member.uncappedLevel.isAtLeast(ComplaintLevel.DISPLACE)) {
        boolean needsVacancy =
            state.hosts.get(member.host).hasPurgatory()
                || !Substitutions.canRestoreQuorum(state, group, timelyCount);
        level = needsVacancy ? ComplaintLevel.DISPLACE : ComplaintLevel.SUBSTITUTE;
      }
      state.changes.placementRequired |= level != member.complaintLevel;
      member.complaintLevel = level;
    }
  }

  /** Returns, by host, the union of the domains that {@code selector} gives for its members. */
  private BitSet[] collectComplainants(Function<MemberState, BitSet> selector) {
    BitSet[] complainantsByHost = new BitSet[state.hosts.size()];
    Arrays.setAll(complainantsByHost, _ -> new BitSet());
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        if ((!member.complaints.isEmpty() || !member.previousComplaints.isEmpty())
            && !Candidates.hasCorrectQuorum(state, group)) {
          complainantsByHost[member.host].or(selector.apply(member));
        }
      }
    }
    return complainantsByHost;
  }

  private static BitSet getWithholdingComplainants(MemberState member) {
    BitSet complainants = member.getComplainants();
    complainants.andNot(member.slowComplaints);
    return complainants;
  }

  private boolean isLate(List<Integer> hosts, BitSet[] complainantsByHost) {
    int minHostCount = Math.max(MIN_LATE_HOSTS, hosts.size() / HOSTS_PER_LATE_HOST);
    int complainantCount = 0;
    for (int complainant : state.roster.getActiveDomains()) {
      int hostCount = 0;
      for (int host : hosts) {
        hostCount += complainantsByHost[host].get(complainant) ? 1 : 0;
      }
      complainantCount += hostCount >= minHostCount ? 1 : 0;
    }
    return isMajority(complainantCount);
  }

  /** In a domain of one host, members that withhold count in place of hosts. Slow ones do not. */
  private boolean isSoleHostLate(int domain, BitSet[] complainantsByHost) {
    List<Integer> hosts = state.roster.getActiveHosts(domain);
    if (hosts.size() != 1
        || !isMajority(complainantsByHost[hosts.getFirst()].cardinality())
        || !state.isEnabled(ProtocolFeature.DOMAIN_COMPLAINTS)) {
      return false;
    }
    int[] memberCounts = new int[state.domains.size()];
    for (GroupState group : state.groups) {
      if (group.findMemberInDomain(domain) instanceof MemberState member
          && !Candidates.hasCorrectQuorum(state, group)) {
        getWithholdingComplainants(member).stream()
            .forEach(complainant -> memberCounts[complainant]++);
      }
    }
    return isMajority(
        (int)
            state.roster.getActiveDomains().stream()
                .filter(complainant -> memberCounts[complainant] >= MIN_LATE_HOSTS)
                .count());
  }

  /**
   * Such a domain's members are displaced where they delay a group, so complaints would only add a
   * purgatory.
   */
  private boolean isLagging(int domain) {
    return state.domains.get(domain).getLagging();
  }

  private boolean isMajority(int domainCount) {
    return 2 * domainCount > state.roster.getActiveDomains().size();
  }

  private ComplaintLevel computeLevel(
      MemberState member, int complaintCount, int withholdingCount, BitSet heardDomains) {
    if (complaintCount <= state.roster.getMaxFaulty()) {
      return ComplaintLevel.NONE;
    }
    if (isMajority(withholdingCount)) {
      return ComplaintLevel.PURGATORY;
    }
    return isHeardMajority(member.getComplainants(), heardDomains)
        ? ComplaintLevel.DISPLACE
        : ComplaintLevel.SUBSTITUTE;
  }
}
