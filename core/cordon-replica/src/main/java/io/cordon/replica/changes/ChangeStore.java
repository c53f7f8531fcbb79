package io.cordon.replica.changes;

import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.ObjectSet;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.store.DiskQueue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A host's history of changes, on the event loop. It writes the blocks of all objects together,
 * once a second. No request waits for that, because a replay recomputes what a crash loses. It
 * drops no block: a failed write is repeated, and execution pauses while it is {@link #isFull}.
 */
final class ChangeStore {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeStore.class);
  private static final long WRITE_DELAY_MS = 1_000;
  private static final long MAINTENANCE_INTERVAL_MS = 10_000;
  private static final int EARLY_WRITE_BYTES = 2 << 20;
  private static final int MAX_UNWRITTEN_BYTES = 32 << 20;
  private static final int MAX_READS_PER_SOURCE = 64;

  private record Height(int shard, long height) {}

  private record ChainCheck(Optional<ChangeBlock> block, long evictionTimeMs) {}

  private final Environment environment;
  private final LongSupplier logTimeMs;
  private final Runnable copyListener;
  private final long startTimeMs;
  private final DiskQueue queue;
  private final ChangeFiles files;
  private final LongConsumer errorCounter;
  private final LongConsumer servedCounter;
  private final Map<Long, Integer> readCountsBySource = new HashMap<>();
  private final Map<Height, Runnable> waitingSyncs = new LinkedHashMap<>();
  private RunBuffer collecting = new RunBuffer();
  private RunBuffer writing = new RunBuffer();
  private boolean writeScheduled;
  private boolean writeRunning;
  private boolean writeFailed;
  private ChangeFiles.Usage usage = new ChangeFiles.Usage(0, /* exceedsCapacity= */ false, 0, 0);
  private int handledRefillCount;
  private long nextWarningMs = Long.MIN_VALUE;

  /** {@code copyListener} runs on the disk thread after each write of copied blocks. */
  ChangeStore(Environment environment, LongSupplier logTimeMs, Runnable copyListener) {
    this.copyListener = copyListener;
    this.environment = environment;
    this.logTimeMs = logTimeMs;
    startTimeMs = environment.getMonotonicTimeMs();
    queue = new DiskQueue(environment);
    files = new ChangeFiles(environment.getChangeDisk());
    Metrics metrics = environment.getMetrics();
    errorCounter = metrics.registerCounter("change_errors", "Failed accesses to change files");
    servedCounter =
        metrics.registerCounter("change_served_blocks", "Blocks read for consumers and peers");
    metrics.registerGauge(
        "change_file_bytes", "Size of the history of changes", () -> usage.fileBytes());
  }

  void startMaintenance() {
    environment.schedule(
        MAINTENANCE_INTERVAL_MS,
        () -> {
          long nowMs = logTimeMs.getAsLong();
          long uptimeMs = environment.getMonotonicTimeMs() - startTimeMs;
          queue.addTask(
              () -> files.maintainFiles(nowMs, uptimeMs),
              newUsage -> {
                usage = newUsage;
                startMaintenance();
              },
              error -> {
                reportError(error);
                startMaintenance();
              });
        });
  }

  /** Returns true once after each deletion of blocks for which the history has room. */
  boolean takeRefillRequest() {
    boolean isRequested = handledRefillCount != usage.refillCount();
    handledRefillCount = usage.refillCount();
    return isRequested;
  }

  long getRetentionMs() {
    return environment.getChangeDisk().getRetentionMs();
  }

  /** Returns the log time up to which this host need keep no change. */
  long getExpiryTimeMs() {
    return Math.max(usage.evictionTimeMs(), logTimeMs.getAsLong() - getRetentionMs());
  }

  void addExecutedBlock(int shard, EncodedBlock block) {
    collecting.addExecutedBlock(shard, block);
    scheduleWrite();
  }

  void addCopiedBlock(EncodedBlock block) {
    collecting.addBlock(block, /* executed= */ false);
    scheduleWrite();
  }

  /** Returns whether the disk is so far behind that the host must compute no further block. */
  boolean isFull() {
    return collecting.getByteCount() + writing.getByteCount() >= MAX_UNWRITTEN_BYTES;
  }

  boolean hasFailedWrite() {
    return writeFailed;
  }

  /** Above the capacity, copying waits until the maintenance has chosen the blocks to delete. */
  boolean acceptsCopies() {
    return !writeFailed
        && !usage.exceedsCapacity()
        && collecting.getByteCount() < EARLY_WRITE_BYTES;
  }

  /** Returns whether the copied blocks, and the executed ones up to {@code height}, are durable. */
  boolean areBlocksDurable(ObjectSet objects, long height) {
    return !writeFailed
        && !collecting.hasBlockOf(objects, height)
        && !writing.hasBlockOf(objects, height);
  }

  /**
   * Returns the height up to which the blocks that {@code shard} has executed need no replay. They
   * include those of objects that a split has since moved, because only this shard replays them.
   */
  long getDurableHeight(int shard) {
    return Math.min(collecting.getFirstHeight(shard), writing.getFirstHeight(shard)) - 1;
  }

  /**
   * Writes at once, and runs {@code callback} when the durable height has reached {@code height}.
   * It replaces a callback that waits for the same height.
   */
  void syncBlocks(int shard, long height, Runnable callback) {
    if (getDurableHeight(shard) >= height) {
      callback.run();
      return;
    }
    waitingSyncs.put(new Height(shard, height), callback);
    if (!writeFailed) {
      startWrite();
    }
  }

  /** The callback gets nothing after a read error, or if {@code source} has too many open reads. */
  void readPath(long source, ChangePath path, Consumer<Optional<ChangeBlocks>> callback) {
    if (readCountsBySource.getOrDefault(source, 0) >= MAX_READS_PER_SOURCE) {
      callback.accept(Optional.empty());
      return;
    }
    readCountsBySource.merge(source, 1, Integer::sum);
    Consumer<Optional<ChangeBlocks>> finisher =
        reply -> {
          readCountsBySource.computeIfPresent(source, (_, count) -> count == 1 ? null : count - 1);
          reply.ifPresent(blocks -> servedCounter.accept(blocks.getBlocksCount()));
          callback.accept(reply);
        };
    List<ChangeRun> unwritten = listUnwrittenRuns(path.getObject());
    queue.addTask(
        () -> Optional.of(files.readPath(path, unwritten)),
        finisher,
        error -> {
          reportError(error);
          finisher.accept(Optional.empty());
        });
  }

  /** See {@link ChangeFiles#checkChain}. */
  void checkChain(
      ChangePath path,
      boolean skipsSpan,
      Consumer<Optional<ChangeBlock>> onSuccess,
      Runnable onFailure) {
    List<ChangeRun> unwritten = listUnwrittenRuns(path.getObject());
    queue.addTask(
        () ->
            new ChainCheck(files.checkChain(path, unwritten, skipsSpan), files.getEvictionTimeMs()),
        check -> {
          // After a start, a check can precede the first write and the first maintenance.
          usage =
              new ChangeFiles.Usage(
                  usage.fileBytes(),
                  usage.exceedsCapacity(),
                  check.evictionTimeMs,
                  usage.refillCount());
          onSuccess.accept(check.block);
        },
        error -> {
          reportError(error);
          onFailure.run();
        });
  }

  private List<ChangeRun> listUnwrittenRuns(int object) {
    return Stream.of(collecting, writing).flatMap(buffer -> buffer.streamRuns(object)).toList();
  }

  private void scheduleWrite() {
    if (collecting.getByteCount() >= EARLY_WRITE_BYTES && !writeFailed) {
      startWrite();
    } else if (!writeScheduled && collecting.getByteCount() + writing.getByteCount() > 0) {
      writeScheduled = true;
      environment.schedule(
          WRITE_DELAY_MS,
          () -> {
            writeScheduled = false;
            startWrite();
          });
    }
  }

  private void startWrite() {
    if (writeRunning || collecting.getByteCount() + writing.getByteCount() == 0) {
      return;
    }
    if (!writeFailed) {
      writing = collecting;
      collecting = new RunBuffer();
    }
    writeRunning = true;
    List<ChangeRun> executedRuns = writing.listRuns(/* executed= */ true);
    List<ChangeRun> copiedRuns = writing.listRuns(/* executed= */ false);
    long nowMs = logTimeMs.getAsLong();
    queue.addTask(
        () -> {
          ChangeFiles.Usage newUsage = files.appendRuns(executedRuns, copiedRuns, nowMs);
          if (!copiedRuns.isEmpty()) {
            copyListener.run();
          }
          return newUsage;
        },
        newUsage -> {
          usage = newUsage;
          writing = new RunBuffer();
          finishWrite(/* failed= */ false);
        },
        error -> {
          reportError(error);
          finishWrite(/* failed= */ true);
        });
  }

  private void finishWrite(boolean failed) {
    writeRunning = false;
    writeFailed = failed;
    Map<Height, Runnable> syncs = new LinkedHashMap<>(waitingSyncs);
    waitingSyncs.clear();
    syncs.forEach((key, callback) -> syncBlocks(key.shard, key.height, callback));
    scheduleWrite();
  }

  private void reportError(Exception error) {
    errorCounter.accept(1);
    if (environment.getMonotonicTimeMs() >= nextWarningMs) {
      nextWarningMs = environment.getMonotonicTimeMs() + MAINTENANCE_INTERVAL_MS;
      LOG.warn("An access to the change files failed: {}", error.getMessage());
    }
  }
}
