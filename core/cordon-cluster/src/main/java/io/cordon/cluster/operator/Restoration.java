package io.cordon.cluster.operator;

import com.google.protobuf.ByteString;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.SplitRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import java.util.Set;

/**
 * Gives a shard a state that operators supply.
 *
 * <p>The state becomes the only checkpoint, at a new height whose batch digest is of no batch. No
 * existing copy can execute that height, and all existing replica ids end here. So every replica
 * signs either only earlier heights or only later ones, and evidence, which replays from a root
 * that the accused itself signed, never spans the discontinuity.
 */
final class Restoration {
  private final ClusterState state;
  private final ViewChanges viewChanges;

  Restoration(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  /** Refuses to restore a parent whose hosts may have the only state of its child's objects. */
  void validateRestores(Set<Integer> shards) throws InvalidMessageException {
    for (int shard : shards) {
      SplitRecord.Builder split = state.groups.get(shard).split;
      GroupState child = state.groups.get(split.getChild());
      if (split.getStage() == SplitRecord.Stage.PINNED
          && !child.hasQuorum()
          && !shards.contains(child.shard)) {
        throw new InvalidMessageException(
            "objects %s were just split from this shard and have no quorum either; restore them first, or in the same change",
            child.getObjects());
      }
    }
  }

  void restoreShard(GroupState group, ByteString stateRoot) {
    viewChanges.removeMembers(group, _ -> true, Cause.CAUSE_OPERATOR);
    viewChanges.cancelCandidates(group, _ -> true);
    state.recordDiscard();
    group.formerMembers.clear();
    group.formerLearners.clear();
    group.penalties.clear();
    group.placement.clearAttemptDeadlineMs().clearMissedAttemptCount();

    long configVersion = state.configs.getCurrent().getVersion();
    OrderEntry entry =
        group.chain.appendEntry(
            OrderEntry.newBuilder()
                .setView(group.getView().getNumber())
                .setBatchDigest(Digests.computeDigest(Purpose.RESTORED_STATE, stateRoot))
                .setLogTimeMs(state.getLogTimeMs())
                .setConfigDigest(state.configs.getDigest(configVersion))
                .setCheckpoint(true),
            configVersion,
            0);
    group.chain.discardBatchesUpTo(entry.getHeight());
    group.chain.lastCheckpointHeight = entry.getHeight();
    group.chain.lastCheckpointLogTimeMs = state.getLogTimeMs();

    group.checkpoints.pending.clear();
    group.checkpoints.certified.clear();
    group.checkpoints.certified.put(
        entry.getHeight(),
        CertifiedCheckpoint.newBuilder()
            .setCheckpoint(
                Checkpoint.newBuilder()
                    .setHeight(entry.getHeight())
                    .setView(entry.getView())
                    .setOrderHash(group.chain.getHead().getOrderHash())
                    .setStateRoot(stateRoot)
                    .setRestored(true)));
    state.changes.getGroupUpdate(group).addEntries(entry);
    state.changes.markViewChanged(group);
    ConfirmedHolders.recordRestore(state, group);
  }
}
