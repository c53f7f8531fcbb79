package io.cordon.node;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClusterUpdate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest updates, of consecutive commits. They are encoded into arrays that are reused, because
 * they live long enough for the collector to copy and promote every byte.
 */
final class FeedBacklog {
  static final int MAX_UPDATES = 1024;
  static final long MAX_BYTES = 16 << 20;
  private static final int MAX_SHARED_SEGMENT_BYTES = 1 << 20;
  private static final int UPDATES_PER_NEW_SEGMENT = 32;
  private static final int MIN_UPDATES_PER_REUSED_SEGMENT = 4;
  private static final byte[] NO_SEGMENT = {};

  @SuppressWarnings("ArrayRecordComponent") // Segments are compared by identity.
  private record Location(byte[] segment, int offset, int length) {}

  private final List<Location> locations = new ArrayList<>();
  private byte[] segment = NO_SEGMENT;
  private byte[] freeSegment = NO_SEGMENT;
  private int segmentOffset;
  private long lastIndex;
  private long byteCount;

  void addUpdate(ClusterUpdate update) {
    if (update.getCommitIndex() != lastIndex + 1) {
      clear();
    }
    lastIndex = update.getCommitIndex();
    int length = update.getSerializedSize();
    if (segmentOffset + length > segment.length) {
      startSegment(length);
    }
    try {
      update.writeTo(CodedOutputStream.newInstance(segment, segmentOffset, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    locations.add(new Location(segment, segmentOffset, length));
    segmentOffset += length;
    byteCount += length;
    while (locations.size() > MAX_UPDATES || byteCount > MAX_BYTES) {
      Location oldest = locations.removeFirst();
      byteCount -= oldest.length();
      if (!locations.isEmpty() && locations.getFirst().segment() != oldest.segment()) {
        freeSegment = oldest.segment();
      }
    }
  }

  boolean hasUpdate(long commitIndex) {
    return commitIndex <= lastIndex && commitIndex > lastIndex - locations.size();
  }

  /** Requires {@link #hasUpdate}. The result shares no memory with the backlog. */
  ClusterUpdate decodeUpdate(long commitIndex) {
    Location location = locations.get(locations.size() - 1 - (int) (lastIndex - commitIndex));
    return Messages.parseTrusted(
        ClusterUpdate.parser(),
        UnsafeByteOperations.unsafeWrap(location.segment(), location.offset(), location.length()));
  }

  void clear() {
    locations.clear();
    byteCount = 0;
  }

  private void startSegment(int length) {
    if (freeSegment.length >= (long) MIN_UPDATES_PER_REUSED_SEGMENT * length
        && freeSegment.length <= MAX_SHARED_SEGMENT_BYTES) {
      segment = freeSegment;
    } else {
      long sharedBytes =
          Math.min((long) UPDATES_PER_NEW_SEGMENT * length, MAX_SHARED_SEGMENT_BYTES);
      segment = new byte[(int) Math.max(length, sharedBytes)];
    }
    freeSegment = NO_SEGMENT;
    segmentOffset = 0;
  }
}
