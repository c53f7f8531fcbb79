package io.cordon.index;

import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.protocol.proto.ChangeBlock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Commits pages on its own thread, while the caller reads the feed. A transaction has all pages
 * that arrived during the previous one, so a slow database writes each B-tree page less often.
 */
final class GroupCommitter implements AutoCloseable {
  /** Runs one transaction. It is not called again after a failure. */
  interface PageWriter {
    void applyPage(FeedPage page) throws IOException;
  }

  /** Rows and messages take about 15 times the size of their blocks' encoding. */
  private static final long MAX_PENDING_BYTES =
      Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final int MAX_PENDING_PAGES = 256;

  private final PageWriter writer;
  private final BackgroundTask transaction = new BackgroundTask();
  private final List<FeedPage> pendingPages = new ArrayList<>();
  private long pendingBytes;

  GroupCommitter(PageWriter writer) {
    this.writer = writer;
  }

  /** Blocks only if too much is pending. Call it for empty pages too, to start transactions. */
  void addPage(FeedPage page) throws IOException {
    if (!page.ranges().isEmpty()) {
      pendingPages.add(page);
      pendingBytes += page.listBlocks().stream().mapToLong(ChangeBlock::getSerializedSize).sum();
    }
    if (transaction.isDone()
        || pendingBytes >= MAX_PENDING_BYTES
        || pendingPages.size() >= MAX_PENDING_PAGES) {
      startTransaction();
    }
  }

  /** Commits the pending pages. */
  @Override
  public void close() throws IOException {
    try (transaction) {
      startTransaction();
    }
  }

  private void startTransaction() throws IOException {
    transaction.waitForTask();
    if (!pendingPages.isEmpty()) {
      List<ChangeRange> ranges =
          pendingPages.stream().flatMap(page -> page.ranges().stream()).toList();
      FeedPage group = new FeedPage(ranges, pendingPages.getLast().cursor());
      pendingPages.clear();
      pendingBytes = 0;
      transaction.startTask(() -> writer.applyPage(group));
    }
  }
}
