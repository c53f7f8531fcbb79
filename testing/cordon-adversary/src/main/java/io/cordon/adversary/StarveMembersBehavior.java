package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ReplicaIds;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;

/**
 * Tries to make correct members resign, or to get them blamed for lagging. It has batches ordered
 * with as few correct voters as possible, none in a captured group, and serves them to no member.
 * Witnesses get them as late as {@link ProbeTolerance} allows.
 */
final class StarveMembersBehavior implements Behavior {
  private static final long PROPOSAL_INTERVAL_MS = 1_000;
  private static final long POLL_INTERVAL_MS = 50;
  private static final int BATCH_BYTES = 16 << 10;

  private final AttackContext attack;
  private final ProbeTolerance tolerance;
  private final boolean withBursts;

  /** With {@code withBursts}, witnesses get nothing while their lateness buckets have room. */
  StarveMembersBehavior(AttackContext attack, boolean withBursts) {
    this.attack = attack;
    this.withBursts = withBursts;
    tolerance = new ProbeTolerance(attack);
  }

  @Override
  public void start() {
    attack.repeatAction(
        PROPOSAL_INTERVAL_MS, () -> attack.listOwnMembers().forEach(this::proposeBatch));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.TRANSFER && attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, WithholdDataBehavior.removeReplies(attack, message));
    } else if (channel == Channel.PROBE && attack.isCorrectHost(host)) {
      ByteString remainder =
          Frames.parseProbeMessage(message).toBuilder()
              .clearRelayedBatches()
              .build()
              .toByteString();
      sendAfter(tolerance.getAnswerDelayMs(), () -> next.acceptMessage(host, channel, remainder));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  private void proposeBatch(Member self) {
    int object = ReplicaIds.getObject(self.getReplicaId());
    new HostileProposer(attack)
        .proposeBatch(
            self, BATCH_BYTES, host -> WithholdDataBehavior.isNeededVoter(attack, host, object));
  }

  private void sendAfter(long delayMs, Runnable send) {
    attack
        .host()
        .environment()
        .schedule(
            delayMs,
            () -> {
              if (withBursts && tolerance.isBurstActive()) {
                sendAfter(POLL_INTERVAL_MS, send);
              } else {
                send.run();
              }
            });
  }
}
