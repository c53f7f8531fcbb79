package io.cordon.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decodes protobuf messages. Unknown fields are discarded, so encoding a decoded message gives the
 * canonical form that digests cover, whatever form the sender used. Java reads {@code uint32} and
 * {@code uint64} fields as signed, so an index or height from a peer can be negative.
 *
 * <p>Every field of an untrusted message has a bound in its schema, which {@link MessageBounds}
 * checks first.
 *
 * <p>An empty submessage takes 2 bytes on the wire and about 50 on the heap, so a size limit alone
 * does not bound memory. The objects (submessages, strings and byte strings) are therefore counted
 * before any is allocated, unless the message is too short to exceed the limit. Whoever forwards
 * another party's content must first check that it is no denser than {@link #getObjectLimit}
 * allows, or that party could make a correct host's messages undecodable.
 */
public final class Messages {
  private static final int BASE_OBJECT_LIMIT = 1 << 16;
  private static final int BYTES_PER_FURTHER_OBJECT = 8;
  private static final int MIN_OBJECT_BYTES = 2;
  private static final Map<Parser<?>, Descriptor> TYPES_BY_PARSER = new ConcurrentHashMap<>();

  /** One byte of a packed list can decode to eight, so this many weigh as much as one object. */
  private static final int PACKED_BYTES_PER_OBJECT = 4;

  /** A number that is not packed can start a list, which has an array of ten. */
  private static final int OBJECTS_PER_UNPACKED_NUMBER = 2;

  private Messages() {}

  /** Returns the number of objects that a message of {@code byteCount} bytes may decode to. */
  public static int getObjectLimit(int byteCount) {
    return BASE_OBJECT_LIMIT + byteCount / BYTES_PER_FURTHER_OBJECT;
  }

  /** Decodes untrusted bytes, in memory that is proportional to their size. */
  public static <T extends Message> T parseMessage(Parser<T> parser, ByteString bytes)
      throws InvalidMessageException {
    return parseMessage(parser, bytes, getObjectLimit(bytes.size()));
  }

  /** Decodes untrusted bytes to at most {@code objectLimit} objects. */
  public static <T extends Message> T parseMessage(
      Parser<T> parser, ByteString bytes, int objectLimit) throws InvalidMessageException {
    checkBounds(parser, bytes, objectLimit);
    return decodeMessage(parser, bytes);
  }

  /**
   * Decodes untrusted bytes that the log or a record file can have accepted in an earlier release.
   * What it accepts must never change, so only {@code objectLimit} applies. The caller bounds the
   * size, and each item that it keeps.
   */
  public static <T extends Message> T parseReleased(
      Parser<T> parser, ByteString bytes, int objectLimit) throws InvalidMessageException {
    checkObjectCount(parser, bytes, objectLimit, /* objectsPerUnpackedNumber= */ 0);
    return decodeMessage(parser, bytes);
  }

  /** As {@link #parseReleased(Parser, ByteString, int)}, with {@link #getObjectLimit}. */
  public static <T extends Message> T parseReleased(Parser<T> parser, ByteString bytes)
      throws InvalidMessageException {
    return parseReleased(parser, bytes, getObjectLimit(bytes.size()));
  }

  /** As {@link #parseReleased}, to a message whose byte strings share memory with {@code bytes}. */
  public static <T extends Message> T parseAliased(Parser<T> parser, ByteString bytes)
      throws InvalidMessageException {
    checkObjectCount(
        parser, bytes, getObjectLimit(bytes.size()), /* objectsPerUnpackedNumber= */ 0);
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      T message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
      input.checkLastTagWas(0);
      return message;
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  /** Checks that {@code bytes}, which decoded to {@code message}, are its canonical encoding. */
  public static void checkCanonical(Message message, ByteString bytes)
      throws InvalidMessageException {
    if (!message.toByteString().equals(bytes)) {
      throw new InvalidMessageException(
          "%s has unknown fields or is not canonically encoded",
          message.getDescriptorForType().getName());
    }
  }

  /** Decodes bytes that this host wrote or has verified against a digest; a failure is a bug. */
  public static <T extends Message> T parseTrusted(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("trusted bytes are not a valid message", e);
    }
  }

  private static void checkBounds(
      Parser<? extends Message> parser, ByteString bytes, int objectLimit)
      throws InvalidMessageException {
    MessageBounds.getBounds(getType(parser)).checkEncoding(bytes);
    checkObjectCount(parser, bytes, objectLimit, OBJECTS_PER_UNPACKED_NUMBER);
  }

  private static <T extends Message> T decodeMessage(Parser<T> parser, ByteString bytes)
      throws InvalidMessageException {
    try {
      return DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  private static Descriptor getType(Parser<? extends Message> parser) {
    return TYPES_BY_PARSER.computeIfAbsent(
        parser, _ -> parseTrusted(parser, ByteString.EMPTY).getDescriptorForType());
  }

  private static void checkObjectCount(
      Parser<? extends Message> parser,
      ByteString bytes,
      int objectLimit,
      int objectsPerUnpackedNumber)
      throws InvalidMessageException {
    if (bytes.size() / MIN_OBJECT_BYTES <= objectLimit) {
      return;
    }
    Descriptor type = getType(parser);
    try {
      if (countObjects(bytes.newCodedInput(), type, objectLimit, objectsPerUnpackedNumber)
          > objectLimit) {
        throw new InvalidMessageException(
            "%s of %d bytes has more than %d objects", type.getName(), bytes.size(), objectLimit);
      }
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  /** Stops once the count exceeds {@code limit}. No schema is recursive, which bounds the depth. */
  private static long countObjects(
      CodedInputStream input, Descriptor type, long limit, int objectsPerUnpackedNumber)
      throws IOException {
    long objectCount = 0;
    while (objectCount <= limit && !input.isAtEnd()) {
      int tag = input.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null) {
        input.skipField(tag);
      } else if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
        objectCount += field.isPackable() ? objectsPerUnpackedNumber : 0;
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        objectCount +=
            1
                + countObjects(
                    input,
                    field.getMessageType(),
                    limit - objectCount - 1,
                    objectsPerUnpackedNumber);
        input.popLimit(outerLimit);
      } else {
        int byteCount = input.readRawVarint32();
        input.skipRawBytes(byteCount);
        objectCount += 1 + (field.isPackable() ? byteCount / PACKED_BYTES_PER_OBJECT : 0);
      }
    }
    return objectCount;
  }
}
