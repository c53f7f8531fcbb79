package io.cordon.replica.changes;

import io.cordon.protocol.Downtimes;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Quota;
import io.cordon.protocol.Roster;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangeHistoryState;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.replica.execution.ExecutionPipeline;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.ChangeStatus;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.DiskPressure;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Stores the blocks that a host computes, and serves them to consumers and new holders. */
public final class ChangeHistory {
  private static final long TICK_MS = 200;

  /** A saturated host serves a tenth of the rate. */
  private static final int SATURATED_REQUEST_TOKENS = 10;

  private final ReplicaContext context;
  private final Supplier<Map<Integer, ExecutionPipeline>> activeCopies;
  private final IntPredicate isBehind;
  private final ChangeStore store;
  private final ChangeBackfill backfill;
  private final ChangeStatusPoller poller;
  private final Quota peerLimiter = new Quota(/* tokensPerSecond= */ 10, /* burstTokens= */ 20);
  private final Quota statusLimiter = new Quota(/* tokensPerSecond= */ 5, /* burstTokens= */ 10);

  /**
   * @param activeCopies the host's members and candidates that download no state, by shard
   * @param isBehind whether a local copy has yet to compute blocks of an object that it can compute
   */
  public ChangeHistory(
      ReplicaContext context,
      DiskPressure disk,
      Supplier<Map<Integer, ExecutionPipeline>> activeCopies,
      IntPredicate isBehind) {
    this.context = context;
    this.activeCopies = activeCopies;
    this.isBehind = isBehind;
    store = new ChangeStore(context.environment, this::getRetentionClockMs, disk::sampleFreeSpace);
    backfill = new ChangeBackfill(context, store, disk);
    poller = new ChangeStatusPoller(context);
    context
        .environment
        .getMetrics()
        .registerGauge(
            "change_incomplete_objects",
            "Objects of the copies whose earlier changes are still being checked or copied",
            this::countIncompleteObjects);
  }

  public void startMaintenance() {
    store.startMaintenance();
    if (isEnabled()) {
      context.environment.scheduleRepeating(TICK_MS, () -> backfill.handleTick(activeCopies.get()));
    }
  }

  /** Takes what a copy or an endorser has computed. Either can be one of only two correct hosts. */
  public void recordBlocks(int shard, List<EncodedBlock> blocks) {
    if (isEnabled()) {
      blocks.forEach(block -> store.addExecutedBlock(shard, block));
    }
  }

  /** Returns whether copies must pause their execution until blocks are written. */
  public boolean isFull() {
    return store.isFull();
  }

  /** An endorser cannot compute a block again, so it executes only while this holds. */
  public boolean isWritable() {
    return !store.isFull() && !store.hasFailedWrite();
  }

  /**
   * Runs {@code callback} once the log storage, and the blocks up to {@code header}, are durable.
   */
  public void syncHeight(ResultHeader header, Runnable callback) {
    context
        .environment
        .getLogStorage()
        .sync(() -> store.syncBlocks(header.getShard(), header.getHeight(), callback));
  }

  /** Returns the height up to which no block depends on a replay. */
  public long getDurableHeight(int shard) {
    return store.getDurableHeight(shard);
  }

  /** Returns the fields of an active copy's status that describe its history. */
  public ReplicaStatus getStatus(int shard, ExecutionPipeline execution) {
    return isEnabled()
        ? backfill.getStatus(shard, execution)
        : ReplicaStatus.newBuilder()
            .setShard(shard)
            .setChangeHistory(ChangeHistoryState.CHANGE_HISTORY_STATE_UNAVAILABLE)
            .build();
  }

  /** Returns what a host that has started waits for, or an empty string. Poll it. */
  public String findRebuildReason(boolean isDiskLost) {
    BitSet shards = poller.findAwaitedShards(getStatuses(), isDiskLost);
    return shards.isEmpty()
        ? ""
        : "the change history of %d shards, such as shard %d, is being checked or copied"
            .formatted(shards.cardinality(), shards.nextSetBit(0));
  }

  /**
   * Serves a client whose role the caller has checked. The callback gets nothing if the host is
   * busy, or cannot tell whether it has the first block.
   */
  public void serveClient(int client, ChangePath path, Consumer<Optional<ChangeBlocks>> callback) {
    readPath(Integer.toUnsignedLong(client), path, callback);
  }

