package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.protocol.runtime.Channel;

/** Its validator requests rounds of {@code requestedMs}, whatever it can sustain. */
record FalseIntervalBehavior(AttackContext attack, int requestedMs) implements Behavior {
  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.CONSENSUS) {
      // The last value of a field wins, so the message need not be decoded.
      ConsensusMessage request =
          ConsensusMessage.newBuilder().setRequestedIntervalMs(requestedMs).build();
      attack.countAction("requests_forged", 1);
      next.acceptMessage(host, channel, message.concat(request.toByteString()));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }
}
