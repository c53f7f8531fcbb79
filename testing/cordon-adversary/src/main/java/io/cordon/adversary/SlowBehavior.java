package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import java.util.function.Consumer;

/**
 * Delays all that correct hosts and clients wait for: group messages by just less than a proposer's
 * stall delay, blocks by one round, and owed items until their deadlines.
 */
final class SlowBehavior implements Behavior {
  private static final long DELAY_MS = 120;

  private final AttackContext attack;
  private final LateAnswers answers;

  SlowBehavior(AttackContext attack) {
    this.attack = attack;
    answers = new LateAnswers(attack);
  }

  @Override
  public void start() {
    answers.startReleasing();
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      ByteString remainder =
          answers.holdOwedItems(Frames.parsePayload(message)).build().toByteString();
      delayAction(DELAY_MS, () -> next.acceptMessage(host, channel, remainder));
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
