package io.cordon.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.cordon.protocol.proto.BoundsSchema;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The bounds that a message type declares with the options of {@code bounds.proto}. They are
 * checked on the encoding, before the message is allocated. An instance is immutable.
 */
public final class MessageBounds {
  /** The bound of a field without the option, which only stored formats and tests have. */
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  private static final Map<Descriptor, MessageBounds> BOUNDS_BY_TYPE = new ConcurrentHashMap<>();

  /** The largest array that is indexed by field number. */
  private static final int MAX_DENSE_FIELD_NUMBER = 63;

  /**
   * @param elementWireType the wire type of one element that is not packed
   * @param content null unless the field is a submessage whose own bounds apply
   */
  private record Field(
      FieldDescriptor descriptor,
      int index,
      int elementWireType,
      int maxBytes,
      int maxCount,
      @Nullable MessageBounds content) {
    boolean isNumeric() {
      return elementWireType != WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
  }

  private final Descriptor type;
  private final int maxMessageBytes;
  private final int fieldCount;
  private final int[] maxCounts;
  private final @Nullable Field[] denseFields = new Field[MAX_DENSE_FIELD_NUMBER + 1];
  private final Map<Integer, Field> sparseFields = new HashMap<>();

  private MessageBounds(Descriptor type) {
    this.type = type;
    maxMessageBytes = getMaxMessageBytes(type);
    fieldCount = type.getFields().size();
    maxCounts = type.getFields().stream().mapToInt(MessageBounds::getMaxCount).toArray();
    for (FieldDescriptor descriptor : type.getFields()) {
      int wireType = descriptor.getLiteType().getWireType();
      if (!descriptor.isRepeated() && wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        continue;
      }
      Field field =
          new Field(
              descriptor,
              descriptor.getIndex(),
              wireType,
              getMaxBytes(descriptor),
              getMaxCount(descriptor),
              hasBoundedContent(descriptor) ? getBounds(descriptor.getMessageType()) : null);
      if (descriptor.getNumber() <= MAX_DENSE_FIELD_NUMBER) {
        denseFields[descriptor.getNumber()] = field;
      } else {
        sparseFields.put(descriptor.getNumber(), field);
      }
    }
  }

  /** No schema is recursive, which bounds the depth of this call and of every check. */
  public static MessageBounds getBounds(Descriptor type) {
    MessageBounds bounds = BOUNDS_BY_TYPE.get(type);
    if (bounds == null) {
      // The constructor adds the bounds of submessages, which computeIfAbsent does not allow.
      bounds = new MessageBounds(type);
      BOUNDS_BY_TYPE.put(type, bounds);
    }
    return bounds;
  }

  public static int getMaxMessageBytes(Descriptor type) {
    return decodeBound(type.getOptions().getExtension(BoundsSchema.maxMessageBytes));
  }

  public static int getMaxBytes(FieldDescriptor field) {
    return decodeBound(field.getOptions().getExtension(BoundsSchema.maxBytes));
  }

  /** Two occurrences of a submessage would merge, and add up their lists, so it can have one. */
  public static int getMaxCount(FieldDescriptor field) {
    return field.isRepeated()
        ? decodeBound(field.getOptions().getExtension(BoundsSchema.maxCount))
        : 1;
  }

  /** Returns the bound that a sender must keep for the list {@code fieldNumber} of {@code type}. */
  public static int getMaxCount(Descriptor type, int fieldNumber) {
    return getMaxCount(type.findFieldByNumber(fieldNumber));
  }

  /** Returns whether {@code field} is a submessage that the bounds of its own fields limit. */
  public static boolean hasBoundedContent(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.MESSAGE && getMaxBytes(field) == UNBOUNDED;
  }

  /** Checks that the encoded message {@code bytes} is within all bounds. */
  public void checkEncoding(ByteString bytes) throws InvalidMessageException {
    try {
      checkFields(bytes.newCodedInput(), bytes.size());
    } catch (IOException e) {
      throw new InvalidMessageException("malformed message: %s", e);
    }
  }

  /** Returns the number of elements of each field of this host's own message, by field index. */
  public int[] countElements(ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    int[] counts = new int[fieldCount];
    try {
      while (!input.isAtEnd()) {
        int tag = input.readTag();
        if (findField(WireFormat.getTagFieldNumber(tag)) instanceof Field field) {
          counts[field.index] += skipElements(input, field, tag);
        } else {
          input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("trusted bytes are not a valid message", e);
    }
    return counts;
  }

  /** Returns whether two messages with these {@link #countElements} may be concatenated. */
  public boolean canMerge(int[] firstCounts, int[] secondCounts) {
    for (int index = 0; index < fieldCount; index++) {
      if (firstCounts[index] + secondCounts[index] > maxCounts[index]) {
        return false;
      }
    }
    return true;
  }

  private void checkFields(CodedInputStream input, int byteCount)
      throws IOException, InvalidMessageException {
    if (byteCount > maxMessageBytes) {
      throw new InvalidMessageException(
          "%s has %d bytes, limit %d", type.getName(), byteCount, maxMessageBytes);
    }
    int[] counts = new int[fieldCount];
    while (!input.isAtEnd()) {
      int tag = input.readTag();
      Field field = findField(WireFormat.getTagFieldNumber(tag));
      if (field == null) {
        input.skipField(tag);
        continue;
      }
      counts[field.index] += checkOccurrence(input, field, tag);
      if (counts[field.index] > field.maxCount) {
        throw new InvalidMessageException(
            "%s.%s has more than %d elements",
            type.getName(), field.descriptor.getName(), field.maxCount);
      }
    }
  }

  /** Consumes the value after {@code tag}, and returns its number of elements. */
  private int checkOccurrence(CodedInputStream input, Field field, int tag)
      throws IOException, InvalidMessageException {
    if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED
        || field.isNumeric()) {
      return skipElements(input, field, tag);
    }
    int byteCount = input.readRawVarint32();
    if (byteCount > field.maxBytes) {
      throw new InvalidMessageException(
          "%s.%s has %d bytes, limit %d",
          type.getName(), field.descriptor.getName(), byteCount, field.maxBytes);
    }
    if (field.content == null) {
      input.skipRawBytes(byteCount);
    } else {
      int outerLimit = input.pushLimit(byteCount);
      field.content.checkFields(input, byteCount);
      input.popLimit(outerLimit);
    }
    return 1;
  }

  /** As {@link #checkOccurrence}, without a check. */
  private static int skipElements(CodedInputStream input, Field field, int tag) throws IOException {
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED || !field.isNumeric()) {
      input.skipField(tag);
      return wireType == field.elementWireType ? 1 : 0;
    }
    int outerLimit = input.pushLimit(input.readRawVarint32());
    int elementCount = 0;
    for (; !input.isAtEnd(); elementCount++) {
      input.skipField(tag - wireType + field.elementWireType);
    }
    input.popLimit(outerLimit);
    return elementCount;
  }

  private @Nullable Field findField(int number) {
    return number <= MAX_DENSE_FIELD_NUMBER ? denseFields[number] : sparseFields.get(number);
  }

  private static int decodeBound(int option) {
    return option == 0 ? UNBOUNDED : option;
  }
}
