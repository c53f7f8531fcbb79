package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.execution.ServiceResolver;
import io.cordon.node.Node;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.function.Consumer;

/**
 * One way in which a compromised host deviates from the correct {@link Node} that runs inside it.
 * Each hook can pass its input on, alter it, delay it or drop it. Several behaviors form a chain.
 *
 * <p>A behavior runs on the event loop and is deterministic, so that it also runs in the simulator.
 */
public interface Behavior {
  /** The rest of the chain, for a message to or from {@code host}. */
  @FunctionalInterface
  interface PeerMessageSink {
    void acceptMessage(int host, Channel channel, ByteString message);
  }

  /** Runs before {@code node} starts. */
  default void attachNode(Node node) {}

  /** Runs after the node has started. */
  default void start() {}

  /** Sees all that the node sends. That includes each payload that it submits, also to itself. */
  default void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    next.acceptMessage(host, channel, message);
  }

  default void receiveFromPeer(
      int host, Channel channel, ByteString message, PeerMessageSink next) {
    next.acceptMessage(host, channel, message);
  }

  /** Sees each encoded {@code ManagerMessage}. */
  default void sendToClient(ByteString message, Consumer<ByteString> next) {
    next.accept(message);
  }

  /** Sees each encoded {@code ClientMessage}. */
  default void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    next.accept(message);
  }

  /** Replaces the code that the node executes and verifies evidence with. */
  default ServiceResolver wrapServices(ServiceResolver services) {
    return services;
  }

  /** Intercepts a standby's commits and the payloads of its blocks. */
  default LogApplication wrapApplication(LogApplication application) {
    return application;
  }
}
