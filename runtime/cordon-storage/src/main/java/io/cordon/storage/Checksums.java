package io.cordon.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C of {@code length} bytes from {@code index}, without moving the position. */
  static int computeChecksum(ByteBuffer bytes, int index, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(index, length));
    return (int) checksum.getValue();
  }

  /** Appends the checksum of everything before the position, and flips the buffer. */
  static ByteBuffer appendChecksum(ByteBuffer header) {
    return header.putInt(computeChecksum(header, 0, header.position())).flip();
  }

  /** Returns whether {@code header} has {@code length} bytes and ends with their checksum. */
  static boolean hasValidChecksum(ByteBuffer header, int length) {
    int checksumIndex = length - Integer.BYTES;
    return header.limit() == length
        && header.getInt(checksumIndex) == computeChecksum(header, 0, checksumIndex);
  }
}
