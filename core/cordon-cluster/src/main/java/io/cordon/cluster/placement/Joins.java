package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.RecentBundle;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.Join;
import java.util.List;

/**
 * Decides whether a candidate's join shows a copy that may become a member. No dispute blocks a
 * join.
 */
public final class Joins {
  /** A candidate that is at the head sees it, and its join commits, within this many rounds. */
  private static final int JOIN_ROUNDS = 10;

  private final ClusterState state;

  public Joins(ClusterState state) {
    this.state = state;
  }

  /**
   * A join that has only its replica id says that the candidate is not ready, but advances. From
   * protocol version 6 it also has the executed height, once the candidate has a state.
   */
  public static boolean isProgressReport(Join join) {
    return join.equals(
        Join.newBuilder().setReplicaId(join.getReplicaId()).setHeight(join.getHeight()).build());
  }

  /** Returns whether the join, of a candidate of {@code domain}, was recorded and can admit it. */
  public boolean applyJoin(int domain, Join join) {
    if (!(state.findGroupOfReplica(join.getReplicaId()) instanceof GroupState group)) {
      return false;
    }
    CandidateRecord.Builder successor = group.findSuccessor(join.getReplicaId(), domain);
    CandidateRecord.Builder candidate =
        successor != null ? successor : group.findCandidate(join.getReplicaId(), domain);
    if (candidate == null) {
      return false;
    }
    boolean replaying = join.getHeight() != 0;
    if (isProgressReport(join)
        && state.isEnabled(
            replaying ? ProtocolFeature.REPAIR_BY_NEED : ProtocolFeature.CANDIDATE_PROGRESS)) {
      candidate.setReplaying(replaying);
      Candidates.recordProgress(state, candidate);
      Candidates.extendTransfer(state, candidate);
      return false;
    }
    if (candidate.getCopyId() == 0 && join.getCopyId() != 0) {
      candidate.setCopyId(join.getCopyId());
      state.changes.markGroupChanged(group);
    }
    if (join.getCopyId() != candidate.getCopyId() || !isCaughtUp(group, join)) {
      return false;
    }
    if (!candidate.getLoaded() && state.isEnabled(ProtocolFeature.LEARNERS)) {
      HostSelector.recordTransferEnd(state, candidate);
    }
    Candidates.recordJoin(state, group, candidate);
    state.changes.placementRequired |=
        Candidates.pinsCheckpoint(candidate) && !isReady(group, candidate);
    candidate.setJoin(join);
    boolean ready = isReady(group, candidate);
    if (ready && !Candidates.isComplete(candidate)) {
      removeEarlyVotes(candidate.getMember().getHost());
    }
    if (ready && successor != null) {
      state.changes.placementRequired = true;
    } else if (ready && state.isEnabled(ProtocolFeature.LEARNERS)) {
      Candidates.recordCompleteCopy(state, group, candidate);
    }
    return ready;
  }

  /**
   * In protocol 5, a vote that waits for its bundle names no replica id, and can be that of an
   * earlier copy on {@code host}. The host's other copies repeat their votes.
   */
  private void removeEarlyVotes(int host) {
    if (state.isEnabled(ProtocolFeature.CURRENT_BUNDLE_VOTERS)
        && !state.isEnabled(ProtocolFeature.BOUND_BUNDLE_VOTES)) {
      for (RecentBundle.Builder bundle : state.bundles.values()) {
        List<BundleVote> votes =
            bundle.getEarlyVotesList().stream().filter(vote -> vote.getHost() != host).toList();
        bundle.clearEarlyVotes().addAllEarlyVotes(votes);
      }
    }
  }

  /**
   * Members have the state of a listed checkpoint, so a proof against the candidate can start
   * there.
   */
  boolean isReady(GroupState group, CandidateRecord.Builder candidate) {
    Join join = candidate.getJoin();
    return candidate.hasJoin()
        && isCaughtUp(group, join)
        && group.getListedCheckpoints().stream()
            .anyMatch(
                listed ->
                    listed.getHeight() == join.getCheckpointHeight()
                        && listed.getOrderHash().equals(join.getCheckpointOrderHash()));
  }

  private boolean isCaughtUp(GroupState group, Join join) {
    if (!group.checkpoints.isCertified(join.getCheckpointHeight(), join.getCheckpointStateRoot())
        || join.getHeight() < join.getCheckpointHeight()
        || join.getHeight() > group.chain.getHeight()) {
      return false;
    }

    OrderedBatch next = group.chain.findByHeight(join.getHeight() + 1);
    return join.getHeight() == group.chain.getHeight()
        || (next != null && state.getLogTimeMs() - next.logTimeMs <= getMaxLagMs());
  }

  /** Returns how far a replica may be behind when it becomes a member. */
  long getMaxLagMs() {
    return Math.max(state.timeouts.maxLagMs, JOIN_ROUNDS * state.progress.getMeanRoundMs());
  }
}
