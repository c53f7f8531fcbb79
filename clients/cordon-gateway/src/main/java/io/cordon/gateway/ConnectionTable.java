package io.cordon.gateway;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Limits a server's connections, their idle time and the memory of their incomplete requests and
 * unread responses. It is thread-safe. A request that arrives in one read takes no lock, which all
 * event loops would share.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a connection cannot fail.
final class ConnectionTable {
  /** Of all charges together. Beyond it, the connection with the oldest one is closed. */
  static final int MAX_INCOMPLETE_BYTES = 8 << 20;

  /** From the last response, or the accept, until the next request is complete. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  private static final long BUSY = Long.MAX_VALUE;
  private static final long CLOSED = -1;

  /** One accepted connection. Only its event loop calls its methods. */
  final class Connection {
    private final Channel channel;

    /** On the scale of {@link #getElapsedNs}, or {@link #BUSY} or {@link #CLOSED}. */
    private final AtomicLong idleStartNs = new AtomicLong(getElapsedNs());

    private Connection(Channel channel) {
      this.channel = channel;
    }

    /** Returns false if the connection is being closed. */
    boolean markBusy() {
      return idleStartNs.updateAndGet(value -> value == CLOSED ? CLOSED : BUSY) == BUSY;
    }

    void markIdle() {
      idleStartNs.compareAndSet(BUSY, getElapsedNs());
    }

    /** Subtracts up to {@code durationNs} from the idle time, unless it is busy or closed. */
    void reduceIdleTime(long durationNs) {
      idleStartNs.updateAndGet(
          value ->
              value == CLOSED || value == BUSY
                  ? value
                  : Math.min(value + durationNs, getElapsedNs()));
    }

    Charge createCharge() {
      return new Charge(this);
    }
  }

  /** The memory that a connection holds for one purpose. Only its event loop sets it. */
  final class Charge {
    private final Connection connection;
    private int byteCount;

    private Charge(Connection connection) {
      this.connection = connection;
    }

    Connection getConnection() {
      return connection;
    }

    void setByteCount(int newByteCount) {
      int difference = newByteCount - byteCount;
      byteCount = newByteCount;
      if (difference != 0) {
        reserveBytes(connection, difference);
      }
    }
  }

  private final LongSupplier clockNs;
  private final long startNs;
  private final int maxConnections;
  private final Set<Connection> connections = new HashSet<>();
  private final SequencedMap<Connection, Integer> incompleteBytesByConnection =
      new LinkedHashMap<>();
  private int incompleteByteCount;

  ConnectionTable(int maxConnections) {
    this(maxConnections, System::nanoTime);
  }

  ConnectionTable(int maxConnections, LongSupplier clockNs) {
    this.maxConnections = maxConnections;
    this.clockNs = clockNs;
    startNs = clockNs.getAsLong();
  }

  synchronized Connection addConnection(Channel channel) {
    Connection connection = new Connection(channel);
    connections.add(connection);
    return connection;
  }

  synchronized void removeConnection(Connection connection) {
    connection.idleStartNs.set(CLOSED);
    connections.remove(connection);
    releaseBytes(connection);
  }

  /** Above the limit, closes the connection that has been idle longest, or else {@code newest}. */
  synchronized void enforceConnectionLimit(Connection newest) {
    while (connections.size() > maxConnections) {
      Connection oldest = newest;
      long oldestNs = BUSY;
      for (Connection connection : connections) {
        long idleStartNs = connection.idleStartNs.get();
        if (idleStartNs < oldestNs) {
          oldest = connection;
          oldestNs = idleStartNs;
        }
      }
      closeIfUnchanged(oldest, oldestNs);
    }
  }

  synchronized void closeIdleConnections() {
    long limitNs = getElapsedNs() - IDLE_TIMEOUT_NS;
    for (Connection connection : List.copyOf(connections)) {
      long idleStartNs = connection.idleStartNs.get();
      if (idleStartNs < limitNs) {
        closeIfUnchanged(connection, idleStartNs);
      }
    }
  }

  private synchronized void reserveBytes(Connection connection, int byteCount) {
    if (connection.idleStartNs.get() == CLOSED) {
      return;
    }
    incompleteBytesByConnection.merge(connection, byteCount, Integer::sum);
    incompleteBytesByConnection.remove(connection, 0);
    incompleteByteCount += byteCount;
    while (incompleteByteCount > MAX_INCOMPLETE_BYTES) {
      Connection oldest = incompleteBytesByConnection.sequencedKeySet().getFirst();
      closeIfUnchanged(oldest, oldest.idleStartNs.get());
    }
  }

  private synchronized void releaseBytes(Connection connection) {
    if (incompleteBytesByConnection.remove(connection) instanceof Integer byteCount) {
      incompleteByteCount -= byteCount;
    }
  }

  private void closeIfUnchanged(Connection connection, long idleStartNs) {
    if (connection.idleStartNs.compareAndSet(idleStartNs, CLOSED)) {
      removeConnection(connection);
      connection.channel.close();
    }
  }

  private long getElapsedNs() {
    return clockNs.getAsLong() - startNs;
  }
}
