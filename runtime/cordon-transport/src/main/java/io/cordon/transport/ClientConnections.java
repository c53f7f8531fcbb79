package io.cordon.transport;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.netty.channel.socket.SocketChannel;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;

/**
 * The anonymous connections of one host. Those of one address are one source in the scheduler. When
 * there are too many, the address that has the most loses its least recently used.
 *
 * <p>An open connection loses no reply to a full queue. A client's calls wait while it has a
 * backlog of replies, and a full shared budget closes the connection with the oldest unsent reply.
 * No connection has an exempt share of that budget or of the {@link BufferBudget}, because a caller
 * chooses the number of its connections.
 */
final class ClientConnections {
  private static final long MAX_BACKLOG_BYTES = 4L << 20;
  private static final long MAX_QUEUED_BYTES =
      Channel.CLIENT.getMaxMessageBytes() + MAX_BACKLOG_BYTES;

  private final IoLoop loop;
  private final InboundPriorities priorities;
  private final TransportCounters counters;
  private final BiConsumer<ClientConnection, ByteString> receiver;
  private final ByteBudget inboundBudget = new ByteBudget(32 << 20);
  private final ByteBudget outboundBudget = new ByteBudget(128 << 20);
  private final BufferBudget bufferBudget = new BufferBudget(64 << 20);
  private final SequencedSet<Client> clientsByLastUse = new LinkedHashSet<>();
  private final Map<Long, Source> sources = new HashMap<>();
  private int maxConnectionCount;
  private long nextId;

  ClientConnections(
      IoLoop loop,
      int maxConnectionCount,
      InboundPriorities priorities,
      TransportCounters counters,
      BiConsumer<ClientConnection, ByteString> receiver) {
    this.loop = loop;
    this.maxConnectionCount = maxConnectionCount;
    this.priorities = priorities;
    this.counters = counters;
    this.receiver = receiver;
  }

  void setMaxConnectionCount(int connectionCount) {
    maxConnectionCount = connectionCount;
  }

  int getConnectionCount() {
    return clientsByLastUse.size();
  }

  long getQueuedBytes() {
    return outboundBudget.getUsedBytes();
  }

  void addClient(SocketChannel socket) {
    while (clientsByLastUse.size() >= maxConnectionCount) {
      counters.rejectedConnections().accept(1);
      Collections.max(
              clientsByLastUse, Comparator.comparingInt(client -> client.source.connectionCount))
          .close();
    }
    clientsByLastUse.add(new Client(socket));
  }

  private void closeClientWithOldestReply() {
    Collections.min(
            clientsByLastUse,
            Comparator.comparingLong(
                client -> client.connection.getOutboundQueue().getFirstSequenceNumber()))
        .rejectClient();
  }

  private static int getMaxInboundBytes(Channel channel) {
    return channel == Channel.CLIENT ? Limits.MAX_CLIENT_MESSAGE_BYTES : ConnectionLimits.FORBIDDEN;
  }

  private static final class Source {
    final long id;
    int connectionCount;

    Source(long id) {
      this.id = id;
    }
  }

  private final class Client implements ClientConnection, Connection.Listener {
    private final long id = nextId++;
    private final Source source;
    private final Connection connection;

    Client(SocketChannel socket) {
      source =
          sources.computeIfAbsent(
              priorities.assignAddressGroup(socket.remoteAddress().getAddress()), Source::new);
      source.connectionCount++;
      ConnectionLimits limits =
          new ConnectionLimits(
              ClientConnections::getMaxInboundBytes,
              inboundBudget,
              MAX_QUEUED_BYTES,
              outboundBudget);
      connection =
          new Connection(
              loop, socket, limits, priorities.createClientScheduler(source.id), counters, this);
    }

    @Override
    public long getId() {
      return id;
    }

    @Override
    public long getSourceId() {
      return source.id;
    }

    @Override
    public void send(ByteString message) {
      if (message.size() > Channel.CLIENT.getMaxMessageBytes()) {
        counters.droppedMessages().accept(1);
        return;
      }
      while (connection.getOutboundQueue().exceedsSharedBudget(message)
          && clientsByLastUse.contains(this)) {
        closeClientWithOldestReply();
      }
      if (!connection.sendMessage(Channel.CLIENT, message)) {
        close();
      }
    }

    @Override
    public boolean isInputPaused() {
      return connection.getOutboundQueue().getQueuedBytes() > MAX_BACKLOG_BYTES;
    }

    @Override
    public Runnable reserveBuffer(int byteCount) {
      return bufferBudget.reserveBuffer(byteCount, this::rejectClient);
    }

    private void rejectClient() {
      if (clientsByLastUse.contains(this)) {
        counters.rejectedConnections().accept(1);
        close();
      }
    }

    @Override
    public void close() {
      connection.close();
    }

    @Override
    public void onMessage(Channel channel, ByteString message) {
      clientsByLastUse.addLast(this);
      receiver.accept(this, message);
    }

    @Override
    public void onClosed(Connection closedConnection) {
      clientsByLastUse.remove(this);
      if (--source.connectionCount == 0) {
        sources.remove(source.id);
      }
    }
  }
}
