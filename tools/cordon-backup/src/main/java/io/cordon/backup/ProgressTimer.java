package io.cordon.backup;

import io.cordon.client.changefeed.ChangeFeed;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Limits a long command's progress to one line every few seconds. */
public final class ProgressTimer {
  private static final long INTERVAL_MS = 5_000;
  private static final long MAX_QUIET_LAG_MS = 10_000;

  private final Consumer<String> progress;
  private long lastReportNs = System.nanoTime();

  public ProgressTimer(Consumer<String> progress) {
    this.progress = progress;
  }

  public void reportIfDue(Supplier<String> line) {
    if (BackupDownloader.hasElapsed(lastReportNs, INTERVAL_MS)) {
      lastReportNs = System.nanoTime();
      progress.accept(line.get());
    }
  }

  /** A consumer that follows the feed is silent while it is up to date. */
  public void reportFeed(ChangeFeed feed, boolean follows, long changeCount, long watermarkMs) {
    if (feed.describeStall().orElse(null) instanceof String stall) {
      reportIfDue(() -> "warning: " + stall);
    } else if (!follows || System.currentTimeMillis() - watermarkMs > MAX_QUIET_LAG_MS) {
      reportIfDue(
          () ->
              "Read %d changes; at least %d blocks remain."
                  .formatted(changeCount, feed.getBacklogBlockCount()));
    }
  }
}
