package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ProbeMessage;

/**
 * Tries to make correct members resign, or to get them blamed for lagging. It has batches ordered
 * with as few correct voters as possible, none in a captured group, and serves them to no member.
 * Witnesses get them as late as {@link ProbeTolerance} allows.
 */
final class StarveMembersBehavior implements Behavior {
  enum Tactic {
    /** Serves every witness. */
    DELAY,
    /** Serves no witness while their lateness buckets have room. */
    DELAY_IN_BURSTS,
    /** Proposes the largest batch in every round, and serves as few witnesses as possible. */
    OUTRUN
  }

  private static final long PROPOSAL_INTERVAL_MS = 1_000;
  private static final long POLL_INTERVAL_MS = 50;
  private static final int BATCH_BYTES = 16 << 10;

  private final AttackContext attack;
  private final ProbeTolerance tolerance;
  private final Tactic tactic;

  StarveMembersBehavior(AttackContext attack, Tactic tactic) {
    this.attack = attack;
    this.tactic = tactic;
    tolerance = new ProbeTolerance(attack);
  }

  @Override
  public void start() {
    attack.repeatEachRound(
        tactic == Tactic.OUTRUN ? 0 : PROPOSAL_INTERVAL_MS,
        () -> attack.listOwnHolders().forEach(this::proposeBatch));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.TRANSFER && attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, WithholdDataBehavior.removeReplies(attack, message));
    } else if (channel == Channel.PROBE && attack.isCorrectHost(host)) {
      ProbeMessage.Builder answers = ProbeMessage.newBuilder();
      Frames.parseProbeMessage(message).getAnswersList().stream()
          .filter(
              answer ->
                  tactic != Tactic.OUTRUN || tolerance.isSelectedWitness(host, answer.getShard()))
          .forEach(answers::addAnswers);
      ByteString remainder = answers.build().toByteString();
      sendAfter(tolerance.getAnswerDelayMs(), () -> next.acceptMessage(host, channel, remainder));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  private void proposeBatch(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    new HostileProposer(attack)
        .proposeBatch(
            self,
            tactic == Tactic.OUTRUN ? Limits.MAX_BATCH_BYTES : BATCH_BYTES,
            host -> WithholdDataBehavior.isNeededVoter(attack, host, shard),
            /* omitsVotes= */ true);
  }

  private void sendAfter(long delayMs, Runnable send) {
    attack
        .host()
        .environment()
        .schedule(
            delayMs,
            () -> {
              if (tactic == Tactic.DELAY_IN_BURSTS && tolerance.isBurstActive()) {
                sendAfter(POLL_INTERVAL_MS, send);
              } else {
                send.run();
              }
            });
  }
}
