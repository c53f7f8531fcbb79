package io.cordon.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that appends and syncs groups. It retries a failed group until it succeeds. */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final long RETRY_DELAY_MS = 100;
  private static final int MIN_BUFFER_BYTES = 256 << 10;

  /** It covers the groups of a state transfer. */
  private static final int MAX_REUSED_BUFFER_BYTES = 5 << 20;

  /** After this many consecutive groups that need much less, the buffer shrinks. */
  private static final int MAX_SMALL_GROUPS = 16;

  interface Listener {
    void onGroupDurable(long groupBytes, long durationNs);
  }

  private record Placement(LogRecord.Put record, ValueSource.OnDisk source) {}

  private final LogOptions options;
  private final WriteQueue queue;
  private final LogIndex index;
  private final SegmentChain chain;
  private final SpaceReserve reserve;
  private final Compactor compactor;
  private final Listener listener;
  private ByteBuffer reusedBuffer = ByteBuffer.allocate(MIN_BUFFER_BYTES);
  private int smallGroupCount;
  private volatile boolean failing;

  LogWriter(
      LogOptions options,
      WriteQueue queue,
      LogIndex index,
      SegmentChain chain,
      SpaceReserve reserve,
      Compactor compactor,
      Listener listener) {
    this.compactor = compactor;
    this.reserve = reserve;
    this.options = options;
    this.queue = queue;
    this.index = index;
    this.chain = chain;
    this.listener = listener;
  }

  /** Returns whether the last attempt to write failed, typically because the disk is full. */
  boolean isFailing() {
    return failing;
  }

  /** Returns when the queue is closed and either drained or impossible to write. */
  void writeUntilClosed() throws InterruptedException {
    List<LogRecord> records = queue.takeGroup();
    while (!records.isEmpty() && writeGroup(records)) {
      records = queue.takeGroup();
    }
  }

  private boolean writeGroup(List<LogRecord> records) throws InterruptedException {
    Segment segment = chain.getActiveSegment();
    int bodyBytes = records.stream().mapToInt(LogRecord::getEncodedBytes).sum();
    int totalBytes = GroupHeader.BYTES + bodyBytes;
    ByteBuffer group = getGroupBuffer(totalBytes);
    ByteBuffer body = group.slice(GroupHeader.BYTES, bodyBytes);
    List<Placement> placements = new ArrayList<>();
    for (LogRecord record : records) {
      record.encodeRecord(body);
      if (record instanceof LogRecord.Put put) {
        placements.add(
            new Placement(put, ValueSource.OnDisk.locateValue(segment, body, put.value().size())));
      }
    }
    // A segment ends a little early, so that its last group rarely grows the file.
    int segmentBytes = options.getSegmentBytes(index.getLiveBytes());
    if (segment.getEndOffset() >= segmentBytes && !chain.hasNextSegment()) {
      compactor.prepareOverdueSegment();
    }
    boolean full = segment.getEndOffset() + totalBytes >= segmentBytes - segmentBytes / 16;
    GroupHeader header =
        new GroupHeader(
            bodyBytes,
            full && chain.hasNextSegment(),
            Checksums.computeChecksum(body, 0, bodyBytes));
    long startNs = System.nanoTime();
    if (!commitWithRetries(segment, header, group)) {
      return false;
    }
    long durationNs = System.nanoTime() - startNs;
    segment.advancePast(header);
    // The compactor may take the segment as soon as it is complete, so the index comes first.
    placements.forEach(placement -> index.markWritten(placement.record(), placement.source()));
    if (header.lastInSegment()) {
      chain.activateNextSegment();
    }
    // Sealed before it is acknowledged: if the process dies, later damage cannot pass for a torn
    // write.
    chain.getActiveSegment().writeSeal();
    queue.completeGroup(records.size(), bodyBytes);
    listener.onGroupDurable(header.getGroupBytes(), durationNs);
    if (options.evictPages()) {
      PageCache.evictPages(segment.getPath(), segment.getEndOffset());
    }
    return true;
  }

  private ByteBuffer getGroupBuffer(int byteCount) {
    if (byteCount > MAX_REUSED_BUFFER_BYTES) {
      return ByteBuffer.allocate(byteCount);
    }
    int targetBytes = Math.clamp(2L * byteCount, MIN_BUFFER_BYTES, MAX_REUSED_BUFFER_BYTES);
    smallGroupCount = 2 * targetBytes <= reusedBuffer.capacity() ? smallGroupCount + 1 : 0;
    if (byteCount > reusedBuffer.capacity() || smallGroupCount > MAX_SMALL_GROUPS) {
      reusedBuffer = ByteBuffer.allocate(targetBytes);
      smallGroupCount = 0;
    }
    return reusedBuffer.slice(0, byteCount);
  }

  private boolean commitWithRetries(Segment segment, GroupHeader header, ByteBuffer group)
      throws InterruptedException {
    do {
      try {
        segment.commitGroup(header, group);
        if (failing) {
          failing = false;
          LOG.atInfo().addKeyValue("store", options.name()).log("writes resumed");
        }
        return true;
      } catch (IOException e) {
        if (!failing) {
          failing = true;
          LOG.atError()
              .addKeyValue("file", segment.getPath())
              .addKeyValue("reason", e.getMessage())
              .log("write failed, retrying");
        }
        reserve.releaseSpace();
        Thread.sleep(RETRY_DELAY_MS);
      }
    } while (!queue.isClosed());
    return false;
  }
}
