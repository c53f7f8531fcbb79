package io.cordon.manager.serviceprocess;

import io.cordon.api.ServiceContext;
import io.cordon.execution.CachingService;
import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The service of a jar, which runs in the {@link ServiceProcess}. It is thread-safe. */
public final class RemoteService implements CachingService {
  /**
   * If this system property is true, the service process compiles no code, which reveals results
   * that depend on the compiler. That is too slow for a manager, so only {@code service check} sets
   * it. See journal/service-process.md.
   */
  public static final String INTERPRETER_PROPERTY = "cordon.service.interpreted";

  private record Retention(Map<String, String> settings, OptionalLong retentionMs) {}

  private final ServiceCode code;
  private final ConnectionPool pool;
  private final String name;
  private final ReplayMode mode;

  /** Every batch needs the retention, which depends on the settings alone. */
  private volatile @Nullable Retention lastRetention;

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
