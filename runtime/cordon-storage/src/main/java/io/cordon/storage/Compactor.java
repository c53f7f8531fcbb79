package io.cordon.storage;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that prepares the next segment and removes the oldest. Segments go strictly in order,
 * so a deletion record outlives every value that it deletes and never needs to be copied. Its lock
 * guards the files, and is never held while it waits for the writer.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final long RETRY_DELAY_MS = 500;

  private final LogOptions options;
  private final WriteQueue queue;
  private final LogIndex index;
  private final SegmentChain chain;
  private final SegmentFiles files;
  private final SpaceReserve reserve;
  private final Semaphore wakeSignal = new Semaphore(0);

  /** A segment whose release is durable, and whose file could not be removed yet. */
  private @Nullable Segment releasedSegment;

  private volatile boolean failing;

  Compactor(
      LogOptions options,
      WriteQueue queue,
      LogIndex index,
      SegmentChain chain,
      SegmentFiles files,
      SpaceReserve reserve) {
    this.options = options;
    this.queue = queue;
    this.index = index;
    this.chain = chain;
    this.files = files;
    this.reserve = reserve;
  }

  /** Called from other threads after a change. */
  void wakeIfNeeded() {
    if (wakeSignal.availablePermits() == 0 && (queue.isClosed() || needsNextSegment())) {
      wakeSignal.release();
    }
  }

  /**
   * Called by the writer when the active segment is full and has no successor. If it just went on
   * while this thread is starved, the reserve would not hold a copy of that segment, or not exist.
   */
  void prepareOverdueSegment() {
    if (!failing) {
      synchronized (this) {
        chain.getActiveSegment().checkAttached();
        try {
          createNextSegment();
        } catch (IOException e) {
          reportFailure(e);
        }
        if (!reserve.isReleased()) {
          restoreReserve();
        }
      }
    }
  }

  /** Throws only if a stored value cannot be read, or the store is detached. */
  void compactUntilClosed() throws IOException, InterruptedException {
    while (!queue.isClosed()) {
      maintainFiles();
      if (!reserve.isReleased()) {
        restoreReserve();
      }
      Segment oldest = chain.getOldestCompleteSegment();
      if (oldest != null && releasedSegment == null && hasTooMuchGarbage()) {
        releaseSegment(oldest);
      } else {
        if (reserve.isReleased()) {
          restoreReserve();
        }
        if (failing) {
          Thread.sleep(RETRY_DELAY_MS);
        }
        wakeSignal.tryAcquire(RETRY_DELAY_MS, TimeUnit.MILLISECONDS);
      }
    }
  }

  /**
   * With half of the log garbage, a pass copies at most one byte for each byte that it frees. On a
   * full disk, any pass that frees a segment is worth its cost.
   */
  private boolean hasTooMuchGarbage() {
    int liveFactor = reserve.isReleased() ? 1 : 2;
    return chain.getCompleteBytes() > liveFactor * index.getLiveBytes() + getSegmentBytes();
  }

  /** A store of one segment has nothing to compact, and so needs no reserve. */
  private synchronized void restoreReserve() {
    try {
      if (reserve.isReleased()) {
        files.deleteFreeFiles();
      }
      if (reserve.isReleased() || chain.getActiveSegment().getId() > Segment.FIRST_ID) {
        long largestBytes = Math.max(getSegmentBytes(), chain.getLargestSegmentBytes());
        reserve.restoreSpace(options.getReserveBytes(largestBytes));
        if (!reserve.isReleased()) {
          // A segment grows for as long as its successor cannot be created.
          reserve.restoreSpace(options.getOversizedReserveBytes(largestBytes));
        }
      }
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private int getSegmentBytes() {
    return options.getSegmentBytes(index.getLiveBytes());
  }

  private boolean needsNextSegment() {
    return !chain.hasNextSegment()
        && chain.getActiveSegment().getEndOffset() > getSegmentBytes() / 4;
  }

  private void releaseSegment(Segment segment) throws IOException {
    long stepBytes = 0;
    for (LogIndex.WrittenValue value : index.takeWrittenValues(segment)) {
      if (!index.isCurrent(value)) {
        continue;
      }
      index.relocateValue(value, value.source().readValue());
      stepBytes += LogRecord.PUT_HEADER_BYTES + value.source().length();
      if (stepBytes >= options.compactionStepBytes()) {
        if (!queue.waitUntilDurable()) {
          return;
        }
        stepBytes = 0;
        maintainFiles();
      }
    }
    // This record follows the copies, and every queued change that made a value here obsolete.
    queue.addRecord(new LogRecord.Release(segment.getId()));
    if (queue.waitUntilDurable()) {
      releasedSegment = segment;
    }
  }

  /** A failure, such as a full disk, is retried later. The active segment grows meanwhile. */
  private synchronized void maintainFiles() {
    // Files are changed by path, which must not reach a directory that has replaced this store's.
    for (Segment segment : chain.listSegments()) {
      if (!segment.equals(releasedSegment)) {
        segment.checkAttached();
      }
    }
    try {
      if (releasedSegment != null) {
        files.removeSegment(releasedSegment, reserve.isReleased() ? 0 : 2L * getSegmentBytes());
        chain.removeOldestSegment();
        releasedSegment = null;
      }
      createNextSegment();
      failing = false;
    } catch (IOException e) {
      reportFailure(e);
    }
  }

  private void createNextSegment() throws IOException {
    if (needsNextSegment()) {
      long id = chain.getActiveSegment().getId() + 1;
      chain.setNextSegment(files.createSegment(id, options.prewrite() ? getSegmentBytes() : 0));
    }
  }

  private void reportFailure(IOException e) {
    if (!failing) {
      LOG.atWarn()
          .addKeyValue("store", options.name())
          .addKeyValue("reason", e.getMessage())
          .log("segment maintenance failed, retrying");
    }
    failing = true;
  }
}
