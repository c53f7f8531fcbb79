package io.cordon.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.MessageBounds;
import io.cordon.protocol.proto.Member;
import java.util.Arrays;
import java.util.List;

/**
 * Fills messages up to the bounds of their schema. Their numbers name one real member, so that the
 * handlers do not drop them at the first check.
 */
final class LargestMessages {
  /** Leaves room for tags and lengths, and for the numbers of a message. */
  private static final int OVERHEAD_BYTES = 128;

  /** An element of this size still has complete digests and signatures. */
  private static final int MIN_ELEMENT_BYTES = 160;

  private final int object;
  private final Member sender;
  private long nextNumber;

  LargestMessages(int object, Member sender) {
    this.object = object;
    this.sender = sender;
  }

  /** Returns a message with only {@code field}, of at most about {@code maxBytes}. */
  ByteString createMessage(FieldDescriptor field, int maxBytes) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(field.getContainingType());
    fillField(message, field, maxBytes - OVERHEAD_BYTES);
    return message.build().toByteString();
  }

  /** Returns the size of the added values. */
  private int fillField(Message.Builder message, FieldDescriptor field, int budgetBytes) {
    int maxCount = Math.min(MessageBounds.getMaxCount(field), 1 << 16);
    int elementBudgetBytes =
        Math.max(Math.min(MIN_ELEMENT_BYTES, budgetBytes), budgetBytes / maxCount - 8);
    int usedBytes = 0;
    for (int index = 0; index < maxCount; index++) {
      Object value =
          createValue(field, Math.min(elementBudgetBytes, MessageBounds.getMaxBytes(field)));
      usedBytes +=
          switch (value) {
            case Message content -> content.getSerializedSize() + 6;
            case ByteString bytes -> bytes.size() + 6;
            case String text -> text.length() + 6;
            default -> 4;
          };
      if (usedBytes > budgetBytes) {
        break;
      }
      if (field.isRepeated()) {
        message.addRepeatedField(field, value);
      } else {
        message.setField(field, value);
      }
    }
    return Math.min(usedBytes, budgetBytes);
  }

  private Object createValue(FieldDescriptor field, int budgetBytes) {
    int byteCount = Math.max(0, budgetBytes > 64 ? budgetBytes - 8 : budgetBytes);
    return switch (field.getJavaType()) {
      case MESSAGE -> createContent(field.getMessageType(), budgetBytes - 8);
      case BYTE_STRING -> createBytes(byteCount);
      case STRING -> "x".repeat(byteCount);
      case BOOLEAN -> false;
      case ENUM -> field.getEnumType().getValues().getLast();
      case INT -> (Object) (int) selectNumber(field);
      case LONG -> (Object) selectNumber(field);
      default -> throw new IllegalArgumentException(field + " has an unexpected type");
    };
  }

  /** Numbers come first. Each other field takes its share of what is left, the last ones most. */
  private Message createContent(Descriptor type, int budgetBytes) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    int remainingBytes = Math.min(budgetBytes, MessageBounds.getMaxMessageBytes(type));
    for (FieldDescriptor field : type.getFields()) {
      if (!hasVariableSize(field)) {
        remainingBytes -= 2 + fillField(message, field, Math.max(0, remainingBytes));
      }
    }
    List<FieldDescriptor> fields =
        type.getFields().stream().filter(LargestMessages::hasVariableSize).toList();
    for (int index = 0; index < fields.size() && remainingBytes > 0; index++) {
      remainingBytes -=
          fillField(message, fields.get(index), remainingBytes / (fields.size() - index));
    }
    return message.build();
  }

  private static boolean hasVariableSize(FieldDescriptor field) {
    return field.isRepeated()
        || switch (field.getJavaType()) {
          case MESSAGE, BYTE_STRING, STRING -> true;
          default -> false;
        };
  }

  private long selectNumber(FieldDescriptor field) {
    return switch (field.getName()) {
      case "object" -> object;
      case "host" -> sender.getHost();
      case "domain" -> sender.getDomain();
      case "replica_id", "proposer_replica_id" -> sender.getReplicaId();
      case "epoch", "view", "index", "timeline_id" -> 0;
      default -> 1 + nextNumber++ % 100;
    };
  }

  private ByteString createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    Arrays.fill(bytes, (byte) nextNumber++);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }
}
