package io.cordon.manager;

import java.lang.ref.Reference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the heap's pages for the next state transfers resident. On a virtual machine the first
 * touch of a page costs about 4 ms for each MB, and the collector would pay that in its pauses. See
 * journal/transfer-cost.md.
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

  static final Duration TOUCH_INTERVAL = Duration.ofMillis(40);

  private final long maxResidentBytes;
  private long residentBytes;
  private long lastOldBytes;
  private int stableSeconds;

  HeapReserve(long heapBytes) {
    maxResidentBytes = heapBytes / 100 * MAX_HEAP_PERCENT;
  }

  /** Returns the size of the old generation together with its reserve. */
  long getTargetBytes(long oldBytes) {
    return Math.max(oldBytes, Math.min(oldBytes + MAX_RESERVE_BYTES, maxResidentBytes));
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
    return targetBytes - oldBytes;
  }

  /** Records that the heap's free pages were returned to the operating system. */
  void recordRelease() {
    residentBytes = 0;
  }

  /** Allocates {@code byteCount} bytes, which the next young collection frees. */
  static void touchPages(long byteCount, Duration regionInterval) {
    List<byte[]> arrays = new ArrayList<>();
    while ((long) arrays.size() * ARRAY_BYTES < byteCount) {
      arrays.add(new byte[ARRAY_BYTES]);
      LockSupport.parkNanos(regionInterval.toNanos());
    }
    Reference.reachabilityFence(arrays);
  }
}
