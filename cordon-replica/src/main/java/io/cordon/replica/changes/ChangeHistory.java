package io.cordon.replica.changes;

import io.cordon.execution.ChangeHeads;
import io.cordon.execution.ExecutedBatch;
import io.cordon.execution.ObjectState;
import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.Views;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.runtime.DomainLimiter;
import io.cordon.replica.host.ReplicaContext;
import io.cordon.replica.proto.ChangeReply;
import io.cordon.replica.proto.TransferMessage;
import io.cordon.replica.store.DiskQueue;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stores the blocks that a host computes, and serves them to consumers and new holders. */
public final class ChangeHistory {

  /** All peers share one client's allowance of open reads. */
  private static final long PEER_SOURCE = -1;

  private final ReplicaContext context;
  private final ChangeStore store;
  private final ChangeBackfill backfill;
  private final DiskQueue headReads;
  private final boolean enabled;
  private final DomainLimiter peerLimiter =
      new DomainLimiter(/* tokensPerSecond= */ 10, /* burstTokens= */ 20);

  public ChangeHistory(ReplicaContext context) {
    this.context = context;
    store = new ChangeStore(context.environment, context.clusterState::getLogTimeMs);
    backfill = new ChangeBackfill(context, store);
    headReads = new DiskQueue(context.environment);
    enabled = context.environment.getChangeDisk().getRetentionMs() > 0;
  }

  public void startMaintenance() {
    store.startMaintenance();
  }

  /** Takes the state that a copy executes from, whose earlier blocks the host may lack. */
  public void addBaseState(int object, ObjectState state) {
    headReads.addTask(
        () -> ChangeHeads.readHead(state, context.cluster.getClusterId(), object),
        head -> {
          if (enabled && head.getSequence() > 0) {
            backfill.startWalk(
                object, head.getSequence(), head.getDigests(0), head.getLogTimesMs(0));
          }
        },
        // Execution fails on the same page, and the repaired copy calls again.
        _ -> {});
  }

  public void recordExecuted(ExecutedBatch executed) {
    if (enabled
        && executed.changeBlock() instanceof EncodedBlock encoded
        && !store.addBlock(encoded, /* executed= */ true)) {
      ChangeBlock block = encoded.block();
      backfill.startWalk(
          block.getObject(), block.getSequence(), encoded.computeDigest(), block.getLogTimeMs());
    }
  }

  /** An endorser can be one of the only two correct hosts that compute {@code block}. */
  public void recordEndorsed(@Nullable EncodedBlock block) {
    if (enabled && block != null) {
      store.addBlock(block, /* executed= */ true);
    }
  }

  /**
   * Runs {@code callback} once the log storage, and the blocks up to {@code header}, are durable.
   */
  public void syncHeight(ResultHeader header, Runnable callback) {
    context
        .environment
        .getLogStorage()
        .sync(() -> store.syncBlocks(header.getObject(), header.getHeight(), callback));
  }

  /** Returns the highest height that a snapshot may have, so that a crash loses no block. */
  public long getMaxSnapshotHeight(int object) {
    return store.getDurableHeight(object);
  }

  /**
   * Serves a client whose role the caller has checked. The callback gets nothing if the host is
   * busy.
   */
  public void serveClient(int client, ChangePath path, Consumer<Optional<ChangeBlocks>> callback) {
    store.readPath(Integer.toUnsignedLong(client), path, callback);
  }

  public void handleMessage(int host, TransferMessage message) {
    message.getChangeRepliesList().forEach(reply -> backfill.acceptReply(host, reply));
    message.getChangeRequestsList().stream().limit(1).forEach(path -> servePeer(host, path));
  }

  /** Only a host that holds the object may read its changes. */
  private void servePeer(int host, ChangePath path) {
    Consumer<Optional<ChangeBlocks>> replier =
        blocks ->
            context.outbox.sendTransfer(
                host,
                TransferMessage.newBuilder()
                    .addChangeReplies(
                        ChangeReply.newBuilder()
                            .setPath(path)
                            .setBlocks(blocks.orElse(ChangeBlocks.getDefaultInstance()))));

    if (!context.clusterState.isInitialized()
        || !context.cluster.isKnownObject(path.getObject())
        || path.getDigest().size() != Digests.DIGEST_BYTES
        || !Views.isPlacedOn(context.clusterState.getGroup(path.getObject()), host)) {
      return;
    }
    if (peerLimiter.tryAcquire(context.clusterState.getRoster(), host, 1, context.getNowMs())
        && !backfill.isSaturated()) {
      store.readPath(PEER_SOURCE, path, replier);
    } else {
      replier.accept(Optional.empty());
    }
  }
}
