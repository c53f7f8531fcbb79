package io.cordon.gateway;

import io.cordon.protocol.files.DurableFiles;
import io.cordon.protocol.files.InvalidFileException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to an owner-only file from its own thread, so no caller waits for the disk. It is
 * thread-safe.
 */
final class JsonLineWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JsonLineWriter.class);
  private static final long FLUSH_INTERVAL_MS = 100;

  private final Path file;
  private final FileChannel channel;
  private final boolean durable;
  private final BlockingQueue<byte[]> queuedLines;
  private final LongAdder droppedCount = new LongAdder();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("cordon-line-writer").factory());
  private final UnaryOperator<OutputStream> outputFilter;
  private final List<byte[]> unwrittenLines = new ArrayList<>();
  private boolean failing;

  /**
   * If {@code durable}, every write is synced, and repeated until it succeeds, which can duplicate
   * lines. Lines beyond {@code maxQueuedLines} are dropped.
   */
  JsonLineWriter(Path file, boolean durable, int maxQueuedLines) throws InvalidFileException {
    this(file, durable, maxQueuedLines, BufferedOutputStream::new);
  }

  /** Each flush writes through a new stream from {@code outputFilter}. */
  JsonLineWriter(
      Path file, boolean durable, int maxQueuedLines, UnaryOperator<OutputStream> outputFilter)
      throws InvalidFileException {
    this.outputFilter = outputFilter;
    this.file = file;
    this.durable = durable;
    queuedLines = new LinkedBlockingQueue<>(maxQueuedLines);
    try {
      channel =
          FileChannel.open(
              file,
              Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      if (durable) {
        DurableFiles.syncWithParent(file);
      }
    } catch (IOException e) {
      throw new InvalidFileException(file, "cannot be opened for appending (" + e + ")");
    }
    var _ =
        executor.scheduleWithFixedDelay(
            this::flushLines, FLUSH_INTERVAL_MS, FLUSH_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** {@code line} ends with a line feed. */
  void appendLine(byte[] line) {
    if (!queuedLines.offer(line)) {
      droppedCount.increment();
    }
  }

  long getDroppedCount() {
    return droppedCount.sum();
  }

  @Override
  public void close() {
    executor.close();
    flushLines();
    if (!unwrittenLines.isEmpty()) {
      LOGGER.error("{} lines were never appended to {}", unwrittenLines.size(), file);
    }
    try {
      channel.close();
    } catch (IOException e) {
      LOGGER.error("cannot close {}", file, e);
    }
  }

  private void flushLines() {
    queuedLines.drainTo(unwrittenLines);
    if (unwrittenLines.isEmpty()) {
      return;
    }
    try {
      OutputStream output = outputFilter.apply(Channels.newOutputStream(channel));
      if (failing) {
        output.write('\n'); // The failed write may have left an incomplete line.
      }
      for (byte[] line : unwrittenLines) {
        output.write(line);
      }
      output.flush();
      if (durable) {
        channel.force(false);
      }
      unwrittenLines.clear();
      failing = false;
    } catch (IOException e) {
      if (!durable) {
        droppedCount.add(unwrittenLines.size());
        unwrittenLines.clear();
      }
      if (!failing) {
        LOGGER.error("cannot append to {}", file, e);
      }
      failing = true;
    }
  }
}
