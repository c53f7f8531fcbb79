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
  /** The kernel keeps 15 characters, and {@link BackgroundPriority} matches them. */
  static final String THREAD_NAME = "cordon-heap";

  static final long MAX_GROWTH_BYTES = 256L << 20;

  /** The least distance from the peak at the start of a cycle. Released pages fault again later. */
  static final long MIN_RELEASE_BYTES = MAX_GROWTH_BYTES + (64L << 20);

  /** Young collections reclaim what a cycle has found, a part each, and need time for that. */
  static final int MIN_INTERVAL_SECONDS = 10;

  /** An idle host also has to find the states that it has deleted, and release their pages. */
  static final int MAX_INTERVAL_SECONDS = 60;

  /** A smaller old generation is not worth the processor time of a collection. */
  private static final long MIN_OLD_BYTES = 512L << 20;

  /** In a small heap, the smallest old generation that is collected is this fraction of it. */
  private static final int MIN_OLD_HEAP_DIVISOR = 3;

  private static final String OLD_POOL_NAME = "G1 Old Gen";

  enum Action {
    NONE,
    COLLECT,
    /** Returns the pages of an earlier peak to the operating system. */
    RELEASE
  }

  private final long minOldBytes;

  private long lowestOldBytes = Long.MAX_VALUE;
  private long peakOldBytes;
  private int elapsedSeconds;

  CollectionTrigger(long heapBytes) {
    minOldBytes = Math.min(MIN_OLD_BYTES, heapBytes / MIN_OLD_HEAP_DIVISOR);
  }

  /** Has no effect with another collector, or if an explicit collection would stop all threads. */
  static void startThread() {
    if (Boolean.parseBoolean(getVm().getVMOption("ExplicitGCInvokesConcurrent").getValue())) {
      Runtime runtime = Runtime.getRuntime();
      CollectionTrigger trigger = new CollectionTrigger(runtime.maxMemory());
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().equals(OLD_POOL_NAME))
          .findFirst()
          .ifPresent(
              pool ->
                  Thread.ofPlatform()
                      .name(THREAD_NAME)
                      .daemon()
                      .start(() -> trigger.watchPool(pool)));
    }
  }

  /** Returns what is due. Call it once a second. */
  Action recordUsage(long oldBytes) {
    lowestOldBytes = Math.min(lowestOldBytes, oldBytes);
    peakOldBytes = Math.max(peakOldBytes, oldBytes);
    boolean grown = oldBytes >= lowestOldBytes + MAX_GROWTH_BYTES;
    if (++elapsedSeconds < (grown ? MIN_INTERVAL_SECONDS : MAX_INTERVAL_SECONDS)
        || oldBytes < minOldBytes) {
      return Action.NONE;
    }
    elapsedSeconds = 0;

    lowestOldBytes = oldBytes;
    if (peakOldBytes - oldBytes < MIN_RELEASE_BYTES) {
      return Action.COLLECT;
    }
    peakOldBytes = oldBytes;
    return Action.RELEASE;
  }

  private void watchPool(MemoryPoolMXBean pool) {
    BackgroundPriority.lowerPriority();

    try {
      while (true) {
        Thread.sleep(Duration.ofSeconds(1));

        switch (recordUsage(pool.getUsage().getUsed())) {
          case NONE -> {}
          case COLLECT -> System.gc();
          case RELEASE -> releaseMemory();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** G1 resizes the heap during a cycle, so one cycle shrinks it and the next restores its size. */
  private static void releaseMemory() throws InterruptedException {
    getVm().setVMOption("MinHeapFreeRatio", "0");
    getVm().setVMOption("MaxHeapFreeRatio", "8");
    System.gc();
    // A background task uncommits the regions, unless the heap grows again first.
    Thread.sleep(Duration.ofSeconds(1));
    getVm().setVMOption("MaxHeapFreeRatio", "100");
    getVm().setVMOption("MinHeapFreeRatio", "99");
    System.gc();
  }

  private static HotSpotDiagnosticMXBean getVm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
