package io.cordon.storage;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Metrics;
import io.cordon.protocol.runtime.Storage;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Storage} whose only structure on disk is a log of changes, described in {@code
 * docs/storage-format.md}. The {@code Storage} methods must be called on the event loop.
 */
final class WriteAheadLog implements Storage, Closeable {
  /**
   * What both stores of a host are opened with.
   *
   * @param eventLoop runs callbacks; a task that throws must crash the host
   * @param metrics its counters are incremented from other threads
   */
  record Context(DiskFile.Opener opener, Executor eventLoop, Metrics metrics) {}

  private record SyncCall(long sequence, long startNs, Runnable callback) {}

  private interface BackgroundLoop {
    void runUntilClosed() throws IOException, InterruptedException;
  }

  private final LogOptions options;
  private final Origin origin;
  private final Context context;
  private final WriteQueue queue = new WriteQueue();
  private final LogIndex index = new LogIndex(queue);
  private final SegmentFiles files;
  private final SegmentChain chain;
  private final SpaceReserve reserve;
  private final Compactor compactor;
  private final Deque<SyncCall> syncCalls = new ArrayDeque<>();
  private final List<Thread> threads = new ArrayList<>();
  private @Nullable LogWriter writer;
  private boolean syncRequestScheduled;

  /** Recovers the store in {@code directory}. Nothing is written before {@link #startThreads}. */
  WriteAheadLog(Path directory, LogOptions options, Origin origin, Context context)
      throws IOException {
    this.options = options;
    this.origin = origin;
    this.context = context;
    files = new SegmentFiles(directory, context.opener());
    chain = new LogRecovery(files, index).recoverLog();
    reserve = new SpaceReserve(directory, context.opener());
    compactor = new Compactor(options, queue, index, chain, files, reserve);
  }

  /** Creates an empty store. Its first segment is not prewritten, so that hosts start fast. */
  static void createStore(Path directory, DiskFile.Opener opener) throws IOException {
    Files.createDirectories(directory);
    new SegmentFiles(directory, opener).createSegment(Segment.FIRST_ID, 0).close();
  }

  void startThreads() {
    String prefix = "storage_" + options.name();
    Metrics metrics = context.metrics();
    LongConsumer syncCounter =
        metrics.registerCounter(prefix + "_syncs", "Groups written and synced.");
    LongConsumer durationCounter =
        metrics.registerCounter(prefix + "_sync_us", "Time spent writing and syncing groups.");
    LongConsumer byteCounter =
        metrics.registerCounter(prefix + "_written_bytes", "Bytes appended, compaction included.");
    metrics.registerGauge(
        prefix + "_live_bytes", "Size of the current records.", index::getLiveBytes);
    metrics.registerGauge(
        prefix + "_unsynced_bytes", "Records that are not durable yet.", queue::getUnsyncedBytes);
    metrics.registerGauge(
        prefix + "_used_bytes",
        "Size of the log, obsolete records included.",
        () -> chain.getCompleteBytes() + chain.getActiveSegment().getEndOffset());
    writer =
        new LogWriter(
            options,
            queue,
            index,
            chain,
            reserve,
            compactor,
            (groupBytes, durationNs) -> {
              syncCounter.accept(1);
              durationCounter.accept(durationNs / 1_000);
              byteCounter.accept(groupBytes);
              compactor.wakeIfNeeded();
              context.eventLoop().execute(this::runCompletedCallbacks);
            });
    startThread("writer", writer::writeUntilClosed);
    startThread("compactor", compactor::compactUntilClosed);
  }

  @Override
  public Origin getOrigin() {
    return origin;
  }

  @Override
  public void put(StorageKey key, ByteString value) {
    index.putValue(key, value);
  }

  @Override
  public void deleteRange(Table table, long partition, long firstSequence, long lastSequence) {
    index.deleteRange(
        new LogRecord.DeleteRange(new StorageKey(table, partition, firstSequence), lastSequence));
  }

  @Override
  public @Nullable ByteString get(StorageKey key) {
    try {
      return index.getValue(key);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<StorageKey> listKeys(Table table) {
    return index.listKeys(table);
  }

  @Override
  public void sync(Runnable callback) {
    syncCalls.add(new SyncCall(queue.getQueuedSequence(), System.nanoTime(), callback));
    // The writer starts after the events that are ready now, so that their writes share the group.
    if (!syncRequestScheduled) {
      syncRequestScheduled = true;
      context.eventLoop().execute(this::requestSync);
    }
  }

  @Override
  public long getSyncWaitMs() {
    return syncCalls.peek() instanceof SyncCall oldest
        ? (System.nanoTime() - oldest.startNs()) / 1_000_000
        : 0;
  }

  @Override
  public boolean isWritable() {
    return !requireNonNull(writer).isFailing()
        && !reserve.isReleased()
        && queue.getUnsyncedBytes() <= options.maxUnsyncedBytes();
  }

  /** Makes the queued writes durable unless the disk is full. Call it after the last event. */
  @Override
  public void close() throws IOException {
    queue.close();
    compactor.wakeIfNeeded();
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while closing " + files.getDirectory(), e);
    }
    chain.close();
  }

  private void requestSync() {
    syncRequestScheduled = false;
    if (!syncCalls.isEmpty()) {
      queue.requestSync(syncCalls.getLast().sequence());
    }
    runCompletedCallbacks();
  }

  private void runCompletedCallbacks() {
    long durableSequence = queue.getDurableSequence();
    if (!syncCalls.isEmpty() && syncCalls.element().sequence() <= durableSequence) {
      chain.checkActiveSegmentAttached();
    }
    for (int count = syncCalls.size();
        count > 0 && syncCalls.element().sequence() <= durableSequence;
        count--) {
      syncCalls.remove().callback().run();
    }
  }

  private void startThread(String role, BackgroundLoop loop) {
    String name = "cordon-" + options.name() + "-" + role;
    threads.add(Thread.ofPlatform().name(name).daemon().start(() -> runOrCrash(name, loop)));
  }

  private void runOrCrash(String threadName, BackgroundLoop loop) {
    try {
      loop.runUntilClosed();
    } catch (Exception | Error e) {
      context
          .eventLoop()
          .execute(
              () -> {
                throw e instanceof DetachedStoreException detached
                    ? detached
                    : new IllegalStateException("thread " + threadName + " failed", e);
              });
    }
  }
}
