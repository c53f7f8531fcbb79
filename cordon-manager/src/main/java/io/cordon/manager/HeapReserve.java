package io.cordon.manager;

import java.lang.management.MemoryPoolMXBean;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps the heap's pages for its next growth, such as a state transfer, resident. On a virtual
 * machine the first touch of a page costs 4 to 25 ms for each MB, and the collector would pay that
 * in its pauses. See journal/transfer-cost.md.
 */
final class HeapReserve {
  static final long MAX_RESERVE_BYTES = Long.getLong("cordon.heap.reserve.mib", 256) << 20;

  /** With 4 GiB of memory, the reserve then keeps the process under 1.5 GiB. */
  static final int MAX_HEAP_PERCENT = 41;

  /** Touching waits until no state has been loaded or transferred for this long. */
  static final int STABLE_SECONDS = 3;

  private static final long MAX_STABLE_GROWTH_BYTES = 8 << 20;
  private static final long MIN_TOUCHED_BYTES = 32 << 20;

  /** G1 gives an array of this size the lowest free region, where the old generation grows next. */
  private static final int ARRAY_BYTES = (2 << 20) - 64;

  /** The thread sleeps this many times as long as it has touched pages. */
  private static final int SLEEP_FACTOR = 3;

  /** A longer time for one array is a pause of the process. */
  private static final long MAX_TOUCH_NS = 100_000_000;

  /** More collector threads fault pages in parallel, and such a machine may run many managers. */
  private static final int MAX_PROCESSOR_COUNT = 2;

  private final long minOldBytes;
  private final long maxResidentBytes;
  private long residentBytes;
  private long lastOldBytes;
  private int stableSeconds;

  /** An old generation below {@code minOldBytes} is not collected, and so grows to that size. */
  HeapReserve(long heapBytes, long minOldBytes, int processorCount) {
    this.minOldBytes = minOldBytes;
    maxResidentBytes =
        processorCount > MAX_PROCESSOR_COUNT ? 0 : heapBytes / 100 * MAX_HEAP_PERCENT;
  }

  /** Returns the size of the old generation together with its reserve. */
  long getTargetBytes(long oldBytes) {
    long targetBytes = oldBytes < minOldBytes ? minOldBytes : oldBytes + MAX_RESERVE_BYTES;
    return Math.max(oldBytes, Math.min(targetBytes, maxResidentBytes));
  }

  /** Returns the argument for {@link #touchPages}, or 0. Call it once a second. */
  long recordUsage(long oldBytes) {
    stableSeconds = oldBytes - lastOldBytes > MAX_STABLE_GROWTH_BYTES ? 0 : stableSeconds + 1;
    lastOldBytes = oldBytes;
    residentBytes = Math.max(residentBytes, oldBytes);
    long targetBytes = getTargetBytes(oldBytes);
    if (stableSeconds < STABLE_SECONDS || targetBytes - residentBytes < MIN_TOUCHED_BYTES) {
      return 0;
    }
    residentBytes = targetBytes;
    return targetBytes;
  }

  /** Records that the heap's free pages were returned to the operating system. */
  void recordRelease() {
    residentBytes = 0;
  }

  /**
   * Fills {@code oldPool} to {@code targetBytes} with arrays that the next young collection frees.
   */
  static void touchPages(MemoryPoolMXBean oldPool, long targetBytes) throws InterruptedException {
    byte[][] arrays = new byte[Math.toIntExact(targetBytes / ARRAY_BYTES)][];
    for (int i = 0; i < arrays.length && oldPool.getUsage().getUsed() < targetBytes; i++) {
      long startNs = System.nanoTime();
      arrays[i] = new byte[ARRAY_BYTES];
      Thread.sleep(
          Duration.ofNanos(SLEEP_FACTOR * Math.min(MAX_TOUCH_NS, System.nanoTime() - startNs)));
    }
    // If the outer array was promoted, its references would keep the others until the next cycle.
    Arrays.fill(arrays, null);
    Reference.reachabilityFence(arrays);
  }
}
