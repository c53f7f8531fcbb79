package io.cordon.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.runtime.StorageKey;
import io.cordon.protocol.runtime.Table;
import java.io.IOException;
import java.nio.ByteBuffer;

/** One change in a group's body. */
sealed interface LogRecord {
  int PUT_HEADER_BYTES = 23;

  byte PUT_TYPE = 1;
  byte DELETE_RANGE_TYPE = 2;
  byte RELEASE_TYPE = 3;

  int getEncodedBytes();

  void encodeRecord(ByteBuffer output);

  /** The value is the last part of the encoding. */
  record Put(StorageKey key, ByteString value) implements LogRecord {
    @Override
    public int getEncodedBytes() {
      return PUT_HEADER_BYTES + value.size();
    }

    @Override
    public void encodeRecord(ByteBuffer output) {
      encodeKey(output.put(PUT_TYPE), key).putInt(value.size());
      value.copyTo(output);
    }
  }

  record DeleteRange(StorageKey firstKey, long lastSequence) implements LogRecord {
    @Override
    public int getEncodedBytes() {
      return 27;
    }

    @Override
    public void encodeRecord(ByteBuffer output) {
      encodeKey(output.put(DELETE_RANGE_TYPE), firstKey).putLong(lastSequence);
    }
  }

  /**
   * From here on, the segments up to {@code segmentId} hold no current value and may be missing.
   */
  record Release(long segmentId) implements LogRecord {
    @Override
    public int getEncodedBytes() {
      return 9;
    }

    @Override
    public void encodeRecord(ByteBuffer output) {
      output.put(RELEASE_TYPE).putLong(segmentId);
    }
  }

  /** Decodes checksummed bytes, so an unknown type or table means a newer format and not damage. */
  static LogRecord decodeRecord(ByteBuffer input) throws IOException {
    byte type = input.get();
    return switch (type) {
      case PUT_TYPE -> new Put(decodeKey(input), decodeValue(input));
      case DELETE_RANGE_TYPE -> new DeleteRange(decodeKey(input), input.getLong());
      case RELEASE_TYPE -> new Release(input.getLong());
      default -> throw new IOException("record type " + type + " needs a newer version of Cordon");
    };
  }

  private static ByteBuffer encodeKey(ByteBuffer output, StorageKey key) {
    return output
        .putShort((short) key.table().getDiskId())
        .putLong(key.partition())
        .putLong(key.sequence());
  }

  private static StorageKey decodeKey(ByteBuffer input) throws IOException {
    int tableId = Short.toUnsignedInt(input.getShort());
    for (Table table : Table.values()) {
      if (table.getDiskId() == tableId) {
        return new StorageKey(table, input.getLong(), input.getLong());
      }
    }
    throw new IOException("table id " + tableId + " needs a newer version of Cordon");
  }

  private static ByteString decodeValue(ByteBuffer input) {
    int length = input.getInt();
    ByteBuffer value = input.slice(input.position(), length);
    input.position(input.position() + length);
    return UnsafeByteOperations.unsafeWrap(value);
  }
}
