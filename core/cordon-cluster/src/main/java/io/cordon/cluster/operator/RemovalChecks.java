package io.cordon.cluster.operator;

import io.cordon.cluster.operator.ChangeContext.ShardStatus;
import io.cordon.cluster.state.CopyWeights;
import io.cordon.cluster.state.RequiredHolders;
import io.cordon.protocol.Copies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.EpochTransition;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.RedundancyLoss;
import io.cordon.protocol.proto.ShardLearners;
import io.cordon.protocol.proto.View;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses the removal of hosts that may have the last copies of the log or of a shard. A removed
 * host's key is never accepted again, so its disk is lost to the cluster.
 *
 * @param roster the membership after the change
 */
record RemovalChecks(ChangeContext context, Roster roster) {
  static void validateRemovals(ChangeContext context, OperatorChange change, OperatorPlan plan)
      throws InvalidMessageException {
    RemovalChecks checks = new RemovalChecks(context, new Roster(plan.membership.build()));
    List<ShardStatus> protectedShards = listProtectedShards(context, change, plan);
    if (ProtocolFeature.LEARNERS.isEnabled(context.globalState())) {
      checks.validateCopyCapacity(change);
      for (ShardStatus status : protectedShards) {
        checks.validateCopyCount(status, plan);
      }
    }
    if (IntStream.range(0, context.roster().getHostCount()).noneMatch(checks::removesHost)) {
      return;
    }

    checks.validateLogHolders();
    checks.validateDepartingDomains();
    RemovalBudget budget = new RemovalBudget(context.roster(), checks.roster);
    RedundancyLoss loss = budget.computeLoss();
    for (ShardStatus status : protectedShards) {
      checks.validateShardHolders(status);
      if (ProtocolFeature.LEARNERS.isEnabled(context.globalState())) {
        checks.validateCompleteCopies(status.view());
      }
      if (ProtocolFeature.REMOVAL_BUDGET.isEnabled(context.globalState())) {
        budget.validateLoss(
            Views.getObjects(status.view()).getFirstObject(), loss, status.unsettledLoss());
      }
    }
  }

  /** Returns the shards that {@code change} neither restores nor allows to be lost. */
  static List<ShardStatus> listProtectedShards(
      ChangeContext context, OperatorChange change, OperatorPlan plan) {
    Set<Integer> allowedLossShards = context.findAllowedLossShards(change);
    return context.shards().stream()
        .filter(status -> !plan.restoredRoots.containsKey(status.view().getShard()))
        .filter(status -> !allowedLossShards.contains(status.view().getShard()))
        .toList();
  }

  private boolean removesHost(int host) {
    return context.roster().isActiveHost(host) && !roster.isActiveHost(host);
  }

  /**
   * Without room for f + 2 copies, checkpoints settle without them. Additions can cause that too: a
   * domain can raise f, and a host can make its domain's standbys dedicated.
   */
  private void validateCopyCapacity(OperatorChange change) throws InvalidMessageException {
    int shardCount = context.shards().size();
    int objectCount =
        context.shards().stream()
            .mapToInt(shard -> CopyWeights.getWeight(shard.view().getObjectRangesList()))
            .sum();
    if (RequiredHolders.countRequiredHolders(context.roster(), objectCount) > 0
        && RequiredHolders.countRequiredHolders(roster, objectCount) == 0
        && !IntStream.range(0, shardCount)
            .allMatch(context.findAllowedLossShards(change)::contains)) {
      throw new InvalidMessageException(
          "the hosts would lack the capacity for %d copies of each object, so f domains could destroy one; add hosts with more capacity, or list every object in change prepare --allow-loss",
          Endorsements.getRequiredDomainCount(roster));
    }
  }

  /** With a fixed copy_count, a smaller group or a larger f can end the wait for f + 2 copies. */
  private void validateCopyCount(ShardStatus status, OperatorPlan plan)
      throws InvalidMessageException {
    ObjectSet objects = Views.getObjects(status.view());
    int currentCount =
        Copies.getCopyCount(context.parameters(), context.roster(), status.targetCount());
    int plannedCount =
        Copies.getCopyCount(
            context.parameters(),
            roster,
            Collections.min(plan.shards.listPlannedCounts(status).keySet()));
    int requiredCount = Endorsements.getRequiredDomainCount(roster);
    if (currentCount >= Endorsements.getRequiredDomainCount(context.roster())
        && plannedCount < requiredCount) {
      throw new InvalidMessageException(
          "object %d would have %d copies, expected at least %d, because copy_count is %d; set its replicas to %d, or accept its loss with change prepare --allow-loss %s",
          objects.getFirstObject(),
          plannedCount,
          requiredCount,
          context.parameters().getCopyCount(),
          requiredCount,
          objects);
    }
  }

