package io.cordon.pages;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC32C in the last bytes of an array. It covers addresses, which no state hash does. */
final class TrailingChecksum {
  static final int BYTES = Integer.BYTES;

  private TrailingChecksum() {}

  /** Fills the last bytes of {@code bytes}, and returns it. */
  static byte[] writeChecksum(byte[] bytes) {
    ByteBuffer.wrap(bytes).putInt(bytes.length - BYTES, computeChecksum(bytes));
    return bytes;
  }

  static boolean hasValidChecksum(byte[] bytes) {
    return bytes.length > BYTES
        && ByteBuffer.wrap(bytes).getInt(bytes.length - BYTES) == computeChecksum(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - BYTES);
    return (int) checksum.getValue();
  }
}
