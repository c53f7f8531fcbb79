package io.cordon.replica.store;

import io.cordon.execution.NodeCache;
import io.cordon.execution.NodePosition;
import io.cordon.execution.StateChunk;
import io.cordon.execution.StoredStates;
import io.cordon.pages.DiskSpaceException;
import io.cordon.pages.FilePageStore;
import io.cordon.pages.PageDirectory;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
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

  /** Leaves the processor to the replay. */
  private static final long FIRST_COMPACTION_DELAY_MS = 10_000;

  /** With less idle time, in processors, the seconds of a compaction pass would delay requests. */
  private static final double MIN_IDLE_PROCESSOR_COUNT = 0.3;

  private static final long IDLE_SAMPLE_INTERVAL_MS = 3_000;

  private static final long WARNING_INTERVAL_MS = 10_000;
  private static final long DELETION_RETRY_DELAY_MS = 10_000;
  private static final int GROUP_CACHE_DIVISOR = 3;

  /** A check reads the sizes of about 20 files. */
  private static final int CHECKED_STORES_PER_INTERVAL = 32;

  /**
   * A host that leaves purgatory deletes its copies, and gets their shards back soon afterwards.
   */
  private static final long RELEASED_LIFETIME_MS = 600_000;

  final DiskQueue writeQueue;
  final DiskPressure pressure;
  private final Environment environment;
  private final DiskQueue compactionQueue;
  private final PageDirectory directory;
  private final NodeCache nodeCache;
  private final Map<Long, CopyPages> pagesByPartition = new TreeMap<>();

  /** The stores of deleted copies, by partition and the oldest first. */
  private final SequencedMap<Long, CopyPages> releasedPages = new LinkedHashMap<>();

  private final LongConsumer errorCounter;
  private long idleSampledAtMs;
  private long sampledIdleMs;
  private long nextWarningMs = Long.MIN_VALUE;
  private long nextFileCheckMs = Long.MIN_VALUE;

  HostPages(Environment environment) {
    this.environment = environment;
    writeQueue = new DiskQueue(environment);
    compactionQueue = new DiskQueue(environment);
    long groupCacheBytes = environment.getStateCacheBytes() / GROUP_CACHE_DIVISOR;
    directory = new PageDirectory(environment.getStateDisk(), groupCacheBytes);
    pressure = new DiskPressure(environment, directory.getBudget());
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
    directory.updateBudget();
    idleSampledAtMs = environment.getMonotonicTimeMs();
    sampledIdleMs = environment.getIdleTimeMs();
    environment.schedule(
        pressure.isLow() ? COMPACTION_INTERVAL_MS : FIRST_COMPACTION_DELAY_MS,
        this::runCompactionStep);
    new ScrubScheduler(environment, this, pagesByPartition.values()).scheduleStep();
    environment.scheduleRepeating(COMPACTION_INTERVAL_MS, this::deleteExcessPages);
  }

  /**
   * Reads at most the store's manifest. Returns null if the store is damaged and {@code isNeeded},
   * and replaces a damaged one that is not.
   */
  @Nullable CopyPages openPages(long partition, int shard, boolean isNeeded) {
    CopyPages pages = tryOpenPages(partition, shard, /* deletesFiles= */ false);
    return pages != null || isNeeded
        ? pages
        : tryOpenPages(partition, shard, /* deletesFiles= */ true);
  }

  /**
   * Returns the store with the newest snapshot of {@code shard}, if that can save a transfer much.
   */
  @Nullable CopyPages findTransferBase(int shard) {
    return Stream.concat(pagesByPartition.values().stream(), releasedPages.values().stream())
        .filter(pages -> pages.shard == shard && canSaveTransfer(pages))
        .max(Comparator.comparingLong(pages -> pages.snapshotHeight))
        .orElse(null);
  }

  /** Deletes the store of a deleted copy, once it is of no use as the base of a transfer. */
  void releasePages(long partition) {
    if (pagesByPartition.remove(partition) instanceof CopyPages pages && canSaveTransfer(pages)) {
      releasedPages.put(partition, pages);
      environment.schedule(RELEASED_LIFETIME_MS, () -> deleteReleasedPages(partition));
    } else {
      deletePages(partition);
    }
  }

  private static boolean canSaveTransfer(CopyPages pages) {
    return pages.store.getLiveBytes() > 2 * StateChunk.SPAN_BYTES
        && !pages.scrub.getDamagedPositions().contains(NodePosition.ROOT);
  }

  /** Deletes the released stores that have a successor, or all if the disk is short of space. */
  private void deleteExcessPages() {
    boolean lacksSpace =
        pressure.isLow() || directory.getLiveBytes() > environment.getStateCapacityBytes();
    new TreeMap<>(releasedPages)
        .forEach(
            (partition, pages) -> {
              if (lacksSpace || !pages.equals(findTransferBase(pages.shard))) {
                deleteReleasedPages(partition);
              }
            });
  }

  private void deleteReleasedPages(long partition) {
    if (releasedPages.remove(partition) != null) {
      deletePages(partition);
    }
  }

  /** A deletion that fails is repeated, also by the next start. */
  private void deletePages(long partition) {
    writeQueue.addTask(
        () -> {
          directory.deleteStore(partition);
          return partition;
        },
        _ -> {},
        error -> {
          reportError(error);
          environment.schedule(DELETION_RETRY_DELAY_MS, () -> deletePages(partition));
        });
  }

  void reportError(Exception error) {
    if (error instanceof DiskSpaceException refusal) {
      pressure.recordRefusal(refusal);
    }
    errorCounter.accept(1);
    if (environment.getMonotonicTimeMs() >= nextWarningMs) {
      nextWarningMs = environment.getMonotonicTimeMs() + WARNING_INTERVAL_MS;
      LOG.warn("An access to the page files failed: {}", error.getMessage());
    }
  }

  private @Nullable CopyPages tryOpenPages(long partition, int shard, boolean deletesFiles) {
    try {
      if (deletesFiles) {
        directory.deleteStore(partition);
      }
      FilePageStore store = directory.openStore(partition);
      return pagesByPartition.computeIfAbsent(
          partition,
          _ ->
              new CopyPages(
                  this,
                  shard,
                  store,
                  new StoredStates(store, nodeCache),
                  environment.getMonotonicTimeMs()));
    } catch (IOException e) {
      reportError(e);
      return null;
    }
  }

  private void scheduleCompaction() {
    environment.schedule(COMPACTION_INTERVAL_MS, this::runCompactionStep);
  }

  private void sampleIdleTime() {
    long elapsedMs = environment.getMonotonicTimeMs() - idleSampledAtMs;
    if (elapsedMs >= IDLE_SAMPLE_INTERVAL_MS) {
      long idleMs = environment.getIdleTimeMs() - sampledIdleMs;
      directory.setBusy(idleMs < MIN_IDLE_PROCESSOR_COUNT * elapsedMs);
      idleSampledAtMs += elapsedMs;
      sampledIdleMs += idleMs;
    }
  }

  private void runCompactionStep() {
    boolean checksFiles = environment.getMonotonicTimeMs() >= nextFileCheckMs;
    if (checksFiles) {
      nextFileCheckMs = environment.getMonotonicTimeMs() + COMPACTION_INTERVAL_MS;
    }
    sampleIdleTime();
    boolean isUrgent = pressure.isLow();
    compactionQueue.addTask(
        () -> {
          if (checksFiles) {
            directory.checkNextStores(CHECKED_STORES_PER_INTERVAL);
            nodeCache.setStateBytes(directory.getStateBytes());
          }
          return directory.runCompactionStep(isUrgent);
        },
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
