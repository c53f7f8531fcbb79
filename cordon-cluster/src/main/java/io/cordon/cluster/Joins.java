package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Join;

/** Validates the joins of candidates. */
final class Joins {
  /** A candidate that is at the head sees it, and its join commits, within this many rounds. */
  private static final int JOIN_ROUNDS = 10;

  private final ClusterState state;

  Joins(ClusterState state) {
    this.state = state;
  }

  void applyJoin(int domain, Join join) {
    GroupState group = state.findGroupOfReplica(join.getReplicaId());
    CandidateRecord.Builder candidate =
        group == null ? null : group.findCandidate(join.getReplicaId(), domain);
    if (group == null || candidate == null) {
      return;
    }
    if (candidate.getCopyId() == 0 && join.getCopyId() != 0) {
      candidate.setCopyId(join.getCopyId());
      state.changes.markGroupChanged(group);
    }
    if (join.getCopyId() == candidate.getCopyId() && isCaughtUp(group, join)) {
      Candidates.recordJoin(state, group, candidate);
      state.changes.placementRequired |=
          Candidates.pinsCheckpoint(candidate) && !isReady(group, candidate);
      candidate.setJoin(join);
    }
  }

  boolean isReady(GroupState group, CandidateRecord.Builder candidate) {
    return candidate.hasJoin()
        && isCaughtUp(group, candidate.getJoin())
        && hasStartHeader(group, candidate)
        && !isDisputed(group, candidate.getJoin().getCheckpointHeight());
  }

  /** The members have kept the state of a joinable checkpoint, so they can prove a lie from it. */
  private static boolean hasStartHeader(GroupState group, CandidateRecord.Builder candidate) {
    long height = candidate.getJoin().getCheckpointHeight();
    return group.checkpoints.certified.get(height) instanceof CertifiedCheckpoint.Builder start
        && group.checkpoints.listJoinableHeights(candidate.getPinnedHeight()).contains(height)
        && candidate
            .getJoin()
            .getStartHeader()
            .getHeader()
            .equals(ResultHeaders.createStartHeader(group.object, start.getCheckpoint()));
  }

  /**
   * Returns whether a member has reported another root than a checkpoint up to {@code height}. A
   * candidate that started there may hold a captured group's state, and would sign its results. The
   * report need not be verified yet: its domain's block authenticates it.
   */
  private static boolean isDisputed(GroupState group, long height) {
    return group.checkpoints.pending.headMap(height, true).entrySet().stream()
        .filter(pending -> group.checkpoints.certified.containsKey(pending.getKey()))
        .anyMatch(
            pending ->
                pending.getValue().getReportsList().stream()
                    .anyMatch(
                        report ->
                            group.findMember(report.getReplicaId()) != null
                                && !group.checkpoints.isCertified(
                                    pending.getKey(), report.getStateRoot())));
  }

  private boolean isCaughtUp(GroupState group, Join join) {
    if (!group.checkpoints.isCertified(join.getCheckpointHeight(), join.getCheckpointStateRoot())
        || join.getHeight() < join.getCheckpointHeight()
        || join.getHeight() > group.chain.getHeight()) {
      return false;
    }
    long maxLagMs =
        Math.max(state.timeouts.maxLagMs, JOIN_ROUNDS * state.progress.getMeanRoundMs());
    OrderedBatch next = group.chain.findByHeight(join.getHeight() + 1);
    return join.getHeight() == group.chain.getHeight()
        || (next != null && state.getLogTimeMs() - next.logTimeMs <= maxLagMs);
  }
}
