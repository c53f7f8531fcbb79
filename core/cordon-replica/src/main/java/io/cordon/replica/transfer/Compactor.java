package io.cordon.replica.transfer;

import io.cordon.protocol.proto.Checkpoint;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.OrderLog.Position;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.SnapshotStore;
import io.cordon.replica.store.StateVersions;
import java.util.function.LongSupplier;

/**
 * Keeps one copy's disk and memory flat. A snapshot is never above the oldest listed checkpoint,
 * and advances only if the copy agrees with that. Replay from it therefore recomputes every listed
 * checkpoint and every header that can be demanded, and a copy that disputes a checkpoint keeps all
 * batches since the last agreed one.
 */
public final class Compactor {
  /** History stays this long for peers that were paused or restarted. */
  static final long MIN_RETENTION_MS = 15_000;

  /** The feed can omit a retired copy's entries until it learns that the host holds the shard. */
  private static final long RETIRED_EXPIRY_MARGIN_MS = 60_000;

  /** Bounds the configurations that a replay decodes. */
  private static final int MAX_CONFIG_AGE = 4;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final CheckpointTracker checkpoints;
  private final SnapshotStore snapshots;
  private final StateVersions versions;
  private final LongSupplier stateBytes;
  private final HistoryRetention retention = new HistoryRetention();

  public Compactor(
      ReplicaContext context,
      ReplicaRole role,
      ReplicaStore store,
      CheckpointTracker checkpoints,
      LongSupplier stateBytes) {
    this.stateBytes = stateBytes;
    this.context = context;
    this.role = role;
    order = store.order;
    batches = store.batches;
    this.checkpoints = checkpoints;
    snapshots = store.snapshots;
    versions = store.versions;
  }

  /** Keeps the heights from {@code releasedHeight} on, because later headers await signing. */
  public void compactCopy(long releasedHeight, long maxSnapshotHeight) {
    checkpoints.expirePins(context.getNowMs());
    checkpoints.retainAuditedStates(context.getNowMs());
    if (order.isComplete()) {
      long marginMs = role.isRetired() ? RETIRED_EXPIRY_MARGIN_MS : 0;
      batches.deleteExpired(context.clusterState.getLogTimeMs() - marginMs);
    }
    Checkpoint oldest = role.getGroup().getCheckpoints(0);
    if (needsOldConfig()) {
      versions.writeDueVersion(/* isForced= */ true);
    }
    if (checkpoints.isAgreed(oldest)
        && !order.isReplayRequired()
        && context.environment.getSnapshotStorage().isWritable()) {
      versions.advanceSnapshot(Math.min(oldest.getHeight(), maxSnapshotHeight));
    }
    if (!retention.updateRetention(
            role.getGroup(),
            context.clusterState.getGlobalState(),
            order,
            stateBytes.getAsLong(),
            context.getNowMs())
        || snapshots.isDiskLow()) {
      pruneHistory(Math.min(oldest.getHeight(), releasedHeight));
    }
  }

  /** Returns whether a replay from the newest version starts under a configuration that is old. */
  private boolean needsOldConfig() {
    return versions.hasUnwrittenCheckpoint()
        && order.findPosition(versions.getWrittenHeight() + 1) instanceof Position first
        && context.clusterState.getClients().getConfig().getVersion()
                - context.configs.getVersion(first.entry.getConfigDigest())
            >= MAX_CONFIG_AGE;
  }

  /** Keeps the snapshot's own entry, whose header a witness can demand. */
  private void pruneHistory(long firstNeededHeight) {
    long limit =
        Math.min(
            Math.min(snapshots.getDurableHeight(), firstNeededHeight),
            checkpoints.getLowestPinnedHeight());
    long height = order.getFirstHeight();
    while (height < limit
        && order.findPosition(height) instanceof Position position
        && context.getNowMs() - position.appendedAtMs > MIN_RETENTION_MS) {
      height++;
    }
    order.pruneThrough(height - 1);
  }
}
