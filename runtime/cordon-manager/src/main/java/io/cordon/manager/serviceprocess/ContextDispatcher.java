package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import io.cordon.execution.BudgetedContext;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.manager.serviceprocess.Connection.Encoder;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * In the parent, applies the operations of a {@link InteractiveContext} to the request's context.
 */
record ContextDispatcher(
    Connection connection, ServiceContext context, Predicate<RuntimeException> prepareRetry) {
  private static final Encoder NO_FIELDS = () -> {};

  /** Sends the request, and returns the type of the message that ends it. */
  MessageType executeRequest(byte[] payload, ReplayMode mode) throws IOException {
    connection.writeType(MessageType.EXECUTE);
    connection.writeBytes(payload);
    connection.writeConstant(mode);
    connection.output.writeLong(context.getCallerId());
    connection.output.writeLong(context.getLogTimeMs());
    connection.output.writeInt(context.getObjectIndex());
    connection.output.writeInt(context.getObjectCount());
    writeRemainingUnits();
    while (true) {
      MessageType type = connection.awaitMessage();
      switch (type) {
        case RETURN, THROW -> {
          return type;
        }
        case NO_REPLY -> applyOperation(readOperation(connection.awaitMessage()));
        default -> answerOperation(readOperation(type));
      }
    }
  }

  private static void applyOperation(Supplier<Encoder> operation) {
    try {
      var _ = operation.get();
    } catch (RuntimeException _) {
      // The state is unreadable. The context remembers that, and fails the request.
    }
  }

  private void answerOperation(Supplier<Encoder> operation) throws IOException {
    Encoder result;
    try {
      result = operation.get();
      connection.writeType(MessageType.RETURN);
    } catch (RuntimeException e) {
      result = () -> FailureCodec.writeFailure(connection, e, String.valueOf(e.getMessage()));
      connection.writeType(MessageType.THROW);
    }
    writeRemainingUnits();
    result.writeFields();
  }

  @SuppressWarnings("NullAway") // The context records a null argument as the request's failure.
  private Supplier<Encoder> readOperation(MessageType type) throws IOException {
    return switch (type) {
      case GET -> {
        byte[] key = connection.readNullableBytes();
        yield () -> {
          Optional<byte[]> value = context.get(key);
          return () -> connection.writeBytes(value.orElse(null));
        };
      }
      case PUT -> {
        byte[] key = connection.readNullableBytes();
        byte[] value = connection.readNullableBytes();
        long expiresAtMs = connection.input.readLong();
        yield wrapVoidOperation(() -> context.put(key, value, expiresAtMs));
      }
      case DELETE -> {
        byte[] key = connection.readNullableBytes();
        yield wrapVoidOperation(() -> context.delete(key));
      }
      case CHARGE_BUDGET -> {
        long units = connection.input.readLong();
        yield wrapVoidOperation(() -> context.chargeBudget(units));
      }
      case RECORD_STEP_BLOCKS -> {
        int blockCount = connection.input.readInt();
        yield wrapVoidOperation(
            () -> {
              if (context instanceof BudgetedContext budgeted) {
                budgeted.recordStepBlocks(blockCount);
              }
            });
      }
      case HAS_ROLE -> {
        String role = connection.readNullableString();
        yield () -> encodeBoolean(context.hasRole(role));
      }
      case GET_SETTING -> {
        String name = connection.readNullableString();
        yield () -> {
          Optional<String> value = context.getSetting(name);
          return () -> connection.writeString(value.orElse(null));
        };
      }
      case PREPARE_RETRY -> {
        RuntimeException firstOutcome = (RuntimeException) FailureCodec.readFailure(connection);
        yield () -> encodeBoolean(prepareRetry.test(firstOutcome));
      }
      default -> throw new IOException("unexpected message type " + type);
    };
  }

  private static Supplier<Encoder> wrapVoidOperation(Runnable operation) {
    return () -> {
      operation.run();
      return NO_FIELDS;
    };
  }

  private Encoder encodeBoolean(boolean value) {
    return () -> connection.output.writeBoolean(value);
  }

  private void writeRemainingUnits() throws IOException {
    connection.output.writeLong(
        context instanceof BudgetedContext budgeted ? budgeted.getRemainingUnits() : -1);
  }
}
