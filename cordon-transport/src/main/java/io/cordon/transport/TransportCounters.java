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
    LongConsumer delayedMessages,
    LongConsumer delayedBulkMessages,
    LongConsumer rejectedConnections,
    LongConsumer failedDials) {

  static TransportCounters registerCounters(Metrics metrics) {
    return createCounters(metrics::registerCounter);
  }

  static TransportCounters createDiscardingCounters() {
    return createCounters((_, _) -> _ -> {});
  }

  private static TransportCounters createCounters(
      BiFunction<String, String, LongConsumer> factory) {
    return new TransportCounters(
        factory.apply("transport_sent_messages", "Messages queued for peers and clients."),
        factory.apply("transport_sent_bytes", "Frame bytes passed to TLS."),
        factory.apply("transport_flushes", "Socket flushes; each costs at least one packet."),
        factory.apply("transport_received_messages", "Messages delivered to the host."),
        factory.apply("transport_received_bytes", "Encrypted bytes read after handshakes."),
        factory.apply("transport_dropped_messages", "Messages refused by a full queue or a limit."),
        factory.apply(
            "transport_throttled_reads", "Times that a rate or memory limit paused reading."),
        factory.apply(
            "transport_delayed_messages",
            "Control messages that waited for their domain's budget."),
        factory.apply("transport_delayed_bulk_messages", "The same for bulk connections."),
        factory.apply(
            "transport_rejected_connections",
            "Connections closed for a failed handshake, a limit or an invalid frame."),
        factory.apply("transport_failed_dials", "Outbound connection attempts that failed."));
  }
}
