package io.cordon.pages;

import io.cordon.execution.NodeRecord;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The busy groups of a host's stores, which lead from a root to a record's address. Each address
 * has one slot, so a hit takes no lock and changes no reference. It is thread-safe.
 */
public final class GroupCache {
  /** The largest group with its objects. */
  private static final int SLOT_BYTES =
      (NodeRecord.CHILD_BYTES + RecordAddress.BYTES) * NodeRecord.MAX_CHILD_COUNT + 128;

  private static final long FIBONACCI_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private static final class Slot {
    final int storeNumber;
    final RecordAddress address;
    final StoredGroup group;

    /** Whether it was read since another group last competed for the slot. Races are harmless. */
    boolean referenced;

    Slot(int storeNumber, RecordAddress address, StoredGroup group) {
      this.storeNumber = storeNumber;
      this.address = address;
      this.group = group;
    }
  }

  private final AtomicReferenceArray<@Nullable Slot> slots;
  private int storeCount;

  public GroupCache(long capacityBytes) {
    slots = new AtomicReferenceArray<>(Math.clamp(capacityBytes / SLOT_BYTES, 1, 1 << 30));
  }

  /** Returns the number that distinguishes a store's addresses from those of the others. */
  synchronized int registerStore() {
    return storeCount++;
  }

  @Nullable StoredGroup findGroup(int storeNumber, RecordAddress address) {
    Slot slot = slots.get(computeIndex(storeNumber, address));
    if (slot == null || slot.storeNumber != storeNumber || !slot.address.equals(address)) {
      return null;
    }
    slot.referenced = true;
    return slot.group;
  }

  void offerGroup(int storeNumber, RecordAddress address, StoredGroup group) {
    int index = computeIndex(storeNumber, address);
    if (slots.get(index) instanceof Slot occupant && occupant.referenced) {
      occupant.referenced = false;
    } else {
      slots.setRelease(index, new Slot(storeNumber, address, group));
    }
  }

  private int computeIndex(int storeNumber, RecordAddress address) {
    long key = ((long) storeNumber << 48) + ((long) address.segmentId() << 28) + address.offset();
    return (int) Math.unsignedMultiplyHigh(key * FIBONACCI_MULTIPLIER, slots.length());
  }
}
