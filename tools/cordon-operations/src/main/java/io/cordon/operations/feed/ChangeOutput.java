package io.cordon.operations.feed;

import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.FeedCursorRecord;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes lines, and now and then the cursor after those that the {@link LineSink} has delivered, so
 * a kill can repeat lines but never lose one. An exit, SIGTERM and SIGINT wait for the delivery of
 * all lines, and so repeat none.
 */
public final class ChangeOutput implements AutoCloseable {
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");
  private static final long MAX_CURSOR_BYTES = 4 << 20;
  private static final long SHUTDOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);

  /** Its syncs delay those of every other process on the disk. */
  private static final long MAX_CURSOR_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  // S_IFMT and its values.
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int FIFO_TYPE = 0x1000;
  private static final int REGULAR_TYPE = 0x8000;
  private static final int SOCKET_TYPE = 0xC000;

  private final LineSink sink;
  private final @Nullable Path cursorFile;
  private final Semaphore writePermit = new Semaphore(1, /* fair= */ true);
  private final Thread shutdownHook = new Thread(this::finishOnSignal);
  private @Nullable FeedCursor storedCursor;
  private long nextStoreNs = System.nanoTime();

  /** It starts short, so that a process that is killed early still advances. */
  private long cursorIntervalNs = TimeUnit.MILLISECONDS.toNanos(250);

  /** {@code isStandardOutput} says whether {@code output} writes to this process's descriptor 1. */
  public ChangeOutput(
      PrintWriter output,
      boolean isStandardOutput,
      boolean isReaderUnbuffered,
      @Nullable Path cursorFile)
      throws IOException {
    int fileType =
        isStandardOutput
            ? (int) Files.getAttribute(STANDARD_OUTPUT, "unix:mode") & FILE_TYPE_MASK
            : 0;
    if (fileType == REGULAR_TYPE) {
      PartialLine.repairFile(
          STANDARD_OUTPUT,
          new FileOutputStream(FileDescriptor.out).getChannel(),
          cursorFile != null && Files.exists(cursorFile));
    }
    sink =
        cursorFile != null && (fileType == FIFO_TYPE || fileType == SOCKET_TYPE)
            ? new PipeSink(
                output,
                new StandardOutputPipe(fileType == SOCKET_TYPE),
                isReaderUnbuffered,
                System::nanoTime)
            : new DirectSink(output, cursorFile != null && fileType == REGULAR_TYPE);
    this.cursorFile = cursorFile;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void writePage(String lines, FeedCursor cursor) throws IOException, InterruptedException {
    writePermit.acquire();
    try {
      sink.writeLines(lines, cursor);
      if (System.nanoTime() - nextStoreNs >= 0) {
        storeCursor(sink.findDeliveredCursor());
        nextStoreNs = System.nanoTime() + cursorIntervalNs;
        cursorIntervalNs = Math.min(2 * cursorIntervalNs, MAX_CURSOR_INTERVAL_NS);
      }
    } finally {
      writePermit.release();
    }
  }

  public static FeedCursor readCursor(ClusterIdentity cluster, Path cursorFile) throws IOException {
    try {
      FeedCursor cursor =
          FeedCursor.fromRecord(
              JsonFiles.readMessage(cursorFile, MAX_CURSOR_BYTES, FeedCursorRecord.newBuilder())
                  .build());
      cursor.checkCluster(cluster);
      return cursor;
    } catch (InvalidMessageException | FeedException e) {
      throw new InvalidFileException(cursorFile, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() throws IOException {
    writePermit.acquireUninterruptibly();
    try {
      storeCursor(sink.awaitDelivery(Long.MAX_VALUE));
    } finally {
      writePermit.release();
      removeShutdownHook();
    }
  }

  private void removeShutdownHook() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The process is already exiting.
    }
  }

  private void storeCursor(@Nullable FeedCursor cursor) throws IOException {
    if (cursorFile != null && cursor != null && !cursor.equals(storedCursor)) {
      JsonFiles.writeMessage(cursorFile, cursor.toRecord(), "rw-------");
      storedCursor = cursor;
    }
  }

  /** Keeps the permit, so that no line follows the cursor. */
  private void finishOnSignal() {
    long deadlineNs = System.nanoTime() + SHUTDOWN_TIMEOUT_NS;
    try {
      if (!writePermit.tryAcquire(SHUTDOWN_TIMEOUT_NS, TimeUnit.NANOSECONDS)) {
        throw new IOException("standard output is blocked");
      }
      storeCursor(sink.awaitDelivery(deadlineNs - System.nanoTime()));
    } catch (IOException | InterruptedException e) {
      System.err.println("error: the last cursor was not stored: " + e.getMessage());
    }
  }
}
