package io.cordon.transport;

import io.cordon.protocol.runtime.Channel;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;

/**
 * What one connection may consume. The budgets can be shared with other connections.
 *
 * @param maxInboundBytes the largest message of each channel, or -1 for a forbidden channel
 * @param inboundBudget memory for large messages that have not arrived in full
 * @param maxQueuedBytes the size of this connection's own outbound queue
 * @param outboundBudget memory for outbound queues
 * @param inboundSizeCheck takes the size in each frame header, and returns false to end the
 *     connection
 */
record ConnectionLimits(
    ToIntFunction<Channel> maxInboundBytes,
    ByteBudget inboundBudget,
    long maxQueuedBytes,
    ByteBudget outboundBudget,
    IntPredicate inboundSizeCheck) {
  static final int FORBIDDEN = -1;

  private static final long MIB = 1 << 20;

  ConnectionLimits(
      ToIntFunction<Channel> maxInboundBytes,
      ByteBudget inboundBudget,
      long maxQueuedBytes,
      ByteBudget outboundBudget) {
    this(maxInboundBytes, inboundBudget, maxQueuedBytes, outboundBudget, _ -> true);
  }

  /**
   * Returns the limits that all connections of one kind with one domain share. A domain is the unit
   * of compromise, so it gains nothing from having more hosts.
   */
  static ConnectionLimits createDomainLimits(ConnectionKind kind, boolean ownDomain) {
    ToIntFunction<Channel> maxBytes =
        channel ->
            ConnectionKind.getKindOf(channel) == kind && (ownDomain || !channel.isDomainLocal())
                ? channel.getMaxMessageBytes()
                : FORBIDDEN;
    if (ownDomain) {
      return new ConnectionLimits(
          maxBytes, ByteBudget.createUnlimited(), 48 * MIB, new ByteBudget(192 * MIB));
    }
    return kind == ConnectionKind.BULK
        ? new ConnectionLimits(
            maxBytes, new ByteBudget(24 * MIB), 20 * MIB, new ByteBudget(32 * MIB))
        : new ConnectionLimits(
            maxBytes, new ByteBudget(8 * MIB), 6 * MIB, new ByteBudget(16 * MIB));
  }
}
