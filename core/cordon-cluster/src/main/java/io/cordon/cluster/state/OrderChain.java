package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.ChainRecord;
import io.cordon.cluster.proto.ConfigUse;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.OrderEntry;
import io.cordon.protocol.proto.OrderHead;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shard's order head and its recent heights. */
public final class OrderChain {
  /** Heights start at 1. */
  public static final long NO_HEIGHT = 0;

  /**
   * The newest entries are retained even if they are settled. A stopped copy that has every batch
   * can lack the entries that it had not synced, and those of later empty batches.
   */
  public static final int RECENT_ENTRY_COUNT = 16;

  private static final int CHECKPOINT_FLAG = 1;
  private static final int AUTHENTICATED_FLAG = 2;
  private static final int MARKER_FLAG = 4;
  private static final int RANGE_FLAG = 8;
  private static final int RECORDS_CHANGES_FLAG = 16;
  private static final int ISOLATES_REQUESTS_FLAG = 32;
  private static final int RECORDS_RESULTS_FLAG = 64;

  // The fields of a row, whose digest is that of the batch.
  private static final int VOTER_MASK = 0;
  private static final int FLAGS = 1;
  private static final int BATCH_KIB = 2;
  private static final int LOG_TIME_MS = 3;
  private static final int VIEW = 4;
  private static final int CONFIG_VERSION = 5;
  private static final int ABANDONED_HEIGHT = 6;

  /** The first of four fields. A snapshot omits them, which shrinks an entry to about 40 bytes. */
  private static final int PREVIOUS_ORDER_HASH = 7;

  public long lastCheckpointHeight;
  public long lastCheckpointLogTimeMs;
  public int kibSinceCheckpoint;

  /** The view has changed, or a checkpoint was voided, since the last checkpoint entry. */
  public boolean checkpointRequired;

  /** The last height that was ordered under each configuration version. */
  public final TreeMap<Long, Long> lastHeightByConfig = new TreeMap<>();

  private final int shard;
  private final ConfigHistory configs;
  private final DigestTable rows = new DigestTable(PREVIOUS_ORDER_HASH + 4);
  private final TreeMap<Long, ByteString> markedDigestsByHeight = new TreeMap<>();

  /** The entries' {@code object_ranges}, by the first height that has them. */
  private final TreeMap<Long, List<Integer>> objectRangesByHeight = new TreeMap<>();

  private long height;
  private long settledHeight;
  private ByteString orderHash;

  OrderChain(int shard, ChainRecord record, ConfigHistory configs) {
    this.shard = shard;
    this.configs = configs;
    height = record.getFirstHeight() - 1;
    orderHash = record.getPreviousOrderHash();
    record
        .getOwnershipsList()
        .forEach(
            item -> objectRangesByHeight.put(item.getFirstHeight(), item.getObjectRangesList()));
    Iterator<ByteString> markedDigests = record.getMarkedHeaderDigestsList().iterator();
    DigestTable stored = DigestTable.decodeRows(record.getEntries(), PREVIOUS_ORDER_HASH);
    for (int row = 0; row < stored.getRowCount(); row++) {
      OrderEntry.Builder entry = readUnlinkedEntry(stored, row);
      if ((stored.getField(row, FLAGS) & MARKER_FLAG) != 0) {
        entry.setMarkedHeaderDigest(markedDigests.next());
      }
      appendEntry(entry, stored.getField(row, CONFIG_VERSION), stored.getField(row, VOTER_MASK));
    }
    settledHeight = record.getSettledHeight();
    lastCheckpointHeight = record.getLastCheckpointHeight();
    lastCheckpointLogTimeMs = record.getLastCheckpointLogTimeMs();
    kibSinceCheckpoint = record.getKibSinceCheckpoint();
    checkpointRequired = record.getCheckpointRequired();
    record
        .getConfigUsesList()
        .forEach(use -> lastHeightByConfig.put(use.getVersion(), use.getLastHeight()));
  }

