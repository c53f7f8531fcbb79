package io.cordon.protocol.runtime;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Membership;

/**
 * Authenticated and encrypted delivery between hosts. Messages can be lost, delayed or reordered,
 * though a healthy connection keeps the order of one channel. Senders retransmit. A message on a
 * channel that is not domain-local can arrive twice.
 */
public interface Network {
  /**
   * Queues {@code message} for {@code host} without blocking, or drops it if that peer's queue is
   * full. A message to the local host is delivered as a later event.
   */
  void send(int host, Channel channel, ByteString message);

  /** See {@link HostScheduler#setSaturated}. */
  default void setSaturated(Workload workload, boolean saturated) {}

  /** See {@link HostScheduler#hasExcessBacklog}. */
  default boolean hasExcessBacklog(int domain) {
    return false;
  }

  /** See {@link HostScheduler#setRestricted}. */
  default void setRestricted(int domain, boolean restricted) {}

  /** Connects to {@code host} if it is not connected, so that a later message need not wait. */
  default void prepareConnection(int host) {}

  /**
   * Replaces the set of known peers, initially that of the genesis file. Removed hosts and hosts of
   * excluded domains are disconnected.
   */
  void setMembership(Membership membership);
}
