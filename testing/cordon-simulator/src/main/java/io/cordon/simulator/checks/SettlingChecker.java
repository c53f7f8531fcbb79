package io.cordon.simulator.checks;

import io.cordon.cluster.CommitEffects;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ShardSplit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a checkpoint settles only after enough domains have stated that they have its state.
 */
final class SettlingChecker implements ReferenceLog.Listener {
  private record Copy(int shard, int domain) {}

  private final ClusterIdentity cluster;
  private final LocalClusterState state;
  private final Map<Copy, Long> statedHeights = new HashMap<>();
  private final long[] settledHeights;

  /** A commit settles checkpoints before it changes the membership. */
  private Roster rosterBeforeCommit;

  SettlingChecker(ClusterIdentity cluster, LocalClusterState state) {
    this.cluster = cluster;
    this.state = state;
    rosterBeforeCommit = cluster.getGenesisRoster();
    settledHeights = new long[cluster.getObjectCount()];
  }

  @Override
  public void onCommit(List<DomainBlock> blocks, CommitEffects effects) {
    blocks.forEach(this::recordStatements);
    effects.records().stream()
        .filter(ManagementRecord::hasShardSplit)
        .forEach(record -> inheritStatements(record.getShardSplit()));
    for (GroupUpdate update : effects.update().getGroupsList()) {
      int shard = update.getHead().getShard();
      long height = state.getGroup(shard).getSettledHeight();
      boolean isRestored =
          state.getGroup(shard).getCheckpointsList().stream()
              .anyMatch(item -> item.getRestored() && item.getHeight() == height);
      if (height > settledHeights[shard] && !isRestored) {
        checkHolders(shard, height);
      }
      settledHeights[shard] = height;
    }
    rosterBeforeCommit = state.getRoster();
  }

  /** A copy of the parent's checkpoint at the split is also one of the child's. */
  private void inheritStatements(ShardSplit split) {
    for (int domain : state.getRoster().getActiveDomains()) {
      long height = statedHeights.getOrDefault(new Copy(split.getParent(), domain), 0L);
      statedHeights.put(new Copy(split.getChild(), domain), Math.min(height, split.getHeight()));
    }
  }

  private void recordStatements(DomainBlock block) {
    Payload payload;
    try {
      payload = Messages.parseMessage(Payload.parser(), block.payload());
    } catch (InvalidMessageException e) {
      return; // The log ignores a compromised domain's malformed payload too.
    }
    for (CheckpointReport report : payload.getCheckpointReportsList()) {
      if (!Endorsements.isEndorsement(report)) {
        recordHeight(report.getReplicaId(), block.domain(), report.getHeight());
      }
    }
    for (Join join : payload.getJoinsList()) {
      recordHeight(join.getReplicaId(), block.domain(), join.getCheckpointHeight());
    }
  }

  private void recordHeight(long replicaId, int domain, long height) {
    statedHeights.merge(new Copy(ReplicaIds.getShard(replicaId), domain), height, Math::max);
  }

  private long sumCapacity(Roster roster) {
    long sum = 0;
    for (int domain : roster.getActiveDomains()) {
      long capacity =
          roster.getActiveHosts(domain).stream()
              .filter(host -> !Placement.isDedicatedStandby(roster, host))
              .mapToLong(host -> roster.getHost(host).getCapacity())
              .sum();
      sum += Math.min(capacity, cluster.getObjectCount());
    }
    return sum;
  }

  /** Only a low {@code copy_count} or total capacity waives the copies. */
  private void checkHolders(int shard, long height) {
    Roster roster = rosterBeforeCommit;
    int requiredCount = Math.min(roster.getActiveDomains().size(), roster.getMaxFaulty() + 2);
    int copyCount = cluster.getParameters().getCopyCount();
    if ((copyCount != 0 && copyCount < requiredCount)
        || sumCapacity(roster) < (long) requiredCount * cluster.getObjectCount()) {
      return;
    }
    long holderCount =
        roster.getActiveDomains().stream()
            .filter(domain -> statedHeights.getOrDefault(new Copy(shard, domain), 0L) >= height)
            .count();
    Invariant.COPIES_BEFORE_SETTLING.checkCondition(
        holderCount >= requiredCount,
        "height %d of shard %d settles with copies in %d domains, expected %d",
        height,
        shard,
        holderCount,
        requiredCount);
  }
}
