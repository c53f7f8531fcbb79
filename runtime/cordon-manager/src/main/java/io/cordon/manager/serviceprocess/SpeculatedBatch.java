package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import io.cordon.execution.SpeculativeService.Call;
import io.cordon.execution.SpeculativeService.Preview;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * In the parent, the service for one batch. A call takes its outcome from a {@link Speculation}
 * only if the real context confirms everything that the speculative call observed. Any other call
 * runs interactively, so a speculation never decides a result.
 */
final class SpeculatedBatch implements CachingService {
  /** Each round resolves one more read that depends on an earlier one. */
  private static final int MAX_ROUNDS = 4;

  private final RemoteService service;
  private final Preview preview;
  private final @Nullable CallTrace[] traces;
  private int nextCallIndex;
  private int valueBytes;

  SpeculatedBatch(RemoteService service, Preview preview) {
    this.service = service;
    this.preview = preview;
    traces = new CallTrace[preview.calls().size()];
  }

  /** Returns the type of the message that ends the speculation. */
  MessageType collectTraces(Connection connection) throws IOException {
    connection.writeType(MessageType.SPECULATE);
    Speculation.writePreview(connection, preview);
    for (int round = 1; ; round++) {
      if (connection.awaitMessage() == MessageType.THROW) {
        return MessageType.THROW;
      }
      for (int count = connection.input.readInt(); count > 0; count--) {
        int index = connection.input.readInt();
        traces[index] = connection.input.readBoolean() ? CallTrace.readTrace(connection) : null;
      }
      List<byte @Nullable []> values = new ArrayList<>();
      boolean hasValue = false;
      for (int count = connection.input.readInt(); count > 0; count--) {
        int object = connection.input.readInt();
        byte[] key = connection.readBytes();
        byte[] value =
            round < MAX_ROUNDS && valueBytes < Speculation.MAX_BYTES
                ? preview.reader().findValue(object, key)
                : null;
        values.add(value);
        hasValue |= value != null;
        valueBytes += value == null ? 0 : value.length;
      }
      if (!hasValue) {
        return MessageType.RETURN;
      }
      connection.writeType(MessageType.CONTINUE_SPECULATION);
      for (byte[] value : values) {
        connection.writeBytes(value);
      }
    }
  }

  @Override
  public String getName() {
    return service.getName();
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    return service.execute(context, payload);
  }

  @Override
  public byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    if (takeTrace(context, payload) instanceof CallTrace trace) {
      try {
        if (trace.replayOperations(context)) {
          return trace.result();
        }
      } catch (RuntimeException _) {
        // The outcome can depend on what the service does with the exception.
      }
      DiscardedAttemptException discarded = new DiscardedAttemptException();
      if (!prepareRetry.test(discarded)) {
        throw new InternalError("the context cannot be reset", discarded);
      }
    }
    return service.executeWithRetry(context, payload, prepareRetry);
  }

  /** Skips the calls that the batch has not made, such as those of repeated requests. */
  private @Nullable CallTrace takeTrace(ServiceContext context, byte[] payload) {
    if (context.getLogTimeMs() != preview.logTimeMs()
        || context.getObjectCount() != preview.objectCount()) {
      return null;
    }
    for (int index = nextCallIndex; index < traces.length; index++) {
      Call call = preview.calls().get(index);
      if (call.callerId() == context.getCallerId()
          && call.object() == context.getObjectIndex()
          && Arrays.equals(call.payload(), payload)) {
        nextCallIndex = index + 1;
        return traces[index];
      }
    }
    return null;
  }
}
