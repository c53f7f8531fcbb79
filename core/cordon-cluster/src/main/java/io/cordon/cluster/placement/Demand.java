package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.ProtocolFeature;

/**
 * The replacements that one group needs.
 *
 * @param vacancyCount members that are missing, draining or displaceable; a ready candidate joins
 *     for each
 * @param urgentCount the vacancies that cannot wait for a background transfer: the missing members,
 *     or as many as a quorum lacks
 * @param unresponsiveCount other members whose domain is unresponsive
 * @param suspectedCount other members with complaints from f + 1 domains
 * @param quorumMargin the members that are not displaceable, less the quorum
 */
record Demand(
    int vacancyCount,
    int urgentCount,
    int unresponsiveCount,
    int suspectedCount,
    int quorumMargin) {
  static Demand computeDemand(ClusterState state, GroupState group) {
    int missingCount = group.placement.getTargetCount() - group.members.size();
    int vacancyCount = missingCount;
    int unresponsiveCount = 0;
    int suspectedCount = 0;
    int displaceableCount = 0;
    for (MemberState member : group.members) {
      displaceableCount += isDisplaceable(member) ? 1 : 0;
      if (isLeaving(state, member)) {
        vacancyCount++;
      } else if (isUnresponsive(state, member.domain)) {
        unresponsiveCount++;
      } else if (member.complaintLevel == ComplaintLevel.SUBSTITUTE) {
        suspectedCount++;
      }
    }
    int quorumMargin = group.members.size() - displaceableCount - group.getQuorum();
    int urgentCount = Math.max(missingCount, -quorumMargin);
    return new Demand(vacancyCount, urgentCount, unresponsiveCount, suspectedCount, quorumMargin);
  }

  static boolean isDisplaceable(MemberState member) {
    return member.complaintLevel.isAtLeast(ComplaintLevel.DISPLACE);
  }

  /** Returns whether a majority has found that the member, or its domain, is not only slow. */
  static boolean isWithholding(ClusterState state, MemberState member) {
    return isDisplaceable(member) && state.hosts.get(member.host).hasPurgatory();
  }

  /** Returns whether the member stays only until a candidate is ready. */
  static boolean isLeaving(ClusterState state, MemberState member) {
    return isDisplaceable(member)
        || (state.hosts.get(member.host).getDraining()
            && state.getActiveMs() >= member.earliestDrainMs);
  }

  /**
   * Returns whether {@code member} is leaving only because its domain is slow, and {@code domain}
   * is slow too. A successor there would be displaceable as soon as it joined.
   */
  static boolean isReplacementIneffective(ClusterState state, MemberState member, int domain) {
    HostRecord.Builder host = state.hosts.get(member.host);
    return isDisplaceable(member)
        && state.isSlowDomain(member.domain)
        && state.isSlowDomain(domain)
        && member.getComplainants().cardinality() <= state.roster.getMaxFaulty()
        && !state.domains.get(member.domain).getLagging()
        && !host.hasPurgatory()
        && !host.getDraining();
  }

  /** Returns whether {@code domain} has a member that no candidate of that domain may replace. */
  static boolean hasRemainingMember(ClusterState state, GroupState group, int domain) {
    return group.findMemberInDomain(domain) instanceof MemberState member
        && (!isLeaving(state, member) || isReplacementIneffective(state, member, domain));
  }

  /**
   * Returns whether the domain has been silent for maxLagMs, outside a grace period. Slow rounds
   * make correct domains look so, and transfers would slow them further.
   */
  static boolean isUnresponsive(ClusterState state, int domain) {
    DomainRecord.Builder record = state.domains.get(domain);
    return state.getActiveMs() >= record.getGraceEndMs()
        && state.progress.getMeanRoundMs() <= state.timeouts.maxRoundMs
        && state.getActiveMs() - record.getLastHeardMs() > state.timeouts.maxLagMs;
  }

  /**
   * Returns whether each urgent vacancy and unresponsive member has a candidate that advances in an
   * eligible domain.
   */
  boolean isCovered(ClusterState state, GroupState group) {
    return group.candidates.stream()
            .filter(other -> isAdvancing(state, other))
            .filter(other -> !Penalties.isIneligible(state, group, other.getMember().getDomain()))
            .count()
        >= urgentCount + unresponsiveCount;
  }

  /** Returns whether the candidate is new, or has claimed progress within attemptMs. */
  static boolean isAdvancing(ClusterState state, CandidateRecord.Builder candidate) {
    return state.isEnabled(ProtocolFeature.CANDIDATE_PROGRESS)
        && Candidates.pinsCheckpoint(candidate)
        && !isUnresponsive(state, candidate.getMember().getDomain())
        && (Candidates.isWithinAttempt(candidate) || hasRecentProgress(state, candidate));
  }

  static boolean hasRecentProgress(ClusterState state, CandidateRecord.Builder candidate) {
    return state.getActiveMs()
        < Math.max(candidate.getPlacedMs(), candidate.getLastReportMs()) + state.timeouts.attemptMs;
  }

  boolean lacksQuorum() {
    return quorumMargin < 0;
  }

  /**
   * Members that resign together must not stop their shard for the attempt of their successors.
   * Substitutes have no common deadline, so a domain must not renew its wait with another host.
   */
  boolean waitsFor(GroupState group, int domain) {
    if (vacancyCount > 0 && urgentCount <= 0) {
      return !group.placement.getTriedDomainsList().contains(domain);
    }
    return !lacksQuorum() || !group.penalties.containsKey(domain);
  }
}
