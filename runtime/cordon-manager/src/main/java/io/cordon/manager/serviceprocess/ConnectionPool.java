package io.cordon.manager.serviceprocess;

import java.io.IOException;
import java.lang.ref.Cleaner;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * The connections to one service in the service process, one for each concurrent call. A call is
 * repeated if the process ends or lacks memory, because another call can be the cause.
 */
final class ConnectionPool {
  private static final int MAX_ATTEMPTS = 3;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final AtomicLong NEXT_SERVICE_ID = new AtomicLong();

  /** The connections of further jars are closed at each load, which unloads those jars. */
  private static final int MAX_LOADED_JARS = 4;

  private static final Set<ConnectionPool> UNLOADABLE_POOLS =
      Collections.newSetFromMap(new WeakHashMap<>());

  interface Exchange<T> {
    T useConnection(Connection connection) throws IOException;
  }

  private final long serviceId = NEXT_SERVICE_ID.getAndIncrement();
  private final ServiceCode code;
  private final ProcessKind kind;
  private final Deque<Connection> idleConnections;
  private volatile long lastCallNs = System.nanoTime();

  ConnectionPool(ServiceCode code) {
    this.code = code;
    kind = ProcessKind.selectKind(code);
    Deque<Connection> connections = new ConcurrentLinkedDeque<>();
    idleConnections = connections;
    CLEANER.register(this, () -> closeConnections(connections));
  }

  /**
   * Returns the call's result, or throws what the service threw. A failure of the process is a
   * {@link VirtualMachineError}, so it never becomes a result.
   *
   * @param call sends the call, and returns the type of the message that ends it
   * @param prepareRetry undoes an attempt, or returns false if it cannot
   */
  <T> T callService(
      Exchange<MessageType> call, Exchange<T> resultReader, BooleanSupplier prepareRetry) {
    lastCallNs = System.nanoTime();
    for (int attempt = 1; ; attempt++) {
      CompletableFuture<Void> timer = CallTimeout.startTimer(kind);
      try {
        return attemptCall(call, resultReader);
      } catch (IOException e) {
        closeConnections(idleConnections);
        if (attempt == MAX_ATTEMPTS || timer.isDone() || !prepareRetry.getAsBoolean()) {
          throw new InternalError("the service process is unavailable", e);
        }
      } catch (OutOfMemoryError e) {
        if (!DisposableProcess.isInUse(kind)) {
          ServiceProcess.recordHeapExhaustion(kind);
        }
        if (attempt == MAX_ATTEMPTS || !prepareRetry.getAsBoolean()) {
          throw e;
        }
      } catch (LinkageError e) {
        // A class of the JDK whose initializer lacked memory stays unusable in that process.
        if (DisposableProcess.isInUse(kind) || !ServiceProcess.stopIfHeapWasExhausted(kind)) {
          throw e;
        }
        closeConnections(idleConnections);
        if (attempt == MAX_ATTEMPTS || !prepareRetry.getAsBoolean()) {
          throw e;
        }
      } finally {
        timer.complete(null);
      }
    }
  }

  private <T> T attemptCall(Exchange<MessageType> call, Exchange<T> resultReader)
      throws IOException {
    Connection connection =
        idleConnections.poll() instanceof Connection idle ? idle : openConnection();
    Throwable failure;
    try {
      if (call.useConnection(connection) == MessageType.RETURN) {
        T result = resultReader.useConnection(connection);
        idleConnections.push(connection);
        return result;
      }
      failure = FailureCodec.readFailure(connection);
    } catch (Throwable thrown) {
      connection.close();
      throw thrown;
    }
    idleConnections.push(connection);
    throw FailureCodec.throwIfError(failure);
  }

  /** The lock makes a new process load the jar once. */
  private synchronized Connection openConnection() throws IOException {
    Connection connection = null;
    try {
      connection = DisposableProcess.openConnection(kind, code.jdkSelector().selectJdk());
      connection.output.writeLong(serviceId);
      MessageType type = connection.awaitMessage();
      if (type == MessageType.GET_JAR) {
        unloadOtherJars();
        code.writeCode(connection);
        type = connection.awaitMessage();
      }
      if (type == MessageType.THROW) {
        throw new LoadError(connection.readString());
      }
      return connection;
    } catch (IOException | RuntimeException | Error e) {
      if (connection != null) {
        connection.close();
      }
      if (e instanceof LoadError error) {
        throw error;
      }
      // Execution would make a result of an unchecked exception.
      throw e instanceof IOException checked ? checked : new IOException(e);
    }
  }

  /** In the other kinds of process, a jar that is loaded again could behave differently. */
  private void unloadOtherJars() {
    if (kind != ProcessKind.CURRENT || DisposableProcess.isInUse(kind)) {
      return;
    }
    synchronized (UNLOADABLE_POOLS) {
      UNLOADABLE_POOLS.add(this);
      UNLOADABLE_POOLS.stream()
          .map(pool -> Map.entry(pool.lastCallNs, pool.idleConnections))
          .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
          .skip(MAX_LOADED_JARS)
          .forEach(entry -> closeConnections(entry.getValue()));
    }
  }

  private static void closeConnections(Deque<Connection> connections) {
    while (connections.poll() instanceof Connection connection) {
      connection.close();
    }
  }

  /** The message is the class and the message of what the jar's initializer threw. */
  private static final class LoadError extends LinkageError {
    private static final long serialVersionUID = 1;

    LoadError(String message) {
      super(message);
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The message starts with a class name.
    public String toString() {
      return String.valueOf(getMessage());
    }
  }
}
