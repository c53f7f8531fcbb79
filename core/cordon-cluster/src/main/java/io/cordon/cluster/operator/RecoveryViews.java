package io.cordon.cluster.operator;

import io.cordon.cluster.checkpoint.LostBatches;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.FencedReplica;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;

/**
 * Refuses an abandonment if a view after its {@code expected_view} can have given a request a
 * receipt. Only the members of the view that ordered a height count toward its quorum.
 */
record RecoveryViews(ClusterState state) {
  /** {@code change} has passed the checks of {@link OperatorPlan}. */
  void validateChange(OperatorChange change) throws InvalidMessageException {
    for (OperatorAction action : change.getActionsList()) {
      if (action.hasAbandonHeights()) {
        validateAbandonment(action.getAbandonHeights());
      }
    }
  }

  private void validateAbandonment(AbandonHeights action) throws InvalidMessageException {
    GroupState group = state.getGroupOfObject(action.getObject());
    // That many domains can have returned with disks from before their fences.
    long restartView = state.progress.getRestartView();
    if (action.getExpectedView() < restartView && group.getView().getNumber() >= restartView) {
      throw new InvalidMessageException(
          "more than f domains have restarted since view %d of object %d, so it may have new receipts; run 'cordon service recover' again",
          action.getExpectedView(), action.getObject());
    }
    if (action.getExpectedFreezeId() == 0
        && hasLaterRequest(group, action.getExpectedView())
        && (LostBatches.mayHaveEvictedSigner(group, action.getExpectedView() + 1)
            || countUnfencedDomains(group, action) > action.getMaxUnfencedCount())) {
      throw new InvalidMessageException(
          "object %d has ordered requests after view %d with members that are not fenced, so it may have new receipts; run 'cordon service recover' again",
          action.getObject(), action.getExpectedView());
    }
  }

  /** The chain retains every entry above the certified checkpoint. */
  private static boolean hasLaterRequest(GroupState group, long view) {
    for (long height = group.chain.getHeight();
        group.chain.findByHeight(height) instanceof OrderedBatch batch && batch.view > view;
        height--) {
      if (group.chain.needsBatch(batch)) {
        return true;
      }
    }
    return false;
  }

  /** A view has one member in a domain, so this bounds the unfenced members of each later view. */
  private static long countUnfencedDomains(GroupState group, AbandonHeights action) {
    return LostBatches.listPossibleSigners(group, action.getExpectedView() + 1).stream()
        .filter(
            member ->
                !action
                    .getFencedReplicasList()
                    .contains(
                        FencedReplica.newBuilder()
                            .setReplicaId(member.getReplicaId())
                            .setHost(member.getHost())
                            .build()))
        .map(Member::getDomain)
        .distinct()
        .count();
  }
}
