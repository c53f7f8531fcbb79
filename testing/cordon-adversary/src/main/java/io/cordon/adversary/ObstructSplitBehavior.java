package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Join;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;

/** Is correct until operators request a split, and then attacks one of its steps. */
record ObstructSplitBehavior(AttackContext attack, Tactic tactic) implements Behavior {
  enum Tactic {
    /** Reports no checkpoint while a split is pending, and never joins a new shard. */
    WITHHOLD,
    /** Reports a wrong root while a split is pending, the same from every colluder. */
    FORGE_CHECKPOINT,
    /**
     * Reports wrong roots of a new shard. A third of the domains start from the right root, a third
     * name another in their reports, and a third also in their joins.
     */
    FORGE_START
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload original = Frames.parsePayload(message);
    Payload.Builder altered = original.toBuilder().clearCheckpointReports().clearJoins();
    original.getCheckpointReportsList().forEach(report -> addReport(altered, report.toBuilder()));
    original.getJoinsList().forEach(join -> addJoin(altered, join.toBuilder()));
    next.acceptMessage(host, channel, altered.build().toByteString());
  }

  private void addReport(Payload.Builder payload, CheckpointReport.Builder report) {
    if (attack.getView().getGlobalState().getSplitRequestsCount() > 0) {
      if (tactic == Tactic.WITHHOLD) {
        attack.countAction("reports_withheld", 1);
        return;
      }
      if (tactic == Tactic.FORGE_START && isOfNewShard(report.getReplicaId())) {
        if (attack.host().domain() % 3 != 1) {
          report.setStartStateRoot(forgeRoot(report.getStartStateRoot()));
        }
        report.setStateRoot(forgeRoot(report.getStateRoot()));
      } else if (tactic == Tactic.FORGE_CHECKPOINT) {
        report.setStateRoot(forgeRoot(report.getStateRoot()));
      }
    }
    payload.addCheckpointReports(report);
  }

  private void addJoin(Payload.Builder payload, Join.Builder join) {
    if (isOfNewShard(join.getReplicaId())) {
      if (tactic == Tactic.WITHHOLD) {
        attack.countAction("joins_withheld", 1);
        return;
      }

      if (tactic == Tactic.FORGE_START && attack.host().domain() % 3 == 0) {
        join.setCheckpointStateRoot(forgeRoot(join.getCheckpointStateRoot()));
      }
    }
    payload.addJoins(join);
  }

  private boolean isOfNewShard(long replicaId) {
    return ReplicaIds.getShard(replicaId) >= attack.host().cluster().getInitialShards().size();
  }

  private ByteString forgeRoot(ByteString root) {
    attack.countAction("roots_forged", 1);
    return Digests.computeDigest(Purpose.RESULT, root);
  }
}
