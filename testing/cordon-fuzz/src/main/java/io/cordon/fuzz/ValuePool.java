package io.cordon.fuzz;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Recent field values of real messages, by field name, so that a mutation is often plausible. */
public final class ValuePool {
  private static final int MAX_VALUES_PER_KEY = 32;

  private final Map<Object, List<Object>> valuesByKey = new HashMap<>();
  private int additionCount;

  public void addMessage(Message message) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              for (Object element : field.isRepeated() ? (List<?>) value : List.of(value)) {
                addValue(field, element);
              }
            });
  }

  @Nullable Object drawValue(RandomGenerator random, FieldDescriptor field) {
    List<Object> values = valuesByKey.get(getKey(field));
    return values == null ? null : ByteMutator.drawElement(random, values);
  }

  private void addValue(FieldDescriptor field, Object value) {
    List<Object> values = valuesByKey.computeIfAbsent(getKey(field), _ -> new ArrayList<>());
    if (values.size() < MAX_VALUES_PER_KEY) {
      values.add(value);
    } else {
      values.set(additionCount++ % MAX_VALUES_PER_KEY, value);
    }
    if (value instanceof Message nested) {
      addMessage(nested);
    } else if (MessageMutator.decodeEmbedded(field, value) instanceof Message embedded) {
      addMessage(embedded);
    }
  }

  /** Scalar fields share values if their names end alike, as "height" and "join_height" do. */
  private static Object getKey(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case MESSAGE -> field.getMessageType();
      case ENUM -> field.getEnumType();
      default -> field.getJavaType() + field.getName().replaceAll("^.*_|s$", "");
    };
  }
}
