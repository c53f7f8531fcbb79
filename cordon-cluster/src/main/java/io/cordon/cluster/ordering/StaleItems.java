package io.cordon.cluster.ordering;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.OrderChain;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Vote;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes queued items that the log has overtaken. Hosts repeat what has had no effect yet, so
 * after a stall most of a validator's backlog is of this kind. Dropping an item is like losing it.
 */
public final class StaleItems {

  private final ClusterState state;

  public StaleItems(ClusterState state) {
    this.state = state;
  }

  public boolean isStale(Object item) {
    return switch (item) {
      case Vote vote -> isStaleVote(vote);
      case CheckpointReport report -> isStaleReport(report);
      default -> false;
    };
  }

  private boolean isStaleVote(Vote vote) {
    GroupState group = state.findGroupOfReplica(vote.getReplicaId());
    MemberState voter = group == null ? null : group.findMember(vote.getReplicaId());
    if (group == null
        || (voter == null
            && findLearner(group, vote.getReplicaId()) == null
            && !Endorsements.isEndorserId(vote.getReplicaId()))) {
      return true;
    }
    VoteTallies.Key key = new VoteTallies.Key(vote);
    return vote.getExpiryMs() < state.getLogTimeMs()
        || (voter != null && (group.tallies.getVoterMask(key) & voter.voterMask) != 0)
        || group.chain.findHeight(key.batchDigest()) != OrderChain.NO_HEIGHT;
  }

  private boolean isStaleReport(CheckpointReport report) {
    if (Endorsements.isEndorsement(report)) {
      return !(state.findGroupOfReplica(report.getReplicaId()) instanceof GroupState group)
          || report.getHeight() <= group.checkpoints.getLatestHeight();
    }
    if (!(state.findGroupOfReplica(report.getReplicaId()) instanceof GroupState group)) {
      return true;
    }
    long reportedHeight;
    if (group.findMember(report.getReplicaId()) instanceof MemberState member) {
      reportedHeight = member.reportedHeight;
    } else if (findLearner(group, report.getReplicaId())
        instanceof CandidateRecord.Builder learner) {
      reportedHeight = learner.getReportedHeight();
    } else {
      return true;
    }
    return report.getHeight() <= reportedHeight
        && group.checkpoints.findStepDemand(report.getHeight()) == null;
  }

  private static CandidateRecord.@Nullable Builder findLearner(GroupState group, long replicaId) {
    for (CandidateRecord.Builder candidate : group.candidates) {
      if (candidate.getMember().getReplicaId() == replicaId) {
        return candidate;
      }
    }
    return null;
  }
}
