package io.cordon.protocol.runtime;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.HostStatus;

/** The deterministic logic of one host, as its {@link Environment} drives it. */
public interface EventHandler {
  /** Recovers from storage and starts timers. It is the first event. */
  void start();

  /**
   * Returns the priority of the next message on {@code channel} from {@code host}, which is in
   * another domain. It is called for every message, and changes no protocol state.
   */
  default TrafficClass classifyTraffic(int host, Channel channel) {
    return TrafficClass.getExpectedClass(channel);
  }

  /**
   * Returns whether this host's work needs a connection with {@code host}, which is in another
   * domain. Any other host is a stranger, whose connections wait for its domain's quota.
   */
  default boolean isNeededPeer(int host) {
    return true;
  }

  /** Handles untrusted bytes from the authenticated {@code host}. */
  void onPeerMessage(int host, Channel channel, ByteString message);

  /**
   * Reports that the last control connection with {@code host} has closed, as it does when that
   * process ends. It is a hint: a live host can reconnect, and a power loss closes nothing.
   */
  default void onPeerDisconnected(int host) {}

  /** Handles untrusted bytes that should encode a {@code ClientMessage}. */
  void onClientMessage(ClientConnection connection, ByteString message);

  HostStatus getStatus();
}
