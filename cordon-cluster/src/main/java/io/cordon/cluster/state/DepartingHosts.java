package io.cordon.cluster.state;

import io.cordon.cluster.proto.PlacementRecord.RemovalState;
import java.util.List;

/**
 * The hosts that the pending operator change removes. They keep their keys and serve their copies
 * until f + 2 domains store every write without them.
 *
 * <pre>
 * UNAFFECTED -> AWAITING_COPIES  the change is verified, and does not allow the object's loss
 * AWAITING_COPIES -> FENCED      f + 2 other hosts hold the settled checkpoint
 * FENCED -> READY                f + 2 other hosts hold the height at which the fence began
 * any -> UNAFFECTED              the change is recorded or has expired
 * </pre>
 *
 * <p>From {@code FENCED} on, these hosts count toward neither a batch's holders nor a settling. So
 * {@code READY} is stable. An object without enough other copies is not fenced, and keeps ordering.
 */
public final class DepartingHosts {
  private DepartingHosts() {}

  /** Returns whether what {@code host} stores of {@code group} does not count. */
  public static boolean isFencedHost(ClusterState state, GroupState group, int host) {
    return hasFence(group) && getHosts(state).contains(host);
  }

  /** An endorser's vote names no host, so none of a departing host's domain counts. */
  public static boolean isFencedDomain(ClusterState state, GroupState group, int domain) {
    return hasFence(group)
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

  /** Makes the transitions that the reported copies permit. */
  public static void updateGroup(ClusterState state, GroupState group) {
    long settledHeight = group.checkpoints.getSettled().getHeight();
    if (group.placement.getRemovalState() == RemovalState.AWAITING_COPIES
        && hasOtherHolders(state, group, settledHeight)) {
      group
          .placement
          .setRemovalState(RemovalState.FENCED)
          .setRemovalHeight(group.chain.getHeight());
      getHosts(state).stream()
          .map(state.roster::getDomainOf)
          .forEach(group.tallies::removeStorageVotes);
    }
    if (group.placement.getRemovalState() == RemovalState.FENCED
        && hasOtherHolders(
            state, group, Math.max(settledHeight, group.placement.getRemovalHeight()))) {
      group.placement.setRemovalState(RemovalState.READY);
    }
  }

  private static boolean hasOtherHolders(ClusterState state, GroupState group, long height) {
    return group.countHolders(height, getHosts(state)::contains)
        >= state.getRequiredHolderCount(group);
  }

  private static List<Integer> getHosts(ClusterState state) {
    return state.operators.getPendingRemoval().getHostsList();
  }
}
