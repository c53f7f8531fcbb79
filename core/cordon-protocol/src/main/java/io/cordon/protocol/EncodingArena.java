package io.cordon.protocol;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds encodings that are released in about the order of their addition, in arrays that it reuses.
 * As objects of their own, encodings that live for seconds would be copied and promoted by the
 * collector, whose pauses grow with those bytes. See journal/validator-cost.md.
 */
public final class EncodingArena {
  private static final int MAX_SHARED_SEGMENT_BYTES = 512 << 10;
  private static final int ENCODINGS_PER_NEW_SEGMENT = 32;
  private static final int MIN_ENCODINGS_PER_REUSED_SEGMENT = 4;
  private static final int MAX_FREE_SEGMENTS = 16;

  private static final class Segment {
    final byte[] bytes;
    int usedBytes;
    int entryCount;

    Segment(int byteCount) {
      bytes = new byte[byteCount];
    }
  }

  /** One encoding. */
  public static final class Entry {
    private final Segment segment;
    private final int offset;
    private final int byteCount;
    private boolean released;

    private Entry(Segment segment, int byteCount) {
      this.segment = segment;
      this.offset = segment.usedBytes;
      this.byteCount = byteCount;
    }

    public int getByteCount() {
      return byteCount;
    }

    /** Returns a copy, which stays valid after the release. */
    public ByteString copyEncoding() {
      checkInvariant(!released, "the entry is released");
      return ByteString.copyFrom(segment.bytes, offset, byteCount);
    }
  }

  private final Deque<Segment> freeSegments = new ArrayDeque<>();
  private Segment current = new Segment(0);
  private long heldBytes;
  private long freeBytes;

  public Entry addEncoding(ByteString encoding) {
    Entry entry = allocateEntry(encoding.size());
    encoding.copyTo(entry.segment.bytes, entry.offset);
    return entry;
  }

  public Entry addMessage(MessageLite message) {
    Entry entry = allocateEntry(message.getSerializedSize());
    try {
      message.writeTo(
          CodedOutputStream.newInstance(entry.segment.bytes, entry.offset, entry.byteCount));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entry;
  }

  public void releaseEntry(Entry entry) {
    checkInvariant(!entry.released, "the entry is already released");
    entry.released = true;
    Segment segment = entry.segment;
    heldBytes -= entry.byteCount;
    if (--segment.entryCount == 0
        && segment != current
        && segment.bytes.length <= MAX_SHARED_SEGMENT_BYTES
        && freeSegments.size() < MAX_FREE_SEGMENTS) {
      segment.usedBytes = 0;
      freeSegments.add(segment);
      freeBytes += segment.bytes.length;
    }
    // The arrays of a burst would otherwise stay for good.
    while (freeSegments.size() > 1 && freeBytes > heldBytes / 2) {
      freeBytes -= freeSegments.remove().bytes.length;
    }
  }

  /** Returns the size of the arrays that wait for reuse. */
  long getFreeBytes() {
    return freeBytes;
  }

  private Entry allocateEntry(int byteCount) {
    if (byteCount > current.bytes.length - current.usedBytes) {
      Segment free = freeSegments.poll();
      freeBytes -= free == null ? 0 : free.bytes.length;
      long sharedBytes =
          Math.min((long) ENCODINGS_PER_NEW_SEGMENT * byteCount, MAX_SHARED_SEGMENT_BYTES);
      long reusableBytes =
          Math.min((long) MIN_ENCODINGS_PER_REUSED_SEGMENT * byteCount, sharedBytes);
      current =
          free != null && free.bytes.length >= Math.max(byteCount, reusableBytes)
              ? free
              : new Segment((int) Math.max(byteCount, sharedBytes));
    }
    Entry entry = new Entry(current, byteCount);
    current.usedBytes += byteCount;
    current.entryCount++;
    heldBytes += byteCount;
    return entry;
  }
}
