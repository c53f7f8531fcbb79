package io.cordon.pages;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Where a record is. Segment ids start at 1, and an open store never uses an address twice. */
record RecordAddress(int segmentId, int offset, int length, boolean isGroup) {
  static final int BYTES = 2 * Integer.BYTES + Short.BYTES;

  /** The address of an empty subtree, which has no record. */
  static final RecordAddress NONE = new RecordAddress(0, 0, 0, false);

  private static final int SEGMENT_SHIFT = 29 + Short.SIZE;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

  static RecordAddress readAddress(byte[] bytes, int index) {
    int signedLength = (short) SHORTS.get(bytes, index + 2 * Integer.BYTES);
    return new RecordAddress(
        (int) INTS.get(bytes, index),
        (int) INTS.get(bytes, index + Integer.BYTES),
        Math.abs(signedLength),
        signedLength < 0);
  }

  /**
   * Inverts {@link #toLocator}, for the newest segment up to {@code lastSegmentId} that matches.
   */
  static RecordAddress decodeLocator(long locator, int lastSegmentId) {
    long segmentAge =
        (((long) lastSegmentId << SEGMENT_SHIFT) - (locator & (-1L << SEGMENT_SHIFT)))
            >>> SEGMENT_SHIFT;
    return new RecordAddress(
        lastSegmentId - (int) segmentAge,
        (int) ((locator & ~(-1L << SEGMENT_SHIFT)) >>> Short.SIZE),
        Math.abs((int) (short) locator),
        (short) locator < 0);
  }

  /** Returns the low 19 bits of the segment id, 29 bits of the offset, and the signed length. */
  long toLocator() {
    return (long) segmentId << SEGMENT_SHIFT
        | (long) offset << Short.SIZE
        | Short.toUnsignedInt((short) (isGroup ? -length : length));
  }

  void writeAddress(byte[] bytes, int index) {
    INTS.set(bytes, index, segmentId);
    INTS.set(bytes, index + Integer.BYTES, offset);
    SHORTS.set(bytes, index + 2 * Integer.BYTES, (short) (isGroup ? -length : length));
  }
}
