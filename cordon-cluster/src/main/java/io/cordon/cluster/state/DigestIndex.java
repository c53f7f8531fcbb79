package io.cordon.cluster.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recent heights of one object by their batch digests. Most lookups are for a new digest,
 * and read one cache line of this open-addressed table.
 *
 * <p>A slot holds a nonzero hash of the digest and the low 32 bits of the height. Slots of
 * discarded heights stay until the table is rebuilt.
 */
final class DigestIndex {
  private static final int MIN_SLOT_COUNT = 16;

  private final List<OrderedBatch> batches;
  private long[] slots = new long[MIN_SLOT_COUNT];
  private int usedCount;

  /** {@code batches} is the chain's live list, whose heights are consecutive. */
  DigestIndex(List<OrderedBatch> batches) {
    this.batches = batches;
  }

  /** Follows each addition to the list. */
  void addLastBatch(ByteString digest) {
    if (4 * usedCount >= 3 * slots.length) {
      long[] oldSlots = slots;
      slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(batches.size()))];
      usedCount = 0;
      for (long slot : oldSlots) {
        if (slot != 0 && findBatchOfSlot(slot) != null) {
          insertSlot(slot);
        }
      }
    }
    insertSlot(
        (long) computeHash(digest) << Integer.SIZE
            | Integer.toUnsignedLong((int) batches.getLast().height));
  }

  /** Returns the highest batch of the list that has {@code digest}. */
  @Nullable OrderedBatch findBatch(ByteString digest) {
    int hash = computeHash(digest);
    int mask = slots.length - 1;
    OrderedBatch highest = null;
    for (int index = hash & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (getHash(slots[index]) == hash
          && findBatchOfSlot(slots[index]) instanceof OrderedBatch batch
          && (highest == null || batch.height > highest.height)
          && batch.hasBatchDigest(digest)) {
        highest = batch;
      }
    }
    return highest;
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int index = getHash(slot) & mask;
    while (slots[index] != 0) {
      index = (index + 1) & mask;
    }
    slots[index] = slot;
    usedCount++;
  }

  private @Nullable OrderedBatch findBatchOfSlot(long slot) {
    int offset = batches.isEmpty() ? -1 : (int) slot - (int) batches.getFirst().height;
    return offset >= 0 && offset < batches.size() ? batches.get(offset) : null;
  }

  private static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  private static int computeHash(ByteString digest) {
    return digest.hashCode() | Integer.MIN_VALUE;
  }
}
