package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Passes peer messages, calls, replies and commits through {@code first} and then {@code second}.
 */
record BehaviorChain(Behavior first, Behavior second) implements Behavior {
  static Behavior chainBehaviors(Behavior... behaviors) {
    return Arrays.stream(behaviors).reduce(BehaviorChain::new).orElseThrow();
  }

  @Override
  public void start() {
    first.start();
    second.start();
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    first.sendToPeer(
        host,
        channel,
        message,
        (peer, route, bytes) -> second.sendToPeer(peer, route, bytes, next));
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    first.receiveFromPeer(
        host,
        channel,
        message,
        (peer, route, bytes) -> second.receiveFromPeer(peer, route, bytes, next));
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    first.sendToClient(message, reply -> second.sendToClient(reply, next));
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    first.receiveFromClient(
        connection, message, call -> second.receiveFromClient(connection, call, next));
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return second.wrapApplication(first.wrapApplication(application));
  }
}
