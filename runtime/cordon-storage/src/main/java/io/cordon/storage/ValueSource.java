package io.cordon.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Where the index finds the value of a key. */
sealed interface ValueSource {
  int getValueBytes();

  ByteString readValue() throws IOException;

  /** A value that has not been written yet. */
  record InMemory(LogRecord.Put record) implements ValueSource {
    @Override
    public int getValueBytes() {
      return record.value().size();
    }

    @Override
    public ByteString readValue() {
      return record.value();
    }
  }

  /** The checksum is kept in memory only, and guards every read. */
  record OnDisk(Segment segment, long offset, int length, int checksum) implements ValueSource {
    /** Locates the value of a put that ends at the position of {@code body}. */
    static OnDisk locateValue(Segment segment, ByteBuffer body, int length) {
      int index = body.position() - length;
      long offset = segment.getEndOffset() + GroupHeader.BYTES + index;
      return new OnDisk(segment, offset, length, Checksums.computeChecksum(body, index, length));
    }

    @Override
    public int getValueBytes() {
      return length;
    }

    @Override
    public ByteString readValue() throws IOException {
      ByteBuffer value = segment.readChecked(offset, length, checksum);
      if (value == null) {
        throw new DamagedStoreException(
            segment.getPath(), "the value at offset " + offset + " fails its checksum");
      }
      return UnsafeByteOperations.unsafeWrap(value.array());
    }
  }
}