  /** New standbys fetch the log from the previous ones, of which one must be correct. */
  private void validateLogHolders() throws InvalidMessageException {
    long holderCount =
        context.runningDomains().stream()
            .filter(
                domain ->
                    context.roster().getStandbys(domain).stream()
                        .filter(roster::isActiveHost)
                        .anyMatch(host -> !context.globalState().getDownHostsList().contains(host)))
            .count();
    int requiredCount = Math.min(context.roster().getMaxFaulty(), roster.getMaxFaulty()) + 1;
    if (holderCount < requiredCount) {
      throw new InvalidMessageException(
          "only standbys store the log, and %d running domains would keep a host that is a standby now, expected at least %d; apply set_standbys first, and remove the hosts in a later change",
          holderCount, requiredCount);
    }
  }

  /**
   * Whichever Q domains run, f + 1 of those that attest the epoch's end must keep its last commit.
   */
  private void validateDepartingDomains() throws InvalidMessageException {
    EpochTransition transition = new EpochTransition(context.roster(), roster);
    if (transition.countDepartingDomains() > transition.getMaxDepartingCount()) {
      throw new InvalidMessageException(
          "%d domains would lose a majority of their standbys, limit %d for one change; split the change, or apply set_standbys first",
          transition.countDepartingDomains(), transition.getMaxDepartingCount());
    }
    // The other departing domains are among the f faulty ones, whose attestations are not needed.
    int runningCount = transition.countDepartingDomains(context.runningDomains());
    if (context.quorumEndsEpochs() && runningCount > EpochTransition.MAX_RUNNING_DEPARTURES) {
      throw new InvalidMessageException(
          "%d running domains would lose a majority of their standbys, limit %d for one change; split the change, or apply set_standbys first",
          runningCount, EpochTransition.MAX_RUNNING_DEPARTURES);
    }
  }

  /**
   * Each write since the settled checkpoint is stored in q domains, by members or former members.
   * More than n - q of those must remain, because that many may be faulty.
   */
  private void validateShardHolders(ShardStatus status) throws InvalidMessageException {
    View view = status.view();
    int quorum = Views.getQuorum(view);
    // During a grace period, the view still lists the members that did not return.
    long runningCount =
        view.getMembersList().stream()
            .filter(member -> context.runningDomains().contains(member.getDomain()))
            .filter(member -> !context.globalState().getDownHostsList().contains(member.getHost()))
            .count();
    if (runningCount < quorum) {
      throw new InvalidMessageException(
          "object %d has %d members and needs %d, so a removed host may have its last copy; start its hosts and wait for a quorum, or accept its loss with change prepare --allow-loss %s",
          Views.getObjects(view).getFirstObject(), runningCount, quorum, Views.getObjects(view));
    }

    List<Integer> holders =
        Stream.concat(
                view.getMembersList().stream().map(Member::getHost), status.formerHosts().stream())
            .toList();
    long lostDomainCount =
        holders.stream()
            .filter(host -> !roster.isActiveHost(host))
            .map(roster::getDomainOf)
            .distinct()
            .count();
    int maxLostCount = 2 * quorum - view.getReplicaCount() - 1;
    if (lostDomainCount > maxLostCount && holders.stream().anyMatch(this::removesHost)) {
      throw new InvalidMessageException(
          "object %d would lose the copies of its latest writes in %d domains, limit %d; remove fewer hosts at a time, wait for its next checkpoint, or accept its loss with change prepare --allow-loss %s",
          Views.getObjects(view).getFirstObject(),
          lostDomainCount,
          maxLostCount,
          Views.getObjects(view));
    }
  }

  /**
   * Complete copies in at most f domains can all be hostile. Any removed host can then be the last
   * correct holder, as a former learner or as an endorser. A shard whose copy count or capacity
   * gives it fewer than f + 2 replicas never had that protection.
   */
  private void validateCompleteCopies(View view) throws InvalidMessageException {
    ShardLearners learners = Views.getLearners(context.globalState(), view.getShard());
    int placedCount =
        view.getMembersCount()
            + learners.getCompleteHostsCount()
            + learners.getIncompleteHostsCount();
    long remainingCount =
        Stream.concat(
                view.getMembersList().stream().map(Member::getHost),
                learners.getCompleteHostsList().stream())
            .filter(roster::isActiveHost)
            .map(roster::getDomainOf)
            .distinct()
            .count();
    int maxFaulty = Math.min(context.roster().getMaxFaulty(), roster.getMaxFaulty());
    if (placedCount >= Endorsements.getRequiredDomainCount(context.roster())
        && remainingCount <= maxFaulty) {
      throw new InvalidMessageException(
          "object %d would keep complete copies in %d domains, expected at least %d; remove fewer hosts at a time, wait until its learners are complete, or accept its loss with change prepare --allow-loss %s",
          Views.getObjects(view).getFirstObject(),
          remainingCount,
          maxFaulty + 1,
          Views.getObjects(view));
    }
  }
}
