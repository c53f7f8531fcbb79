package io.cordon.manager.containment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of objects by identity, for a JVM whose identity hashes are all equal. It hashes addresses,
 * and is rebuilt after each garbage collection, which may have moved the objects.
 */
final class IdentitySet {
  private static final List<GarbageCollectorMXBean> COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans();
  private static final MethodHandle ADDRESS_READER = JdkInternals.findReader("Int", int.class);
  private static final long CELL_OFFSET = findCellOffset();
  private static final int HASH_MULTIPLIER = 0x9e3779b9;

  private @Nullable Object[] slots = new Object[64];

  @SuppressWarnings("UnusedVariable") // It is read by its offset.
  private @Nullable Object addressCell;

  private int size;
  private long tableCollectionCount = countCollections();

  synchronized boolean containsObject(Object object) {
    int index = findSlot(object);
    return slots[index] != null;
  }

  /** Returns false if the set already has {@code object}. */
  synchronized boolean addObject(Object object) {
    int index = findSlot(object);
    if (slots[index] != null) {
      return false;
    }
    slots[index] = object;
    if (++size > slots.length / 2) {
      rebuildTable(2 * slots.length);
    }
    return true;
  }

  /** An empty slot proves absence only if no collection has run since the table was built. */
  private int findSlot(Object object) {
    int index = probeSlots(object);
    while (slots[index] == null && tableCollectionCount != countCollections()) {
      rebuildTable(slots.length);
      index = probeSlots(object);
    }
    return index;
  }

  private int probeSlots(Object object) {
    int mask = slots.length - 1;
    int index = (readAddress(object) * HASH_MULTIPLIER) >>> Integer.numberOfLeadingZeros(mask);
    while (slots[index] != null && slots[index] != object) {
      index = (index + 1) & mask;
    }
    return index;
  }

  /** Allocates nothing, so that rebuilding the table causes no further collection. */
  private int readAddress(Object object) {
    addressCell = object;
    VarHandle.fullFence();
    try {
      return (int) ADDRESS_READER.invokeExact((Object) this, CELL_OFFSET);
    } catch (Throwable e) {
      throw new InternalError(e);
    }
  }

  private static long findCellOffset() {
    try {
      return JdkInternals.findFieldOffset(
          JdkInternals.LOOKUP.findGetter(IdentitySet.class, "addressCell", Object.class),
          /* isStatic= */ false);
    } catch (ReflectiveOperationException e) {
      throw new InternalError(e);
    }
  }

  private void rebuildTable(int slotCount) {
    @Nullable Object[] previousSlots = slots;
    slots = new Object[slotCount];
    tableCollectionCount = countCollections();
    for (Object object : previousSlots) {
      if (object != null) {
        slots[probeSlots(object)] = object;
      }
    }
  }

  private static long countCollections() {
    long count = 0;
    for (GarbageCollectorMXBean collector : COLLECTORS) {
      count += collector.getCollectionCount();
    }
    return count;
  }
}