  ChainRecord toRecord() {
    ChainRecord.Builder record =
        ChainRecord.newBuilder()
            .setFirstHeight(getFirstHeight())
            .setPreviousOrderHash(rows.getRowCount() == 0 ? orderHash : getPreviousOrderHash(0))
            .setEntries(rows.encodeRows(PREVIOUS_ORDER_HASH))
            .addAllMarkedHeaderDigests(markedDigestsByHeight.values())
            .setSettledHeight(settledHeight)
            .setLastCheckpointHeight(lastCheckpointHeight)
            .setLastCheckpointLogTimeMs(lastCheckpointLogTimeMs)
            .setKibSinceCheckpoint(kibSinceCheckpoint)
            .setCheckpointRequired(checkpointRequired);
    lastHeightByConfig.forEach(
        (version, lastHeight) ->
            record.addConfigUses(
                ConfigUse.newBuilder().setVersion(version).setLastHeight(lastHeight)));
    objectRangesByHeight.forEach(
        (firstHeight, ranges) ->
            record.addOwnershipsBuilder().setFirstHeight(firstHeight).addAllObjectRanges(ranges));
    return record.build();
  }

  public long getHeight() {
    return height;
  }

  /** Returns the oldest retained height, or the next height if none is retained. */
  public long getFirstHeight() {
    return height + 1 - rows.getRowCount();
  }

  public OrderHead getHead() {
    return OrderHead.newBuilder().setShard(shard).setHeight(height).setOrderHash(orderHash).build();
  }

  /** Links {@code entry}, which it modifies, to the head and makes it the head. */
  public OrderEntry appendEntry(OrderEntry.Builder entry, long configVersion, long voterMask) {
    height++;
    OrderEntry linked =
        entry
            .setShard(shard)
            .setHeight(height)
            .setPreviousOrderHash(orderHash)
            .addAllObjectRanges(getObjectRanges(height))
            .build();
    int row = rows.addRow(PackedDigest.fromByteString(linked.getBatchDigest()));
    rows.setField(row, VOTER_MASK, voterMask);
    rows.setField(
        row,
        FLAGS,
        (linked.getAbandonsRange() ? RANGE_FLAG : 0)
            | (linked.getCheckpoint() ? CHECKPOINT_FLAG : 0)
            | (linked.getRecordsChanges() ? RECORDS_CHANGES_FLAG : 0)
            | (linked.getRecordsResults() ? RECORDS_RESULTS_FLAG : 0)
            | (linked.getIsolatesRequests() ? ISOLATES_REQUESTS_FLAG : 0)
            | (linked.getAuthenticated() ? AUTHENTICATED_FLAG : 0));
    rows.setField(row, BATCH_KIB, linked.getBatchKib());
    rows.setField(row, LOG_TIME_MS, linked.getLogTimeMs());
    rows.setField(row, VIEW, linked.getView());
    rows.setField(row, CONFIG_VERSION, configVersion);
    rows.setField(row, ABANDONED_HEIGHT, linked.getAbandonedHeight());
    PackedDigest previous = PackedDigest.fromByteString(orderHash);
    rows.setField(row, PREVIOUS_ORDER_HASH, previous.word0());
    rows.setField(row, PREVIOUS_ORDER_HASH + 1, previous.word1());
    rows.setField(row, PREVIOUS_ORDER_HASH + 2, previous.word2());
    rows.setField(row, PREVIOUS_ORDER_HASH + 3, previous.word3());
    if (!linked.getMarkedHeaderDigest().isEmpty()) {
      rows.setBits(row, FLAGS, MARKER_FLAG);
      markedDigestsByHeight.put(height, linked.getMarkedHeaderDigest());
    }
    orderHash = MessageDigests.hashOrderEntry(linked);
    lastHeightByConfig.put(configVersion, height);
    return linked;
  }

  /** Returns the highest unsettled height of {@code batchDigest}, or {@link #NO_HEIGHT}. */
  public long findHeight(PackedDigest batchDigest) {
    int row = rows.findLastRow(batchDigest, rows.getRowCount());
    return row == DigestTable.NO_ROW || getFirstHeight() + row <= settledHeight
        ? NO_HEIGHT
        : getFirstHeight() + row;
  }

  public @Nullable OrderedBatch findByHeight(long batchHeight) {
    if (batchHeight < getFirstHeight() || batchHeight <= settledHeight || batchHeight > height) {
      return null;
    }
    int row = (int) (batchHeight - getFirstHeight());
    return new OrderedBatch(readEntry(row), rows.getField(row, VOTER_MASK));
  }

  /** Returns the retained entries above {@code floorHeight}, and the recent ones below it. */
  public List<OrderEntry> listEntriesAbove(long floorHeight) {
    return streamRowsAbove(Math.min(floorHeight, height - RECENT_ENTRY_COUNT))
        .mapToObj(this::readEntry)
        .toList();
  }

