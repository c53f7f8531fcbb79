package io.cordon.manager;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Ends a manager whose heap is too small. The collector frees a little each time, so the JVM would
 * throw no error, and the manager would hold its connections and make almost no progress.
 */
final class HeapMonitor {
  static final int MAX_EXHAUSTED_SAMPLES = 5;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  private static final int EXHAUSTED_PERCENT = 90;

  private int exhaustedSampleCount;

  static void startThread(EventLoop loop) {
    // Later there may be no memory for it.
    OutOfMemoryError error =
        new OutOfMemoryError("collections take most of the time, and the heap stays full");
    Thread.ofPlatform()
        .name("cordon-memory")
        .daemon()
        .start(
            () -> {
              try {
                new HeapMonitor().awaitExhaustion();
                loop.reportCrash(error);
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  /**
   * Returns how full the old generation was after its last collection, or is now if that is less.
   */
  static int readUsedPercent() {
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      if (pool.getType() == MemoryType.HEAP
          && pool.isUsageThresholdSupported()
          && pool.getCollectionUsage() instanceof MemoryUsage collected) {
        MemoryUsage current = pool.getUsage();
        return (int)
            (100
                * Math.min(collected.getUsed(), current.getUsed())
                / Math.max(1, current.getMax()));
      }
    }
    return 0;
  }

  /** Returns whether the heap is exhausted. One long pause is a single sample, and so is not. */
  boolean recordSample(int usedPercent, long collectionMs, long elapsedMs) {
    exhaustedSampleCount =
        usedPercent >= EXHAUSTED_PERCENT && 2 * collectionMs > elapsedMs
            ? exhaustedSampleCount + 1
            : 0;
    return exhaustedSampleCount >= MAX_EXHAUSTED_SAMPLES;
  }

  private void awaitExhaustion() throws InterruptedException {
    while (true) {
      long startNs = System.nanoTime();
      long startCollectionMs = readCollectionMs();
      Thread.sleep(SAMPLE_INTERVAL);
      if (recordSample(
          readUsedPercent(),
          readCollectionMs() - startCollectionMs,
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))) {
        return;
      }
    }
  }

  private static long readCollectionMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
