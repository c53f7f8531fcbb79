package io.cordon.client.changefeed;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ChangeBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic core of a {@link ChangeFeed}. Whatever f domains do, its pages hold a prefix of
 * each object's changes after the cursor.
 */
public final class FeedReader {
  /** Call {@link #advanceReaders} this often, and after callbacks. */
  public static final long TICK_MS = 25;

  /** A host serves this many reads of one client at a time. */
  static final int MAX_ACTIVE_DOWNLOADS = 64;

  private static final int FULL_PAGE_BYTES = 1 << 20;
  private static final long STALL_WARNING_MS = 10_000;

  /** A longer time between two calls is the consumer's, and counts toward no timeout. */
  private static final long MAX_COUNTED_TICK_MS = 250;

  private final ByteString clusterId;
  private final FeedEnvironment environment;
  private final DownloadPacer pacer = new DownloadPacer();
  private final List<ObjectReader> readers = new ArrayList<>();

  /** A download waits again after each range, so that all objects advance. */
  private final Deque<ObjectReader> waitingReaders = new ArrayDeque<>();

  private final List<ObjectReader> activeReaders = new ArrayList<>();
  private final List<ChangeRange> ranges = new ArrayList<>();
  private long rangeBytes;
  private long lastTickMs;
  private @Nullable FeedException failure;

  public FeedReader(FeedCursor cursor, FeedOptions options, FeedEnvironment environment) {
    this.environment = environment;
    clusterId = cursor.clusterId();
    lastTickMs = environment.getMonotonicTimeMs();
    SourceRanking ranking = new SourceRanking(environment);

    for (ObjectCursor start : cursor.objects()) {
      readers.add(
          new ObjectReader(
              readers.size(),
              cursor.objects().size(),
              start,
              environment,
              ranking,
              pacer,
              options));
    }
  }

  public void advanceReaders() {
    long nowMs = environment.getMonotonicTimeMs();
    long elapsedMs = Math.min(nowMs - lastTickMs, MAX_COUNTED_TICK_MS);
    lastTickMs = nowMs;
    if (failure != null) {
      return;
    }
    try {
      for (ObjectReader reader : readers) {
        if (reader.advanceHeadRead(elapsedMs)) {
          waitingReaders.addLast(reader);
        }
      }
      for (ObjectReader reader : List.copyOf(activeReaders)) {
        advanceDownload(reader, elapsedMs);
      }
      while (activeReaders.size() < MAX_ACTIVE_DOWNLOADS
          && !isPageFull()
          && !waitingReaders.isEmpty()
          && pacer.admitDownload(
              activeReaders.stream().mapToLong(ObjectReader::estimateReplyBytes).sum(),
              waitingReaders.getFirst().estimateReplyBytes())) {
        activeReaders.add(waitingReaders.removeFirst());
        advanceDownload(activeReaders.getLast(), /* elapsedMs= */ 0);
      }
    } catch (FeedException e) {
      failure = e;
    }
  }

  /** Returns whether the caller should take the next page without waiting. */
  public boolean isPageComplete() {
    return failure != null || isPageFull() || readers.stream().allMatch(ObjectReader::isFinished);
  }

  /** Throws only once all ranges from before the failure have been taken. */
  public FeedPage takePage() throws FeedException {
    if (failure != null && ranges.isEmpty()) {
      throw failure;
    }
    FeedPage page =
        new FeedPage(
            List.copyOf(ranges),
            new FeedCursor(clusterId, readers.stream().map(ObjectReader::getCursor).toList()));
    ranges.clear();
    rangeBytes = 0;
    return page;
  }

  public boolean isFinished() {
    return ranges.isEmpty() && readers.stream().allMatch(ObjectReader::isFinished);
  }

  public long getBacklogBlockCount() {
    return readers.stream().mapToLong(ObjectReader::getRemainingCount).sum();
  }

  /** Returns the objects whose heads have had no receipt for {@code minDurationMs}. */
  public List<Integer> listStoppedObjects(long minDurationMs) {
    return readers.stream()
        .filter(reader -> !reader.isDownloading() && reader.getStalledMs() >= minDurationMs)
        .map(ObjectReader::getObject)
        .toList();
  }

  public Optional<String> describeStall() {
    return readers.stream()
        .filter(reader -> reader.getStalledMs() >= STALL_WARNING_MS)
        .max(Comparator.comparingLong(ObjectReader::getStalledMs))
        .map(ObjectReader::describeStall);
  }

  private boolean isPageFull() {
    return rangeBytes >= FULL_PAGE_BYTES;
  }

  private void advanceDownload(ObjectReader reader, long elapsedMs) throws FeedException {
    if (reader.advanceDownload(elapsedMs) instanceof ChangeRange range) {
      ranges.add(range);
      rangeBytes += range.blocks().stream().mapToLong(ChangeBlock::getSerializedSize).sum();
      activeReaders.remove(reader);
      if (reader.isDownloading()) {
        waitingReaders.addLast(reader);
      }
    }
  }
}
