package io.cordon.transport;

import io.netty.channel.socket.SocketChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Bounds the accepted sockets whose handshake is not finished. A socket first waits, which costs a
 * descriptor, and then starts TLS, which costs memory and processor time. One address cannot lock
 * out another in either stage.
 */
final class PendingSockets {
  static final int MAX_STARTED = 1024;
  static final int MAX_STARTED_PER_ADDRESS = 128;

  /** The limit for one address while half of {@link #MAX_STARTED} is in use. */
  private static final int GUARANTEED_STARTS = 4;

  private static final class Source {
    final long groupId;
    final SequencedSet<SocketChannel> sockets = new LinkedHashSet<>();
    int startedCount;

    Source(long groupId) {
      this.groupId = groupId;
    }
  }

  private final Consumer<SocketChannel> evictionCallback;

  /** The oldest source is first, and so loses a tie. */
  private final Map<Long, Source> sourcesByGroup = new LinkedHashMap<>();

  private final Map<SocketChannel, Source> sourcesBySocket = new HashMap<>();
  private final SequencedSet<SocketChannel> startedSockets = new LinkedHashSet<>();
  private int maxSocketCount = MAX_STARTED;

  /** {@code evictionCallback} closes a socket that has already been removed. */
  PendingSockets(Consumer<SocketChannel> evictionCallback) {
    this.evictionCallback = evictionCallback;
  }

  void setMaxSocketCount(int socketCount) {
    maxSocketCount = socketCount;
  }

  /** Beyond the limit, the address with the most sockets loses its newest, possibly this one. */
  void addSocket(SocketChannel socket, long groupId) {
    Source source = sourcesByGroup.computeIfAbsent(groupId, Source::new);
    source.sockets.add(socket);
    sourcesBySocket.put(socket, source);
    while (sourcesBySocket.size() > maxSocketCount) {
      evictSocket(
          Collections.max(
                  sourcesByGroup.values(), Comparator.comparingInt(other -> other.sockets.size()))
              .sockets
              .getLast());
    }
  }

  boolean mayStart(SocketChannel socket) {
    return sourcesBySocket.get(socket) instanceof Source source
        && source.startedCount
            < (startedSockets.size() < MAX_STARTED / 2
                ? MAX_STARTED_PER_ADDRESS
                : GUARANTEED_STARTS);
  }

  /** Beyond the limit, the oldest handshake ends, so that idle sockets cannot hold all of it. */
  void recordStart(SocketChannel socket) {
    if (sourcesBySocket.get(socket) instanceof Source source && startedSockets.add(socket)) {
      source.startedCount++;
    }
    if (startedSockets.size() > MAX_STARTED) {
      evictSocket(startedSockets.getFirst());
    }
  }

  /** Returns whether {@code socket} was pending. */
  boolean removeSocket(SocketChannel socket) {
    if (!(sourcesBySocket.remove(socket) instanceof Source source)) {
      return false;
    }
    source.sockets.remove(socket);
    if (startedSockets.remove(socket)) {
      source.startedCount--;
    }
    if (source.sockets.isEmpty()) {
      sourcesByGroup.remove(source.groupId);
    }
    return true;
  }

  private void evictSocket(SocketChannel socket) {
    removeSocket(socket);
    evictionCallback.accept(socket);
  }
}
