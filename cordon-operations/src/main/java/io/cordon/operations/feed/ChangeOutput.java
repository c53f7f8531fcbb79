package io.cordon.operations.feed;

import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.protocol.ClusterIdentity;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.files.JsonFiles;
import io.cordon.protocol.proto.FeedCursorRecord;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes lines, and now and then the cursor after them, so a kill can repeat lines but never lose
 * one. An exit, SIGTERM and SIGINT store the last cursor, and so repeat none.
 */
public final class ChangeOutput implements AutoCloseable {
  private static final long MAX_CURSOR_BYTES = 4 << 20;
  private static final long SHUTDOWN_TIMEOUT_MS = 5_000;

  /** Its syncs delay those of every other process on the disk. */
  private static final long MAX_CURSOR_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private final PrintWriter output;
  private final @Nullable Path cursorFile;
  private final Semaphore writePermit = new Semaphore(1, /* fair= */ true);
  private final Thread shutdownHook = new Thread(this::finishOnSignal);
  private @Nullable FeedCursor unstoredCursor;
  private long nextStoreNs = System.nanoTime();

  /** It starts short, so that a process that is killed early still advances. */
  private long cursorIntervalNs = TimeUnit.MILLISECONDS.toNanos(250);

  public ChangeOutput(PrintWriter output, @Nullable Path cursorFile) {
    this.output = output;
    this.cursorFile = cursorFile;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  void writePage(String lines, FeedCursor cursor) throws IOException, InterruptedException {
    writePermit.acquire();
    try {
      output.print(lines);
      if (output.checkError()) {
        throw new IOException("stopped after a write error");
      }
      unstoredCursor = cursor;
      if (System.nanoTime() - nextStoreNs >= 0) {
        storeCursor();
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
      storeCursor();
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

  private void storeCursor() throws IOException {
    if (cursorFile != null && unstoredCursor instanceof FeedCursor cursor) {
      unstoredCursor = null;
      if (Files.isRegularFile(Path.of("/dev/stdout"))) {
        FileDescriptor.out.sync();
      }
      JsonFiles.writeMessage(cursorFile, cursor.toRecord(), "rw-------");
      nextStoreNs = System.nanoTime() + cursorIntervalNs;
      cursorIntervalNs = Math.min(2 * cursorIntervalNs, MAX_CURSOR_INTERVAL_NS);
    }
  }

  /** Keeps the permit, so that no line follows the cursor. */
  private void finishOnSignal() {
    try {
      if (writePermit.tryAcquire(SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        storeCursor();
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("error: the cursor was not stored: " + e);
    }
  }
}
