package io.cordon.manager.serviceprocess;

import static io.cordon.execution.ExecutionLimits.MAX_KEY_BYTES;
import static io.cordon.execution.ExecutionLimits.MAX_VALUE_BYTES;

import io.cordon.api.ServiceContext;
import io.cordon.execution.ExecutionLimits;
import io.cordon.manager.serviceprocess.Connection.Encoder;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The context of one request in the service process, which calls the parent's {@link
 * ContextDispatcher}. An operation without a result needs no reply if it cannot exceed the budget.
 */
final class InteractiveContext implements ServiceContext {
  /** These frames need more of the stack than an operation does. */
  private static final int STACK_PROBE_DEPTH = 1024;

  private final Connection connection;
  private final int containmentVersion;
  private final long callerId;
  private final long logTimeMs;
  private final int objectIndex;
  private final int objectCount;

  /** A lower bound of the remaining budget. It is negative after a failed operation. */
  private long remainingUnits;

  private long unsentUnits;
  private int stepBlockCount;
  private boolean hasIncompleteMessage;

  InteractiveContext(Connection connection, int containmentVersion) throws IOException {
    this.connection = connection;
    this.containmentVersion = containmentVersion;
    callerId = connection.input.readLong();
    logTimeMs = connection.input.readLong();
    objectIndex = connection.input.readInt();
    objectCount = connection.input.readInt();
    remainingUnits = connection.input.readLong();
  }

  @Override
  public Optional<byte[]> get(byte[] key) {
    return callParent(
        MessageType.GET,
        () -> connection.writeLimitedBytes(key, MAX_KEY_BYTES),
        () -> Optional.ofNullable(connection.readNullableBytes()));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    put(key, value, Long.MAX_VALUE);
  }

  @Override
  public void put(byte[] key, byte[] value, long expiresAtMs) {
    sendWrite(
        MessageType.PUT,
        isWithinLimit(key, MAX_KEY_BYTES) && isWithinLimit(value, MAX_VALUE_BYTES),
        () -> {
          connection.writeLimitedBytes(key, MAX_KEY_BYTES);
          connection.writeLimitedBytes(value, MAX_VALUE_BYTES);
          connection.output.writeLong(expiresAtMs);
        });
  }

  @Override
  public void delete(byte[] key) {
    sendWrite(
        MessageType.DELETE,
        isWithinLimit(key, MAX_KEY_BYTES),
        () -> connection.writeLimitedBytes(key, MAX_KEY_BYTES));
  }

  @Override
  public void chargeBudget(long units) {
    long chargedUnits = Math.max(0, units);
    if (chargedUnits <= remainingUnits) {
      remainingUnits -= chargedUnits;
      unsentUnits += chargedUnits;
    } else {
      callParent(MessageType.CHARGE_BUDGET, () -> connection.output.writeLong(units), () -> true);
    }
  }

  @Override
  public boolean hasRole(String role) {
    return callParent(
        MessageType.HAS_ROLE, () -> connection.writeString(role), connection.input::readBoolean);
  }

  @Override
  public Optional<String> getSetting(String name) {
    return callParent(
        MessageType.GET_SETTING,
        () -> connection.writeString(name),
        () -> Optional.ofNullable(connection.readNullableString()));
  }

  @Override
  public long getCallerId() {
    return callerId;
  }

  @Override
  public long getLogTimeMs() {
    return logTimeMs;
  }

  @Override
  public int getObjectIndex() {
    return objectIndex;
  }

  @Override
  public int getObjectCount() {
    return objectCount;
  }

  /** Returns the context that the jar gets. */
  ServiceContext getView() {
    return new RemoteContext(this);
  }

  boolean prepareRetry(RuntimeException firstOutcome) {
    return callParent(
        MessageType.PREPARE_RETRY,
        () -> FailureCodec.writeFailure(connection, firstOutcome),
        connection.input::readBoolean);
  }

  void recordSteps(long stepCount) {
    stepBlockCount = (int) (stepCount / ExecutionLimits.STEP_BLOCK_SIZE);
  }

  /** Closes the connection if an operation has not completed, so that no outcome is sent. */
  void finishRequest() {
    try {
      startMessage();
      if (stepBlockCount > 0) {
        connection.writeType(MessageType.NO_REPLY);
        connection.writeType(MessageType.RECORD_STEP_BLOCKS);
        connection.output.writeInt(stepBlockCount);
      }
    } catch (IOException _) {
      connection.close();
    }
  }

  private static boolean isWithinLimit(byte @Nullable [] bytes, int limit) {
    return bytes != null && bytes.length <= limit;
  }

  private void sendWrite(MessageType type, boolean hasValidArguments, Encoder arguments) {
    if (!hasValidArguments || remainingUnits < ExecutionLimits.MAX_WRITE_UNITS) {
      callParent(type, arguments, () -> true);
      return;
    }
    try {
      startMessage();
      connection.writeType(MessageType.NO_REPLY);
      connection.writeType(type);
      arguments.writeFields();
      remainingUnits -= ExecutionLimits.MAX_WRITE_UNITS;
      hasIncompleteMessage = false;
    } catch (IOException e) {
      throw new InternalError(e);
    }
  }

  private <T> T callParent(
      MessageType type, Encoder arguments, ScopedValue.CallableOp<T, IOException> resultReader) {
    try {
      startMessage();
      connection.writeType(type);
      arguments.writeFields();
      MessageType replyType = connection.awaitMessage();
      remainingUnits = connection.input.readLong();
      if (replyType == MessageType.THROW) {
        Throwable failure = FailureCodec.readFailure(connection);
        hasIncompleteMessage = false;
        throw FailureCodec.throwIfError(failure);
      }
      T result = resultReader.call();
      hasIncompleteMessage = false;
      return result;
    } catch (IOException e) {
      throw new InternalError(e);
    }
  }

  private void startMessage() throws IOException {
    if (hasIncompleteMessage) {
      throw new IOException("an error has interrupted an earlier operation");
    }
    if (containmentVersion == 0) {
      // A stack overflow is a result under this version, so it must not interrupt a message.
      probeStack(STACK_PROBE_DEPTH);
    }
    hasIncompleteMessage = true;
    if (unsentUnits > 0) {
      connection.writeType(MessageType.NO_REPLY);
      connection.writeType(MessageType.CHARGE_BUDGET);
      connection.output.writeLong(unsentUnits);
      unsentUnits = 0;
    }
  }

  private static void probeStack(int frameCount) {
    if (frameCount > 0) {
      probeStack(frameCount - 1);
    }
  }
}
