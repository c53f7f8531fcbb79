package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Encodes a message in ways that decoders treat differently. Most results still decode. */
final class WireMutator {
  private static final List<Integer> FIELD_NUMBERS = List.of(0, 1, 2, 4, 5, 50, 127, (1 << 29) - 1);
  private static final List<Integer> GROUP_DEPTHS = List.of(1, 1, 1, 2, 98, 99, 100, 101);

  /** With this many empty submessages, a short message is near its limit of objects. */
  private static final int DENSE_OBJECT_COUNT = 87_380;

  private final RandomGenerator random;

  /** One field in this many is altered. */
  private final int editInterval;

  WireMutator(RandomGenerator random, int editInterval) {
    this.random = random;
    this.editInterval = editInterval;
  }

  ByteString encodeMessage(Message message) {
    List<ByteString> fields = new ArrayList<>();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.isPacked()) {
                fields.add(
                    message.newBuilderForType().setField(field, value).build().toByteString());
                return;
              }
              for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                fields.add(encodeField(message, field, element));
              }
            });
    if (drawEdit()) {
      Collections.shuffle(fields, random);
    }
    if (drawEdit()) {
      fields.add(random.nextInt(fields.size() + 1), drawField());
    }
    return ByteString.copyFrom(ByteString.copyFrom(fields).toByteArray());
  }

  private ByteString encodeField(Message parent, FieldDescriptor field, Object value) {
    return switch (value) {
      case Message nested -> encodeDelimited(field.getNumber(), encodeMessage(nested));
      case ByteString bytes -> encodeDelimited(field.getNumber(), bytes);
      case String text -> encodeDelimited(field.getNumber(), ByteString.copyFromUtf8(text));
      case Long number when field.getType() != FieldDescriptor.Type.FIXED64 ->
          encodeTag(field.getNumber(), WireFormat.WIRETYPE_VARINT).concat(encodeVarint(number));
      default -> parent.newBuilderForType().setField(field, value).build().toByteString();
    };
  }

  private ByteString drawField() {
    int number = ByteMutator.drawElement(random, FIELD_NUMBERS);
    int wireType = random.nextBoolean() ? WireFormat.WIRETYPE_START_GROUP : random.nextInt(8);
    ByteString tag = encodeTag(number, wireType);
    return switch (wireType) {
      case WireFormat.WIRETYPE_VARINT -> tag.concat(encodeVarint(random.nextLong()));
      case WireFormat.WIRETYPE_FIXED64 -> tag.concat(ByteMutator.drawBytes(random, 8));
      case WireFormat.WIRETYPE_FIXED32 -> tag.concat(ByteMutator.drawBytes(random, 4));
      case WireFormat.WIRETYPE_LENGTH_DELIMITED ->
          repeatBytes(
              encodeDelimited(number, ByteMutator.drawBytes(random, random.nextInt(2))),
              random.nextInt(8) == 0 ? DENSE_OBJECT_COUNT + random.nextInt(32) : 1);
      case WireFormat.WIRETYPE_START_GROUP -> {
        int depth = ByteMutator.drawElement(random, GROUP_DEPTHS);
        ByteString endTag =
            encodeTag(random.nextInt(8) == 0 ? 3 : number, WireFormat.WIRETYPE_END_GROUP);
        yield repeatBytes(tag, depth)
            .concat(random.nextBoolean() ? drawField() : ByteString.EMPTY)
            .concat(repeatBytes(endTag, random.nextInt(8) == 0 ? depth - 1 : depth));
      }
      default -> tag;
    };
  }

  private ByteString encodeDelimited(int number, ByteString content) {
    return encodeTag(number, WireFormat.WIRETYPE_LENGTH_DELIMITED)
        .concat(encodeVarint(content.size()))
        .concat(content);
  }

  private ByteString encodeTag(int number, int wireType) {
    return encodeVarint(((long) number << 3) | wireType);
  }

  /** An altered varint has up to 11 bytes, and sometimes further bits in its last byte. */
  private ByteString encodeVarint(long value) {
    int byteCount = CodedOutputStream.computeUInt64SizeNoTag(value);
    boolean altered = drawEdit();
    byte[] bytes = new byte[altered ? Math.max(byteCount, random.nextInt(45) / 4) : byteCount];
    long remaining = value;
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) ((remaining & 0x7f) | (index + 1 < bytes.length ? 0x80 : 0));
      remaining >>>= 7;
    }
    if (altered && bytes.length >= 5 && random.nextInt(4) == 0) {
      bytes[bytes.length - 1] |= (byte) (1 << random.nextInt(7));
    }
    return ByteString.copyFrom(bytes);
  }

  private boolean drawEdit() {
    return random.nextInt(editInterval) == 0;
  }

  private static ByteString repeatBytes(ByteString bytes, int count) {
    byte[] repeated = new byte[bytes.size() * count];
    for (int offset = 0; offset < repeated.length; offset += bytes.size()) {
      bytes.copyTo(repeated, offset);
    }
    return ByteString.copyFrom(repeated);
  }
}
