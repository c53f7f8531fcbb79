package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.proto.Cause;
import java.util.List;

/**
 * Ends the moves that {@link Balancer} starts. A <em>successor</em> is built like a learner, beside
 * its domain's replica. It is no holder and is never promoted. The commit of its join gives it that
 * replica's role, so the domain has exactly one holder at all times.
 */
final class Moves {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final HostSelector hostSelector;
  private final Joins joins;

  Moves(ClusterState state, ViewChanges viewChanges, HostSelector hostSelector, Joins joins) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.hostSelector = hostSelector;
    this.joins = joins;
  }

  /** A new id would end the probes and complaints about a member, or its part in a dispute. */
  static boolean isMovable(ClusterState state, GroupState group) {
    Demand demand = Demand.computeDemand(state, group);
    return demand.vacancyCount() == 0
        && demand.unresponsiveCount() + demand.suspectedCount() == 0
        && !group.placement.getUrgent()
        && group.checkpoints.listDisputedHeights().isEmpty();
  }

  void updateMoves() {
    for (GroupState group : state.groups) {
      if (!group.successors.isEmpty()) {
        List.copyOf(group.successors.values()).forEach(successor -> updateMove(group, successor));
      }
    }
  }

  private void updateMove(GroupState group, CandidateRecord.Builder successor) {
    int host = successor.getMember().getHost();
    if (state.getActiveMs()
        >= Math.max(successor.getPlacedMs(), successor.getLastReportMs())
            + state.timeouts.candidateLifetimeMs) {
      FailingHosts.recordFailure(state, host);
    }
    if (!isMovable(state, group)
        || !hostSelector.isAvailable(host)
        || state.isSlowDomain(successor.getMember().getDomain())
        || FailingHosts.isFailing(state, host)) {
      viewChanges.cancelSuccessors(group, successor.getMember()::equals);
    } else if (joins.isReady(group, successor)) {
      completeMove(group, successor);
    }
  }

  private void completeMove(GroupState group, CandidateRecord.Builder successor) {
    int domain = successor.getMember().getDomain();
    group.successors.remove(domain);
    viewChanges.cancelCandidates(group, learner -> learner.getMember().getDomain() == domain);
    group.addCandidate(successor);
    if (group.findMemberInDomain(domain) instanceof MemberState member) {
      viewChanges.removeMember(group, member, Cause.CAUSE_DISPLACED);
      viewChanges.promoteCandidate(group, successor);
    } else {
      Candidates.recordCompleteCopy(state, group, successor);
    }
  }
}
