package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.EncodedRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The request payload: version, a well-formed flag, then the operation and its fields. The fraction
 * of a quantity and the tagged fields follow, each after its field's code.
 *
 * <p>A request that the format cannot carry (a missing, mistyped or oversized field) is sent with
 * the flag clear and the field's code. The client thus gets a certified INVALID_ARGUMENT for every
 * bad request, and a payload never exceeds a few hundred bytes.
 */
final class RequestFormat {
  /** A valid request, with its values in the order of {@link Operation#getFields}. */
  record RequestFields(Operation operation, List<@Nullable Object> values) {
    <T> T getValue(int index, Class<T> type) {
      return type.cast(Objects.requireNonNull(values.get(index)));
    }

    String getId(int index) {
      return getValue(index, String.class);
    }

    long getLong(int index) {
      return getValue(index, Long.class);
    }

    OptionalLong findLong(int index) {
      return values.get(index) instanceof Long number
          ? OptionalLong.of(number)
          : OptionalLong.empty();
    }

    ClaimOptions getOptions(int firstIndex) {
      return new ClaimOptions(
          values.get(firstIndex) instanceof Long days ? days.intValue() : null,
          (String) values.get(firstIndex + 1),
          (String) values.get(firstIndex + 2));
    }
  }

  private RequestFormat() {}

