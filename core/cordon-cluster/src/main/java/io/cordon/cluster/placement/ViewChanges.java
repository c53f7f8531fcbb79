package io.cordon.cluster.placement;

import static io.cordon.protocol.Invariants.checkInvariant;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.FormerLearner;
import io.cordon.cluster.proto.FormerMember;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.proto.ReplicaRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.CandidateChange;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Adds and removes replicas, and publishes at most one new view per shard and commit. */
public final class ViewChanges {
  public static final int MAX_FORMER_MEMBERS = 2 * Limits.MAX_REPLICA_COUNT;

  private final ClusterState state;

  public ViewChanges(ClusterState state) {
    this.state = state;
  }

  /** Removes the members and candidates of all shards that are on the matching hosts. */
  public void removeReplicas(IntPredicate hostFilter, Cause cause) {
    for (GroupState group : state.groups) {
      removeMembers(group, member -> hostFilter.test(member.host), cause);
      cancelCandidates(group, candidate -> hostFilter.test(candidate.getMember().getHost()));
      cancelSuccessors(group, successor -> hostFilter.test(successor.getHost()));
    }
  }

  public void applyResignation(int domain, long replicaId) {
    GroupState group = state.findGroupOfReplica(replicaId);
    if (group != null
        && (group.findMember(replicaId, domain) != null
            || group.findCandidate(replicaId, domain) != null)) {
      state.changes.resignedReplicaIds.add(replicaId);
      FailingHosts.recordResignation(state, group, domain, replicaId);
    } else if (group != null
        && group.findSuccessor(replicaId, domain) instanceof CandidateRecord.Builder successor) {
      FailingHosts.recordFailure(state, successor.getMember().getHost());
      state.changes.placementRequired = true;
    }
  }

  public void removeResignedReplicas() {
    for (long replicaId : state.changes.resignedReplicaIds) {
      GroupState group = state.groups.get(ReplicaIds.getShard(replicaId));
      removeMembers(group, member -> member.id == replicaId, Cause.CAUSE_RESIGNED);
      cancelOffenders(group, Set.of(replicaId), /* offenceCount= */ 1);
    }
  }

  public void removeMembers(GroupState group, Predicate<MemberState> filter, Cause cause) {
    for (MemberState member : group.members.stream().filter(filter).toList()) {
      removeMember(group, member, cause);
    }
  }

  void removeMember(GroupState group, MemberState member, Cause cause) {
    cancelSuccessors(group, successor -> successor.getDomain() == member.domain);
    group.tallies.removeVoter(member.voterMask);
    if (state.isEnabled(ProtocolFeature.LEARNERS)) {
      // These are from before its promotion.
      group.tallies.removeStorageVotes(member.domain);
    }
    Penalties.recordRemoval(state, group, member, cause);
    group.chain.removeVoter(member.voterMask);
    group.members.remove(member);
    state.hostLoads[member.host] -= group.getObjectCount();
    group.formerMembers.removeIf(former -> former.getMember().getHost() == member.host);
    if (group.formerMembers.size() == MAX_FORMER_MEMBERS) {
      group.formerMembers.removeFirst();
    }
    group.formerMembers.add(
        FormerMember.newBuilder()
            .setMember(member.member)
            .setView(group.getView().getNumber())
            .setReportedHeight(
                state.isEnabled(ProtocolFeature.VIEW_CHANGE_DETAILS) ? member.reportedHeight : 0)
            .build());
    state
        .changes
        .markViewChanged(group)
        .add(Removal.newBuilder().setMember(member.member).setCause(cause).build());
  }

  /** A host in purgatory has no learner, and a domain has at most one. */
  boolean canDemote(GroupState group, MemberState member) {
    HostRecord.Builder host = state.hosts.get(member.host);
    return state.isEnabled(ProtocolFeature.SUBSTITUTION)
        && !host.hasPurgatory()
        && !host.getDown()
        && !host.getDraining()
        && !state.isFrozen(group)
        && group.findCandidateInDomain(member.domain) == null;
  }