  /** Returns false if {@code batch} executes as the empty batch, which every replica has. */
  public boolean needsBatch(OrderedBatch batch) {
    return !batch
            .getBatchDigest()
            .equals(MessageDigests.hashBatch(Batch.newBuilder().setShard(shard).build()))
        && streamRowsAbove(batch.height)
            .noneMatch(row -> rows.getField(row, ABANDONED_HEIGHT) == batch.height);
  }

  /**
   * Adds late voters to the retained {@code batchHeight} if it has {@code batchKib}. Witnesses
   * compute from the ordered sizes how much a voter must serve at once.
   */
  public void addVoters(long batchHeight, int batchKib, long voterMask) {
    int row = (int) (batchHeight - getFirstHeight());
    if (rows.getField(row, BATCH_KIB) == batchKib) {
      rows.setBits(row, VOTER_MASK, voterMask);
    }
  }

  public void removeVoter(long voterMask) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      rows.clearBits(row, VOTER_MASK, voterMask);
    }
  }

  /** Discards the heights up to {@code lastHeight}, but retains recent entries for the feed. */
  public void settleBatchesUpTo(long lastHeight) {
    settledHeight = Math.max(settledHeight, lastHeight);
    discardBatchesUpTo(Math.min(lastHeight, height - RECENT_ENTRY_COUNT));
  }

  public void discardBatchesUpTo(long lastHeight) {
    rows.removeFirstRows(countBatchesUpTo(lastHeight));
    markedDigestsByHeight.headMap(getFirstHeight()).clear();
    if (objectRangesByHeight.size() > 1) {
      objectRangesByHeight.headMap(objectRangesByHeight.floorKey(getFirstHeight())).clear();
    }
  }

  /** Returns the {@code object_ranges} of the next entry. */
  public List<Integer> getObjectRanges() {
    return getObjectRanges(height + 1);
  }

  /** Sets the {@code object_ranges} of all later entries. */
  public void setObjectRanges(List<Integer> objectRanges) {
    objectRangesByHeight.put(height + 1, objectRanges);
  }

  private List<Integer> getObjectRanges(long entryHeight) {
    Map.Entry<Long, List<Integer>> ranges = objectRangesByHeight.floorEntry(entryHeight);
    return ranges == null ? List.of() : ranges.getValue();
  }

  private IntStream streamRowsAbove(long floorHeight) {
    return IntStream.range(countBatchesUpTo(floorHeight), rows.getRowCount());
  }

  private int countBatchesUpTo(long lastHeight) {
    return Math.clamp(lastHeight + 1 - getFirstHeight(), 0, rows.getRowCount());
  }

  private OrderEntry readEntry(int row) {
    long rowHeight = getFirstHeight() + row;
    return readUnlinkedEntry(rows, row)
        .setShard(shard)
        .setHeight(rowHeight)
        .addAllObjectRanges(getObjectRanges(rowHeight))
        .setPreviousOrderHash(getPreviousOrderHash(row))
        .setMarkedHeaderDigest(markedDigestsByHeight.getOrDefault(rowHeight, ByteString.EMPTY))
        .build();
  }

  private OrderEntry.Builder readUnlinkedEntry(DigestTable table, int row) {
    long flags = table.getField(row, FLAGS);
    return OrderEntry.newBuilder()
        .setBatchDigest(table.getDigest(row).toByteString())
        .setBatchKib((int) table.getField(row, BATCH_KIB))
        .setView(table.getField(row, VIEW))
        .setLogTimeMs(table.getField(row, LOG_TIME_MS))
        .setConfigDigest(configs.getDigest(table.getField(row, CONFIG_VERSION)))
        .setAbandonedHeight(table.getField(row, ABANDONED_HEIGHT))
        .setAbandonsRange((flags & RANGE_FLAG) != 0)
        .setRecordsChanges((flags & RECORDS_CHANGES_FLAG) != 0)
        .setRecordsResults((flags & RECORDS_RESULTS_FLAG) != 0)
        .setIsolatesRequests((flags & ISOLATES_REQUESTS_FLAG) != 0)
        .setAuthenticated((flags & AUTHENTICATED_FLAG) != 0)
        .setCheckpoint((flags & CHECKPOINT_FLAG) != 0);
  }

  private ByteString getPreviousOrderHash(int row) {
    return new PackedDigest(
            rows.getField(row, PREVIOUS_ORDER_HASH),
            rows.getField(row, PREVIOUS_ORDER_HASH + 1),
            rows.getField(row, PREVIOUS_ORDER_HASH + 2),
            rows.getField(row, PREVIOUS_ORDER_HASH + 3))
        .toByteString();
  }
}
