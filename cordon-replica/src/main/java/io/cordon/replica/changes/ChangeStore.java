package io.cordon.replica.changes;

import io.cordon.protocol.EncodedBlock;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeBlocks;
import io.cordon.protocol.proto.ChangePath;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.replica.proto.ChangeRun;
import io.cordon.replica.store.DiskQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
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
 * once a second. No request waits for that, because a replay recomputes what a crash loses.
 */
final class ChangeStore {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeStore.class);
  private static final long WRITE_DELAY_MS = 1_000;
  private static final long MAINTENANCE_INTERVAL_MS = 10_000;
  private static final int EARLY_WRITE_BYTES = 2 << 20;
  private static final int MAX_UNWRITTEN_BYTES = 32 << 20;
  private static final int MAX_READS_PER_SOURCE = 64;

  private final Environment environment;
  private final LongSupplier logTimeMs;
  private final DiskQueue queue;
  private final ChangeFiles files;
  private final LongConsumer errorCounter;
  private final LongConsumer servedCounter;
  private final Map<Long, Integer> readCountsBySource = new HashMap<>();
  private final List<Runnable> waitingSyncs = new ArrayList<>();
  private RunBuffer collecting = new RunBuffer();
  private RunBuffer writing = new RunBuffer();
  private boolean writeScheduled;
  private boolean writeRunning;
  private boolean writeFailed;
  private ChangeFiles.Usage usage = new ChangeFiles.Usage(0, Long.MAX_VALUE);
  private long nextWarningMs = Long.MIN_VALUE;

  ChangeStore(Environment environment, LongSupplier logTimeMs) {
    this.environment = environment;
    this.logTimeMs = logTimeMs;
    queue = new DiskQueue(environment);
    files = new ChangeFiles(environment.getChangeDisk());
    Metrics metrics = environment.getMetrics();
    errorCounter =
        metrics.registerCounter(
            "change_errors", "Failed accesses to change files, and dropped blocks");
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
          queue.addTask(
              () -> files.maintainFiles(nowMs),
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

  /** Returns the log time up to which this host keeps no change. */
  long getExpiryTimeMs() {
    return Math.max(0, logTimeMs.getAsLong() - environment.getChangeDisk().getRetentionMs());
  }

  /** Returns false if it has dropped {@code block}, because the disk fails or is too slow. */
  boolean addBlock(EncodedBlock block, boolean executed) {
    if (collecting.getByteCount() + writing.getByteCount() >= MAX_UNWRITTEN_BYTES) {
      reportError(
          new IOException(
              "a block is dropped, because " + MAX_UNWRITTEN_BYTES + " bytes are unwritten"));
      return false;
    }
    collecting.addBlock(block, executed);
    scheduleWrite();
    return true;
  }

  /** Near its capacity, the store would only delete what it has copied. */
  boolean acceptsCopies() {
    return !writeFailed
        && collecting.getByteCount() < EARLY_WRITE_BYTES
        && usage.fileBytes() < usage.capacityBytes() / 4 * 3;
  }

  /**
   * Returns the height up to which the object's blocks need no replay. A failing disk holds back no
   * snapshot, because only a snapshot frees the space of batches.
   */
  long getDurableHeight(int object) {
    return writeFailed
        ? Long.MAX_VALUE
        : Math.min(collecting.getFirstHeight(object), writing.getFirstHeight(object)) - 1;
  }

  /**
   * Writes at once, and runs {@code callback} when the durable height has reached {@code height}.
   */
  void syncBlocks(int object, long height, Runnable callback) {
    if (getDurableHeight(object) >= height) {
      callback.run();
    } else {
      waitingSyncs.add(() -> syncBlocks(object, height, callback));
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
    List<ChangeRun> unwritten =
        Stream.of(collecting, writing)
            .flatMap(buffer -> buffer.streamRuns(path.getObject()))
            .toList();
    queue.addTask(
        () -> Optional.of(files.readPath(path, unwritten)),
        finisher,
        error -> {
          reportError(error);
          finisher.accept(Optional.empty());
        });
  }

  /** See {@link ChangeFiles#findSpanStart}. An unreadable block counts as missing. */
  void findSpanStart(ChangePath path, Consumer<Optional<ChangeBlock>> callback) {
    queue.addTask(
        () -> files.findSpanStart(path),
        callback,
        error -> {
          reportError(error);
          callback.accept(Optional.empty());
        });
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
    List<ChangeRun> runs = writing.listRuns();
    long nowMs = logTimeMs.getAsLong();
    queue.addTask(
        () -> files.appendRuns(runs, nowMs),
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
    List<Runnable> syncs = List.copyOf(waitingSyncs);
    waitingSyncs.clear();
    syncs.forEach(Runnable::run);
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
