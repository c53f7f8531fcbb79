package io.cordon.cluster.state;

import io.cordon.cluster.proto.PlacementRecord.RemovalState;
import java.util.List;

/**
 * The hosts that the pending operator change removes. They keep their keys and serve their copies
 * until f + 2 domains store every write without them.
 *
 * <pre>
 * UNAFFECTED -> AWAITING_COPIES     the change is verified, and does not allow the shard's loss
 * AWAITING_COPIES -> FENCED         f + 2 other hosts hold the settled checkpoint and the last
 *                                   batch that ended a fence
 * FENCED -> READY                   f + 2 other hosts hold the height at which the fence began
 * FENCED, READY -> AWAITING_COPIES  a batch is ordered while the fence is suspended
 * any -> UNAFFECTED                 the change is recorded or has expired
 * </pre>
 *
 * <p>From {@code FENCED} on, these hosts count toward neither a batch's holders nor a settling. So
 * {@code READY} holds for each later write. A shard without enough other copies is not fenced, and
 * keeps ordering. A holder can fail after its report, so a fence that has blocked the order for
 * {@code maxLagMs} is suspended.
 */
public final class DepartingHosts {
  private DepartingHosts() {}

  /** Returns whether the copy of {@code group} on {@code host} counts toward no settling. */
  public static boolean isFencedHost(ClusterState state, GroupState group, int host) {
    return hasFence(group) && getHosts(state).contains(host);
  }

  /** Returns whether {@code host} does not count as a holder of the batches that it votes for. */
  public static boolean isFencedVoter(ClusterState state, GroupState group, int host) {
    return isFencedHost(state, group, host) && !isFenceSuspended(state, group);
  }

  /** An endorser's vote names no host, so none of a departing host's domain counts. */
  public static boolean isFencedDomain(ClusterState state, GroupState group, int domain) {
    return hasFence(group)
        && !isFenceSuspended(state, group)
        && getHosts(state).stream().anyMatch(host -> state.roster.getDomainOf(host) == domain);
  }

  public static boolean hasFence(GroupState group) {
    RemovalState removalState = group.placement.getRemovalState();
    return removalState == RemovalState.FENCED || removalState == RemovalState.READY;
  }

  /** Returns whether the removal waits for holders of a height that no checkpoint covers. */
  public static boolean needsCheckpoint(GroupState group) {
    return group.placement.getRemovalHeight() > group.chain.lastCheckpointHeight;
  }

  /** Returns whether {@code group} does not depend on the hosts, or may be lost. */
  public static boolean isReady(GroupState group) {
    RemovalState removalState = group.placement.getRemovalState();
    return removalState == RemovalState.UNAFFECTED || removalState == RemovalState.READY;
  }

  /** Takes a batch of {@code group} that has a quorum of votes, but too few holders. */
  public static void recordBlockedBatch(ClusterState state, GroupState group) {
    if (hasFence(group) && group.placement.getFenceSuspensionMs() == 0) {
      group.placement.setFenceSuspensionMs(state.getActiveMs() + state.timeouts.maxLagMs);
    }
  }

  /** Takes the batch at the head of {@code group}, which can have needed a departing host. */
  public static void recordOrderedBatch(ClusterState state, GroupState group) {
    if (!hasFence(group)) {
      return;
    }
    if (isFenceSuspended(state, group)) {
      group
          .placement
          .setRemovalState(RemovalState.AWAITING_COPIES)
          .setRemovalHeight(group.chain.getHeight());
    }
    group.placement.clearFenceSuspensionMs();
  }

  /** Makes the transitions that the reported copies permit. */
  public static void updateGroup(ClusterState state, GroupState group) {
    if (group.placement.getRemovalState() == RemovalState.AWAITING_COPIES
        && hasOtherHolders(state, group)) {
      group
          .placement
          .setRemovalState(RemovalState.FENCED)
          .setRemovalHeight(group.chain.getHeight());
      getHosts(state).stream()
          .map(state.roster::getDomainOf)
          .forEach(group.tallies::removeStorageVotes);
    }
    if (group.placement.getRemovalState() == RemovalState.FENCED && hasOtherHolders(state, group)) {
      group.placement.setRemovalState(RemovalState.READY);
    }
  }

  private static boolean isFenceSuspended(ClusterState state, GroupState group) {
    long suspensionMs = group.placement.getFenceSuspensionMs();
    return suspensionMs != 0 && state.getActiveMs() >= suspensionMs;
  }

  private static boolean hasOtherHolders(ClusterState state, GroupState group) {
    long height =
        Math.max(group.checkpoints.getSettled().getHeight(), group.placement.getRemovalHeight());
    return group.countHolders(height, getHosts(state)::contains)
        >= state.getRequiredHolderCount(group);
  }

  private static List<Integer> getHosts(ClusterState state) {
    return state.operators.getPendingRemoval().getHostsList();
  }
}
