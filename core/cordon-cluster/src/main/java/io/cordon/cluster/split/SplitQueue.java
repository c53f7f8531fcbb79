package io.cordon.cluster.split;

import io.cordon.cluster.checkpoint.Checkpoints;
import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.SplitRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Works off the operators' requests for splits. Each shard serves the oldest request that names one
 * of its objects, so requests take effect in their order.
 */
public final class SplitQueue {
  private final ClusterState state;
  private final Splits splits;

  public SplitQueue(
      ClusterState state, ViewChanges viewChanges, Ordering ordering, Checkpoints checkpoints) {
    this.state = state;
    splits = new Splits(state, ordering, checkpoints, new ChildShards(state, viewChanges));
  }

  /** Follows the commit's sanctions and operator change, and precedes the publication of views. */
  public void advanceSplits(boolean sweepDue) {
    if (state.operators.getSplitRequestsCount() == 0) {
      return;
    }
    List.copyOf(state.groups).forEach(splits::advanceSplit);
    if (sweepDue) {
      serveRequests();
    }
  }

  private void serveRequests() {
    List<SplitRequest> remaining = new ArrayList<>();
    BitSet busyShards = new BitSet();
    for (SplitRequest request : state.operators.getSplitRequestsList()) {
      ObjectSet objects = ObjectSet.decodeRanges(request.getObjectRangesList());
      for (GroupState group : state.groups) {
        ObjectSet namedObjects = objects.intersect(group.getObjects());
        if (!namedObjects.isEmpty() && !busyShards.get(group.shard)) {
          busyShards.set(group.shard);
          if (!namedObjects.equals(group.getObjects())) {
            splits.tryStartSplit(group, namedObjects);
          } else if (!splits.isUnsettled(group)) {
            setReplicaCount(group, request.getReplicaCount());
            objects = objects.subtract(namedObjects);
          }
        }
      }
      if (!objects.isEmpty()) {
        remaining.add(
            request.toBuilder()
                .clearObjectRanges()
                .addAllObjectRanges(objects.encodeRanges())
                .build());
      }
    }
    if (!remaining.equals(state.operators.getSplitRequestsList())) {
      state.operators.clearSplitRequests().addAllSplitRequests(remaining);
      state.changes.markGlobalStateChanged();
    }
  }

  /** The size is limited to the number of domains, which can have fallen since the request. */
  private void setReplicaCount(GroupState group, int replicaCount) {
    if (replicaCount != 0) {
      state.setTargetCount(group, Math.min(replicaCount, state.roster.getActiveDomains().size()));
    }
  }
}
