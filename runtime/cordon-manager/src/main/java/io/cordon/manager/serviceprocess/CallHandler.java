package io.cordon.manager.serviceprocess;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.cordon.execution.CachingService.LimitExceededException;
import io.cordon.execution.CachingService.ReplayMode;
import io.cordon.manager.containment.MeteredService;
import io.cordon.manager.containment.ServiceThreads;
import io.cordon.manager.jdkhooks.ServiceThread;
import io.cordon.manager.serviceprocess.Connection.Encoder;
import io.cordon.protocol.Limits;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** In the service process, answers the calls that one connection makes to one service. */
final class CallHandler {
  /** Only its handlers keep a service loaded. */
  private static final Map<Long, WeakReference<MeteredService>> SERVICES_BY_ID =
      new ConcurrentHashMap<>();

  private final Connection connection;
  private final MeteredService service;

  private CallHandler(Connection connection, MeteredService service) {
    this.connection = connection;
    this.service = service;
  }

  /** Loads the service that {@code connection} names if necessary, and starts its handler. */
  static void acceptConnection(Connection connection) {
    try {
      long serviceId = connection.input.readLong();
      WeakReference<MeteredService> loaded = SERVICES_BY_ID.get(serviceId);
      MeteredService service = loaded == null ? null : loaded.get();
      if (service == null) {
        connection.writeType(MessageType.GET_JAR);
        connection.output.flush();
        ServiceCode code = ServiceCode.readCode(connection);
        try {
          service =
              new MeteredService(
                  code.entries(), code.className(), code.containmentVersion(), code.ruleSet());
        } catch (Throwable thrown) {
          Throwable cause = requireNonNullElse(thrown.getCause(), thrown);
          connection.writeType(MessageType.THROW);
          connection.writeString(cause.toString());
          connection.output.close();
          return;
        }
        SERVICES_BY_ID.put(serviceId, new WeakReference<>(service));
      }
      connection.writeType(MessageType.RETURN);
      new CallHandler(connection, service).startThread();
    } catch (IOException _) {
      connection.close();
    }
  }

  private void startThread() {
    ServiceThreads.startThread(service.getContainmentVersion(), this::answerCalls);
  }

  private void answerCalls() {
    try {
      boolean isThreadReusable = true;
      while (isThreadReusable) {
        isThreadReusable = answerCall(connection.awaitMessage());
      }
      startThread();
    } catch (IOException _) {
      connection.close();
    }
  }

  /** Returns false if a recursion may have made the thread's stack resident. */
  private boolean answerCall(MessageType type) throws IOException {
    Supplier<Encoder> call = readCall(type);
    Encoder result;
    try {
      result = call.get();
    } catch (Throwable thrown) {
      connection.writeType(MessageType.THROW);
      if (type == MessageType.VALIDATE_SETTINGS) {
        FailureCodec.writeFailure(connection, thrown, String.valueOf(thrown.getMessage()));
      } else {
        FailureCodec.writeFailure(connection, thrown);
      }
      return !(thrown instanceof Error || thrown instanceof LimitExceededException);
    }
    connection.writeType(MessageType.RETURN);
    result.writeFields();
    return !shortCalls.pollLongCalls();
  }

  private Supplier<Encoder> readCall(MessageType type) throws IOException {
    return switch (type) {
      case EXECUTE -> readExecution();
      case GET_NAME ->
          () -> {
            String name = requireNonNull(service.getName());
            return () -> connection.writeString(name);
          };
      case GET_REVISION ->
          () -> {
            int revision = service.getRevision();
            return () -> connection.output.writeInt(revision);
          };
      case GET_RETENTION -> {
        Map<String, String> settings = connection.readSettings();
        yield () -> {
          OptionalLong retentionMs = requireNonNull(service.getRetentionMs(settings));
          return () -> {
            connection.output.writeLong(retentionMs.orElse(0));
            connection.output.writeBoolean(retentionMs.isPresent());
          };
        };
      }
      case VALIDATE_SETTINGS -> {
        Map<String, String> settings = connection.readSettings();
        yield () -> {
          service.validateSettings(settings);
          return () -> {};
        };
      }
      default -> shortCalls.readCall(type, connection, service);
    };
  }

  private Supplier<Encoder> readExecution() throws IOException {
    byte[] payload = connection.readBytes();
    ReplayMode mode = ReplayMode.values()[connection.input.readByte()];
    var context = new InteractiveContext(connection, service.getContainmentVersion());
    return () -> {
      try {
        ServiceThread.setTimeMs(context.getLogTimeMs());
        ServiceThread.setStringHashOptimized(mode.optimizesCallHash());
        byte[] result =
            service.executeRequest(
                context.getView(), payload, mode, context::recordSteps, context::prepareRetry);
        return () -> connection.writeLimitedBytes(result, Limits.MAX_RESULT_PAYLOAD_BYTES);
      } finally {
        ServiceThread.setTimeMs(ServiceThread.DEFAULT_TIME_MS);
        ServiceThread.setStringHashOptimized(false);
        context.finishRequest();
      }
    };
  }

  // Replays can see the line numbers above (LegacyTraceTest), so later members follow here.
  private final ShortCallReader shortCalls = new ShortCallReader();
}
