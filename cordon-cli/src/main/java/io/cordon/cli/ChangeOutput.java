package io.cordon.cli;

import io.cordon.client.changefeed.FeedCursor;
import io.cordon.protocol.files.JsonFiles;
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
final class ChangeOutput implements AutoCloseable {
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

  ChangeOutput(PrintWriter output, @Nullable Path cursorFile) {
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
