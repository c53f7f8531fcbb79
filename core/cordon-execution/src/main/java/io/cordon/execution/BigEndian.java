package io.cordon.execution;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads and writes numbers in arrays. A wrapping buffer would be allocated for each entry of a
 * page.
 */
final class BigEndian {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  static long readLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void writeLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  static char readChar(byte[] bytes, int offset) {
    return (char) (bytes[offset] << Byte.SIZE | Byte.toUnsignedInt(bytes[offset + 1]));
  }
}
