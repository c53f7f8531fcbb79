package io.cordon.backup;

import static java.util.Objects.requireNonNull;

import io.cordon.backup.proto.ArchiveManifest;
import io.cordon.client.ClientKey;
import io.cordon.client.CordonClient;
import io.cordon.client.Outcome;
import io.cordon.client.VerifiedState;
import io.cordon.client.changefeed.ChangeFeed;
import io.cordon.client.changefeed.ChangeRange;
import io.cordon.client.changefeed.FeedCursor;
import io.cordon.client.changefeed.FeedException;
import io.cordon.client.changefeed.FeedOptions;
import io.cordon.client.changefeed.FeedPage;
import io.cordon.protocol.ChangeLedgers;
import io.cordon.protocol.Messages;
import io.cordon.protocol.files.InvalidFileException;
import io.cordon.protocol.proto.ChangeBlock;
import io.cordon.protocol.proto.ChangeHead;
import io.cordon.protocol.proto.Result;
import io.cordon.protocol.proto.VerifiableRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the change feed to an archive. Replacing the manifest commits a segment, so a writer can
 * stop at any point. {@code key} needs the changefeed role.
 */
public final class ArchiveWriter {
  private static final long PAGE_WAIT_MS = 250;
  private static final long COMMIT_INTERVAL_MS = 3_000;
  private static final long MAX_SEGMENT_BYTES = 8 << 20;
  private static final long MIN_STOPPED_MS = 2_000;
  private static final long STATUS_TIMEOUT_MS = 5_000;

  private final CordonClient client;
  private final ClientKey key;
  private final ArchiveFiles files;
  private final Encryption encryption;
  private final Consumer<String> progress;
  private final ArchiveManifest.Builder manifest = ArchiveManifest.newBuilder();
  private final List<ChangeBlock> pendingBlocks = new ArrayList<>();
  private final Map<Integer, Outcome.Certified> pendingHeads = new HashMap<>();
  private long pendingByteCount;
  private long changeCount;

  /** The manifest's state proof is at least as new as this. */
  private @Nullable VerifiedState provenState;

  public ArchiveWriter(
      CordonClient client,
      ClientKey key,
      Path directory,
      Encryption encryption,
      Consumer<String> progress) {
    this.client = client;
    this.key = key;
    this.encryption = encryption;
    this.progress = progress;
    files = new ArchiveFiles(client.getCluster(), directory);
  }

  /** A new archive starts after {@code backups}, or else at the log time {@code sinceMs}. */
  public FeedSummary updateArchive(
      @Nullable BackupDirectory backups, long sinceMs, FeedOptions options)
      throws IOException, InterruptedException {
    try (ArchiveLock lock = new ArchiveLock(files.directory())) {
      FeedCursor cursor = findStart(backups, sinceMs);
      manifest
          .setFormatVersion(ArchiveFiles.FORMAT_VERSION)
          .setCursor(cursor.toRecord())
          .setEncrypted(encryption.isEnabled());
      RetriedCalls calls = new RetriedCalls(options.timeoutMs(), progress);
      ProgressTimer timer = new ProgressTimer(progress);
      ChangeFeed feed = ChangeFeed.open(client, key, cursor, options);
      TailWriter tails =
          new TailWriter(client.getMaintenanceCalls(), key, files, encryption, progress);
      try (feed) {
        provenState = calls.callUntilSuccess(() -> refreshStateProof(options.timeoutMs()));
        long lastCommitNs = System.nanoTime();
        while (!feed.isFinished()) {
          FeedPage page = feed.pollPage(PAGE_WAIT_MS);
          page.ranges().forEach(this::addRange);
          cursor = page.cursor();
          if (pendingByteCount >= MAX_SEGMENT_BYTES
              || BackupDownloader.hasElapsed(lastCommitNs, COMMIT_INTERVAL_MS)) {
            lastCommitNs = System.nanoTime();
            commitWhileReading(lock, cursor);
            if (tails.isRoundDue()) {
              startTails(tails, feed.listStoppedObjects(MIN_STOPPED_MS));
            }
          }
          timer.reportFeed(feed, options.follow(), changeCount, cursor.getWatermarkMs());
        }
        provenState = calls.callUntilSuccess(() -> refreshStateProof(options.timeoutMs()));
      } catch (FeedException e) {
        commitWhileReading(lock, cursor);
        startTails(tails, feed.listStoppedObjects(/* minDurationMs= */ 1));
        tails.waitForRound();
        throw e.isCursorUnusable() && files.isPresent()
            ? new IOException(
                e.getMessage() + ". The archive ends here; continue in a new --output directory", e)
            : e;
      } finally {
        tails.cancelRound();
      }
      commitPending(lock, cursor);
      return new FeedSummary(changeCount, cursor.getWatermarkMs());
    }
  }

