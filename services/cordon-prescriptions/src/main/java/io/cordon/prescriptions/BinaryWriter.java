package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.OptionalLong;

/** Writes unsigned LEB128 integers and length-prefixed UTF-8 strings. */
final class BinaryWriter {
  /** The first integer of every payload, and of a stored value without history fields. */
  static final int FORMAT_VERSION = 1;

  /** The first integer of a stored value that ends with history fields. */
  static final int HISTORY_FORMAT_VERSION = 2;

  /** The first integer of a stored prescription that has its id and history fields. */
  static final int IDENTIFIED_FORMAT_VERSION = 3;

  /** The same, for a prescription whose claims have adjacent keys. */
  static final int ADJACENT_FORMAT_VERSION = 4;

  private static final int MAX_INTEGER_BYTES = 10;

  // A ByteArrayOutputStream would take its lock for every byte.
  private byte[] output = new byte[96];
  private int byteCount;

  static BinaryWriter createVersioned() {
    return new BinaryWriter().writeLong(FORMAT_VERSION);
  }

  static BinaryWriter createStoredValue(boolean hasHistory) {
    return new BinaryWriter().writeLong(hasHistory ? HISTORY_FORMAT_VERSION : FORMAT_VERSION);
  }

  BinaryWriter writeLong(long value) {
    reserveBytes(MAX_INTEGER_BYTES);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      output[byteCount++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    output[byteCount++] = (byte) remaining;
    return this;
  }

  BinaryWriter writeOptionalId(OptionalLong id) {
    return writeLong(id.orElse(-1) + 1);
  }

  BinaryWriter writeBoolean(boolean value) {
    return writeLong(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // The enums of this package define ordinals as wire codes.
  BinaryWriter writeEnum(Enum<?> value) {
    return writeLong(value.ordinal());
  }

  BinaryWriter writeString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    writeLong(bytes.length);
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, output, byteCount, bytes.length);
    byteCount += bytes.length;
    return this;
  }

  byte[] toByteArray() {
    return Arrays.copyOf(output, byteCount);
  }

  private void reserveBytes(int addedBytes) {
    if (byteCount + addedBytes > output.length) {
      output = Arrays.copyOf(output, 2 * (byteCount + addedBytes));
    }
  }
}
