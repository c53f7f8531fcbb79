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
 * Writes lines and then the cursor after them, so a kill can repeat lines but never lose one.
 * SIGTERM and SIGINT wait for the cursor, and so repeat none.
 */
final class ChangeOutput implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_MS = 5_000;

  private final PrintWriter output;
  private final @Nullable Path cursorFile;
  private final Semaphore writePermit = new Semaphore(1, /* fair= */ true);
  private final Thread shutdownHook = new Thread(this::blockWrites);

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
      if (cursorFile != null) {
        syncStandardOutput();
        JsonFiles.writeMessage(cursorFile, cursor.toRecord(), "rw-------");
      }
    } finally {
      writePermit.release();
    }
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The process is already exiting.
    }
  }

  private static void syncStandardOutput() throws IOException {
    if (Files.isRegularFile(Path.of("/dev/stdout"))) {
      FileDescriptor.out.sync();
    }
  }

  private void blockWrites() {
    try {
      boolean _ = writePermit.tryAcquire(SHUTDOWN_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
