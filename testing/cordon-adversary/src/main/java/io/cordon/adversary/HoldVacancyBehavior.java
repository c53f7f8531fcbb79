package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;

/**
 * Tries to keep a vacancy open until a colluder fills it. One member of each group resigns. While a
 * correct candidate is awaited, the others serve it nothing, certify no checkpoint and, one at a
 * time, dispute one. Hostile candidates claim to be ready at once.
 */
final class HoldVacancyBehavior implements Behavior {
  private static final long JOIN_INTERVAL_MS = 50;
  private static final long RESIGNATION_INTERVAL_MS = 4_000;

  private final AttackContext attack;

  HoldVacancyBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(RESIGNATION_INTERVAL_MS, this::openVacancies);
    attack.repeatAction(JOIN_INTERVAL_MS, () -> SteerPlacementBehavior.submitFalseJoins(attack));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    ByteString remainder = message;
    if (channel == Channel.TRANSFER && attack.isCorrectHost(host)) {
      remainder = WithholdDataBehavior.removeReplies(attack, message);
    } else if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      Payload.Builder altered = original.toBuilder().clearCheckpointReports();
      original.getCheckpointReportsList().forEach(report -> addReport(altered, report));
      remainder = altered.build().toByteString();
    }
    next.acceptMessage(host, channel, remainder);
  }

  private void addReport(Payload.Builder payload, CheckpointReport report) {
    int shard = ReplicaIds.getShard(report.getReplicaId());
    List<Member> hostile = attack.listHostileMembers(shard);
    if (!awaitsCorrectCandidate(shard)) {
      payload.addCheckpointReports(report);
    } else if (!hostile.isEmpty() && hostile.getFirst().getReplicaId() == report.getReplicaId()) {
      payload.addCheckpointReports(
          report.toBuilder().setStateRoot(Frames.flipLastBit(report.getStateRoot())));
      payload.addResignedReplicaIds(report.getReplicaId());
      attack.countAction("checkpoints_disputed", 1);
    }
  }

  private void openVacancies() {
    for (Member self : attack.listOwnMembers()) {
      int shard = ReplicaIds.getShard(self.getReplicaId());
      if (attack.listHostileMembers(shard).getLast().equals(self)) {
        attack.submitPayload(Payload.newBuilder().addResignedReplicaIds(self.getReplicaId()));
        attack.countAction("resignations", 1);
      }
    }
  }

  private boolean awaitsCorrectCandidate(int shard) {
    Group group = attack.getView().getGroup(shard);
    return group.getCandidatesList().stream()
        .anyMatch(
            candidate ->
                attack.isCorrectHost(candidate.getHost())
                    && !group.getSpareReplicaIdsList().contains(candidate.getReplicaId()));
  }
}
