package io.cordon.replica.store;

import io.cordon.execution.NodeCache;
import io.cordon.execution.StoredStates;
import io.cordon.pages.FilePageStore;
import io.cordon.pages.PageDirectory;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The page stores of one host, with the caches and the two threads that they share. One thread
 * writes, so that the checkpoints of a copyset, which coincide, leave the processor and the disk to
 * requests. The other compacts.
 */
final class HostPages {
  private static final Logger LOG = LoggerFactory.getLogger(HostPages.class);
  private static final long COMPACTION_INTERVAL_MS = 1_000;
  private static final long WARNING_INTERVAL_MS = 10_000;
  private static final int GROUP_CACHE_DIVISOR = 5;

  final DiskQueue writeQueue;
  private final Environment environment;
  private final DiskQueue compactionQueue;
  private final PageDirectory directory;
  private final NodeCache nodeCache;
  private final Map<Long, CopyPages> pagesByPartition = new HashMap<>();
  private final LongConsumer errorCounter;
  private long nextWarningMs = Long.MIN_VALUE;

  HostPages(Environment environment) {
    this.environment = environment;
    writeQueue = new DiskQueue(environment);
    compactionQueue = new DiskQueue(environment);
    long groupCacheBytes = environment.getStateCacheBytes() / GROUP_CACHE_DIVISOR;
    directory = new PageDirectory(environment.getStateDisk(), groupCacheBytes);
    nodeCache = new NodeCache(environment.getStateCacheBytes() - groupCacheBytes);
    Metrics metrics = environment.getMetrics();
    errorCounter = metrics.registerCounter("page_errors", "Failed reads and writes of page files");
    metrics.registerGauge("page_file_bytes", "Size of the page files", directory::getFileBytes);
    metrics.registerGauge(
        "page_live_bytes", "Records that a version reaches", directory::getLiveBytes);
    metrics.registerGauge(
        "page_cached_bytes", "Written trie nodes in memory", nodeCache::getUsedBytes);
  }

  /**
   * Deletes the remains of the copies that are not in {@code partitions}, and starts compacting.
   */
  void start(Set<Long> partitions) {
    try {
      directory.listStoreIds().stream()
          .filter(id -> !partitions.contains(id))
          .forEach(this::deletePages);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    scheduleCompaction();
  }

  /**
   * Reads at most the store's manifest. Returns null if the store is damaged and {@code isNeeded},
   * and replaces a damaged one that is not.
   */
  @Nullable CopyPages openPages(long partition, boolean isNeeded) {
    CopyPages pages = tryOpenPages(partition, /* deletesFiles= */ false);
    return pages != null || isNeeded ? pages : tryOpenPages(partition, /* deletesFiles= */ true);
  }

  /** The next start repeats a deletion that fails. */
  void deletePages(long partition) {
    pagesByPartition.remove(partition);
    writeQueue.addTask(
        () -> {
          directory.deleteStore(partition);
          return partition;
        },
        _ -> {},
        this::reportError);
  }

  void reportError(Exception error) {
    errorCounter.accept(1);
    if (environment.getMonotonicTimeMs() >= nextWarningMs) {
      nextWarningMs = environment.getMonotonicTimeMs() + WARNING_INTERVAL_MS;
      LOG.warn("An access to the page files failed: {}", error.getMessage());
    }
  }

  private @Nullable CopyPages tryOpenPages(long partition, boolean deletesFiles) {
    try {
      if (deletesFiles) {
        directory.deleteStore(partition);
      }
      FilePageStore store = directory.openStore(partition);
      return pagesByPartition.computeIfAbsent(
          partition, _ -> new CopyPages(this, store, new StoredStates(store, nodeCache)));
    } catch (IOException e) {
      reportError(e);
      return null;
    }
  }

  private void scheduleCompaction() {
    environment.schedule(COMPACTION_INTERVAL_MS, this::runCompactionStep);
  }

  private void runCompactionStep() {
    compactionQueue.addTask(
        directory::runCompactionStep,
        hasAdvanced -> {
          if (hasAdvanced) {
            runCompactionStep();
          } else {
            scheduleCompaction();
          }
        },
        error -> {
          reportError(error);
          scheduleCompaction();
        });
  }
}
