package io.cordon.cluster.split;

import io.cordon.cluster.checkpoint.Checkpoints;
import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.proto.SplitRecord;
import io.cordon.cluster.proto.SplitRecord.Stage;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.ObjectSet;

/**
 * Takes one shard through a split.
 *
 * <pre>
 * NONE   -> PAUSED  the shard orders an empty checkpoint, and no request after it
 * PAUSED -> NONE    that checkpoint does not settle in time; nothing has changed
 * PAUSED -> PINNED  it settles, and becomes the first checkpoint of the child
 * PINNED -> NONE    the child has settled a later one
 * </pre>
 *
 * <p>The parent settles nothing while it is {@code PINNED}. Its holders therefore keep the state of
 * the moved objects until enough domains hold the child.
 */
final class Splits {
  /** A checkpoint settles in about five rounds. */
  private static final int MAX_PAUSE_ROUNDS = 15;

  /** A shard with more unsettled checkpoints would not settle another within the pause. */
  private static final int MAX_PENDING_CHECKPOINTS = 4;

  private static final int MAX_BACKOFF_DOUBLINGS = 4;

  private final ClusterState state;
  private final Ordering ordering;
  private final Checkpoints checkpoints;
  private final ChildShards childShards;

  Splits(ClusterState state, Ordering ordering, Checkpoints checkpoints, ChildShards childShards) {
    this.state = state;
    this.ordering = ordering;
    this.checkpoints = checkpoints;
    this.childShards = childShards;
  }

  /** Returns whether the shard is being split, or is the child of a split that has not settled. */
  boolean isUnsettled(GroupState group) {
    return group.split.getStage() != Stage.NONE
        || state.groups.stream()
            .anyMatch(
                other ->
                    other.split.getStage() == Stage.PINNED
                        && other.split.getChild() == group.shard);
  }

  /** A vacancy does not delay a split, because a hostile or excluded domain can make it last. */
  void tryStartSplit(GroupState group, ObjectSet movedObjects) {
    if (state.getActiveMs() < group.split.getDeadlineMs()
        || isUnsettled(group)
        || !isSteady(group)
        || group.checkpoints.awaitsCopies()
        || group.checkpoints.pending.size() > MAX_PENDING_CHECKPOINTS) {
      return;
    }
    ordering.orderCheckpoint(group);
    long pauseMs =
        Math.max(state.timeouts.maxLagMs, MAX_PAUSE_ROUNDS * state.progress.getMeanRoundMs());
    group
        .split
        .setStage(Stage.PAUSED)
        .setHeight(group.chain.getHeight())
        .addAllMovedObjectRanges(movedObjects.encodeRanges())
        .setDeadlineMs(state.getActiveMs() + pauseMs);
  }

  void advanceSplit(GroupState group) {
    SplitRecord.Builder split = group.split;
    if (split.getStage() == Stage.PINNED
        && state.groups.get(split.getChild()).checkpoints.getSettled().getHeight()
            > split.getHeight()) {
      split.clear();
    } else if (split.getStage() == Stage.PAUSED) {
      if (isSteady(group) && checkpoints.trySettleEarly(group, split.getHeight())) {
        ObjectSet movedObjects = ObjectSet.decodeRanges(split.getMovedObjectRangesList());
        int child = childShards.createChild(group, movedObjects).shard;
        split.setStage(Stage.PINNED).setChild(child);
      } else if (state.getActiveMs() >= split.getDeadlineMs()) {
        abortSplit(split);
      }
    }
  }

  private boolean isSteady(GroupState group) {
    return group.hasQuorum()
        && childShards.countCandidates(group)
            >= Math.max(group.getQuorum(), state.getRequiredHolderCount(group))
        && !group.placement.getLacksHolders()
        && !state.isFrozen(group)
        && !state.progress.getTimeUnconfirmed()
        && !state.operators.hasPendingRemoval()
        && group.checkpoints.listDisputedHeights().isEmpty();
  }

  /** The backoff doubles, so that holders that withhold their reports rarely pause the shard. */
  private void abortSplit(SplitRecord.Builder split) {
    int doublingCount = split.getAbortCount();
    split
        .clear()
        .setAbortCount(Math.min(doublingCount + 1, MAX_BACKOFF_DOUBLINGS))
        .setDeadlineMs(state.getActiveMs() + (state.timeouts.attemptMs << doublingCount));
  }
}
