package io.cordon.index;

import io.cordon.backup.BackupDirectory;
import io.cordon.backup.CertifiedSnapshot;
import io.cordon.backup.ConnectedHosts;
import io.cordon.backup.FeedSummary;
import io.cordon.backup.ProgressTimer;
import io.cordon.backup.RetriedCalls;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.VerifiedState;
import io.cordon.client.changefeed.ChangeFeed;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ServiceVersion;
import io.cordon.setup.ServiceSpec;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a database up to date from the change feed. {@code key} needs the changefeed role. */
public final class Indexer {
  private static final long PAGE_WAIT_MS = 100;
  private static final long HORIZON_INTERVAL_MS = 60_000;
  private static final long STATUS_TIMEOUT_MS = 2_000;

  private final CordonClient client;
  private final ClientKey key;
  private final FeedOptions options;
  private final Consumer<String> progress;
  private long changeCount;

  /** The operator changes up to this one are reflected in the writer's horizons. */
  private long configChangeCount;

  public Indexer(
      CordonClient client, ClientKey key, FeedOptions options, Consumer<String> progress) {
    this.client = client;
    this.key = key;
    this.options = options;
    this.progress = progress;
  }

  /** Reads {@code backups} only for a new index, or if the feed cannot continue from the cursor. */
  public FeedSummary updateIndex(Database database, @Nullable BackupDirectory backups)
      throws IOException, InterruptedException {
    IndexWriter writer = new IndexWriter(database, client.getCluster(), progress);
    // Refuses a key without the role before a long load.
    ChangeFeed.open(client, key, writer.getCursor(), options).close();
    writer.loadMissingObjects(backups);
    try {
      applyFeed(writer);
    } catch (FeedException e) {
      // A suppressed exception is that of a transaction, after which the writer is unusable.
      if (backups == null
          || !e.isCursorUnusable()
          || e.getSuppressed().length > 0
          || !writer.replaceOlderObjects(backups)) {
        throw e;
      }
      applyFeed(writer);
    }
    return new FeedSummary(changeCount, writer.getCursor().getWatermarkMs());
  }

  private void applyFeed(IndexWriter writer) throws IOException, InterruptedException {
    new RetriedCalls(options.timeoutMs(), progress)
        .callUntilSuccess(() -> refreshHorizon(writer, options.timeoutMs()));
    long horizonTimeMs = client.getLogTimeMs();
    ProgressTimer timer = new ProgressTimer(progress);
    try (ChangeFeed feed = ChangeFeed.open(client, key, writer.getCursor(), options);
        GroupCommitter committer =
            new GroupCommitter(page -> writer.applyPage(page, feed::getClientName))) {
      while (!feed.isFinished()) {
        FeedPage page = feed.pollPage(PAGE_WAIT_MS);
        committer.addPage(page);
        changeCount += page.listBlocks().stream().mapToLong(ChangeBlock::getChangesCount).sum();
        long watermarkMs = writer.getCursor().getWatermarkMs();
        timer.reportFeed(feed, options.follow(), changeCount, watermarkMs);
        if (watermarkMs - horizonTimeMs > HORIZON_INTERVAL_MS) {
          horizonTimeMs = watermarkMs;
          try {
            refreshHorizon(writer, STATUS_TIMEOUT_MS);
          } catch (IOException _) {
            // Expired rows stay until the next attempt, and the feed reports an outage.
          }
        }
      }
    }
  }

  /** Expiry is not a change, so the blocks of an idle cluster do not report it. */
  private VerifiedState refreshHorizon(IndexWriter writer, long timeoutMs)
      throws IOException, InterruptedException {
    VerifiedState state = client.fetchStatus(timeoutMs);
    ServiceVersion version = state.getGlobalState().getService();
    ChangeApplier.checkService(version);
    new ServiceSpec(version, null)
        .findRetentionMs()
        .ifPresent(
            retentionMs ->
                writer.addHorizon(state.getLogTimeMs(), state.getLogTimeMs() - retentionMs));
    if (ChangeLedgers.countConfigChanges(state.getGlobalState()) > configChangeCount) {
      // Only the configuration records what an earlier, shorter retention has deleted.
      CertifiedSnapshot snapshot = ConnectedHosts.fetchSnapshotSince(client, key, state);
      writer.addHorizon(
          snapshot.getStatement().getLogTimeMs(), snapshot.reader().getConfig().getMinHorizonMs());
      configChangeCount = ChangeLedgers.countConfigChanges(state.getGlobalState());
    }
    return state;
  }
}
