package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ProbeMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Blocks a group with members that are all behind its certified checkpoint and name gaps, which
 * earns the longest allowance. Only n - q members can fall behind by themselves. So a further one
 * resigns with the report that certifies a checkpoint, and a learner that has yet to report it is
 * promoted. Its replicas vote only where a quorum needs them.
 */
final class FeignOvertakenBehavior implements Behavior {
  private static final long GAP_INTERVAL_MS = 500;

  private final AttackContext attack;

  /** By replica id, the reports that the node has submitted and the log lacks, by height. */
  private final Map<Long, TreeMap<Long, CheckpointReport>> heldReports = new TreeMap<>();

  FeignOvertakenBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatEachRound(/* minIntervalMs= */ 0, this::submitReports);
    attack.repeatAction(GAP_INTERVAL_MS, () -> attack.listOwnMembers().forEach(this::feignGap));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, Frames.removeHeaders(channel, message, this::isSilent));
      return;
    }
    Payload original = Frames.parsePayload(message);
    Payload.Builder remainder = original.toBuilder().clearVotes().clearCheckpointReports();
    original.getVotesList().stream()
        .filter(vote -> !isSilent(vote.getReplicaId()))
        .forEach(remainder::addVotes);
    for (CheckpointReport report : original.getCheckpointReportsList()) {
      if (isAttacked(report.getReplicaId())) {
        heldReports
            .computeIfAbsent(report.getReplicaId(), _ -> new TreeMap<>())
            .put(report.getHeight(), report);
      } else {
        remainder.addCheckpointReports(report);
      }
    }
    next.acceptMessage(host, channel, remainder.build().toByteString());
  }

  private void submitReports() {
    heldReports.forEach(
        (replicaId, reports) -> {
          Group group = getGroup(replicaId);
          if (isAttacked(replicaId)) {
            reports.headMap(Views.getReportedHeight(group, replicaId), true).clear();
            reports.values().removeIf(report -> trySubmitReport(group, report));
          } else {
            reports.clear();
          }
        });
    heldReports.values().removeIf(Map::isEmpty);
  }

  private boolean trySubmitReport(Group group, CheckpointReport report) {
    long replicaId = report.getReplicaId();
    Payload.Builder payload = Payload.newBuilder().addCheckpointReports(report);
    if (attack.isLearner(replicaId)) {
      if (report.getHeight() > getCertifiedHeight(group)) {
        return false;
      }
    } else if (isSilent(replicaId)) {
      return false;
    } else if (listHostileMembers(replicaId).getLast().getReplicaId() == replicaId
        && listOvertakenMembers(replicaId).size() >= countToleratedMembers(group)) {
      long reportCount =
          group.getReportedHeightsList().stream()
              .filter(height -> height >= report.getHeight())
              .count();
      if (reportCount < Views.getQuorum(group.getView()) - 1) {
        return false;
      }
      payload.addResignedReplicaIds(replicaId);
      attack.countAction("resignations", 1);
    }
    attack.submitPayload(payload);
    return true;
  }

  private void feignGap(Member self) {
    if (!isSilent(self.getReplicaId())) {
      return;
    }
    int shard = ReplicaIds.getShard(self.getReplicaId());
    ProbeMessage.Builder message = ProbeMessage.newBuilder();
    message.addRequestsBuilder().setShard(shard).setGap(FalseProbeBehavior.signGap(attack, self));
    for (int witness : attack.listCorrectWitnesses(shard)) {
      attack.sendMessage(witness, Channel.PROBE, message.build().toByteString());
      attack.countAction("gaps_feigned", 1);
    }
  }

  /** Returns whether the replica belongs to a group that the hostile members can block. */
  private boolean isAttacked(long replicaId) {
    return (attack.isMember(replicaId) || attack.isLearner(replicaId))
        && listHostileMembers(replicaId).size() > countToleratedMembers(getGroup(replicaId));
  }

  /** The n - q oldest hostile members are silent, and all overtaken ones once they are more. */
  private boolean isSilent(long replicaId) {
    if (!attack.isMember(replicaId) || !isAttacked(replicaId)) {
      return false;
    }
    int toleratedCount = countToleratedMembers(getGroup(replicaId));
    List<Member> overtaken = listOvertakenMembers(replicaId);
    List<Member> silent =
        overtaken.size() > toleratedCount
            ? overtaken
            : listHostileMembers(replicaId).subList(0, toleratedCount);
    return Views.findByReplicaId(silent, replicaId) != null;
  }

  private List<Member> listOvertakenMembers(long replicaId) {
    Group group = getGroup(replicaId);
    return listHostileMembers(replicaId).stream()
        .filter(
            member ->
                Views.getReportedHeight(group, member.getReplicaId()) < getCertifiedHeight(group))
        .toList();
  }

  /** Returns the hostile members of the replica's group, oldest first. */
  private List<Member> listHostileMembers(long replicaId) {
    return attack.listHostileMembers(ReplicaIds.getShard(replicaId)).stream()
        .sorted(Comparator.comparingLong(Member::getJoinHeight))
        .toList();
  }

  private Group getGroup(long replicaId) {
    return attack.getView().getGroup(ReplicaIds.getShard(replicaId));
  }

  private static int countToleratedMembers(Group group) {
    return group.getView().getReplicaCount() - Views.getQuorum(group.getView());
  }

  private static long getCertifiedHeight(Group group) {
    return group.getCheckpointsList().getLast().getHeight();
  }
}
