package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import java.util.function.Consumer;

/**
 * Delays all that correct hosts and clients wait for: group messages by just less than a proposer's
 * stall delay, and blocks by one round.
 */
final class SlowBehavior implements Behavior {
  private static final long DELAY_MS = 120;

  private final AttackContext attack;

  SlowBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      delayAction(DELAY_MS, () -> next.acceptMessage(host, channel, message));
    } else if (attack.isCorrectHost(host) && !channel.isDomainLocal()) {
      long delayMs =
          channel == Channel.CONSENSUS
              ? attack.host().cluster().getParameters().getRoundIntervalMs()
              : DELAY_MS;
      delayAction(delayMs, () -> next.acceptMessage(host, channel, message));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    delayAction(DELAY_MS, () -> next.accept(message));
  }

  private void delayAction(long delayMs, Runnable action) {
    attack.countAction("messages_delayed", 1);
    attack.host().environment().schedule(delayMs, action);
  }
}
