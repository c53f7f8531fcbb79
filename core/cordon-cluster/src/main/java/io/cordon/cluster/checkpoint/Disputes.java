package io.cordon.cluster.checkpoint;

import com.google.protobuf.ByteString;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.cluster.proto.RootReport;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.CheckpointReport;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Ends the disputes that no exclusion ends, one of a shard at a time.
 *
 * <p>The log cannot tell how much state a range touches, so a wrong report may be too large to
 * prove. After {@code suspicionMs} every reporter therefore owes <em>steps</em>: reports of one
 * height each, which lead to the root that it reported. A wrong step always fits in a proof, and a
 * root without steps loses to one that has them.
 */
final class Disputes {
  private final ClusterState state;
  private final ViewChanges viewChanges;

  Disputes(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  /**
   * Returns whether {@code step}, of a member that has reported its range, is the next one that it
   * owes.
   */
  boolean applyStep(GroupState group, CheckpointReport step) {
    if (!(group.checkpoints.findStepDemand(step.getHeight())
            instanceof PendingCheckpoint.Builder pending)
        || isClosedToSteps(pending)
        || step.getStartHeight() != step.getHeight() - 1
        || step.getStateRoot().size() != Digests.DIGEST_BYTES
        || !(group.chain.findByHeight(step.getHeight()) instanceof OrderedBatch ordered)
        || !step.getOrderHash().equals(MessageDigests.hashOrderEntry(ordered.getEntry()))) {
      return false;
    }
    boolean last = step.getHeight() == pending.getCheckpoint().getHeight();
    for (RootReport.Builder report : pending.getReportsBuilderList()) {
      if (report.getReplicaId() == step.getReplicaId()
          && (!last || step.getStateRoot().equals(report.getStateRoot()))
          && (report.getStepHeight() == 0
              ? group.checkpoints.hasValidStart(step)
              : report.getStepHeight() == step.getStartHeight()
                  && report.getStepRoot().equals(step.getStartStateRoot()))) {
        report.setStepHeight(step.getHeight()).setStepRoot(step.getStateRoot());
        if (last) {
          state.changes.markGroupChanged(group);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Gives a member that reports too late for steps a new period for them. Otherwise every new
   * member of a diverged shard would lose at once, and the view would never stop changing.
   */
  void reopenForNewRoot(GroupState group, PendingCheckpoint.Builder pending, ByteString root) {
    if (state.isEnabled(ProtocolFeature.CHECKPOINT_REFUTATION)
        && pending.getDisputeEndMs() != 0
        && isClosedToSteps(pending)
        && !group.checkpoints.certified.containsKey(pending.getCheckpoint().getHeight())
        && pending.getReportsList().stream()
            .noneMatch(report -> report.getStateRoot().equals(root))) {
      pending.setDisputeEndMs(state.getActiveMs() + state.timeouts.disputeMs);
    }
  }

  /** The remaining time is for proving a step wrong. */
  private boolean isClosedToSteps(PendingCheckpoint.Builder pending) {
    return state.getActiveMs() >= pending.getDisputeEndMs() - 2 * state.timeouts.suspicionMs;
  }

  /**
   * Demands steps or ends the dispute, when that is due. Returns whether the certified root has
   * lost.
   */
  boolean advanceDispute(GroupState group, PendingCheckpoint.Builder pending) {
    long remainingMs = pending.getDisputeEndMs() - state.getActiveMs();
    boolean stepsPossible =
        remainingMs <= state.timeouts.disputeMs - state.timeouts.suspicionMs
            && canReportSteps(group, pending.getCheckpoint().getHeight());
    if (pending.getStepsDemanded() != (stepsPossible && remainingMs > 0)) {
      pending.setStepsDemanded(!pending.getStepsDemanded());
      state.changes.markGroupChanged(group);
    }
    return remainingMs <= 0 && endDispute(group, pending, stepsPossible);
  }

  /** The certified root wins unless only others have steps. Without either, nobody loses. */
  private boolean endDispute(
      GroupState group, PendingCheckpoint.Builder pending, boolean stepsPossible) {
    long height = pending.getCheckpoint().getHeight();
    Set<ByteString> steppedRoots =
        pending.getReportsList().stream()
            .filter(
                report ->
                    stepsPossible
                        && report.getStepHeight() == height
                        && state.roster.isActiveDomain(report.getDomain()))
            .map(RootReport::getStateRoot)
            .collect(Collectors.toSet());
    CertifiedCheckpoint.Builder certified = group.checkpoints.certified.get(height);
    if (certified != null
        && (steppedRoots.isEmpty()
            || steppedRoots.contains(certified.getCheckpoint().getStateRoot()))) {
      removeOtherRoots(group, pending, Set.of(certified.getCheckpoint().getStateRoot()));
      return false;
    }
    if (!steppedRoots.isEmpty()) {
      removeOtherRoots(group, pending, steppedRoots);
    }
    return certified != null;
  }

  /**
   * A member's later reports descend from its losing one, so it can never agree with the others.
   */
  private void removeOtherRoots(
      GroupState group, PendingCheckpoint.Builder pending, Set<ByteString> roots) {
    Set<Long> replicaIds =
        pending.getReportsList().stream()
            .filter(report -> !roots.contains(report.getStateRoot()))
            .map(RootReport::getReplicaId)
            .collect(Collectors.toSet());
    if (replicaIds.isEmpty()) {
      return;
    }
    viewChanges.removeDissenters(group, replicaIds);
    for (PendingCheckpoint.Builder later :
        group.checkpoints.pending.tailMap(pending.getCheckpoint().getHeight()).values()) {
      List<RootReport> remaining =
          later.getReportsList().stream()
              .filter(report -> !replicaIds.contains(report.getReplicaId()))
              .toList();
      later.clearReports().addAllReports(remaining);
    }
  }

  /** A correct replica reports no height from a lost batch to its abandonment. */
  private static boolean canReportSteps(GroupState group, long endHeight) {
    return LongStream.rangeClosed(group.checkpoints.getStartHeight(endHeight) + 1, endHeight)
        .allMatch(
            height ->
                group.chain.findByHeight(height) instanceof OrderedBatch ordered
                    && ordered.getEntry().getAbandonedHeight() == 0);
  }
}
