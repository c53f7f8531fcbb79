package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.protocol.proto.Evidence;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Mutates one field of a protobuf message, at any depth, also inside embedded encodings. */
public final class MessageMutator {
  private static final int MAX_REPEATED_BYTES = 128 << 10;
  private static final List<Long> BOUNDARY_VALUES =
      List.of(
          0L,
          -1L,
          -2L,
          255L,
          256L,
          4096L,
          1L << 20,
          (long) Integer.MAX_VALUE,
          1L << 31,
          (1L << 32) - 1,
          1L << 42,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE,
          Long.MIN_VALUE);

  private final RandomGenerator random;
  private final ValuePool pool;
  private final UnaryOperator<Message> signer;

  /** {@code signer} repairs each changed message, from the innermost to the outermost. */
  public MessageMutator(RandomGenerator random, ValuePool pool, UnaryOperator<Message> signer) {
    this.random = random;
    this.pool = pool;
    this.signer = signer;
  }

  /** Returns the message that a {@code bytes} field encodes, or null if it encodes none. */
  static @Nullable Message decodeEmbedded(FieldDescriptor field, Object value) {
    Message prototype =
        switch (field.getFullName()) {
          case "cordon.consensus.EncodedBlock.content" -> BlockContent.getDefaultInstance();
          case "cordon.consensus.BlockContent.payload" -> Payload.getDefaultInstance();
          case "cordon.evidence.ClaimedEvidence.evidence" -> Evidence.getDefaultInstance();
          default -> field.getName().equals("blocks") ? EncodedBlock.getDefaultInstance() : null;
        };
    return prototype != null && value instanceof ByteString bytes
        ? decodeMessage(prototype, bytes)
        : null;
  }

  static @Nullable Message decodeMessage(Message prototype, ByteString bytes) {
    try {
      return prototype.getParserForType().parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Returns an encoding with one or a few changed fields, or now and then with changed bytes. */
  public ByteString encodeMutant(Message original) {
    if (random.nextInt(16) == 0) {
      return ByteMutator.mutateBytes(random, original.toByteString());
    }
    Message message = mutateMessage(original);
    for (int count = 0; count < 4 && random.nextInt(3) == 1; count++) {
      message = mutateMessage(message);
    }
    return message.toByteString();
  }

  Message mutateMessage(Message message) {
    List<FieldDescriptor> fields = new ArrayList<>(message.getAllFields().keySet());
    if (fields.isEmpty() || random.nextInt(5) == 0) {
      fields = message.getDescriptorForType().getFields();
    } else {
      // Most fields are in submessages, so descend more often.
      fields.addAll(
          fields.stream().filter(MessageMutator::isNested).flatMap(f -> Stream.of(f, f)).toList());
    }
    if (fields.isEmpty()) {
      return message;
    }
    FieldDescriptor field = ByteMutator.drawElement(random, fields);
    Message.Builder builder = message.toBuilder();
    if (random.nextInt(16) == 0) {
      builder.clearField(field);
    } else if (field.isRepeated()) {
      builder.setField(field, mutateList(builder, field));
    } else if (isNested(field) && !message.hasField(field)) {
      builder.setField(field, createValue(builder, field));
    } else {
      builder.setField(field, mutateValue(field, message.getField(field)));
    }
    return signer.apply(builder.build());
  }

  private List<Object> mutateList(Message.Builder parent, FieldDescriptor field) {
    List<Object> values = new ArrayList<>((List<?>) parent.getField(field));
    if (values.isEmpty()) {
      return List.of(createValue(parent, field));
    }
    int index = random.nextInt(values.size());
    Object value = values.get(index);
    switch (random.nextInt(12)) {
      case 0 -> values.remove(index);
      case 1 -> values.add(index, createValue(parent, field));
      case 2 -> Collections.swap(values, index, random.nextInt(values.size()));
      case 3 -> {
        int valueBytes =
            value instanceof Message nested
                ? nested.getSerializedSize()
                : value instanceof ByteString bytes ? bytes.size() : 0;
        values.addAll(
            Collections.nCopies(
                Math.min(1 << random.nextInt(11), MAX_REPEATED_BYTES / (valueBytes + 8)), value));
      }
      case 4 -> values.add(mutateValue(field, value));
      default -> values.set(index, mutateValue(field, value));
    }
    return values;
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field) {
    if (random.nextInt(4) != 0 && pool.drawValue(random, field) instanceof Object pooled) {
      return pooled;
    }
    return switch (field.getJavaType()) {
      case MESSAGE -> {
        Message.Builder builder = parent.newBuilderForField(field);
        for (FieldDescriptor nested : field.getMessageType().getFields()) {
          if (random.nextInt(4) != 0) {
            Object value = createValue(builder, nested);
            builder.setField(nested, nested.isRepeated() ? List.of(value) : value);
          }
        }
        yield signer.apply(builder.build());
      }
      case INT -> (int) mutateNumber(0);
      case LONG -> mutateNumber(0);
      case BOOLEAN -> random.nextBoolean();
      case STRING -> ByteMutator.drawElement(random, List.of("", "d01", "d00-h00", "x", "\n\"%s"));
      case BYTE_STRING ->
          ByteMutator.drawBytes(
              random, ByteMutator.drawElement(random, List.of(0, 1, 31, 32, 32, 33, 64, 2048)));
      case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(12) - 1);
      case FLOAT, DOUBLE -> throw new IllegalArgumentException(field + " is floating-point");
    };
  }

  private Object mutateValue(FieldDescriptor field, Object value) {
    if (random.nextInt(isNested(field) ? 12 : 4) == 0
        && pool.drawValue(random, field) instanceof Object pooled) {
      return pooled;
    }
    return switch (value) {
      case Message nested -> mutateMessage(nested);
      case Integer number -> (int) mutateNumber(number);
      case Long number -> mutateNumber(number);
      case Boolean flag -> !flag;
      case String text ->
          ByteMutator.mutateBytes(random, ByteString.copyFromUtf8(text)).toStringUtf8();
      case ByteString bytes ->
          random.nextInt(12) != 0 && decodeEmbedded(field, bytes) instanceof Message embedded
              ? mutateMessage(embedded).toByteString()
              : ByteMutator.mutateBytes(random, bytes);
      default -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(12) - 1);
    };
  }

  private long mutateNumber(long value) {
    return switch (random.nextInt(6)) {
      case 0, 1 -> ByteMutator.drawElement(random, BOUNDARY_VALUES);
      case 2 -> random.nextInt(12);
      case 3 -> value + (random.nextBoolean() ? 1 : -1) * (1L << random.nextInt(17));
      default -> value + (random.nextBoolean() ? 1 : -1);
    };
  }

  private static boolean isNested(FieldDescriptor field) {
    return field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
        || decodeEmbedded(field, ByteString.EMPTY) != null;
  }
}
