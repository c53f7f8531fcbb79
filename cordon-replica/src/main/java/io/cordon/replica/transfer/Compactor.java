package io.cordon.replica.transfer;

import io.cordon.execution.ObjectState;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.store.BatchStore;
import io.cordon.replica.store.BatchStore.StoredBatch;
import io.cordon.replica.store.CheckpointTracker;
import io.cordon.replica.store.OrderLog;
import io.cordon.replica.store.OrderLog.Position;
import io.cordon.replica.store.ReplicaRole;
import io.cordon.replica.store.ReplicaStore;
import io.cordon.replica.store.SnapshotStore;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy's disk and memory flat. A snapshot is always of the oldest listed checkpoint, and
 * only if the copy agrees with it. Replay from it therefore recomputes every listed checkpoint and
 * every header that can be demanded, and a copy that disputes a checkpoint keeps all batches since
 * the last agreed one.
 */
public final class Compactor {
  /** History stays this long for peers that were paused or restarted. */
  static final long MIN_RETENTION_MS = 15_000;

  static final long MIN_SNAPSHOT_LOG_BYTES = 256 << 10;

  /**
   * A snapshot is due when the log since the last one has this share of the state's size. Replaying
   * that log is most of a restart; see journal/honest-faults.md.
   */
  private static final int STATE_BYTES_PER_LOG_BYTE = 8;

  /** Approximates the memory of one height's entry, header and index records. */
  private static final int HEIGHT_OVERHEAD_BYTES = 768;

  /** The feed can omit a retired copy's entries until it learns that the host holds the object. */
  private static final long RETIRED_EXPIRY_MARGIN_MS = 60_000;

  /** Bounds the configurations that a replay decodes. */
  private static final int MAX_CONFIG_AGE = 4;

  private final ReplicaContext context;
  private final ReplicaRole role;
  private final OrderLog order;
  private final BatchStore batches;
  private final CheckpointTracker checkpoints;
  private final SnapshotStore snapshots;
  private final long baseHeight;

  /** The size of the log from the last snapshot up to {@link #countedHeight}. */
  private long logBytes;

  private long countedHeight;

  public Compactor(
      ReplicaContext context, ReplicaRole role, ReplicaStore store, CheckpointTracker checkpoints) {
    this.context = context;
    this.role = role;
    order = store.order;
    batches = store.batches;
    this.checkpoints = checkpoints;
    snapshots = store.snapshots;
    baseHeight = store.getBase().getHeight();
    countedHeight = baseHeight;
  }

  /** Keeps the heights from {@code releasedHeight} on, because later headers await signing. */
  public void compactCopy(long releasedHeight) {
    checkpoints.expirePins(context.getNowMs());
    checkpoints.retainAuditedStates(context.getNowMs());
    if (order.isComplete()) {
      long marginMs = role.isRetired() ? RETIRED_EXPIRY_MARGIN_MS : 0;
      batches.deleteExpired(context.clusterState.getLogTimeMs() - marginMs);
    }
    Checkpoint oldest = role.getGroup().getCheckpoints(0);
    if (findDueState(oldest) != null) {
      snapshots.scheduleSnapshot(this::startSnapshotIfDue);
    }
    pruneHistory(Math.min(oldest.getHeight(), releasedHeight));
  }

  /** The listed checkpoints can change while the request waits in the queue. */
  private void startSnapshotIfDue() {
    Checkpoint oldest = role.getGroup().getCheckpoints(0);
    if (findDueState(oldest) instanceof ObjectState state) {
      logBytes = 0;
      snapshots.writeSnapshot(oldest, order.findHeader(oldest.getHeight()), state);
    }
  }

  /** Returns the state at {@code checkpoint} if a snapshot of it is due, or else null. */
  private @Nullable ObjectState findDueState(Checkpoint checkpoint) {
    if (!checkpoints.isAgreed(checkpoint)
        || !(checkpoints.findState(checkpoint.getHeight()) instanceof ObjectState state)
        || checkpoint.getHeight() < countedHeight
        || !context.environment.getSnapshotStorage().isWritable()) {
      return null;
    }
    while (countedHeight < checkpoint.getHeight()) {
      OrderEntry entry = order.getPosition(++countedHeight).entry;

      logBytes += HEIGHT_OVERHEAD_BYTES;
      if (batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored) {
        logBytes += stored.sizeBytes;
      }
    }
    long dueBytes =
        Math.max(MIN_SNAPSHOT_LOG_BYTES, state.getByteCount() / STATE_BYTES_PER_LOG_BYTE);
    return needsOldConfig(checkpoint) || logBytes >= dueBytes ? state : null;
  }

  /** Returns whether a replay up to {@code checkpoint} starts under a configuration that is old. */
  private boolean needsOldConfig(Checkpoint checkpoint) {
    // A loaded copy executes before its first snapshot is committed.
    long snapshotHeight = Math.max(baseHeight, snapshots.getCommittedHeight());
    if (checkpoint.getHeight() == snapshotHeight) {
      return false;
    }
    long firstVersion =
        context.configs.getVersion(order.getPosition(snapshotHeight + 1).entry.getConfigDigest());
    long currentVersion = context.clusterState.getClients().getConfig().getVersion();
    return currentVersion - firstVersion >= MAX_CONFIG_AGE;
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
