package io.cordon.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a store's segments into its index.
 *
 * <p>Only one group is ever unsynced, and any subset of its sectors can survive a crash. An invalid
 * group is therefore a torn write if no header follows it. If one does, the group had been durable,
 * and the store is damaged.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);

  private record GroupPosition(Segment segment, long offset, int byteCount) {}

  private final SegmentFiles files;
  private final LogIndex index;
  private long releasedSegmentId = Segment.FIRST_ID - 1;
  private @Nullable GroupPosition lastGroup;

  LogRecovery(SegmentFiles files, LogIndex index) {
    this.files = files;
    this.index = index;
  }

  /**
   * Returns the open segments, whose replayed content is durable. It never changes a damaged store.
   */
  SegmentChain recoverLog() throws IOException {
    List<Long> ids = files.scanDirectory();
    if (ids.isEmpty() || ids.getLast() - ids.getFirst() != ids.size() - 1) {
      throw new DamagedStoreException(files.getDirectory(), "segments are missing; found " + ids);
    }
    SegmentChain chain = new SegmentChain(files.openSegment(ids.getFirst()));
    try {
      while (replaySegment(chain.getActiveSegment())) {
        long nextId = chain.getActiveSegment().getId() + 1;
        if (nextId > ids.getLast()) {
          throw new DamagedStoreException(
              files.getDirectory(), "segment " + nextId + " is missing");
        }
        chain.setNextSegment(files.openSegment(nextId));
        chain.activateNextSegment();
      }
      checkEndOfLog(chain, ids.getLast());
      if (ids.getFirst() > releasedSegmentId + 1) {
        throw new DamagedStoreException(
            files.getDirectory(), "segment " + (ids.getFirst() - 1) + " is missing");
      }
      sealLog(chain.getActiveSegment());
      return chain;
    } catch (IOException e) {
      chain.close();
      throw e;
    }
  }

  /** Replays valid groups. Returns whether the log continues in the next segment. */
  private boolean replaySegment(Segment segment) throws IOException {
    while (true) {
      GroupHeader header = segment.readHeaderAtEnd();
      if (header == null || header.equals(GroupHeader.SEAL)) {
        return false;
      }
      long offset = segment.getEndOffset();
      ByteBuffer body =
          segment.readChecked(
              offset + GroupHeader.BYTES, header.bodyBytes(), header.bodyChecksum());
      if (body == null) {
        return false;
      }
      replayRecords(segment, body);
      lastGroup = new GroupPosition(segment, offset, GroupHeader.BYTES + header.bodyBytes());
      segment.advancePast(header);
      if (header.lastInSegment()) {
        return true;
      }
    }
  }

  private void replayRecords(Segment segment, ByteBuffer body) throws IOException {
    while (body.hasRemaining()) {
      switch (LogRecord.decodeRecord(body)) {
        case LogRecord.Put put ->
            index.setLocation(
                put.key(), ValueSource.OnDisk.locateValue(segment, body, put.value().size()));
        case LogRecord.DeleteRange range -> index.removeKeys(range);
        case LogRecord.Release release ->
            releasedSegmentId = Math.max(releasedSegmentId, release.segmentId());
      }
    }
  }

  private void checkEndOfLog(SegmentChain chain, long lastId) throws IOException {
    Segment segment = chain.getActiveSegment();
    boolean hasLaterData =
        lastId > segment.getId() + 1
            || segment.containsHeaderFrom(segment.getEndOffset() + GroupHeader.ALIGNMENT);
    if (!hasLaterData && lastId > segment.getId()) {
      Segment nextSegment = files.openSegment(lastId);
      chain.setNextSegment(nextSegment);
      hasLaterData = nextSegment.containsHeaderFrom(Segment.HEADER_BYTES);
    }
    if (hasLaterData) {
      throw new DamagedStoreException(
          segment.getPath(),
          "the group at offset " + segment.getEndOffset() + " was synced and is invalid");
    }
  }

  /** Cuts off a torn group, and syncs a last group that may be in the page cache only. */
  private void sealLog(Segment segment) throws IOException {
    GroupHeader header = segment.readHeaderAtEnd();
    if (GroupHeader.SEAL.equals(header)) {
      return;
    }
    if (header != null) {
      LOG.atInfo()
          .addKeyValue("file", segment.getPath())
          .addKeyValue("offset", segment.getEndOffset())
          .log("discarding a torn write");
    }
    if (lastGroup != null) {
      lastGroup.segment().rewriteBytes(lastGroup.offset(), lastGroup.byteCount());
    }
    segment.writeSeal();
  }
}
