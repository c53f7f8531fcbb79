package io.cordon.cluster.operator;

import io.cordon.cluster.proto.PlacementRecord.RemovalState;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DepartingHosts;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RedundancyLoss;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a change that removes hosts pending until no shard depends on those {@link DepartingHosts}.
 * The timeout bounds how long it blocks other changes.
 */
record RemovalDelay(ClusterState state) {
  /** Returns whether the pending {@code change} must stay pending after this commit. */
  boolean delayChange(OperatorChange change) {
    if (!state.isEnabled(ProtocolFeature.DELAYED_REMOVALS)) {
      return false;
    }
    if (!state.operators.hasPendingRemoval()) {
      try {
        startRemoval(change);
      } catch (InvalidMessageException e) {
        // The caller repeats the checks, and records their error.
        return false;
      }
    }

    RedundancyLoss loss =
        RedundancyLoss.newBuilder()
            .addAllDomains(
                state.operators.getPendingRemoval().getHostsList().stream()
                    .map(state.roster::getDomainOf)
                    .distinct()
                    .toList())
            .build();
    for (GroupState group : state.groups) {
      if (!RemovalBudget.requiresCheckpoint(loss, group.getUnsettledLoss())) {
        DepartingHosts.updateGroup(state, group);
      }
    }
    return !state.groups.stream().allMatch(DepartingHosts::isReady)
        && state.getActiveMs() < state.operators.getPendingRemoval().getDeadlineMs();
  }

  /** Throws if the timeout has ended the delay. */
  void validateShards() throws InvalidMessageException {
    for (GroupState group : state.groups) {
      if (!DepartingHosts.isReady(group)) {
        throw new InvalidMessageException(
            "after %d s, fewer than %d other hosts have a current copy of object %d, so a removed host may be one of only two correct holders of a write; drain the hosts and wait until 'cordon status' shows no missing copy, or accept its loss with change prepare --allow-loss %s",
            state.timeouts.removalMs / 1_000,
            state.getRequiredHolderCount(group),
            group.getObjects().getFirstObject(),
            group.getObjects());
      }
    }
  }

  void clearRemoval() {
    state.operators.clearPendingRemoval();
    state.groups.forEach(
        group -> group.placement.clearRemovalState().clearRemovalHeight().clearFenceSuspensionMs());
  }

  private void startRemoval(OperatorChange change) throws InvalidMessageException {
    ChangeContext context = ChangeContext.createContext(state);
    OperatorPlan plan = OperatorPlan.createPlan(context, change);
    Roster planned = new Roster(plan.membership.build());
    List<Integer> removedHosts =
        streamActiveHosts().filter(host -> !planned.isActiveHost(host)).boxed().toList();
    long remainingDomainCount =
        streamActiveHosts()
            .filter(planned::isActiveHost)
            .map(planned::getDomainOf)
            .distinct()
            .count();
    // A cluster of two domains has no second holder without one of them.
    if (removedHosts.isEmpty()
        || remainingDomainCount < Endorsements.getRequiredDomainCount(state.roster)) {
      return;
    }
    if (!context.requiresCheckpoint(change)) {
      RemovalChecks.validateRemovals(context, change, plan);
    }

    state
        .operators
        .getPendingRemovalBuilder()
        .addAllHosts(removedHosts)
        .setDeadlineMs(state.getActiveMs() + state.timeouts.removalMs);
    RemovalChecks.listProtectedShards(context, change, plan).stream()
        .map(status -> state.groups.get(status.view().getShard()))
        .forEach(group -> group.placement.setRemovalState(RemovalState.AWAITING_COPIES));
  }

  private IntStream streamActiveHosts() {
    return IntStream.range(0, state.roster.getHostCount()).filter(state.roster::isActiveHost);
  }
}
