package io.cordon.cluster.ordering;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.OrderChain;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.crypto.Digests;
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

  /** Returns whether a tally that a member or its proposer holds already has {@code vote}. */
  public boolean isCounted(Vote vote) {
    if (vote.getBatchDigest().size() != Digests.DIGEST_BYTES
        || !(state.findGroupOfReplica(vote.getReplicaId()) instanceof GroupState group)) {
      return false;
    }
    VoteTallies.Key key = new VoteTallies.Key(vote);
    if (!(group.tallies.findTally(key) instanceof VoteTallies.Tally tally)) {
      return false;
    }
    return group.findMember(vote.getReplicaId()) instanceof MemberState member
        ? (tally.voterMask() & member.voterMask) != 0
        : findLearner(group, vote.getReplicaId()) instanceof CandidateRecord.Builder learner
            && group.tallies.collectStorageDomains(key).get(learner.getMember().getDomain());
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
        || isCounted(vote)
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
