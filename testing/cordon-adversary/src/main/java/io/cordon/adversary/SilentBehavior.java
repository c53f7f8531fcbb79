package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import java.util.function.Consumer;

/** Keeps its domain's blocks timely, and ignores its groups and their clients. */
record SilentBehavior(AttackContext attack) implements Behavior {
  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.REPLICA
        || channel == Channel.TRANSFER
        || channel == Channel.SUBMISSION) {
      attack.countAction("messages_dropped", 1);
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    attack.countAction("calls_ignored", 1);
  }
}
