package io.cordon.manager;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** Keeps a long-running process independent of the reader of its standard error. */
public final class StandardError {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final long EXIT_TIMEOUT_MS = 2_000;

  private static volatile @Nullable DroppingOutputStream stream;

  private StandardError() {}

  /** Replaces {@link System#err} by a stream that never blocks. Later calls have no effect. */
  public static synchronized void installBuffer() {
    if (stream == null) {
      stream = new DroppingOutputStream(new FileOutputStream(FileDescriptor.err), BUFFER_BYTES);
      Charset charset = Charset.forName(System.getProperty("stderr.encoding", "UTF-8"), UTF_8);
      System.setErr(new PrintStream(stream, /* autoFlush= */ false, charset));
      Runtime.getRuntime().addShutdownHook(new Thread(StandardError::drainBuffer));
    }
  }

  public static boolean isBuffered() {
    return stream != null;
  }

  /** Copies the output of a child process to {@link System#err}, in a new thread. */
  public static void startCopying(InputStream input) {
    Thread.ofPlatform()
        .daemon()
        .name("cordon-child-output")
        .start(
            () -> {
              try (input) {
                input.transferTo(System.err);
              } catch (IOException _) {
                // Destroying a process closes its streams.
              }
            });
  }

  /** Precedes the end of the process. It allocates nothing. */
  static void drainBuffer() {
    if (stream instanceof DroppingOutputStream installedStream) {
      installedStream.beginExit(EXIT_TIMEOUT_MS);
    }
  }
}
