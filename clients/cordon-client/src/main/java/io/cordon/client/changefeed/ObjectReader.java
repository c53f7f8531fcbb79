package io.cordon.client.changefeed;

import io.cordon.client.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one object's head and downloads the blocks up to it, while it reads the next head. */
final class ObjectReader {
  private static final long RETRY_DELAY_MS = 1_000;

  /** A host can lack a block only because it has yet to execute or copy it. */
  private static final long MIN_LACKING_MS = 5_000;

  /** The blocks that all active downloads keep. */
  private static final long MAX_RETAINED_BYTES = 64 << 20;

  private final int object;
  private final int objectCount;
  private final FeedEnvironment environment;
  private final SourceRanking ranking;
  private final DownloadPacer pacer;
  private final FeedOptions options;
  private ObjectCursor cursor;
  private @Nullable Outcome headOutcome;
  private @Nullable ChainDownload download;
  private @Nullable PathFetch fetch;
  private @Nullable PathFetch failedFetch;
  private boolean readingHead;
  private boolean reachedHead;
  private long nextReadMs = Long.MIN_VALUE;
  private long nextFetchMs = Long.MIN_VALUE;
  private long stalledMs;
  private String headError = "no reply yet";

  ObjectReader(
      int object,
      int objectCount,
      ObjectCursor cursor,
      FeedEnvironment environment,
      SourceRanking ranking,
      DownloadPacer pacer,
      FeedOptions options) {
    this.object = object;
    this.objectCount = objectCount;
    this.cursor = cursor;
    this.environment = environment;
    this.ranking = ranking;
    this.pacer = pacer;
    this.options = options;
  }

  ObjectCursor getCursor() {
    return cursor;
  }

  boolean isFinished() {
    return reachedHead && !options.follow();
  }

  boolean isDownloading() {
    return download != null;
  }

  long getRemainingCount() {
    return download == null ? 0 : download.getRemainingCount();
  }

  /** A download that no host can serve does not use the link. */
  long estimateReplyBytes() {
    return failedFetch == null ? pacer.estimateReplyBytes(getRemainingCount()) : 0;
  }

  int getObject() {
    return object;
  }

  long getStalledMs() {
    return stalledMs;
  }

  /** Reads the head when that is due. Returns whether it has arrived, so that a download begins. */
  boolean advanceHeadRead(long elapsedMs) throws FeedException {
    boolean startsDownload = false;
    if (download == null && !isFinished()) {
      if (headOutcome instanceof Outcome outcome) {
        headOutcome = null;
        readingHead = false;
        startsDownload = acceptHeadOutcome(outcome);
      }
      if (!startsDownload && (readingHead || stalledMs > 0)) {
        countStall(elapsedMs);
      }
    }
    long nowMs = environment.getMonotonicTimeMs();
    boolean needsHead = options.follow() || (download == null && !reachedHead);
    if (needsHead && !readingHead && nowMs >= nextReadMs) {
      readingHead = true;
      nextReadMs = options.computeNextReadMs(object, objectCount, nowMs);
      environment.readHead(object, outcome -> headOutcome = outcome);
    }
    return startsDownload;
  }

  /** Continues the download, and returns its next range once that is complete. */
  @Nullable ChangeRange advanceDownload(long elapsedMs) throws FeedException {
    ChainDownload chain = Objects.requireNonNull(download);
    if (fetch != null && !fetch.getBlocks().isEmpty()) {
      chain.addBlocks(fetch.getBlocks());
      fetch = null;
      failedFetch = null;
      stalledMs = 0;
    } else if (fetch != null && fetch.hasFailed() && chain.tryContinueBeforeGap(fetch)) {
      fetch = null;
    } else if (fetch != null && fetch.hasFailed()) {
      failedFetch = fetch;
      fetch = null;
      nextFetchMs = environment.getMonotonicTimeMs() + RETRY_DELAY_MS;
      if (failedFetch.isLackingOnAllHosts() && stalledMs >= MIN_LACKING_MS) {
        throw createStallError();
      }
    }
    if (chain.hasRange()) {
      ChangeRange range = chain.takeRange();
      cursor = range.end();
      if (range.headReceipt().isPresent()) {
        download = null;
        reachedHead = true;
      }
      return range;
    }
    countStall(elapsedMs);
    if (fetch == null && environment.getMonotonicTimeMs() >= nextFetchMs) {
      fetch = new PathFetch(environment, ranking, pacer, chain.receipt, chain.getNextPath());
    }
    if (fetch != null) {
      fetch.askNextHostIfDue();
    }
    return null;
  }

  String describeStall() {
    String cause =
        failedFetch != null
            ? failedFetch.describeFailure()
            : "no host has supplied its next block yet";
    return "object %d has made no progress for %d s: %s"
        .formatted(
            object,
            stalledMs / 1000,
            download == null ? "reading its head failed: " + headError : cause);
  }

  private boolean acceptHeadOutcome(Outcome outcome) throws FeedException {
    switch (outcome) {
      case Outcome.Certified receipt -> {
        download =
            new ChainDownload(
                cursor,
                CertifiedHead.decodeResult(object, receipt.getResult()),
                receipt,
                MAX_RETAINED_BYTES / Math.clamp(objectCount, 4, FeedReader.MAX_ACTIVE_DOWNLOADS));
        stalledMs = 0;
        return true;
      }
      case Outcome.Refused(Outcome.RefusalCause cause, String reason)
          when cause == Outcome.RefusalCause.KEY_REVOKED ->
          throw new FeedException(FeedException.Reason.FORBIDDEN, reason);
      case Outcome.Unknown unknown when unknown.isKeyRevoked() ->
          throw new FeedException(FeedException.Reason.FORBIDDEN, unknown.reason());
      case Outcome.Refused refused -> headError = refused.reason();
      case Outcome.Unknown unknown -> headError = unknown.reason();
    }
    stalledMs = Math.max(stalledMs, 1);
    return false;
  }

  private void countStall(long elapsedMs) throws FeedException {
    stalledMs += elapsedMs;
    if (stalledMs >= options.timeoutMs()) {
      throw createStallError();
    }
  }

  private FeedException createStallError() {
    if (failedFetch == null || !failedFetch.isLackingOnCorrectHost()) {
      return new FeedException(FeedException.Reason.TIMEOUT, describeStall());
    }
    return new FeedException(
        FeedException.Reason.HISTORY_UNAVAILABLE,
        "the history of object %d after block %d is unavailable: %s. If the cursor is older than the hosts' history, start from a new backup"
            .formatted(object, cursor.sequence(), failedFetch.describeFailure()));
  }
}
