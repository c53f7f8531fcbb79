package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one speculative call observed and did. A jar is deterministic, so if a context gives the
 * same answers, the call has this result and these writes there.
 */
@SuppressWarnings("ArrayRecordComponent") // Traces are never compared, and no array changes.
record CallTrace(List<Operation> operations, byte[] result) {
  sealed interface Operation {}

  record Read(byte[] key, byte @Nullable [] value) implements Operation {}

  /** A null value is a deletion. */
  record Write(byte[] key, byte @Nullable [] value, long expiresAtMs) implements Operation {}

  /** The sum of the charges since the previous operation. */
  record Charge(long units) implements Operation {}

  record RoleCheck(String role, boolean isGranted) implements Operation {}

  record SettingRead(String name, @Nullable String value) implements Operation {}

  /**
   * Performs the operations on {@code context}, and returns false at the first that has another
   * answer. The real call performs the same ones up to there, so a proof gains no key.
   */
  boolean replayOperations(ServiceContext context) {
    for (Operation operation : operations) {
      boolean hasSameAnswer =
          switch (operation) {
            case Read read -> Arrays.equals(context.get(read.key).orElse(null), read.value);
            case RoleCheck check -> context.hasRole(check.role) == check.isGranted;
            case SettingRead read ->
                Objects.equals(context.getSetting(read.name).orElse(null), read.value);
            case Charge charge -> {
              context.chargeBudget(charge.units);
              yield true;
            }
            case Write write -> {
              if (write.value == null) {
                context.delete(write.key);
              } else {
                context.put(write.key, write.value, write.expiresAtMs);
              }
              yield true;
            }
          };
      if (!hasSameAnswer) {
        return false;
      }
    }
    return true;
  }

  void writeTrace(Connection connection) throws IOException {
    for (Operation operation : operations) {
      switch (operation) {
        case Read read -> {
          connection.writeType(MessageType.GET);
          connection.writeBytes(read.key);
          connection.writeBytes(read.value);
        }
        case Write write -> {
          connection.writeType(MessageType.PUT);
          connection.writeBytes(write.key);
          connection.writeBytes(write.value);
          connection.output.writeLong(write.expiresAtMs);
        }
        case Charge charge -> {
          connection.writeType(MessageType.CHARGE_BUDGET);
          connection.output.writeLong(charge.units);
        }
        case RoleCheck check -> {
          connection.writeType(MessageType.HAS_ROLE);
          connection.writeString(check.role);
          connection.output.writeBoolean(check.isGranted);
        }
        case SettingRead read -> {
          connection.writeType(MessageType.GET_SETTING);
          connection.writeString(read.name);
          connection.writeString(read.value);
        }
      }
    }
    connection.writeType(MessageType.RETURN);
    connection.writeBytes(result);
  }

  static CallTrace readTrace(Connection connection) throws IOException {
    List<Operation> operations = new ArrayList<>();
    for (MessageType type = connection.readType();
        type != MessageType.RETURN;
        type = connection.readType()) {
      operations.add(
          switch (type) {
            case GET -> new Read(connection.readBytes(), connection.readNullableBytes());
            case PUT ->
                new Write(
                    connection.readBytes(),
                    connection.readNullableBytes(),
                    connection.input.readLong());
            case CHARGE_BUDGET -> new Charge(connection.input.readLong());
            case HAS_ROLE -> new RoleCheck(connection.readString(), connection.input.readBoolean());
            case GET_SETTING ->
                new SettingRead(connection.readString(), connection.readNullableString());
            default -> throw new IOException("unexpected operation type " + type);
          });
    }
    return new CallTrace(operations, connection.readBytes());
  }
}