  /** Encodes {@code values}, which follow the order of {@link Operation#getFields}. */
  static EncodedRequest encodeRequest(
      Operation operation, List<? extends @Nullable Object> values) {
    BinaryWriter writer = BinaryWriter.createVersioned().writeBoolean(true).writeEnum(operation);
    List<Field> fields = operation.getFields();
    for (int index = 0; index < fields.size(); index++) {
      Object value = values.get(index);
      if (!fields.get(index).acceptsValue(value)) {
        return encodeInvalidRequest(fields.get(index), values.getFirst());
      } else if (!fields.get(index).isTagged()) {
        writeValue(writer, value);
      }
    }
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      Object value = values.get(index);
      if (value instanceof Quantity quantity && !quantity.isWhole()) {
        writer.writeEnum(field).writeLong(quantity.getDeficit());
      } else if (field.isTagged() && value != null && !value.equals(false)) {
        writeValue(writer.writeEnum(field), value);
      }
    }
    return new EncodedRequest(getRoutingKey(values.getFirst()), writer.toByteArray());
  }

  static EncodedRequest encodeClaim(Operation operation, ClaimOptions options, Object... required) {
    List<@Nullable Object> values = new ArrayList<>(Arrays.asList(required));
    values.add(options.daysSupply() instanceof Integer days ? (Object) (long) days : null);
    values.add(options.overrideReason());
    values.add(options.partialClaimId());
    return encodeRequest(operation, values);
  }

  /** A true flag is its code alone. */
  private static void writeValue(BinaryWriter writer, @Nullable Object value) {
    if (value instanceof Long number) {
      writer.writeLong(number);
    } else if (value instanceof String id) {
      writer.writeString(id);
    } else if (value instanceof Quantity quantity) {
      writer.writeLong(quantity.getCeiling());
    }
  }

  static EncodedRequest encodeInvalidRequest(Field field, @Nullable Object prescriptionId) {
    return new EncodedRequest(
        getRoutingKey(prescriptionId),
        BinaryWriter.createVersioned().writeBoolean(false).writeEnum(field).toByteArray());
  }

  /** A name that is not a valid id is reported as an invalid payload. */
  static EncodedRequest encodeUnknownField(String name, @Nullable Object prescriptionId) {
    if (!Field.UNKNOWN.acceptsValue(name)) {
      return encodeInvalidRequest(Field.PAYLOAD, prescriptionId);
    }
    return new EncodedRequest(
        getRoutingKey(prescriptionId),
        BinaryWriter.createVersioned()
            .writeBoolean(false)
            .writeEnum(Field.UNKNOWN)
            .writeString(name)
            .toByteArray());
  }

  /** Decodes and validates an untrusted payload. */
  static PrescriptionRequest decodeRequest(byte[] payload, int revision)
      throws InvalidFieldException {
    return createRequest(decodeFields(payload, revision));
  }

  static RequestFields decodeFields(byte[] payload, int revision) throws InvalidFieldException {
    Field current = Field.PAYLOAD;
    try {
      BinaryReader reader = BinaryReader.openVersioned(payload);
      if (!reader.readBoolean()) {
        Field field = reader.readEnum(Field.values());
        if (revision < field.getFirstRevision()) {
          throw new InvalidFieldException(Field.PAYLOAD);
        }
        throw new InvalidFieldException(ResultFormat.readInvalidField(field, reader));
      }
      current = Field.OP;
      Operation operation = reader.readEnum(Operation.values());
      if (revision < operation.getFirstRevision()) {
        throw new InvalidFieldException(Field.OP);
      }
      List<Field> fields = operation.getFields();
      List<@Nullable Object> values = new ArrayList<>(fields.size());
      for (Field field : fields) {
        current = field;
        boolean isAbsent =
            field.isTagged()
                || revision < field.getFirstRevision()
                || (field.isOptional() && reader.isAtEnd());
        values.add(isAbsent ? null : readValue(reader, field));
      }
      current = Field.PAYLOAD;
      if (revision >= PrescriptionService.CLAIM_OPTIONS_REVISION) {
        readTaggedValues(reader, fields, values);
      }
      reader.requireEnd();
      return new RequestFields(operation, values);
    } catch (IllegalArgumentException e) {
      throw new InvalidFieldException(current);
    }
  }

  private static Object readValue(BinaryReader reader, Field field) {
    Object value;
    if (field == Field.ALLOWS_OVERRIDE) {
      value = true;
    } else if (field.isQuantity()) {
      value = Quantity.ofUnits(reader.readInt());
    } else {
      value = field.isNumeric() ? Long.valueOf(reader.readLong()) : reader.readString();
    }
    if (!field.acceptsValue(value)) {
      throw new IllegalArgumentException(field.getJsonName() + " is out of range");
    }
    return value;
  }

  /** The codes follow the order of {@code fields}, so none can occur twice. */
  private static void readTaggedValues(
      BinaryReader reader, List<Field> fields, List<@Nullable Object> values) {
    for (int previousIndex = 0; !reader.isAtEnd(); ) {
      Field field = reader.readEnum(Field.values());
      int index = fields.indexOf(field);
      if (index > previousIndex && field.isTagged()) {
        values.set(index, readValue(reader, field));
      } else if (index > previousIndex && values.get(index) instanceof Quantity ceiling) {
        Quantity quantity = ceiling.addThousandths(-reader.readDeficit());
        if (quantity.isWhole()) {
          throw new IllegalArgumentException("the fraction of " + field.getJsonName() + " is 0");
        }
        values.set(index, quantity);
      } else {
        throw new IllegalArgumentException("unexpected field " + field.getJsonName());
      }
      previousIndex = index;
    }
  }

  private static PrescriptionRequest createRequest(RequestFields fields) {
    String id = fields.getId(0);
    return switch (fields.operation()) {
      case REGISTER ->
          new PrescriptionRequest.Register(
              id,
              fields.getId(1),
              fields.getId(2),
              fields.getValue(3, Quantity.class),
              (int) fields.getLong(4),
              fields.getLong(5),
              fields.getLong(6),
              fields.findLong(7),
              /* allowsOverride= */ fields.values().get(8) != null);
      case AUTHORIZE ->
          new PrescriptionRequest.Authorize(
              id, fields.getId(1), fields.getValue(2, Quantity.class), fields.getOptions(3));
      case REVERSE -> new PrescriptionRequest.Reverse(id, fields.getId(1), fields.findLong(2));
      case REBILL ->
          new PrescriptionRequest.Rebill(
              id,
              fields.getId(1),
              fields.getId(2),
              fields.getValue(3, Quantity.class),
              fields.getOptions(4));
      case CANCEL -> new PrescriptionRequest.Cancel(id);
      case REINSTATE -> new PrescriptionRequest.Reinstate(id);
      case TRANSFER -> new PrescriptionRequest.Transfer(id, fields.getLong(1));
      case UNASSIGN -> new PrescriptionRequest.Unassign(id);
      case GET -> new PrescriptionRequest.Get(id);
      case HISTORY -> new PrescriptionRequest.History(id, (int) fields.getLong(1));
    };
  }

  private static byte[] getRoutingKey(@Nullable Object prescriptionId) {
    return prescriptionId instanceof String id && Field.PRESCRIPTION_ID.acceptsValue(id)
        ? id.getBytes(UTF_8)
        : new byte[0];
  }
}
