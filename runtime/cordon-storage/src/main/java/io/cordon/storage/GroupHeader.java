package io.cordon.storage;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a group: the records of one write and one sync. A header at some offset is written only
 * after everything before that offset is durable. A header without a body is a <em>seal</em>, which
 * says just that, and is overwritten by the next group's header.
 *
 * @param lastInSegment whether the log continues in the next segment, which already exists
 */
record GroupHeader(int bodyBytes, boolean lastInSegment, int bodyChecksum) {
  static final int BYTES = 32;
  static final int ALIGNMENT = 8;
  static final GroupHeader SEAL = new GroupHeader(0, false, 0);

  private static final int LAST_IN_SEGMENT_FLAG = 1;

  /** Returns the distance from this header to the next. */
  long getGroupBytes() {
    return BYTES + Math.ceilDiv((long) bodyBytes, ALIGNMENT) * ALIGNMENT;
  }

  ByteBuffer encodeHeader(long salt, long offset) {
    return Checksums.appendChecksum(
        ByteBuffer.allocate(BYTES)
            .putLong(salt)
            .putLong(offset)
            .putInt(bodyBytes)
            .putInt(lastInSegment ? LAST_IN_SEGMENT_FLAG : 0)
            .putInt(bodyChecksum));
  }

  /**
   * Returns null unless {@code bytes} is a header written at this offset of this segment. The
   * secret salt tells it from a recycled file's old headers, and from imitations inside stored
   * values.
   */
  static @Nullable GroupHeader decodeHeader(ByteBuffer bytes, long salt, long offset) {
    if (!Checksums.hasValidChecksum(bytes, BYTES)
        || bytes.getLong() != salt
        || bytes.getLong() != offset) {
      return null;
    }
    return new GroupHeader(bytes.getInt(), bytes.getInt() == LAST_IN_SEGMENT_FLAG, bytes.getInt());
  }
}
