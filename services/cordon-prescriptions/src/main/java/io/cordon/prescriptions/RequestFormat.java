package io.cordon.prescriptions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cordon.api.EncodedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The request payload: version, a well-formed flag, then the operation and its fields.
 *
 * <p>A request that the format cannot carry (a missing, mistyped or oversized field) is sent with
 * the flag clear and the field's code. The client thus gets a certified INVALID_ARGUMENT for every
 * bad request, and a payload never exceeds a few hundred bytes.
 */
final class RequestFormat {
  /**
   * A valid request, with its values in the order of {@link Operation#getFields}, up to an absent
   * optional one.
   */
  record RequestFields(Operation operation, List<Object> values) {}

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
      } else if (value instanceof Long number) {
        writer.writeLong(number);
      } else if (value instanceof String id) {
        writer.writeString(id);
      }
    }
    return new EncodedRequest(getRoutingKey(values.getFirst()), writer.toByteArray());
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
    RequestFields fields = decodeFields(payload, revision);
    return createRequest(fields.operation(), fields.values());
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
      List<Object> values = new ArrayList<>();
      for (Field field : operation.getFields()) {
        if (revision < field.getFirstRevision() || (field.isOptional() && reader.isAtEnd())) {
          break;
        }
        current = field;
        Object value = field.isNumeric() ? Long.valueOf(reader.readLong()) : reader.readString();
        if (!field.acceptsValue(value)) {
          throw new InvalidFieldException(field);
        }
        values.add(value);
      }
      current = Field.PAYLOAD;
      reader.requireEnd();
      return new RequestFields(operation, values);
    } catch (IllegalArgumentException e) {
      throw new InvalidFieldException(current);
    }
  }

  private static PrescriptionRequest createRequest(Operation operation, List<Object> values) {
    String id = (String) values.getFirst();
    return switch (operation) {
      case REGISTER ->
          new PrescriptionRequest.Register(
              id,
              (String) values.get(1),
              (String) values.get(2),
              ((Long) values.get(3)).intValue(),
              ((Long) values.get(4)).intValue(),
              (Long) values.get(5),
              (Long) values.get(6));
      case AUTHORIZE ->
          new PrescriptionRequest.Authorize(
              id, (String) values.get(1), ((Long) values.get(2)).intValue());
      case REVERSE ->
          new PrescriptionRequest.Reverse(
              id,
              (String) values.get(1),
              values.size() > 2 ? OptionalLong.of((Long) values.get(2)) : OptionalLong.empty());
      case REBILL ->
          new PrescriptionRequest.Rebill(
              id,
              (String) values.get(1),
              (String) values.get(2),
              ((Long) values.get(3)).intValue());
      case CANCEL -> new PrescriptionRequest.Cancel(id);
      case REINSTATE -> new PrescriptionRequest.Reinstate(id);
      case GET -> new PrescriptionRequest.Get(id);
      case HISTORY -> new PrescriptionRequest.History(id, ((Long) values.get(1)).intValue());
    };
  }

  private static byte[] getRoutingKey(@Nullable Object prescriptionId) {
    return prescriptionId instanceof String id && Field.PRESCRIPTION_ID.acceptsValue(id)
        ? id.getBytes(UTF_8)
        : new byte[0];
  }
}
