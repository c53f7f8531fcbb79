package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Group;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Demand;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Its members vote and sign in time, and report checkpoints as late as a member with a backlog may.
 * The log then limits the rate of their shard.
 */
final class DelayReportsBehavior implements Behavior {
  private static final long POLL_INTERVAL_MS = 50;

  private record HeldReport(CheckpointReport report, long dueMs) {}

  private static final class Backlog {
    final TreeMap<Long, HeldReport> reportsByHeight = new TreeMap<>();
    final Map<Integer, Long> demandedHeightsByWitness = new HashMap<>();

    /** A new probe grants the long allowance only if some report follows it by this time. */
    long progressDueMs = Long.MAX_VALUE;
  }

  private final AttackContext attack;
  private final ProbeTolerance tolerance;
  private final Map<Long, Backlog> backlogsByReplica = new TreeMap<>();

  DelayReportsBehavior(AttackContext attack) {
    this.attack = attack;
    tolerance = new ProbeTolerance(attack);
  }

  @Override
  public void start() {
    attack.repeatAction(POLL_INTERVAL_MS, this::submitDueReports);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload original = Frames.parsePayload(message);
    Payload.Builder remainder = original.toBuilder().clearCheckpointReports();
    for (CheckpointReport report : original.getCheckpointReportsList()) {
      if (attack.isMember(report.getReplicaId())) {
        long dueMs = attack.getNowMs() + tolerance.getReportDelayMs();
        backlogsByReplica
            .computeIfAbsent(report.getReplicaId(), _ -> new Backlog())
            .reportsByHeight
            .putIfAbsent(report.getHeight(), new HeldReport(report, dueMs));
      } else {
        remainder.addCheckpointReports(report);
      }
    }
    next.acceptMessage(host, channel, remainder.build().toByteString());
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.PROBE && attack.isCorrectHost(host)) {
      Frames.parseProbeMessage(message).getDemandsList().stream()
          .filter(demand -> demand.getReportHeight() > 0)
          .forEach(demand -> recordDemand(host, demand));
    }
    next.acceptMessage(host, channel, message);
  }

  private void recordDemand(int witness, Demand demand) {
    for (Member self : attack.listOwnMembers()) {
      if (ReplicaIds.getShard(self.getReplicaId()) == demand.getShard()
          && backlogsByReplica.get(self.getReplicaId()) instanceof Backlog backlog
          && backlog.demandedHeightsByWitness.getOrDefault(witness, 0L)
              < demand.getReportHeight()) {
        backlog.demandedHeightsByWitness.put(witness, demand.getReportHeight());
        backlog.progressDueMs =
            Math.min(backlog.progressDueMs, attack.getNowMs() + tolerance.getProgressDelayMs());
      }
    }
  }

  private void submitDueReports() {
    // The node of a learner repeats its reports itself.
    backlogsByReplica.keySet().removeIf(replicaId -> !attack.isMember(replicaId));
    backlogsByReplica.forEach(
        (replicaId, backlog) -> {
          Group group = attack.getView().getGroup(ReplicaIds.getShard(replicaId));
          backlog.reportsByHeight.headMap(Views.getReportedHeight(group, replicaId), true).clear();
          if (backlog.reportsByHeight.firstEntry() instanceof Map.Entry<Long, HeldReport> first
              && attack.getNowMs() >= Math.min(first.getValue().dueMs(), backlog.progressDueMs)) {
            backlog.progressDueMs = Long.MAX_VALUE;
            attack.submitPayload(
                Payload.newBuilder().addCheckpointReports(first.getValue().report()));
            attack.countAction("reports_delayed", 1);
          }
        });
  }
}
