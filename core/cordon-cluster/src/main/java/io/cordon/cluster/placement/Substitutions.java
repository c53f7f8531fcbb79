package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import java.util.Comparator;
import java.util.List;

/**
 * Exchanges members that do not answer with complete learners, before any sanction. That moves no
 * data, so it need not wait out a pause. It needs a fact in the log or a majority of witnesses, so
 * hostile domains can substitute only their own members.
 */
final class Substitutions {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Promotions promotions;

  Substitutions(ClusterState state, ViewChanges viewChanges, Promotions promotions) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.promotions = promotions;
  }

  /** The members of a disputed or frozen shard stay, because its learners have the same fault. */
  void substituteMembers(GroupState group) {
    if (!state.isEnabled(ProtocolFeature.SUBSTITUTION)) {
      return;
    }
    List<MemberState> members =
        group.members.stream()
            .filter(member -> isBlocking(member) || Demand.isUnresponsiveHost(state, member.host))
            .filter(member -> !Demand.isLeaving(state, member))
            .sorted(Comparator.comparingInt(member -> -group.getRank(member.domain)))
            .toList();
    if (members.isEmpty()
        || state.isFrozen(group)
        || !group.checkpoints.listDisputedHeights().isEmpty()) {
      return;
    }
    List<CandidateRecord.Builder> learners =
        promotions.listSubstitutes(group).stream().filter(this::isRecentlyHeard).toList();
    for (int index = 0; index < Math.min(members.size(), learners.size()); index++) {
      MemberState member = members.get(index);
      ReturnBackoffs.recordSubstitution(state, group, member, isBlocking(member));
      if (viewChanges.canDemote(group, member)) {
        viewChanges.demoteMember(group, member, Cause.CAUSE_SUBSTITUTED);
      } else {
        viewChanges.removeMember(group, member, Cause.CAUSE_DISPLACED);
      }
      viewChanges.promoteCandidate(group, learners.get(index));
    }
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
