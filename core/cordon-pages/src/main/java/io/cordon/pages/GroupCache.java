package io.cordon.pages;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recently used groups of a host's stores, which lead from a root to a record's address. They
 * are packed into a ring of large arrays, which the collector neither copies nor scans. A hit in
 * the ring's oldest quarter appends the group again. It is thread-safe.
 *
 * <p>A write {@link #replaceGroup overwrites} a group only if its size stays, so small states would
 * fill the capacity with obsolete ones. The ring therefore reuses its oldest array once it is large
 * enough for the states.
 */
public final class GroupCache {
  /** Fills one of G1's regions. */
  private static final int MAX_SLAB_BYTES = (2 << 20) - 64;

  private static final int MIN_SLAB_BYTES = 4 << 10;

  /** Reusing a slab evicts all its groups, so a smaller ring would evict busy ones too. */
  private static final int MIN_SLAB_COUNT = 4;

  /** A group has 67 bytes for each page, so the ring holds several times the current groups. */
  private static final int STATE_BYTES_PER_RING_BYTE = 3;

  /** The mean group has about 200 bytes, so the index is at most two thirds full. */
  private static final int RING_BYTES_PER_SLOT = 128;

  /**
   * A slot is the store number and segment id, the offset and length, and the position in the ring.
   */
  private static final int SLOT_LONGS = 3;

  private static final int BUCKET_SLOTS = 8;
  private static final int BUCKET_LONGS = BUCKET_SLOTS * SLOT_LONGS;
  private static final long FIBONACCI_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final byte[] @Nullable [] slabs;
  private final int slabBytes;
  private final long ringBytes;
  private final int bucketCount;
  private long[] index = new long[0];

  /** Counts all appended bytes. A group is intact while it is within {@link #ringBytes} of this. */
  private long endPosition;

  /** The slabs of earlier positions have been reused. */
  private long startPosition;

  private long allocatedBytes;
  private long maxAllocatedBytes = Long.MAX_VALUE;
  private int storeCount;

  public GroupCache(long capacityBytes) {
    long slotCount = capacityBytes / (RING_BYTES_PER_SLOT + SLOT_LONGS * Long.BYTES);
    slabBytes = Math.clamp(slotCount * RING_BYTES_PER_SLOT, MIN_SLAB_BYTES, MAX_SLAB_BYTES);
    slabs = new byte[Math.clamp(slotCount * RING_BYTES_PER_SLOT / slabBytes, 1, 1 << 14)][];
    ringBytes = (long) slabs.length * slabBytes;
    bucketCount = (int) (ringBytes / RING_BYTES_PER_SLOT / BUCKET_SLOTS);
  }

  /** Limits the ring's further growth to what states of {@code stateBytes} in total need. */
  synchronized void setStateBytes(long stateBytes) {
    maxAllocatedBytes =
        Math.max((long) MIN_SLAB_COUNT * slabBytes, stateBytes / STATE_BYTES_PER_RING_BYTE);
  }

  synchronized long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the number that distinguishes a store's addresses from those of the others. */
  synchronized int registerStore() {
    return storeCount++;
  }

  synchronized @Nullable StoredGroup findGroup(int storeNumber, RecordAddress address) {
    int slot = findIntactSlot(storeNumber, address);
    if (slot < 0) {
      return null;
    }
    long position = index[slot + 2];
    byte[] slab = Objects.requireNonNull(slabs[getSlabIndex(position)]);
    int offset = (int) (position % slabBytes);
    byte[] bytes = Arrays.copyOfRange(slab, offset, offset + address.length());
    if (endPosition - position > countRetainedBytes() * 3 / 4) {
      index[slot + 2] = appendBytes(bytes);
    }
    return new StoredGroup(bytes);
  }

  synchronized void addGroup(int storeNumber, RecordAddress address, StoredGroup group) {
    if (index.length == 0) {
      index = new long[bucketCount * BUCKET_LONGS];
    }
    setSlot(storeNumber, address, appendBytes(group.nodeRecord.getBytes()));
  }

  /**
   * Overwrites the group at {@code oldAddress} with its successor, and returns whether it could.
   * Nearly every read is of the newest version, so the older group would only take space.
   */
  synchronized boolean replaceGroup(
      int storeNumber, RecordAddress oldAddress, RecordAddress address, StoredGroup group) {
    int slot =
        oldAddress.length() == address.length() ? findIntactSlot(storeNumber, oldAddress) : -1;
    if (slot < 0) {
      return false;
    }
    long position = index[slot + 2];
    Arrays.fill(index, slot, slot + SLOT_LONGS, 0);
    System.arraycopy(
        group.nodeRecord.getBytes(),
        0,
        Objects.requireNonNull(slabs[getSlabIndex(position)]),
        (int) (position % slabBytes),
        address.length());
    setSlot(storeNumber, address, position);
    return true;
  }

  /** Returns the slot of a group that the ring still has, or -1. */
  private int findIntactSlot(int storeNumber, RecordAddress address) {
    if (index.length == 0) {
      return -1;
    }
    int slot = findSlot(storeNumber, address);
    long position = index[slot + 2];
    return hasKey(slot, storeNumber, address)
            && position >= startPosition
            && endPosition - position <= ringBytes
            && slabs[getSlabIndex(position)] != null
        ? slot
        : -1;
  }

  private void setSlot(int storeNumber, RecordAddress address, long position) {
    int slot = findSlot(storeNumber, address);
    long ids = combineIds(storeNumber, address);
    long extent = combineExtent(address);
    // No call separates the three writes, because a service can overflow the stack in any call.
    index[slot + 2] = position;
    index[slot] = ids;
    index[slot + 1] = extent;
  }

  private long appendBytes(byte[] bytes) {
    int freeBytes = slabBytes - (int) (endPosition % slabBytes);
    long position = endPosition + (bytes.length > freeBytes ? freeBytes : 0);
    int slabIndex = getSlabIndex(position);
    byte[] slab = slabs[slabIndex] instanceof byte[] existing ? existing : acquireSlab();
    slabs[slabIndex] = slab;
    endPosition = position + bytes.length;
    System.arraycopy(bytes, 0, slab, (int) (position % slabBytes), bytes.length);
    return position;
  }

  private byte[] acquireSlab() {
    int oldestIndex = getSlabIndex(startPosition);
    if (allocatedBytes >= maxAllocatedBytes && slabs[oldestIndex] instanceof byte[] oldestSlab) {
      startPosition += slabBytes;
      slabs[oldestIndex] = null;
      return oldestSlab;
    }
    byte[] slab = new byte[slabBytes];
    allocatedBytes += slabBytes;
    return slab;
  }

  /** Returns how many bytes can be appended before a new group is evicted. */
  private long countRetainedBytes() {
    return allocatedBytes == ringBytes || maxAllocatedBytes >= ringBytes
        ? ringBytes
        : Math.max(allocatedBytes, maxAllocatedBytes) - slabBytes;
  }

  private int getSlabIndex(long position) {
    return (int) (position / slabBytes % slabs.length);
  }

  /** Returns the slot that has the key, or else one of its bucket that is unused or the oldest. */
  private int findSlot(int storeNumber, RecordAddress address) {
    long hash =
        (Long.rotateLeft(combineIds(storeNumber, address) * FIBONACCI_MULTIPLIER, 31)
                + address.offset())
            * FIBONACCI_MULTIPLIER;
    int firstSlot = (int) Math.unsignedMultiplyHigh(hash, bucketCount) * BUCKET_LONGS;
    int oldestSlot = firstSlot;
    for (int slot = firstSlot; slot < firstSlot + BUCKET_LONGS; slot += SLOT_LONGS) {
      if (hasKey(slot, storeNumber, address)) {
        return slot;
      }
      if (index[slot] == 0 || index[slot + 2] < index[oldestSlot + 2]) {
        oldestSlot = slot;
      }
    }
    return oldestSlot;
  }

  /** An unused slot matches no key, because segment ids start at 1. */
  private boolean hasKey(int slot, int storeNumber, RecordAddress address) {
    return index[slot] == combineIds(storeNumber, address)
        && index[slot + 1] == combineExtent(address);
  }

  /** An address from a stale locator can have a group's offset and another length. */
  private static long combineExtent(RecordAddress address) {
    return ((long) address.offset() << Integer.SIZE) | address.length();
  }

  private static long combineIds(int storeNumber, RecordAddress address) {
    return ((long) storeNumber << Integer.SIZE) | address.segmentId();
  }
}
