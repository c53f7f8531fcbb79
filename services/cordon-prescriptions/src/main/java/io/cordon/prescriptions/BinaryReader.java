package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads what {@link BinaryWriter} wrote. Malformed input throws IllegalArgumentException. */
final class BinaryReader {
  private final byte[] input;
  private int position;

  private BinaryReader(byte[] input) {
    this.input = input;
  }

  static BinaryReader openVersioned(byte[] input) {
    BinaryReader reader = new BinaryReader(input);
    long version = reader.readLong();
    if (version != BinaryWriter.FORMAT_VERSION) {
      throw new IllegalArgumentException("unsupported format version " + version);
    }
    return reader;
  }

  /** Opens a stored value of any format version. */
  static BinaryReader openStoredValue(byte[] input) {
    BinaryReader reader = new BinaryReader(input);
    reader.readIntUpTo(BinaryWriter.ADJACENT_FORMAT_VERSION);
    return reader;
  }

  boolean hasHistory() {
    return input[0] >= BinaryWriter.HISTORY_FORMAT_VERSION;
  }

  boolean hasAdjacentClaims() {
    return input[0] == BinaryWriter.ADJACENT_FORMAT_VERSION;
  }

  /** Reads the id with which a stored prescription starts, unless revision 0 wrote it. */
  Optional<String> readPrescriptionId() {
    return input[0] >= BinaryWriter.IDENTIFIED_FORMAT_VERSION
        ? Optional.of(readString())
        : Optional.empty();
  }

  long readLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < input.length; shift += 7) {
      int octet = input[position++] & 0xFF;
      if (shift == 63 && octet > 1) {
        break;
      }
      value |= (long) (octet & 0x7F) << shift;
      if (octet < 0x80) {
        return value;
      }
    }
    throw new IllegalArgumentException("truncated or oversized integer at offset " + position);
  }

  int readInt() {
    return readIntUpTo(Integer.MAX_VALUE);
  }

  boolean readBoolean() {
    return readIntUpTo(1) == 1;
  }

  <E> E readEnum(E[] constants) {
    return constants[readIntUpTo(constants.length - 1)];
  }

  String readString() {
    int length = readIntUpTo(Field.MAX_ID_BYTES);
    if (length > input.length - position) {
      throw new IllegalArgumentException("truncated string at offset " + position);
    }
    try {
      // The lenient decoder is faster, and replaces each malformed sequence with U+FFFD.
      String value = new String(input, position, length, UTF_8);
      if (value.indexOf(0xFFFD) >= 0) {
        value = UTF_8.newDecoder().decode(ByteBuffer.wrap(input, position, length)).toString();
      }
      position += length;
      return value;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("malformed UTF-8 at offset " + position, e);
    }
  }

  boolean isAtEnd() {
    return position == input.length;
  }

  void requireEnd() {
    if (!isAtEnd()) {
      throw new IllegalArgumentException("unexpected bytes at offset " + position);
    }
  }

  int readDeficit() {
    return readIntUpTo(Quantity.SCALE - 1);
  }

  /** Reads a client id that {@link BinaryWriter#writeOptionalId} wrote. */
  OptionalLong readOptionalId() {
    long value = readLong();
    return value == 0 ? OptionalLong.empty() : OptionalLong.of(value - 1);
  }

  private int readIntUpTo(int maximum) {
    long value = readLong();
    if (value < 0 || value > maximum) {
      throw new IllegalArgumentException("integer " + value + " is outside 0.." + maximum);
    }
    return (int) value;
  }
}
