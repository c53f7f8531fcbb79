package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.DomainPenalty;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets ready candidates join, and removes replicas that resign, expire or are no longer needed. */
final class Admission {
  /** A candidate that is at the head sees it, and its join commits, within this many rounds. */
  private static final int JOIN_ROUNDS = 10;

  private final ClusterState state;
  private final ViewChanges viewChanges;

  Admission(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  void applyJoin(int domain, Join join) {
    GroupState group = state.findGroupOfReplica(join.getReplicaId());
    CandidateRecord.Builder candidate =
        group == null ? null : group.findCandidate(join.getReplicaId(), domain);
    if (group == null || candidate == null) {
      return;
    }
    if (candidate.getCopyId() == 0 && join.getCopyId() != 0) {
      candidate.setCopyId(join.getCopyId());
      state.changes.markGroupChanged(group);
    }
    if (join.getCopyId() == candidate.getCopyId() && isCaughtUp(group, join)) {
      if (candidate.getSpare()) {
        candidate.setPlacedMs(state.getActiveMs());
      } else {
        state.changes.placementRequired |= !isReady(group, candidate);
      }
      candidate.setJoin(join);
    }
  }

  void applyResignation(int domain, long replicaId) {
    GroupState group = state.findGroupOfReplica(replicaId);
    if (group != null
        && (group.findMember(replicaId, domain) != null
            || group.findCandidate(replicaId, domain) != null)) {
      state.changes.resignedReplicaIds.add(replicaId);
    }
  }

  void removeResignedReplicas() {
    for (long replicaId : state.changes.resignedReplicaIds) {
      GroupState group = state.groups.get(ReplicaIds.getObject(replicaId));
      MemberState member = group.findMember(replicaId);
      if (member != null) {
        addOffences(group, member.domain, 1);
        viewChanges.removeMember(group, member, Cause.CAUSE_RESIGNED);
        if (!group.hasQuorum()) {
          group.placement.setBlockedUntilMs(state.getActiveMs() + state.timeouts.blockedMs);
        }
      }
      for (CandidateRecord.Builder candidate : group.candidates) {
        if (candidate.getMember().getReplicaId() == replicaId) {
          addOffences(group, candidate.getMember().getDomain(), 1);
        }
      }
      viewChanges.cancelCandidates(
          group, candidate -> candidate.getMember().getReplicaId() == replicaId);
    }
  }

  /** Returns whether the group's own members have recently kept it from answering. */
  boolean isBlocked(GroupState group) {
    return state.getActiveMs() < group.placement.getBlockedUntilMs();
  }

  /**
   * Returns whether worse-ranked domains wait for a candidate of {@code domain}. Otherwise members
   * could resign together, never finish their transfers, and stop the object for a whole attempt.
   */
  static boolean isAwaited(GroupState group, int domain) {
    return group.hasQuorum() || !group.penalties.containsKey(domain);
  }

  /** Updates the members of a group that has candidates or more members than it should. */
  void admitCandidates(GroupState group) {
    while (group.members.size() > group.placement.getTargetCount()) {
      viewChanges.removeMember(group, group.getWorstMember(), Cause.CAUSE_OPERATOR);
    }
    if (group.candidates.isEmpty()) {
      return;
    }
    activateSpares(group);
    int pendingCount = 0;
    for (CandidateRecord.Builder candidate : List.copyOf(group.candidates)) {
      if (candidate.getSpare() || isObsolete(group, candidate)) {
        continue;
      }
      if (isReady(group, candidate)) {
        admitCandidate(group, candidate, pendingCount);
      } else if (state.getActiveMs() < getWaitEndMs(group, candidate)
          && isAwaited(group, candidate.getMember().getDomain())) {
        pendingCount++;
      }
    }
    viewChanges.cancelCandidates(group, candidate -> isObsolete(group, candidate));
    cancelExpiredCandidates(group);
  }

  /** Returns the number of members that are missing, late or on a draining host. */
  int countVacancies(GroupState group) {
    int vacancyCount = group.placement.getTargetCount();
    for (MemberState member : group.members) {
      vacancyCount -=
          isDraining(member) || member.complaintLevel.isAtLeast(ComplaintLevel.SUBSTITUTE) ? 0 : 1;
    }
    return vacancyCount;
  }

  boolean hasRemainingMember(GroupState group, int domain) {
    MemberState member = group.findMemberInDomain(domain);
    return member != null && !isDraining(member);
  }

  /**
   * Returns the end of the time in which the domain gets no candidate for this object. The first
   * resignation is free, so a host that lost its disk is replaced within its domain.
   */
  private long getBackoffEndMs(DomainPenalty penalty) {
    return penalty.getLastOffenceMs()
        + (penalty.getOffenceCount() < 2
            ? 0
            : Timeouts.doubleDuration(state.timeouts.purgatoryMs, penalty.getOffenceCount() - 2));
  }

  /** With {@code lastResort}, a domain in backoff is eligible one attempt after its offence. */
  boolean isEligibleDomain(GroupState group, int domain, boolean lastResort) {
    long nowMs = state.getActiveMs();
    DomainPenalty penalty = group.penalties.get(domain);
    if (penalty != null
        && nowMs < getBackoffEndMs(penalty)
        && !(lastResort && nowMs >= penalty.getLastOffenceMs() + state.timeouts.attemptMs)) {
      return false;
    }
    return state.roster.isActiveDomain(domain)
        && nowMs - state.domains.get(domain).getLastHeardMs() < state.timeouts.suspicionMs;
  }

  void removeDecayedPenalties(GroupState group) {
    group.penalties.values().removeIf(penalty -> countOffences(penalty) == 0);
  }

  /** Activates one spare for each vacancy. The others wait for the vacancies that are expected. */
  private void activateSpares(GroupState group) {
    if (group.candidates.stream().noneMatch(spare -> spare.getSpare() && isNeeded(group, spare))) {
      return;
    }
    int vacancyCount = countVacancies(group);
    long activatedCount =
        group.candidates.stream()
            .filter(other -> other.getActivated() && state.getActiveMs() < other.getDeadlineMs())
            .count();
    for (CandidateRecord.Builder spare : SparePlanner.listSpares(state, group)) {
      if (vacancyCount == 0 ? isNeeded(group, spare) : activatedCount++ < vacancyCount) {
        viewChanges.activateSpare(group, spare);
      }
    }
  }

  private boolean isDraining(MemberState member) {
    return state.hosts.get(member.host).getDraining();
  }

  private boolean isReady(GroupState group, CandidateRecord.Builder candidate) {
    return candidate.hasJoin()
        && isCaughtUp(group, candidate.getJoin())
        && hasStartHeader(group, candidate)
        && !isDisputed(group, candidate.getJoin().getCheckpointHeight());
  }

  /** The members have kept the state of a joinable checkpoint, so they can prove a lie from it. */
  private static boolean hasStartHeader(GroupState group, CandidateRecord.Builder candidate) {
    long height = candidate.getJoin().getCheckpointHeight();
    return group.checkpoints.certified.get(height) instanceof CertifiedCheckpoint.Builder start
        && group.checkpoints.listJoinableHeights(candidate.getPinnedHeight()).contains(height)
        && candidate
            .getJoin()
            .getStartHeader()
            .getHeader()
            .equals(ResultHeaders.createStartHeader(group.object, start.getCheckpoint()));
  }

  /** A blocked group cannot wait a whole attempt for candidates that collude with its members. */
  private long getWaitEndMs(GroupState group, CandidateRecord.Builder candidate) {
    return isBlocked(group)
        ? Math.min(candidate.getDeadlineMs(), candidate.getPlacedMs() + state.timeouts.maxLagMs)
        : candidate.getDeadlineMs();
  }

  /**
   * Returns whether a member has reported another root than a checkpoint up to {@code height}. A
   * candidate that started there may hold a captured group's state, and would sign its results. The
   * report need not be verified yet: its domain's block authenticates it.
   */
  private static boolean isDisputed(GroupState group, long height) {
    return group.checkpoints.pending.headMap(height, true).entrySet().stream()
        .filter(pending -> group.checkpoints.certified.containsKey(pending.getKey()))
        .anyMatch(
            pending ->
                pending.getValue().getReportsList().stream()
                    .anyMatch(
                        report ->
                            group.findMember(report.getReplicaId()) != null
                                && !group.checkpoints.isCertified(
                                    pending.getKey(), report.getStateRoot())));
  }

  private boolean isCaughtUp(GroupState group, Join join) {
    if (!group.checkpoints.isCertified(join.getCheckpointHeight(), join.getCheckpointStateRoot())
        || join.getHeight() < join.getCheckpointHeight()
        || join.getHeight() > group.chain.getHeight()) {
      return false;
    }
    long maxLagMs =
        Math.max(state.timeouts.maxLagMs, JOIN_ROUNDS * state.progress.getMeanRoundMs());
    OrderedBatch next = group.chain.findByHeight(join.getHeight() + 1);
    return join.getHeight() == group.chain.getHeight()
        || (next != null && state.getLogTimeMs() - next.logTimeMs <= maxLagMs);
  }

  /** {@code pendingCount} better-ranked candidates are within their deadline and not yet ready. */
  private void admitCandidate(
      GroupState group, CandidateRecord.Builder candidate, int pendingCount) {
    int vacancyCount = countVacancies(group);
    if (vacancyCount > 0 && pendingCount >= vacancyCount && !candidate.getActivated()) {
      return;
    }
    int domain = candidate.getMember().getDomain();
    MemberState displaced = group.findMemberInDomain(domain);
    if (displaced == null && group.members.size() == group.placement.getTargetCount()) {
      displaced = selectDisplaced(group, domain);
      if (displaced == null) {
        return;
      }
    }
    if (displaced != null) {
      if (displaced.domain != domain
          && displaced.complaintLevel.isAtLeast(ComplaintLevel.DISPLACE)) {
        addOffences(group, displaced.domain, 2);
      }
      viewChanges.removeMember(group, displaced, Cause.CAUSE_DISPLACED);
    }
    viewChanges.promoteCandidate(group, candidate);
  }

  /** Returns the member of a full group that a candidate of {@code domain} replaces, or null. */
  private @Nullable MemberState selectDisplaced(GroupState group, int domain) {
    MemberState worst = group.getWorstMember();
    return Stream.concat(
            group.members.stream()
                .filter(member -> member.complaintLevel.isAtLeast(ComplaintLevel.DISPLACE)),
            group.members.stream().filter(this::isDraining))
        .findFirst()
        .orElse(group.getRank(domain) < group.getRank(worst.domain) ? worst : null);
  }

  private void rejectCandidate(GroupState group, int domain) {
    addOffences(group, domain, 2);
    viewChanges.cancelCandidates(group, other -> other.getMember().getDomain() == domain);
  }

  private boolean isObsolete(GroupState group, CandidateRecord.Builder candidate) {
    Member member = candidate.getMember();
    HostRecord.Builder host = state.hosts.get(member.getHost());
    return host.getDraining()
        || host.getDown()
        || hasRemainingMember(group, member.getDomain())
        || (!candidate.getSpare() && !isNeeded(group, candidate));
  }

  /**
   * Returns whether the candidate would fill a vacancy or displace a worse-ranked member. A blocked
   * group keeps its other candidates too, because its new members may block it again.
   */
  private boolean isNeeded(GroupState group, CandidateRecord.Builder candidate) {
    return countVacancies(group) != 0
        || (isBlocked(group) && !candidate.getSpare())
        || group.getRank(candidate.getMember().getDomain())
            <= group.getRank(group.getWorstMember().domain);
  }

  private void cancelExpiredCandidates(GroupState group) {
    for (CandidateRecord.Builder candidate : List.copyOf(group.candidates)) {
      int domain = candidate.getMember().getDomain();
      int offenceCount = countOffences(group.penalties.get(domain));
      // The lifetime doubles too, so a transfer of any size can finish.
      long lifetimeMs =
          Timeouts.doubleDuration(state.timeouts.candidateLifetimeMs, offenceCount / 2);
      if (state.getActiveMs() >= candidate.getPlacedMs() + lifetimeMs) {
        rejectCandidate(group, domain);
      }
    }
  }

  private int countOffences(@Nullable DomainPenalty penalty) {
    return penalty == null
        ? 0
        : state.timeouts.decayOffences(
            penalty.getOffenceCount(), state.getActiveMs() - getBackoffEndMs(penalty));
  }

  private void addOffences(GroupState group, int domain, int offenceCount) {
    group.penalties.put(
        domain,
        DomainPenalty.newBuilder()
            .setDomain(domain)
            .setOffenceCount(countOffences(group.penalties.get(domain)) + offenceCount)
            .setLastOffenceMs(state.getActiveMs())
            .build());
  }
}
