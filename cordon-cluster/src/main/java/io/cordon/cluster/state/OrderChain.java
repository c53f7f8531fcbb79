package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.ChainRecord;
import io.cordon.cluster.proto.ConfigUse;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An object's order head and its recent heights. */
public final class OrderChain {
  private static final int CHECKPOINT_FLAG = 1;
  private static final int MARKER_FLAG = 16;
  private static final int RANGE_FLAG = 32;
  private static final int AUTHENTICATED_FLAG = 2;

  public long lastCheckpointHeight;
  public long lastCheckpointLogTimeMs;
  public int kibSinceCheckpoint;

  /** The view has changed, or a checkpoint was voided, since the last checkpoint entry. */
  public boolean checkpointRequired;

  /** The last height that was ordered under each configuration version. */
  public final TreeMap<Long, Long> lastHeightByConfig = new TreeMap<>();

  private final int object;
  private final List<OrderedBatch> recentBatches = new ArrayList<>();
  private final DigestIndex digestIndex = new DigestIndex(recentBatches);
  private long height;
  private ByteString orderHash;

  OrderChain(int object, ChainRecord record, ConfigHistory configs) {
    this.object = object;
    height = record.getFirstHeight() - 1;
    orderHash = record.getPreviousOrderHash();
    Iterator<ByteString> markedDigests = record.getMarkedHeaderDigestsList().iterator();
    long logTimeMs = 0;
    for (int i = 0; i < record.getBatchDigestsCount(); i++) {
      logTimeMs += record.getLogTimeIncrementsMs(i);
      int flags = record.getFlags(i);
      OrderEntry.Builder entry =
          OrderEntry.newBuilder()
              .setBatchKib(record.getBatchKibs(i))
              .setView(record.getViews(i))
              .setBatchDigest(record.getBatchDigests(i))
              .setAbandonedHeight(record.getAbandonedHeights(i))
              .setAbandonsRange((flags & RANGE_FLAG) != 0)
              .setMarkedHeaderDigest(
                  (flags & MARKER_FLAG) == 0 ? ByteString.EMPTY : markedDigests.next())
              .setLogTimeMs(logTimeMs)
              .setConfigDigest(configs.getDigest(record.getConfigVersions(i)))
              .setAuthenticated((flags & AUTHENTICATED_FLAG) != 0)
              .setCheckpoint((flags & CHECKPOINT_FLAG) != 0);
      appendEntry(entry, record.getConfigVersions(i), record.getVoterMasks(i));
    }
    lastCheckpointHeight = record.getLastCheckpointHeight();
    lastCheckpointLogTimeMs = record.getLastCheckpointLogTimeMs();
    kibSinceCheckpoint = record.getKibSinceCheckpoint();
    checkpointRequired = record.getCheckpointRequired();
    record
        .getConfigUsesList()
        .forEach(use -> lastHeightByConfig.put(use.getVersion(), use.getLastHeight()));
  }

  /** The order hashes are left out and recomputed, which shrinks an entry to about 40 bytes. */
  ChainRecord toRecord() {
    ChainRecord.Builder record =
        ChainRecord.newBuilder()
            .setFirstHeight(getFirstHeight())
            .setPreviousOrderHash(
                recentBatches.isEmpty()
                    ? orderHash
                    : recentBatches.getFirst().getPreviousOrderHash())
            .setLastCheckpointHeight(lastCheckpointHeight)
            .setLastCheckpointLogTimeMs(lastCheckpointLogTimeMs)
            .setKibSinceCheckpoint(kibSinceCheckpoint)
            .setCheckpointRequired(checkpointRequired);
    long logTimeMs = 0;
    for (OrderedBatch batch : recentBatches) {

      record
          .addBatchKibs(batch.batchKib)
          .addBatchDigests(batch.getBatchDigest())
          .addLogTimeIncrementsMs(batch.logTimeMs - logTimeMs)
          .addViews(batch.view)
          .addAbandonedHeights(batch.abandonedHeight)
          .addConfigVersions(batch.configVersion)
          .addVoterMasks(batch.voterMask)
          .addFlags(
              (batch.abandonsRange ? RANGE_FLAG : 0)
                  | (batch.checkpoint ? CHECKPOINT_FLAG : 0)
                  | (batch.markedHeaderDigest.isEmpty() ? 0 : MARKER_FLAG)
                  | (batch.authenticated ? AUTHENTICATED_FLAG : 0));

      logTimeMs = batch.logTimeMs;
      if (!batch.markedHeaderDigest.isEmpty()) {
        record.addMarkedHeaderDigests(batch.markedHeaderDigest);
      }
    }
    lastHeightByConfig.forEach(
        (version, lastHeight) ->
            record.addConfigUses(
                ConfigUse.newBuilder().setVersion(version).setLastHeight(lastHeight)));
    return record.build();
  }

  public long getHeight() {
    return height;
  }

  /** Returns the oldest retained height, or the next height if none is retained. */
  long getFirstHeight() {
    return height + 1 - recentBatches.size();
  }

  public OrderHead getHead() {
    return OrderHead.newBuilder()
        .setObject(object)
        .setHeight(height)
        .setOrderHash(orderHash)
        .build();
  }

  /** Links {@code entry}, which it modifies, to the head and makes it the head. */
  public OrderedBatch appendEntry(OrderEntry.Builder entry, long configVersion, long voterMask) {
    height++;
    OrderEntry linked =
        entry.setObject(object).setHeight(height).setPreviousOrderHash(orderHash).build();
    OrderedBatch batch = new OrderedBatch(linked, configVersion, voterMask);
    orderHash = MessageDigests.hashOrderEntry(linked);
    recentBatches.add(batch);
    digestIndex.addLastBatch(linked.getBatchDigest());
    lastHeightByConfig.put(configVersion, height);
    return batch;
  }

  public @Nullable OrderedBatch findByDigest(ByteString batchDigest) {
    return digestIndex.findBatch(batchDigest);
  }

  public @Nullable OrderedBatch findByHeight(long batchHeight) {
    return batchHeight < getFirstHeight() || batchHeight > height
        ? null
        : recentBatches.get((int) (batchHeight - getFirstHeight()));
  }

  /** Returns the retained batches above {@code floorHeight}. */
  public List<OrderedBatch> getBatchesAbove(long floorHeight) {
    return recentBatches.subList(countBatchesUpTo(floorHeight), recentBatches.size());
  }

  /** Returns false if {@code batch} executes as the empty batch, which every replica has. */
  public boolean needsBatch(OrderedBatch batch) {
    return !batch.hasBatchDigest(
            MessageDigests.hashBatch(Batch.newBuilder().setObject(object).build()))
        && getBatchesAbove(batch.height).stream()
            .noneMatch(later -> later.abandonedHeight == batch.height);
  }

  public void removeVoter(long voterMask) {
    recentBatches.forEach(batch -> batch.voterMask &= ~voterMask);
  }

  public void discardBatchesUpTo(long lastHeight) {
    recentBatches.subList(0, countBatchesUpTo(lastHeight)).clear();
  }

  private int countBatchesUpTo(long lastHeight) {
    return Math.clamp(lastHeight + 1 - getFirstHeight(), 0, recentBatches.size());
  }
}
