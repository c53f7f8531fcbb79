package io.cordon.transport;

import io.cordon.protocol.runtime.Metrics;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;

/** The measurements that all connections of one transport share. */
record TransportCounters(
    LongConsumer sentMessages,
    LongConsumer sentBytes,
    LongConsumer flushes,
    LongConsumer receivedMessages,
    LongConsumer receivedBytes,
    LongConsumer droppedMessages,
    LongConsumer throttledReads,
    LongConsumer closedConnections,
    LongConsumer rejectedConnections,
    LongConsumer failedDials) {

  private static final String RECEIVED_BYTES = "transport_received_bytes";

  static TransportCounters registerCounters(Metrics metrics) {
    return createCounters(metrics::registerCounter);
  }

  /** Discards every measurement except the received bytes. */
  static TransportCounters createDiscardingCounters(LongConsumer receivedBytes) {
    return createCounters((name, _) -> name.equals(RECEIVED_BYTES) ? receivedBytes : _ -> {});
  }

  private static TransportCounters createCounters(
      BiFunction<String, String, LongConsumer> factory) {
    return new TransportCounters(
        factory.apply("transport_sent_messages", "Messages queued for peers and clients."),
        factory.apply("transport_sent_bytes", "Frame bytes passed to TLS."),
        factory.apply("transport_flushes", "Socket flushes; each costs at least one packet."),
        factory.apply("transport_received_messages", "Messages delivered to the host."),
        factory.apply(RECEIVED_BYTES, "Encrypted bytes read after handshakes."),
        factory.apply(
            "transport_dropped_messages",
            "Messages discarded by a limit, a failed dial or a closed connection."),
        factory.apply("transport_throttled_reads", "Times that a memory limit paused reading."),
        factory.apply(
            "transport_closed_connections",
            "Established connections that ended; each can lose the data in its socket buffers."),
        factory.apply(
            "transport_rejected_connections",
            "Connections closed for a failed handshake, a limit or an invalid frame."),
        factory.apply("transport_failed_dials", "Outbound connection attempts that failed."));
  }
}
