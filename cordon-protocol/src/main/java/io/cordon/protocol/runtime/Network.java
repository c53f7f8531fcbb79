package io.cordon.protocol.runtime;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Membership;

/**
 * Authenticated and encrypted delivery between hosts. Messages can be lost, delayed or reordered,
 * though a healthy connection keeps the order of one channel. Senders retransmit.
 */
public interface Network {
  /**
   * Queues {@code message} for {@code host} without blocking, or drops it if that peer's queue is
   * full. A message to the local host is delivered as a later event.
   */
  void send(int host, Channel channel, ByteString message);

  /**
   * Exempts one message of {@code byteCount} bytes from {@code host} from its domain's {@link
   * TrafficBudget}, before or just after it arrives. Call it for traffic that this host requested
   * or needs, and that a hostile sender cannot multiply. Channels of one connection share credit.
   */
  default void grantCredit(int host, Channel channel, long byteCount) {}

  /** Charges {@code host} for work that its message caused, in bytes of {@link TrafficBudget}. */
  default void chargeCost(int host, Channel channel, long costBytes) {}

  /** Connects to {@code host} if it is not connected, so that a later message need not wait. */
  default void prepareConnection(int host) {}

  /**
   * Replaces the set of known peers, initially that of the genesis file. Removed hosts and hosts of
   * excluded domains are disconnected.
   */
  void setMembership(Membership membership);
}
