package io.cordon.operations.feed;

import io.cordon.client.changefeed.FeedCursor;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** A file or a terminal: a line is delivered when it has been written and, in a file, synced. */
final class DirectSink implements LineSink {
  private final PrintWriter output;
  private final boolean syncsStandardOutput;
  private @Nullable FeedCursor writtenCursor;

  DirectSink(PrintWriter output, boolean syncsStandardOutput) {
    this.output = output;
    this.syncsStandardOutput = syncsStandardOutput;
  }

  @Override
  public void writeLines(String lines, FeedCursor cursor) throws IOException {
    LineSink.printText(output, lines);
    writtenCursor = cursor;
  }

  /** Returns null after a failed sync, because a second one can succeed without the lines. */
  @Override
  public @Nullable FeedCursor findDeliveredCursor() throws IOException {
    FeedCursor cursor = writtenCursor;
    writtenCursor = null;
    if (cursor != null && syncsStandardOutput) {
      FileDescriptor.out.sync();
    }
    return cursor;
  }

  @Override
  public @Nullable FeedCursor awaitDelivery(long timeoutNs) throws IOException {
    return findDeliveredCursor();
  }
}