  /**
   * Makes {@code member} a complete learner. It keeps its id, its copy and its chain of reports, so
   * the shard loses no holder, and all its statements remain evidence about one copy.
   */
  void demoteMember(GroupState group, MemberState member, Cause cause) {
    removeMember(group, member, cause);
    CandidateRecord.Builder learner =
        CandidateRecord.newBuilder()
            .setMember(member.member.toBuilder().clearJoinHeight())
            .setState(CandidateRecord.State.SPARE)
            .setDeadlineMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs)
            .setLoaded(true)
            .setCopyId(member.copyId);
    group.addCandidate(learner);
    state.hostLoads[member.host] += group.getObjectCount();
    recordCandidate(group, learner.getMember(), false);
    Candidates.recordCompleteCopy(state, group, learner);
    Candidates.recordProgress(state, learner.setReportedHeight(member.reportedHeight));
  }

  /** Returns the new candidate, which is a spare. */
  public CandidateRecord.Builder addCandidate(GroupState group, int host) {
    CandidateRecord.Builder candidate = createCandidate(group, host);
    group.addCandidate(candidate);
    return candidate;
  }

  /** Starts a move to {@code host} of the replica that its domain has. */
  void addSuccessor(GroupState group, int host) {
    group.successors.put(state.roster.getDomainOf(host), createCandidate(group, host));
  }

  public void cancelSuccessors(GroupState group, Predicate<Member> filter) {
    for (CandidateRecord.Builder successor : List.copyOf(group.successors.values())) {
      Member member = successor.getMember();
      if (filter.test(member)) {
        group.successors.remove(member.getDomain());
        state.hostLoads[member.getHost()] -= group.getObjectCount();
        // Its host deletes the copy once a later checkpoint has settled.
        group.chain.checkpointRequired = true;
        recordCandidate(group, member, true);
      }
    }
  }

  private CandidateRecord.Builder createCandidate(GroupState group, int host) {
    checkInvariant(
        group.getObjectCount() <= state.roster.getHost(host).getCapacity() - state.hostLoads[host],
        "host %d has no free capacity",
        host);
    group.placement.setLastSerial(group.placement.getLastSerial() + 1);
    Member member =
        Member.newBuilder()
            .setReplicaId(ReplicaIds.createReplicaId(group.shard, group.placement.getLastSerial()))
            .setHost(host)
            .setDomain(state.roster.getDomainOf(host))
            .build();
    CandidateRecord.Builder added =
        CandidateRecord.newBuilder()
            .setMember(member)
            .setPlacedMs(state.getActiveMs())
            .setState(CandidateRecord.State.SPARE)
            .setDeadlineMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs);

    state.hostLoads[host] += group.getObjectCount();
    recordCandidate(group, member, false);
    return added;
  }

  public void cancelCandidates(GroupState group, Predicate<CandidateRecord.Builder> filter) {
    for (CandidateRecord.Builder candidate : group.candidates.stream().filter(filter).toList()) {
      group.removeCandidate(candidate.getMember().getDomain());
      state.hostLoads[candidate.getMember().getHost()] -= group.getObjectCount();
      recordCandidate(group, candidate.getMember(), true);
      cancelSuccessors(
          group, successor -> successor.getDomain() == candidate.getMember().getDomain());
      markTried(group, candidate.getMember().getDomain());
      if (state.isEnabled(ProtocolFeature.LEARNERS)) {
        retireLearner(group, candidate);
      }
    }
  }

  /** The host keeps its copy until a checkpoint that is ordered after this has settled. */
  private static void retireLearner(GroupState group, CandidateRecord.Builder learner) {
    Member member = learner.getMember();
    group.tallies.removeStorageVotes(member.getDomain());
    group.chain.checkpointRequired = true;
    if (Candidates.isComplete(learner)) {
      // One for each domain, so that hostile domains can neither grow the list nor evict others.
      group.formerLearners.removeIf(former -> former.getMember().getDomain() == member.getDomain());
      group.formerLearners.add(
          FormerLearner.newBuilder().setMember(member).setHeight(group.chain.getHeight()).build());
    }
  }

  /**
   * Removes the members and learners that have lost a dispute, and makes their domains ineligible.
   */
  public void removeDissenters(GroupState group, Set<Long> replicaIds) {
    removeMembers(group, member -> replicaIds.contains(member.id), Cause.CAUSE_EXPIRED);
    cancelOffenders(group, replicaIds, Penalties.INELIGIBLE_OFFENCE_COUNT);
  }

  private void cancelOffenders(GroupState group, Set<Long> replicaIds, int offenceCount) {
    Predicate<CandidateRecord.Builder> isOffender =
        candidate -> replicaIds.contains(candidate.getMember().getReplicaId());
    group.candidates.stream()
        .filter(isOffender)
        .forEach(
            offender ->
                Penalties.addOffences(
                    state, group, offender.getMember().getDomain(), offenceCount));
    cancelCandidates(group, isOffender);
  }

  /** Makes a ready candidate a member. The caller has made room for it. */
  void promoteCandidate(GroupState group, CandidateRecord.Builder candidate) {
    Member member = candidate.getMember();
    checkInvariant(
        group.findMemberInDomain(member.getDomain()) == null,
        "shard %d already has a member in domain %d",
        group.shard,
        member.getDomain());
    checkInvariant(
        !state.hosts.get(member.getHost()).hasPurgatory(),
        "host %d is in purgatory",
        member.getHost());
    long usedBits = 0;
    for (MemberState other : group.members) {
      usedBits |= other.voterMask;
    }
    group.removeCandidate(candidate.getMember().getDomain());
    group.members.add(
        new MemberState(
            ReplicaRecord.newBuilder()
                .setMember(member.toBuilder().setJoinHeight(group.chain.getHeight()))
                .setVoterBit(Long.numberOfTrailingZeros(~usedBits))
                .setCopyId(candidate.getCopyId())
                .setReportedHeight(
                    Math.max(
                        candidate.getReportedHeight(), candidate.getJoin().getCheckpointHeight()))
                .build()));
    // Leaving ends a member's probes and complaints, so a drain waits until they can act.
    if (state.isEnabled(ProtocolFeature.DRAIN_DELAY)) {
      group.members.getLast().earliestDrainMs = state.getActiveMs() + state.timeouts.observationMs;
    }
    markTried(group, member.getDomain());
    state.changes.markViewChanged(group);
  }

  private static void markTried(GroupState group, int domain) {
    if (!group.placement.getTriedDomainsList().contains(domain)) {
      group.placement.addTriedDomains(domain);
    }
  }

  void publishViews() {
    state.changes.viewChanges.forEach(
        (shard, removals) -> publishView(state.groups.get(shard), removals));
  }

  /** Forgets the views that a client can no longer accept. */
  public void removeExpiredViews(GroupState group) {
    long oldestEndMs = state.getLogTimeMs() - state.cluster.getParameters().getViewWindowMs();
    while (group.getViews().getViewsCount() > 1
        && group.getViews().getViews(0).getEndTimeMs() < oldestEndMs) {
      group.setViews(group.getViews().toBuilder().removeViews(0).build());
    }
  }

  private void publishView(GroupState group, List<Removal> removals) {
    View previous = group.getView();
    // A growing group raises n only to the number of its members, so that it keeps a quorum.
    int replicaCount =
        Math.min(
            group.placement.getTargetCount(),
            Math.max(previous.getReplicaCount(), group.members.size()));
    checkInvariant(
        group.members.size() <= replicaCount,
        "shard %d has more than %d members",
        group.shard,
        replicaCount);
    if (replicaCount < previous.getReplicaCount()
        && state.isEnabled(ProtocolFeature.VIEW_CHANGE_DETAILS)) {
      recordShrink(group);
    }
    View.Builder view =
        View.newBuilder()
            .setShard(group.shard)
            .setNumber(Math.max(previous.getNumber() + 1, state.progress.getRestartView()))
            .setReplicaCount(replicaCount)
            .addAllObjectRanges(group.chain.getObjectRanges())
            .setStartTimeMs(state.getLogTimeMs());
    group.members.forEach(member -> view.addMembers(member.member));
    group.setViews(
        group.getViews().toBuilder()
            .setViews(
                group.getViews().getViewsCount() - 1,
                previous.toBuilder().setEndTimeMs(Math.max(1, state.getLogTimeMs())))
            .addViews(view)
            .build());
    group.chain.checkpointRequired = true;
    state.progress.setViewsChanged(true);
    state.addRecord(
        ManagementRecord.newBuilder()
            .setViewChange(ViewChange.newBuilder().setView(view).addAllRemovals(removals)));
  }

  private static void recordShrink(GroupState group) {
    boolean isEarlierUnsettled =
        group.placement.getShrinkHeight() > group.checkpoints.getSettled().getHeight();
    int earlierQuorum = isEarlierUnsettled ? group.placement.getQuorumBeforeShrink() : 0;
    group
        .placement
        .setShrinkHeight(group.chain.getHeight())
        .setQuorumBeforeShrink(Math.max(group.getQuorum(), earlierQuorum));
  }

  private void recordCandidate(GroupState group, Member candidate, boolean cancelled) {
    state.changes.markPlacementChanged(group);
    state.addRecord(
        ManagementRecord.newBuilder()
            .setCandidateChange(
                CandidateChange.newBuilder()
                    .setShard(group.shard)
                    .setCandidate(candidate)
                    .setCancelled(cancelled)));
  }
}
