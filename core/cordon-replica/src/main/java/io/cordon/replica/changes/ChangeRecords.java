package io.cordon.replica.changes;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.cordon.protocol.runtime.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Frames the records of change files: a length, a CRC-32C, and a message. */
final class ChangeRecords {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 16 << 20;

  private record Header(int length, int checksum) {}

  private ChangeRecords() {}

  static int getFramedSize(MessageLite message) {
    return HEADER_BYTES + message.getSerializedSize();
  }

  static void writeRecord(MessageLite message, ByteBuffer output) {
    byte[] bytes = message.toByteArray();
    output.putInt(bytes.length).putInt(computeChecksum(bytes)).put(bytes);
  }

  /** Returns null if the record is damaged, or does not end by {@code endOffset}. */
  static <T extends MessageLite> @Nullable T readRecord(
      StoreFiles files, String name, long offset, long endOffset, Parser<T> parser)
      throws IOException {
    if (!(readHeader(files, name, offset, endOffset) instanceof Header header)) {
      return null;
    }
    byte[] bytes = files.readBytes(name, offset + HEADER_BYTES, header.length);
    return computeChecksum(bytes) == header.checksum ? parser.parseFrom(bytes) : null;
  }

  /** Returns the offset after a damaged record, or {@code endOffset} if its length is invalid. */
  static long skipRecord(StoreFiles files, String name, long offset, long endOffset)
      throws IOException {
    return readHeader(files, name, offset, endOffset) instanceof Header header
        ? offset + HEADER_BYTES + header.length
        : endOffset;
  }

  private static @Nullable Header readHeader(
      StoreFiles files, String name, long offset, long endOffset) throws IOException {
    if (offset + HEADER_BYTES > endOffset) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(files.readBytes(name, offset, HEADER_BYTES));
    int length = bytes.getInt();
    return length <= 0 || length > MAX_RECORD_BYTES || offset + HEADER_BYTES + length > endOffset
        ? null
        : new Header(length, bytes.getInt());
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
