package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;

/**
 * Resigns its members, accepts the placements that follow and never joins. Its learners report no
 * checkpoint. In the log, half of the correct domains get its blocks late, so its anchors are
 * neither committed nor skipped directly. It is timely in between, so that its demotion ends.
 */
final class StallBehavior implements Behavior {
  private static final long RESIGNATION_INTERVAL_MS = 1_000;
  private static final int PERIOD_ROUNDS = 32;
  private static final int LATE_ROUNDS = 8;
  private static final int DELAY_ROUNDS = 3;

  private final AttackContext attack;

  StallBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(
        RESIGNATION_INTERVAL_MS,
        () -> {
          List<Long> replicaIds =
              attack.listOwnMembers().stream().map(Member::getReplicaId).toList();
          attack.countAction("resignations", replicaIds.size());
          attack.submitPayload(Payload.newBuilder().addAllResignedReplicaIds(replicaIds));
        });
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      attack.countAction("joins_withheld", original.getJoinsCount());
      Payload.Builder remainder =
          original.toBuilder().clearJoins().clearResignedReplicaIds().clearCheckpointReports();
      original.getCheckpointReportsList().stream()
          .filter(report -> !attack.isLearner(report.getReplicaId()))
          .forEach(remainder::addCheckpointReports);
      attack.countAction(
          "reports_withheld",
          original.getCheckpointReportsCount() - remainder.getCheckpointReportsCount());
      next.acceptMessage(host, channel, remainder.build().toByteString());
    } else if (channel == Channel.CONSENSUS
        && attack.isCorrectHost(host)
        && isLate(host, message)) {
      attack.countAction("anchors_delayed", 1);
      long delayMs =
          (long) DELAY_ROUNDS * attack.host().cluster().getParameters().getRoundIntervalMs();
      attack
          .host()
          .environment()
          .schedule(delayMs, () -> next.acceptMessage(host, channel, message));
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  private boolean isLate(int host, ByteString message) {
    List<ByteString> blocks = Frames.parseConsensusMessage(message).getBlocks().getBlocksList();
    if (blocks.isEmpty()) {
      return false;
    }
    long round = Frames.parseBlockHeader(blocks.getLast()).getRound();
    return (round + host) % 2 == 0
        && (round + (long) LATE_ROUNDS * attack.host().domain()) % PERIOD_ROUNDS < LATE_ROUNDS;
  }
}
