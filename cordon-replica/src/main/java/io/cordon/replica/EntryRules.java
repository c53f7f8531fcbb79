package io.cordon.replica;

import io.cordon.protocol.proto.ChainPosition;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.View;
import io.cordon.replica.BatchStore.StoredBatch;
import org.jspecify.annotations.Nullable;

/**
 * Builds the entries that a primary proposes, and checks them for the other members. An entry's
 * time is the primary's clock, because log time stops in a partition. {@code previous} is null at
 * the base of a copy, where the member checks less and the others' checks apply.
 */
record EntryRules(ReplicaContext context, ReplicaRole role, BatchStore batches) {
  private static final long MAX_CLOCK_ERROR_MS = 3_000;
  private static final int MAX_CHECKPOINT_DISTANCE = 128;

  /** Bounds the history that members keep while the log certifies no checkpoint. */
  private static final int MAX_UNCERTIFIED_HEIGHTS = 16_384;

  OrderEntry createEntry(
      View view, ChainPosition parent, @Nullable OrderEntry previous, StoredBatch stored) {
    long timeMs = context.environment.getWallTimeMs();
    return createEntryAt(
        view,
        parent,
        previous,
        stored,
        previous == null ? timeMs : Math.max(timeMs, previous.getLogTimeMs()));
  }

  boolean isAcceptable(
      View view, ChainPosition parent, @Nullable OrderEntry previous, OrderEntry entry) {
    long timeMs = entry.getLogTimeMs();
    long nowMs = context.environment.getWallTimeMs();
    if (!(batches.findBatch(entry.getBatchDigest()) instanceof StoredBatch stored)
        || (stored != batches.getEmptyBatch() && !stored.authenticated)
        || timeMs < nowMs - MAX_CLOCK_ERROR_MS
        || timeMs > nowMs + MAX_CLOCK_ERROR_MS
        || (previous != null && timeMs < previous.getLogTimeMs())
        || entry.getHeight() - role.getLatestCheckpoint().getHeight() > MAX_UNCERTIFIED_HEIGHTS) {
      return false;
    }
    OrderEntry expected = createEntryAt(view, parent, previous, stored, timeMs);
    return entry.equals(
        previous == null
            ? expected.toBuilder().setCheckpoint(entry.getCheckpoint()).build()
            : expected);
  }

  /** Returns whether the object is idle and no checkpoint covers its last entry or its view. */
  boolean isIdleCheckpointDue(View view, ChainPosition parent, @Nullable OrderEntry previous) {
    Checkpoint latest = role.getLatestCheckpoint();
    return (latest.getHeight() < parent.getHeight() || latest.getView() < view.getNumber())
        && !context.feed.isStale()
        && (previous == null
            || context.environment.getWallTimeMs() - previous.getLogTimeMs()
                >= 2L * context.cluster.getParameters().getCheckpointIntervalMs());
  }

  private OrderEntry createEntryAt(
      View view,
      ChainPosition parent,
      @Nullable OrderEntry previous,
      StoredBatch stored,
      long timeMs) {
    long height = parent.getHeight() + 1;
    return OrderEntry.newBuilder()
        .setObject(role.getObject())
        .setHeight(height)
        .setPreviousOrderHash(parent.getOrderHash())
        .setView(view.getNumber())
        .setBatchDigest(stored.digest)
        .setLogTimeMs(timeMs)
        .setAuthenticated(true)
        .setConfigDigest(context.clusterState.getClients().getConfigDigest())
        .setCheckpoint(
            previous == null
                || stored == batches.getEmptyBatch()
                || height % MAX_CHECKPOINT_DISTANCE == 0
                || computePeriod(timeMs) != computePeriod(previous.getLogTimeMs()))
        .build();
  }

  /** The objects' checkpoint periods start at different times. */
  private long computePeriod(long timeMs) {
    long intervalMs = context.cluster.getParameters().getCheckpointIntervalMs();
    return (timeMs + intervalMs * role.getObject() / context.cluster.getObjectCount()) / intervalMs;
  }
}
