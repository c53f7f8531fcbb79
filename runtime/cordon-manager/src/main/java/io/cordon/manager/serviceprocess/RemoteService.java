package io.cordon.manager.serviceprocess;

import io.cordon.api.Service;
import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import io.cordon.execution.SpeculativeService;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The service of a jar, which runs in the {@link ServiceProcess}. It is thread-safe. */
public final class RemoteService implements CachingService, SpeculativeService {
  /**
   * If this system property is true, the service process compiles no code, which reveals results
   * that depend on the compiler. That is too slow for a manager, so only {@code service check} sets
   * it. See journal/service-process.md.
   */
  public static final String INTERPRETER_PROPERTY = "cordon.service.interpreted";

  private static final Duration MIN_SPECULATION_PAUSE = Duration.ofSeconds(1);
  private static final int MAX_PAUSE_DOUBLINGS = 10;

  private record Retention(Map<String, String> settings, OptionalLong retentionMs) {}

  private final ServiceCode code;
  private final ConnectionPool pool;
  private final String name;
  private final ReplayMode mode;

  /** Every batch needs the retention, which depends on the settings alone. */
  private volatile @Nullable Retention lastRetention;

  private final AtomicInteger speculationFailureCount = new AtomicInteger();
  private volatile long speculationResumeNs = System.nanoTime();

  private RemoteService(ServiceCode code, ConnectionPool pool, String name, ReplayMode mode) {
    this.code = code;
    this.mode = mode;
    this.pool = pool;
    this.name = name;
  }

  /** Starts the service process in the background, without any jar's code. */
  public static void startProcess() {
    Thread.ofPlatform()
        .name("cordon-service-start")
        .daemon()
        .start(
            () -> {
              try {
                ServiceProcess.openConnection(ProcessKind.CURRENT, Jdk.readInstalledJdk()).close();
              } catch (IOException _) {
                // The first load of a jar tries again, and reports the failure.
              }
            });
  }

  /** Blocks until the jar's initializers have returned. */
  public static RemoteService loadService(ServiceCode code) {
    ConnectionPool pool = new ConnectionPool(code);
    String name =
        pool.callService(
            connection -> sendQuery(connection, MessageType.GET_NAME, /* settings= */ null),
            Connection::readString,
            () -> true);
    return new RemoteService(code, pool, name, ReplayMode.DEFAULT);
  }

  @Override
  public CachingService selectMode(ReplayMode newMode) {
    return new RemoteService(code, pool, name, newMode);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public byte[] execute(ServiceContext context, byte[] payload) {
    return executeWithRetry(context, payload, _ -> false);
  }

  @Override
  public byte[] executeWithRetry(
      ServiceContext context, byte[] payload, Predicate<RuntimeException> prepareRetry) {
    return getPool()
        .callService(
            connection ->
                new ContextDispatcher(connection, context, prepareRetry)
                    .executeRequest(payload, mode),
            Connection::readBytes,
            () -> prepareRetry.test(new DiscardedAttemptException()));
  }

  /**
   * A failure of the process pauses speculation, for twice as long each time, because a speculative
   * call can be the cause. Only the shared process of the current rules speculates.
   */
  @Override
  public Service speculateBatch(Preview preview) {
    if (preview.calls().isEmpty()
        || ProcessKind.selectKind(code) != ProcessKind.CURRENT
        || DisposableProcess.isInUse(ProcessKind.CURRENT)
        || CallTimeout.isInUse()
        || System.nanoTime() - speculationResumeNs < 0) {
      return this;
    }
    SpeculatedBatch batch = new SpeculatedBatch(this, preview);
    try {
      return pool.callService(batch::collectTraces, _ -> batch, () -> false);
    } catch (VirtualMachineError | LinkageError _) {
      int doublings = Math.min(speculationFailureCount.getAndIncrement(), MAX_PAUSE_DOUBLINGS);
      speculationResumeNs = System.nanoTime() + (MIN_SPECULATION_PAUSE.toNanos() << doublings);
      return this;
    }
  }

  @Override
  public OptionalLong getRetentionMs(Map<String, String> settings) {
    if (lastRetention instanceof Retention last && last.settings().equals(settings)) {
      return last.retentionMs();
    }
    OptionalLong retentionMs =
        getPool()
            .callService(
                connection -> sendQuery(connection, MessageType.GET_RETENTION, settings),
                connection -> {
                  long value = connection.input.readLong();
                  return connection.input.readBoolean()
                      ? OptionalLong.of(value)
                      : OptionalLong.empty();
                },
                () -> true);
    lastRetention = new Retention(Map.copyOf(settings), retentionMs);
    return retentionMs;
  }

  @Override
  public int getRevision() {
    return getPool()
        .callService(
            connection -> sendQuery(connection, MessageType.GET_REVISION, /* settings= */ null),
            connection -> connection.input.readInt(),
            () -> true);
  }

  @Override
  public Set<String> getRoles() {
    return getPool()
        .callService(
            connection -> sendQuery(connection, MessageType.GET_ROLES, /* settings= */ null),
            connection -> Set.copyOf(connection.readStrings()),
            () -> true);
  }

  @Override
  public void validateSettings(Map<String, String> settings) {
    getPool()
        .callService(
            connection -> sendQuery(connection, MessageType.VALIDATE_SETTINGS, settings),
            _ -> settings,
            () -> true);
  }

  private ConnectionPool getPool() {
    return DisposableProcess.selectPool(pool, code);
  }

  private static MessageType sendQuery(
      Connection connection, MessageType type, @Nullable Map<String, String> settings)
      throws IOException {
    connection.writeType(type);
    if (settings != null) {
      connection.writeSettings(settings);
    }
    return connection.awaitMessage();
  }
}