  /** A tail continues from the last head in the manifest. */
  private void startTails(TailWriter tails, List<Integer> stoppedObjects)
      throws InterruptedException {
    Map<Integer, VerifiableRecord> heads = ArchiveEnd.mapHeads(manifest.getHeadsList());
    Map<Integer, Long> sequencesByObject = new TreeMap<>();
    for (int object : stoppedObjects) {
      if (heads.get(object) instanceof VerifiableRecord record) {
        Result result = record.getReceipt().getReceipt().getResult();
        sequencesByObject.put(
            object, Messages.parseTrusted(ChangeHead.parser(), result.getPayload()).getSequence());
      }
    }
    if (!sequencesByObject.isEmpty()) {
      tails.startRound(requireNonNull(provenState).getRoster(), sequencesByObject);
    }
  }

  private FeedCursor findStart(@Nullable BackupDirectory backups, long sinceMs) throws IOException {
    if (!files.isPresent()) {
      return backups != null
          ? backups.readFeedCursor(progress)
          : FeedCursor.createAfterTime(client.getCluster(), sinceMs - 1);
    }
    manifest.mergeFrom(files.readManifest());
    Path lastFile = files.getSegmentFile(manifest.getSegmentCount());
    // The manifests of release 0.4.0 do not record the encryption.
    if ((manifest.getEncrypted() || lastFile.toString().endsWith(Encryption.FILE_SUFFIX))
        && !encryption.isEnabled()) {
      throw new InvalidFileException(
          files.directory(), "is encrypted, so the archive needs --encrypt-to");
    }
    return files.decodeCursor(files.getManifestFile(), manifest.getCursor());
  }

  private void addRange(ChangeRange range) {
    for (ChangeBlock block : range.blocks()) {
      pendingBlocks.add(block);
      pendingByteCount += block.getSerializedSize();
      changeCount += block.getChangesCount();
    }
    range.headReceipt().ifPresent(receipt -> pendingHeads.put(range.object(), receipt));
  }

  /** The last blocks of a cluster that has failed are saved too, with the clients last known. */
  private void commitWhileReading(ArchiveLock lock, FeedCursor cursor)
      throws IOException, InterruptedException {
    if (pendingBlocks.isEmpty() && pendingHeads.isEmpty()) {
      return;
    }
    try {
      provenState = refreshStateProof(STATUS_TIMEOUT_MS);
    } catch (IOException e) {
      progress.accept("warning: cannot fetch the current clients: " + e.getMessage());
    }
    commitPending(lock, cursor);
  }

  /** Writing creates missing directories, so the archive is checked before and after it. */
  private void commitPending(ArchiveLock lock, FeedCursor cursor) throws IOException {
    checkArchive(lock);
    if (!pendingBlocks.isEmpty()) {
      if (manifest.getSegmentCount() == 0) {
        // A segment without any manifest would look like a damaged archive.
        files.writeManifest(manifest.build());
      }
      manifest.setSegmentCount(manifest.getSegmentCount() + 1);
      files.writeSegment(
          manifest.getSegmentCount(),
          files.decodeCursor(files.getManifestFile(), manifest.getCursor()),
          pendingBlocks,
          encryption);
      pendingBlocks.clear();
      pendingByteCount = 0;
    }
    Map<Integer, VerifiableRecord> heads = ArchiveEnd.mapHeads(manifest.getHeadsList());
    long epoch = requireNonNull(provenState).getRoster().getEpoch();
    pendingHeads.forEach(
        (object, receipt) -> {
          if (receipt.state().getRoster().getEpoch() <= epoch) {
            heads.put(object, receipt.toRecord());
          }
        });
    pendingHeads.values().removeIf(receipt -> receipt.state().getRoster().getEpoch() <= epoch);
    files.writeManifest(
        manifest.setCursor(cursor.toRecord()).clearHeads().addAllHeads(heads.values()).build());
    lock.checkAttached();
  }

  private void checkArchive(ArchiveLock lock) throws IOException {
    lock.checkAttached();
    try {
      files.checkLastSubdirectory(manifest.getSegmentCount());
    } catch (InvalidFileException e) {
      throw new IOException(
          e.getMessage() + ". Put the file back, or take a backup and start a new archive", e);
    }
  }

  /** Returns a state that is no newer than the manifest's proof. */
  private VerifiedState refreshStateProof(long timeoutMs) throws IOException, InterruptedException {
    VerifiedState state = client.fetchStatus(timeoutMs);
    if (provenState != null
        && state.getRoster().getEpoch() <= provenState.getRoster().getEpoch()
        && ChangeLedgers.countConfigChanges(state.getGlobalState())
            <= ChangeLedgers.countConfigChanges(provenState.getGlobalState())
        && !state.getGlobalState().getExclusionAlarm()) {
      return provenState;
    }
    CertifiedSnapshot snapshot = ConnectedHosts.fetchSnapshotSince(client, key, state);
    manifest.setStateProof(snapshot.proof().toByteString());
    return state;
  }
}
