package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ClientMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Delays every request, vote and header by just less than would cause a hedge or a substitution.
 * Each wait lasts a number of commits and a time, as those of proposers and witnesses do.
 */
final class DelayRepliesBehavior implements Behavior {
  private static final long POLL_INTERVAL_MS = 10;

  private record HeldAction(long dueCommitIndex, long dueMs, Runnable action) {}

  private final class DelayLine {
    private final Queue<HeldAction> actions = new ArrayDeque<>();
    private final int commitCount;
    private final long delayMs;

    DelayLine(int commitCount, long delayMs) {
      this.commitCount = commitCount;
      this.delayMs = delayMs;
    }

    void holdAction(Runnable action) {
      attack.countAction("messages_delayed", 1);
      actions.add(
          new HeldAction(
              attack.getView().getCommitIndex() + commitCount,
              attack.getNowMs() + delayMs,
              action));
    }

    void runDueActions() {
      while (actions.peek() instanceof HeldAction first
          && first.dueCommitIndex() <= attack.getView().getCommitIndex()
          && first.dueMs() <= attack.getNowMs()) {
        actions.remove().action().run();
      }
    }
  }

  private final AttackContext attack;

  /** A client hedges after 1.5 times its median latency, which is at least six rounds. */
  private final DelayLine requests = new DelayLine(3, 0);

  /** A batch stalls after 8 rounds and 250 ms, and its vote is late 12 rounds and 500 ms later. */
  private final DelayLine votes = new DelayLine(14, 550);

  /** A header is demanded after the same stall, and then has a margin of 250 ms. */
  private final DelayLine headers = new DelayLine(11, 400);

  private final DelayLine answers = new DelayLine(0, 150);

  DelayRepliesBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.host().environment().scheduleRepeating(POLL_INTERVAL_MS, this::runDueActions);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION && Frames.parsePayload(message).getVotesCount() > 0) {
      Payload original = Frames.parsePayload(message);
      Payload.Builder delayed = Payload.newBuilder();
      // The log has forgotten the bundle by then.
      original
          .getVotesList()
          .forEach(vote -> delayed.addVotes(vote.toBuilder().clearBundleDigest()));
      votes.holdAction(() -> next.acceptMessage(host, channel, delayed.build().toByteString()));
      next.acceptMessage(host, channel, original.toBuilder().clearVotes().build().toByteString());
    } else if (channel == Channel.REPLICA
        && Frames.parseReplicaMessage(message).getHeadersCount() > 0) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      ByteString delayed =
          ReplicaMessage.newBuilder()
              .addAllHeaders(original.getHeadersList())
              .build()
              .toByteString();
      headers.holdAction(() -> next.acceptMessage(host, channel, delayed));
      next.acceptMessage(host, channel, original.toBuilder().clearHeaders().build().toByteString());
    } else if (channel == Channel.PROBE) {
      answers.holdAction(() -> next.acceptMessage(host, channel, message));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    if (Messages.parseTrusted(ClientMessage.parser(), message).hasRequest()) {
      requests.holdAction(() -> next.accept(message));
    } else {
      next.accept(message);
    }
  }

  private void runDueActions() {
    requests.runDueActions();
    votes.runDueActions();
    headers.runDueActions();
    answers.runDueActions();
  }
}
