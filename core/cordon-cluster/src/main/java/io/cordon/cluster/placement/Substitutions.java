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
import io.cordon.protocol.proto.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Exchanges members that do not answer with complete learners, before any sanction. That moves no
 * data, so it need not wait out a pause. It needs a fact in the log or a majority of witnesses, so
 * hostile domains can substitute only their own members.
 */
public final class Substitutions {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Promotions promotions;

  Substitutions(ClusterState state, ViewChanges viewChanges, Promotions promotions) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.promotions = promotions;
  }

  /**
   * Returns whether {@code timelyCount} members are a quorum with the learners that still report
   * and have no backoff. Otherwise more than f holders have failed, as in a partition, and the
   * shard needs new copies.
   */
  public static boolean canRestoreQuorum(ClusterState state, GroupState group, int timelyCount) {
    long learnerCount =
        group.candidates.stream()
            .filter(learner -> Candidates.isFurtherHolder(group, learner))
            .filter(
                learner ->
                    state.getActiveMs() < learner.getLastReportMs() + state.timeouts.progressMs)
            .filter(
                learner -> !ReturnBackoffs.isWaiting(state, group, learner.getMember().getDomain()))
            .count();
    return timelyCount + learnerCount >= group.getQuorum() && !isSuspended(state, group);
  }

  /** The members of a disputed or frozen shard stay, because its learners have the same fault. */
  private static boolean isSuspended(ClusterState state, GroupState group) {
    return state.isFrozen(group) || !group.checkpoints.listDisputedHeights().isEmpty();
  }

  void substituteMembers(GroupState group) {
    if (!state.isEnabled(ProtocolFeature.SUBSTITUTION)) {
      return;
    }
    List<MemberState> members =
        group.members.stream()
            .filter(member -> member.isFoundLate() || isBlocking(member) || isUnresponsive(member))
            .filter(member -> !Demand.isLeaving(state, member))
            .sorted(Comparator.comparingInt(member -> -group.getRank(member.domain)))
            .toList();
    if (members.isEmpty() || isSuspended(state, group)) {
      return;
    }
    List<CandidateRecord.Builder> learners = new ArrayList<>(promotions.listSubstitutes(group));
    learners.removeIf(learner -> !isRecentlyHeard(learner));
    for (MemberState member : members) {
      for (int index = 0; index < learners.size(); index++) {
        if (maySubstitute(group, member, learners.get(index))) {
          substituteMember(group, member, learners.remove(index));
          break;
        }
      }
    }
  }

  /**
   * A learner within its backoff only replaces a member that is late beyond a pause, and one that
   * lags only a member that delivers nothing.
   */
  private boolean maySubstitute(
      GroupState group, MemberState member, CandidateRecord.Builder learner) {
    return (!promotions.isWaiting(group, learner) || member.isFoundLate())
        && (!promotions.isLagging(learner) || member.uncappedLevel == ComplaintLevel.PURGATORY);
  }

  private void substituteMember(
      GroupState group, MemberState member, CandidateRecord.Builder learner) {
    ReturnBackoffs.recordSubstitution(
        state, group, member, member.isFoundLate() || isBlocking(member));
    if (viewChanges.canDemote(group, member)) {
      viewChanges.demoteMember(group, member, Cause.CAUSE_SUBSTITUTED);
    } else {
      viewChanges.removeMember(group, member, Cause.CAUSE_DISPLACED);
    }
    viewChanges.promoteCandidate(group, learner);
  }

  /** A domain whose late blocks still arrive may lag by the suspicion timeout. */
  private boolean isUnresponsive(MemberState member) {
    long nowMs = state.getActiveMs();
    HostRecord.Builder host = state.hosts.get(member.host);
    DomainRecord.Builder domain = state.domains.get(member.domain);
    return (Demand.isUnresponsive(state, member.domain)
            && (nowMs - domain.getLastBlockMs() > state.timeouts.maxLagMs
                || nowMs - domain.getLastHeardMs() > state.timeouts.suspicionMs))
        || (nowMs < host.getUnresponsiveEndMs() && nowMs >= host.getGraceEndMs());
  }

  private boolean isBlocking(MemberState member) {
    return member.blocking && state.getActiveMs() < member.blockingEndMs;
  }

  /** The domains of a lost site become unresponsive a few commits apart. */
  private boolean isRecentlyHeard(CandidateRecord.Builder learner) {
    return state.getActiveMs() - state.domains.get(learner.getMember().getDomain()).getLastHeardMs()
        <= state.timeouts.maxLagMs / 2;
  }
}
