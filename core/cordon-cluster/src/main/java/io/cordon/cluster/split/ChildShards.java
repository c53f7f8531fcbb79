package io.cordon.cluster.split;

import com.google.protobuf.ByteString;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.FormerLearner;
import io.cordon.cluster.proto.GroupRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ShardSplit;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.proto.ViewChange;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Creates the child of a split, from the settled checkpoint of a parent that has ordered no request
 * after it.
 *
 * <p>The child's first checkpoint has the parent's root, and the next entry of each shard drops the
 * other's objects. So the log needs no second root, and every height replays from its entry. The
 * child starts without members. Each of its replicas therefore signs a join, from which a proof
 * against that replica can start.
 */
final class ChildShards {
  private final ClusterState state;
  private final ViewChanges viewChanges;

  ChildShards(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  GroupState createChild(GroupState parent, ObjectSet movedObjects) {
    long height = parent.checkpoints.getSettled().getHeight();
    viewChanges.cancelSuccessors(parent, _ -> true);
    parent.chain.setObjectRanges(parent.getObjects().subtract(movedObjects).encodeRanges());
    GroupState child = state.addGroup(createRecord(parent, movedObjects));
    state.addRecord(
        ManagementRecord.newBuilder()
            .setShardSplit(
                ShardSplit.newBuilder()
                    .setParent(parent.shard)
                    .setChild(child.shard)
                    .setHeight(height)));
    state.addRecord(
        ManagementRecord.newBuilder()
            .setViewChange(ViewChange.newBuilder().setView(child.getView())));
    state.changes.markViewChanged(parent);
    state.changes.markPlacementChanged(child);
    for (Member holder : listHolders(parent)) {
      Member source =
          canTakeCandidate(holder)
              ? viewChanges.addCandidate(child, holder.getHost()).getMember()
              : holder;
      // Former holders are sources until the child has settled a later checkpoint.
      child.formerLearners.add(
          FormerLearner.newBuilder().setMember(source).setHeight(height).build());
    }
    return child;
  }

  /** Returns the number of candidates that a child of {@code parent} would start with. */
  long countCandidates(GroupState parent) {
    return listHolders(parent).stream().filter(this::canTakeCandidate).count();
  }

  private boolean canTakeCandidate(Member holder) {
    return state.isAvailableHost(holder.getHost());
  }

  /** Returns one holder of each domain. A leaving member's replacement can be in its domain. */
  private Collection<Member> listHolders(GroupState group) {
    Map<Integer, Member> holdersByDomain = new LinkedHashMap<>();
    Stream.concat(
            group.members.stream().map(member -> member.member),
            group.candidates.stream()
                .filter(Candidates::hasCurrentCopy)
                .map(CandidateRecord.Builder::getMember))
        .forEach(
            holder ->
                holdersByDomain.merge(
                    holder.getDomain(),
                    holder,
                    (member, learner) -> canTakeCandidate(member) ? member : learner));
    return holdersByDomain.values();
  }

  private GroupRecord createRecord(GroupState parent, ObjectSet movedObjects) {
    int shard = state.groups.size();
    Checkpoint origin = parent.checkpoints.getSettled();
    long viewNumber = Math.max(parent.getViewNumber() + 1, state.progress.getRestartView());
    ByteString orderHash =
        Digests.computeDigest(
            Purpose.ORDER_ENTRY,
            state.cluster.computeInitialOrderHash(shard),
            origin.getOrderHash());
    GroupRecord.Builder record =
        GroupRecord.newBuilder()
            .addAllBackoffs(parent.backoffs.values())
            .addAllPenalties(parent.penalties.values())
            .setContiguousHeight(origin.getHeight());
    record
        .getPlacementBuilder()
        .setAncestorShard(parent.getAncestorShard())
        .setTargetCount(parent.placement.getTargetCount())
        .setConfirmedHolderCount(parent.placement.getConfirmedHolderCount())
        .setHoldersWaived(parent.placement.getHoldersWaived())
        .setHolderHeight(origin.getHeight())
        // The candidates need no transfer, so worse-ranked ones wait for them only briefly.
        .setAttemptDeadlineMs(state.getActiveMs() + state.timeouts.maxLagMs);
    record
        .getViewsBuilder()
        .addViews(
            View.newBuilder()
                .setShard(shard)
                .setNumber(viewNumber)
                .setReplicaCount(parent.getView().getReplicaCount())
                .setStartTimeMs(state.getLogTimeMs())
                .addAllObjectRanges(movedObjects.encodeRanges()));
    record
        .getChainBuilder()
        .setFirstHeight(origin.getHeight() + 1)
        .setPreviousOrderHash(orderHash)
        .setSettledHeight(origin.getHeight())
        .setLastCheckpointHeight(origin.getHeight())
        .setCheckpointRequired(true)
        .addOwnershipsBuilder()
        .addAllObjectRanges(movedObjects.encodeRanges());
    record
        .addCheckpointsBuilder()
        .setCheckpoint(
            origin.toBuilder()
                .setView(viewNumber)
                .setOrderHash(orderHash)
                .setParentShard(parent.shard));
    return record.build();
  }
}
