package io.cordon.cluster.state;

import io.cordon.cluster.proto.PlacementRecord;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.Roster;

/**
 * Stops the ordering of requests for a shard whose state f domains could delete.
 *
 * <p>A group's {@code confirmed_holder_count} is a lower bound on the domains that can rebuild
 * every write. Ordering and settling preserve it: a batch needs f + 2 domains, and a retired copy
 * stays until a later checkpoint has settled. So no fault, resignation or exclusion lowers it to f.
 * Only an import, an upgrade, a restore or a rise of f does, until f + 1 domains have reported a
 * complete copy at {@code holder_height}.
 */
public final class ConfirmedHolders {
  private ConfirmedHolders() {}

  /** An empty initial state needs no holder, because the stored batches rebuild the shard. */
  public static void recordGenesis(ClusterState state) {
    if (state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)) {
      for (GroupState group : state.groups) {
        if (group.checkpoints.getSettled().getStateRoot().isEmpty() && state.hasCopyCapacity()) {
          group.placement.setConfirmedHolderCount(state.getRequiredHolderCount(group));
        }
        updateGroup(state, group);
      }
    }
  }

  /** Without learners, the batches above the settled checkpoint can lack a correct holder too. */
  public static void recordActivation(ClusterState state, int previousVersion) {
    if (state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)
        && !ProtocolFeature.CONFIRMED_HOLDERS.isEnabled(previousVersion)) {
      for (GroupState group : state.groups) {
        group.placement.setHolderHeight(
            ProtocolFeature.LEARNERS.isEnabled(previousVersion)
                ? group.checkpoints.getSettled().getHeight()
                : group.chain.getHeight());
        updateGroup(state, group);
      }
    }
  }

  public static void recordRestore(ClusterState state, GroupState group) {
    if (state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)) {
      group.placement.clearConfirmedHolderCount().setHolderHeight(group.chain.getHeight());
      updateGroup(state, group);
    }
  }

  /** After a rise of f, the further holders must cover every batch that was ordered before it. */
  public static void recordEpoch(ClusterState state, Roster previous) {
    if (state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)) {
      for (GroupState group : state.groups) {
        if (state.roster.getMaxFaulty() > previous.getMaxFaulty()) {
          int remainingCount =
              group.placement.getConfirmedHolderCount()
                  - group.getUnsettledLoss().getDomainsCount();
          group
              .placement
              .setConfirmedHolderCount(Math.max(0, remainingCount))
              .setHolderHeight(group.chain.getHeight());
        }
        updateGroup(state, group);
      }
    }
  }

  /** Operators accept the loss of the shard, until it has both f + 1 holders and the capacity. */
  public static void recordWaiver(ClusterState state, int shard) {
    if (state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)
        && state.findGroup(shard) instanceof GroupState group) {
      group.placement.setHoldersWaived(true);
      updateGroup(state, group);
    }
  }

  /** Returns whether the shard waits for holders of a height that no checkpoint covers. */
  public static boolean needsCheckpoint(GroupState group) {
    return group.placement.getLacksHolders()
        && group.placement.getHolderHeight() > group.chain.lastCheckpointHeight;
  }

  /** Counts the holders that have reported since, and publishes whether the shard lacks any. */
  public static void updateGroup(ClusterState state, GroupState group) {
    if (!state.isEnabled(ProtocolFeature.CONFIRMED_HOLDERS)) {
      return;
    }
    PlacementRecord.Builder placement = group.placement;
    int requiredCount = state.getRequiredHolderCount(group);
    int holderCount = placement.getConfirmedHolderCount();
    if (holderCount < requiredCount) {
      holderCount = Math.max(holderCount, group.countHolders(placement.getHolderHeight()));
    }
    placement.setConfirmedHolderCount(Math.min(holderCount, requiredCount));
    int maxFaulty = state.roster.getMaxFaulty();
    boolean hasCorrectHolder = maxFaulty == 0 || placement.getConfirmedHolderCount() > maxFaulty;
    if (requiredCount == 0) {
      placement.setHoldersWaived(true).setHolderHeight(group.chain.getHeight());
    } else if (hasCorrectHolder && state.hasCopyCapacity()) {
      placement.clearHoldersWaived();
    }
    boolean lacksHolders = !hasCorrectHolder && !placement.getHoldersWaived();
    if (lacksHolders != placement.getLacksHolders()) {
      placement.setLacksHolders(lacksHolders);
      state.changes.markPlacementChanged(group);
      // Clients and tools see the change with the next commit certificate.
      state.progress.setViewsChanged(true);
    }
  }
}
