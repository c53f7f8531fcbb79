package io.cordon.manager;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;

/**
 * Starts G1's concurrent collection of the old generation, so that resident memory follows the live
 * data and not the heap limit. G1's own threshold is a share of the heap: a low one marks without a
 * break on a host with many states, and a high one lets garbage fill the memory. See
 * journal/jvm-options.md.
 */
final class CollectionTrigger {
  /** A smaller old generation is not worth the processor time of a collection. */
  private static final long MIN_OLD_BYTES = 512L << 20;

  /** In a small heap, the smallest old generation that is collected is this fraction of it. */
  private static final int MIN_OLD_HEAP_DIVISOR = 3;

  static final long MAX_GROWTH_BYTES = 40L << 20;

  /** Young collections reclaim what a cycle has found, a part each, and need time for that. */
  static final int MIN_INTERVAL_SECONDS = 10;

  private static final String OLD_POOL_NAME = "G1 Old Gen";

  private final long minOldBytes;
  private long lowestOldBytes = Long.MAX_VALUE;
  private int elapsedSeconds;

  CollectionTrigger(long heapBytes) {
    minOldBytes = Math.min(MIN_OLD_BYTES, heapBytes / MIN_OLD_HEAP_DIVISOR);
  }

  /** Has no effect with another collector, or if an explicit collection would stop all threads. */
  static void startThread() {
    Thread.ofPlatform().name("cordon-collection").daemon().start(CollectionTrigger::watchHeap);
  }

  /** Returns whether a collection is due. Call it once a second. */
  boolean recordUsage(long oldBytes) {
    lowestOldBytes = Math.min(lowestOldBytes, oldBytes);
    if (++elapsedSeconds < MIN_INTERVAL_SECONDS
        || oldBytes < Math.max(minOldBytes, lowestOldBytes + MAX_GROWTH_BYTES)) {
      return false;
    }
    elapsedSeconds = 0;
    lowestOldBytes = oldBytes;
    return true;
  }

  private static void watchHeap() {
    String concurrent =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ExplicitGCInvokesConcurrent")
            .getValue();
    if (Boolean.parseBoolean(concurrent)) {
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals(OLD_POOL_NAME))
          .findFirst()
          .ifPresent(CollectionTrigger::watchPool);
    }
  }

  private static void watchPool(MemoryPoolMXBean pool) {
    CollectionTrigger trigger = new CollectionTrigger(Runtime.getRuntime().maxMemory());
    try {
      while (true) {
        Thread.sleep(Duration.ofSeconds(1));
        if (trigger.recordUsage(pool.getUsage().getUsed())) {
          System.gc();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
