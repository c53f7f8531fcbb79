package io.cordon.pages;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Where a record is. Segment ids start at 1, and an open store never uses an address twice. */
record RecordAddress(int segmentId, int offset, int length, boolean isGroup) {
  static final int BYTES = 2 * Integer.BYTES + Short.BYTES;

  /** The address of an empty subtree, which has no record. */
  static final RecordAddress NONE = new RecordAddress(0, 0, 0, false);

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

  void writeAddress(byte[] bytes, int index) {
    INTS.set(bytes, index, segmentId);
    INTS.set(bytes, index + Integer.BYTES, offset);
    SHORTS.set(bytes, index + 2 * Integer.BYTES, (short) (isGroup ? -length : length));
  }
}