  public void handleMessage(int host, TransferMessage message) {
    message.getChangeRepliesList().forEach(reply -> backfill.acceptReply(host, reply));
    message.getChangeRequestsList().stream().limit(1).forEach(path -> servePeer(host, path));
    message.getChangeStatusesList().forEach(status -> poller.acceptStatus(host, status));
    if (message.getRequestsChangeStatus()
        && statusLimiter.tryAcquire(
            context.clusterState.getRoster(), host, 1, context.getNowMs())) {
      context.outbox.sendTransfer(
          host,
          TransferMessage.newBuilder()
              .addChangeStatuses(ChangeStatus.newBuilder().addAllCopies(getStatuses().values())));
    }
  }

  /** Returns the log time without the downtimes that the retention period includes. */
  private long getRetentionClockMs() {
    long retentionMs = context.environment.getChangeDisk().getRetentionMs();
    return retentionMs
        + Downtimes.subtractUptime(
            context.clusterState.getLogTimeMs(),
            retentionMs,
            context.clusterState.getGlobalState().getDowntimesList());
  }

  /** Returns whether {@code host} has recently supplied blocks that this host lacked. */
  public boolean isRecentSource(int host) {
    return backfill.isRecentSource(host);
  }

  /** Returns whether {@code change_history_hours} is positive. */
  public boolean isEnabled() {
    return context.environment.getChangeDisk().getRetentionMs() > 0;
  }

  private Map<Integer, ReplicaStatus> getStatuses() {
    Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
    activeCopies.get().forEach((shard, copy) -> statuses.put(shard, getStatus(shard, copy)));
    return statuses;
  }

  private long countIncompleteObjects() {
    return getStatuses().values().stream()
        .filter(copy -> copy.getChangeHistory() == ChangeHistoryState.CHANGE_HISTORY_STATE_COPYING)
        .mapToLong(
            copy -> context.clusterState.getShardMap().getObjects(copy.getShard()).getObjectCount())
        .sum();
  }

  private void readPath(long source, ChangePath path, Consumer<Optional<ChangeBlocks>> callback) {
    boolean behind =
        context.cluster.isKnownObject(path.getObject()) && isBehind.test(path.getObject());
    store.readPath(
        source,
        path,
        reply ->
            callback.accept(
                reply
                    .filter(blocks -> !behind || blocks.getBlocksCount() > 0)
                    .map(this::confirmPrecedingBlock)));
  }

  /** The files also keep the blocks of discarded heights, so only a later block is named. */
  private ChangeBlocks confirmPrecedingBlock(ChangeBlocks blocks) {
    if (!blocks.hasPreceding()) {
      return blocks;
    }
    ChangeBlocks.Builder reply = blocks.toBuilder();
    reply.getPrecedingBuilder().setKnownTimeMs(context.clusterState.getLogTimeMs());
    return blocks.getPreceding().getLogTimeMs()
            > context.clusterState.getGlobalState().getDiscardTimeMs()
        ? reply.build()
        : reply.clearPreceding().build();
  }

  /** Only a host that holds the object may read its changes. */
  private void servePeer(int host, ChangePath path) {
    if (!context.clusterState.isInitialized()
        || !context.cluster.isKnownObject(path.getObject())
        || path.getDigest().size() != Digests.DIGEST_BYTES
        || !Views.isPlacedOn(
            context.clusterState.getGroup(
                context.clusterState.getShardMap().getShardOf(path.getObject())),
            host)) {
      return;
    }
    Roster roster = context.clusterState.getRoster();
    int tokenCount = backfill.isSaturated() ? SATURATED_REQUEST_TOKENS : 1;
    if (peerLimiter.tryAcquire(roster, host, tokenCount, context.getNowMs())) {
      // Each domain has one client's allowance of open reads.
      readPath(-1L - roster.getDomainOf(host), path, blocks -> sendReply(host, path, blocks));
    } else {
      sendReply(host, path, Optional.empty());
    }
  }

  private void sendReply(int host, ChangePath path, Optional<ChangeBlocks> blocks) {
    ChangeReply.Builder reply = ChangeReply.newBuilder().setPath(path);
    blocks.ifPresent(found -> reply.setBlocks(found).setLacksBlock(found.getBlocksCount() == 0));
    context.outbox.sendTransfer(host, TransferMessage.newBuilder().addChangeReplies(reply));
  }
}
