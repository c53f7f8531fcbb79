package io.cordon.operations.feed;

import io.cordon.client.changefeed.FeedCursor;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;

/** The destination of a feed's lines. It decides which of them a stored cursor may skip. */
interface LineSink {
  /** {@code cursor} is the position after {@code lines}, which are empty or end with a newline. */
  void writeLines(String lines, FeedCursor cursor) throws IOException;

  /** Returns the last position whose lines a crash would not lose. */
  @Nullable FeedCursor findDeliveredCursor() throws IOException;

  /** Returns the position after all lines, once they are delivered. No line may follow. */
  @Nullable FeedCursor awaitDelivery(long timeoutNs) throws IOException;

  /** Prints and flushes {@code text}. */
  static void printText(PrintWriter output, String text) throws IOException {
    output.print(text);
    if (output.checkError()) {
      throw new IOException("stopped after a write error");
    }
  }
}
