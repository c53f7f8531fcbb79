package io.cordon.operations.feed;

import io.cordon.client.changefeed.FeedCursor;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A pipe or a socket, whose reader acknowledges nothing and can hold lines in buffers.
 *
 * <p>The last newline of each write waits until the pipe is empty. A reader takes it with a further
 * read, which it makes only after it has processed the earlier lines. A filter can keep a line in
 * its output buffer for any time, so no line is delivered before the end. If the reader is known to
 * be unbuffered, the delivered position only stays behind by more than a pipeline's later pipes.
 */
final class PipeSink implements LineSink {
  static final int MAX_BUFFERED_CHARACTERS = 1 << 20;
  static final long MAX_BUFFERING_NS = TimeUnit.MINUTES.toNanos(10);

  /** A reader that fails on the last line, or gets the same signal, has this long to exit. */
  private static final int READER_EXIT_TIMEOUT_MS = 250;

  private static final long MIN_POLL_INTERVAL_NS = 50_000;
  private static final long MAX_POLL_INTERVAL_NS = 20_000_000;

  /** The writing end of a pipe. */
  interface Pipe {
    boolean isEmpty() throws IOException;

    /** Returns whether the reader has closed its end, or does so within {@code timeoutMs}. */
    boolean awaitClosure(int timeoutMs) throws IOException;
  }

  private record PendingWrite(long endOffset, long writeTimeNs, FeedCursor cursor) {}

  private final PrintWriter output;
  private final Pipe pipe;
  private final boolean isReaderUnbuffered;
  private final LongSupplier clockNs;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private long characterCount;
  private @Nullable FeedCursor deliveredCursor;

  PipeSink(PrintWriter output, Pipe pipe, boolean isReaderUnbuffered, LongSupplier clockNs) {
    this.output = output;
    this.pipe = pipe;
    this.isReaderUnbuffered = isReaderUnbuffered;
    this.clockNs = clockNs;
  }

  @Override
  public void writeLines(String lines, FeedCursor cursor) throws IOException {
    if (!lines.isEmpty()) {
      LineSink.printText(output, lines.substring(0, lines.length() - 1));
      awaitEmptyPipe(Long.MAX_VALUE);
      LineSink.printText(output, "\n");
      characterCount += lines.length();
      if (!isReaderUnbuffered) {
        pendingWrites.clear();
      }
      pendingWrites.add(new PendingWrite(characterCount, clockNs.getAsLong(), cursor));
    } else if (pendingWrites.pollLast() instanceof PendingWrite last) {
      pendingWrites.add(new PendingWrite(last.endOffset(), last.writeTimeNs(), cursor));
    } else {
      deliveredCursor = cursor;
    }
    while (isReaderUnbuffered
        && pendingWrites.peek() instanceof PendingWrite oldest
        && isDelivered(oldest)) {
      deliveredCursor = pendingWrites.remove().cursor();
    }
  }

  @Override
  public @Nullable FeedCursor findDeliveredCursor() throws IOException {
    checkReader(/* timeoutMs= */ 0);
    return deliveredCursor;
  }

  @Override
  public @Nullable FeedCursor awaitDelivery(long timeoutNs) throws IOException {
    if (pendingWrites.peekLast() instanceof PendingWrite last) {
      awaitEmptyPipe(timeoutNs);
      checkReader(READER_EXIT_TIMEOUT_MS);
      pendingWrites.clear();
      deliveredCursor = last.cursor();
    }
    return deliveredCursor;
  }

  private boolean isDelivered(PendingWrite write) throws IOException {
    return characterCount - write.endOffset() >= MAX_BUFFERED_CHARACTERS
        || (clockNs.getAsLong() - write.writeTimeNs() >= MAX_BUFFERING_NS
            && pipe.isEmpty()
            && !pipe.awaitClosure(/* timeoutMs= */ 0));
  }

  private void awaitEmptyPipe(long timeoutNs) throws IOException {
    long startNs = clockNs.getAsLong();
    while (!pipe.isEmpty()) {
      checkReader(/* timeoutMs= */ 0);
      long elapsedNs = clockNs.getAsLong() - startNs;
      if (elapsedNs >= timeoutNs) {
        throw new IOException("the reader of standard output has not read every line");
      }
      LockSupport.parkNanos(Math.clamp(elapsedNs / 8, MIN_POLL_INTERVAL_NS, MAX_POLL_INTERVAL_NS));
    }
  }

  private void checkReader(int timeoutMs) throws IOException {
    if (pipe.awaitClosure(timeoutMs)) {
      throw new IOException(
          "the reader closed standard output before the end; the next run repeats the lines after the stored cursor");
    }
  }
}
