package io.cordon.simulator.checks;

import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.ShardSplit;
import io.cordon.protocol.proto.SplitShard;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the recorded splits to the {@link ShardLineage}. It checks that each object has exactly
 * one shard after every commit, and that the shards become those that operators have requested.
 */
public final class SplitChecker implements ReferenceLog.Listener {
  private final LocalClusterState state;
  private final ShardLineage lineage;
  private final int[] requestedReplicaCounts;

  /** A pending group size falls with the number of domains. */
  private final int[] minReplicaCounts;

  /** In the end, a shard has either only objects of such a set, or none of them. */
  private final List<BitSet> separatedSets = new ArrayList<>();

  SplitChecker(ClusterIdentity cluster, LocalClusterState state, ShardLineage lineage) {
    this.state = state;
    this.lineage = lineage;
    requestedReplicaCounts =
        cluster.getGenesis().getObjectsList().stream()
            .mapToInt(object -> object.getReplicaCount())
            .toArray();
    minReplicaCounts = requestedReplicaCounts.clone();
    checkOwners();
  }

  @Override
  public void onCommit(List<DomainBlock> blocks, CommitEffects effects) {
    for (ManagementRecord record : effects.records()) {
      if (record.hasShardSplit()) {
        applySplit(record.getShardSplit(), effects.records());
      } else if (record.hasOperatorChange() && record.getOperatorChange().getError().isEmpty()) {
        record
            .getOperatorChange()
            .getChange()
            .getChange()
            .getActionsList()
            .forEach(this::recordRequest);
      } else if (record.hasMembershipChange()) {
        int domainCount = state.getRoster().getActiveDomains().size();
        Arrays.setAll(minReplicaCounts, object -> Math.min(minReplicaCounts[object], domainCount));
      }
    }
    checkOwners();
  }

  /**
   * Returns null if every split and group size that an applied change requested is in effect. Only
   * a shard for which {@code hasSpareDomain} holds must grow.
   */
  public @Nullable String findProblem(IntPredicate hasSpareDomain) {
    if (state.getGlobalState().getSplitRequestsCount() > 0) {
      return "a split of objects %s is pending"
          .formatted(state.getGlobalState().getSplitRequests(0).getObjectRangesList());
    }
    for (int object = 0; object < requestedReplicaCounts.length; object++) {
      int shard = lineage.getOwner(object);
      int replicaCount = state.getGroup(shard).getView().getReplicaCount();
      if (replicaCount > requestedReplicaCounts[object]
          || (replicaCount < minReplicaCounts[object] && hasSpareDomain.test(shard))) {
        return "object %d has the group size %d, expected %d"
            .formatted(object, replicaCount, requestedReplicaCounts[object]);
      }
      for (BitSet separated : separatedSets) {
        BitSet others = lineage.getObjects(shard);
        others.andNot(separated);
        if (separated.get(object) && !others.isEmpty()) {
          return "shard %d has object %d together with objects %s".formatted(shard, object, others);
        }
      }
    }
    return null;
  }

  private void recordRequest(OperatorAction action) {
    SplitShard split = action.getSplitShard();
    if (action.hasSetReplicaCount()) {
      requestedReplicaCounts[action.getSetReplicaCount().getObject()] =
          action.getSetReplicaCount().getReplicaCount();
      minReplicaCounts[action.getSetReplicaCount().getObject()] =
          action.getSetReplicaCount().getReplicaCount();
    } else if (split.hasObject()) {
      separatedSets.add(ShardLineage.decodeObjects(split.getObject(), List.of()));
    } else if (split.hasShard()) {
      BitSet moved = lineage.getObjects(split.getShard());
      moved.clear(0, split.getFirstMovedObject());
      separatedSets.add(moved);
    }
  }

  private void applySplit(ShardSplit split, List<ManagementRecord> records) {
    BitSet moved =
        records.stream()
            .filter(ManagementRecord::hasViewChange)
            .map(record -> record.getViewChange().getView())
            .filter(view -> view.getShard() == split.getChild())
            .findFirst()
            .map(SplitChecker::decodeObjects)
            .orElseGet(BitSet::new);
    BitSet parentObjects = lineage.getObjects(split.getParent());
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        split.getChild() == lineage.getShardCount()
            && !moved.isEmpty()
            && !moved.equals(parentObjects)
            && moved.stream().allMatch(parentObjects::get),
        "shard %d of %d takes objects %s from shard %d, which has %s",
        split.getChild(),
        lineage.getShardCount(),
        moved,
        split.getParent(),
        parentObjects);
    lineage.splitShard(split.getParent(), split.getHeight(), moved);
  }

  /** The lineage partitions the objects, so views that equal it do too. */
  private void checkOwners() {
    Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
        state.getShardCount() == lineage.getShardCount(),
        "the state has %d shards, the recorded splits %d",
        state.getShardCount(),
        lineage.getShardCount());
    for (int shard = 0; shard < lineage.getShardCount(); shard++) {
      BitSet objects = decodeObjects(state.getGroup(shard).getView());
      Invariant.ONE_SHARD_PER_OBJECT.checkCondition(
          objects.equals(lineage.getObjects(shard)),
          "the view of shard %d has objects %s, expected %s",
          shard,
          objects,
          lineage.getObjects(shard));
    }
  }

  private static BitSet decodeObjects(View view) {
    return ShardLineage.decodeObjects(view.getShard(), view.getObjectRangesList());
  }
}
