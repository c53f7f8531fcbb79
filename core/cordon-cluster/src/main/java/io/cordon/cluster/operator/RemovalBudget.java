package io.cordon.cluster.operator;

import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.RedundancyLoss;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Limits operator changes to the hosts of one domain until a later checkpoint has settled.
 *
 * <p>Each write is stored in f + 2 domains, of which f can be hostile. The log does not record
 * which hosts those are: a learner can lag, and any host can be an endorser. So only one domain can
 * lose hosts, whatever their roles. A checkpoint that is ordered after the change settles with
 * complete copies on the remaining hosts of f + 2 domains, which resets the budget. An increase of
 * f consumes it too, because earlier writes have fewer than the new f + 2 holders.
 *
 * @param current the membership before the change
 * @param planned the membership after the change
 */
record RemovalBudget(Roster current, Roster planned) {
  /** Adds the change's loss to every shard, and requests the checkpoints that repair it. */
  void recordLoss(ClusterState state) {
    RedundancyLoss loss = computeLoss();
    if (loss.equals(RedundancyLoss.getDefaultInstance())) {
      return;
    }

    for (GroupState group : state.groups) {
      group
          .placement
          .setRedundancyLoss(mergeLosses(group.getUnsettledLoss(), loss))
          .setRedundancyLossHeight(group.chain.getHeight());
      group.chain.checkpointRequired = true;
      // A storage vote names no host, and a removed endorser's must not count for a later height.
      loss.getDomainsList().forEach(group.tallies::removeStorageVotes);
    }
  }

  /** Returns the loss that the change alone causes. */
  RedundancyLoss computeLoss() {
    List<Integer> domains =
        IntStream.range(0, current.getHostCount())
            .filter(host -> current.isActiveHost(host) && !planned.isActiveHost(host))
            .mapToObj(current::getDomainOf)
            .distinct()
            .toList();
    return RedundancyLoss.newBuilder()
        .addAllDomains(domains)
        .setMaxFaultyIncreased(planned.getMaxFaulty() > current.getMaxFaulty())
        .build();
  }

  /** Checks a removal with {@code loss} against the {@code unsettledLoss} of {@code shard}. */
  void validateLoss(int shard, RedundancyLoss loss, RedundancyLoss unsettledLoss)
      throws InvalidMessageException {
    if (exceedsBudget(loss)) {
      throw new InvalidMessageException(
          "the change %s, so object %d could lose the last correct copy of a write; remove the hosts of each domain in a separate change, or accept its loss with change prepare --allow-loss %d",
          describeLoss(loss), shard, shard);
    }
    if (requiresCheckpoint(loss, unsettledLoss)) {
      throw new InvalidMessageException(
          "object %d has settled no checkpoint since a change that %s, so it could lose the last correct copy of a write; try again when 'cordon status' shows it serving with no missing copy, or accept its loss with change prepare --allow-loss %d",
          shard, describeLoss(unsettledLoss), shard);
    }
  }

  /** Returns whether a removal with {@code loss} fits the budget only after its reset. */
  static boolean requiresCheckpoint(RedundancyLoss loss, RedundancyLoss unsettledLoss) {
    return loss.getDomainsCount() > 0
        && !exceedsBudget(loss)
        && exceedsBudget(mergeLosses(unsettledLoss, loss));
  }

  private static boolean exceedsBudget(RedundancyLoss loss) {
    return loss.getDomainsCount() > (loss.getMaxFaultyIncreased() ? 0 : 1);
  }

  private static RedundancyLoss mergeLosses(RedundancyLoss first, RedundancyLoss second) {
    return RedundancyLoss.newBuilder()
        .addAllDomains(
            Stream.concat(first.getDomainsList().stream(), second.getDomainsList().stream())
                .distinct()
                .toList())
        .setMaxFaultyIncreased(first.getMaxFaultyIncreased() || second.getMaxFaultyIncreased())
        .build();
  }

  private String describeLoss(RedundancyLoss loss) {
    if (loss.getDomainsCount() == 0) {
      return "raises f";
    }
    return loss.getDomainsList().stream()
        .map(domain -> current.getDomain(domain).getName())
        .collect(
            Collectors.joining(
                ", ", "removes hosts of ", loss.getMaxFaultyIncreased() ? " and raises f" : ""));
  }
}
