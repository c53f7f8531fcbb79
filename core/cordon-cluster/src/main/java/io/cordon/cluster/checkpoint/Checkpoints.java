package io.cordon.cluster.checkpoint;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.cluster.proto.RootReport;
import io.cordon.cluster.proto.SplitRecord.Stage;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.CheckpointSet;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ConfirmedHolders;
import io.cordon.cluster.state.DepartingHosts;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.CheckpointVoided;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.WrongRoot;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Certifies, disputes and voids checkpoints.
 *
 * <p>A member reports every pending height in order, each from its own previous root. Its first
 * wrong report therefore starts from a root that correct members have, and its block is evidence
 * against it. The settled checkpoint stays listed until that evidence has had {@code disputeMs} to
 * take effect.
 */
public final class Checkpoints {
  /** Certified checkpoints that stay valid in a join or a refutation although not listed. */
  private static final int MAX_RETAINED_CHECKPOINTS = 32;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Disputes disputes;

  public Checkpoints(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
    disputes = new Disputes(state, viewChanges);
  }

  /**
   * Returns whether the report, of a member or learner of {@code domain}, was added to a pending
   * height.
   */
  public boolean applyReport(int domain, CheckpointReport report) {
    if (Endorsements.isEndorsement(report)) {
      applyEndorsement(domain, report);
      return false;
    }
    if (!(state.findGroupOfReplica(report.getReplicaId()) instanceof GroupState group)) {
      return false;
    }
    if (group.findMember(report.getReplicaId(), domain) instanceof MemberState member) {
      return applyHolderReport(
          group, domain, report, member.reportedHeight, height -> member.reportedHeight = height);
    }
    return group.findCandidate(report.getReplicaId(), domain)
            instanceof CandidateRecord.Builder learner
        && Candidates.isComplete(learner)
        && applyHolderReport(
            group,
            domain,
            report,
            learner.getReportedHeight(),
            height -> Candidates.recordProgress(state, learner.setReportedHeight(height)));
  }

  private boolean applyHolderReport(
      GroupState group,
      int domain,
      CheckpointReport report,
      long reportedHeight,
      LongConsumer reportedHeightSetter) {
    long height = report.getHeight();
    if (height <= reportedHeight) {
      return disputes.applyStep(group, report);
    }
    var next = group.checkpoints.pending.higherEntry(reportedHeight);
    if (next != null
        && next.getKey() == height
        && report.getOrderHash().equals(next.getValue().getCheckpoint().getOrderHash())
        && report.getStateRoot().size() == Digests.DIGEST_BYTES
        && group.checkpoints.hasValidStart(report)) {
      reportedHeightSetter.accept(height);
      state.changes.markGroupChanged(group);
      disputes.reopenForNewRoot(group, next.getValue(), report.getStateRoot());
      addReport(next.getValue(), domain, report);
      countReports(group, next.getValue());
      return true;
    }
    if (height <= group.checkpoints.getFinal().getHeight()) {
      reportedHeightSetter.accept(height);
      state.changes.markGroupChanged(group);
    }
    return false;
  }

  private void applyEndorsement(int domain, CheckpointReport report) {
    if (state.findGroupOfReplica(report.getReplicaId()) instanceof GroupState group
        && CheckpointEndorsements.isRequired(state, group)
        && group.checkpoints.pending.get(report.getHeight())
            instanceof PendingCheckpoint.Builder pending
        && !group.checkpoints.certified.containsKey(report.getHeight())
        && CheckpointEndorsements.addEndorsement(pending, domain, report)) {
      countReports(group, pending);
    }
  }

  /**
   * A domain keeps its first and its last report, so rejoining neither ends a dispute nor grows it.
   */
  private static void addReport(
      PendingCheckpoint.Builder pending, int domain, CheckpointReport report) {
    // Equal roots share one instance, which makes their later comparisons cheap.
    ByteString root =
        pending.getReportsCount() > 0
                && pending.getReports(0).getStateRoot().equals(report.getStateRoot())
            ? pending.getReports(0).getStateRoot()
            : report.getStateRoot();
    int earlierCount = 0;
    for (int index = 0; index < pending.getReportsCount(); index++) {
      if (pending.getReports(index).getDomain() == domain && ++earlierCount == 2) {
        pending.removeReports(index);
      }
    }
    pending.addReports(
        RootReport.newBuilder()
            .setReplicaId(report.getReplicaId())
            .setDomain(domain)
            .setStateRoot(root));
  }

  /**
   * Certifies a root that q current members and enough domains report, and opens or ends the
   * height's dispute.
   */
  private void countReports(GroupState group, PendingCheckpoint.Builder pending) {
    long height = pending.getCheckpoint().getHeight();
    if (!group.checkpoints.certified.containsKey(height)
        && findCertifiableRoot(group, pending) instanceof ByteString root) {
      group.checkpoints.certified.put(
          height,
          CertifiedCheckpoint.newBuilder()
              .setCheckpoint(pending.getCheckpoint().toBuilder().setStateRoot(root)));
      if (state.isEnabled(ProtocolFeature.CHECKPOINT_REFUTATION)
          && group.getQuorum() <= state.roster.getMaxFaulty()) {
        pending.setRefutationEndMs(state.getActiveMs() + state.timeouts.disputeMs);
      }
      group.chain.discardBatchesUpTo(
          Math.min(height, group.chain.getHeight() - Ordering.MAX_UNCERTIFIED_HEIGHTS));
      state.changes.markGroupChanged(group);
    }
    updateUnconfirmed(group, pending);
    boolean disputed = hasDifferentRoots(group, pending);
    if (disputed != (pending.getDisputeEndMs() != 0)) {
      pending
          .clearStepsDemanded()
          .setDisputeEndMs(disputed ? state.getActiveMs() + state.timeouts.disputeMs : 0);
      state.changes.markGroupChanged(group);
    }
  }

  private @Nullable ByteString findCertifiableRoot(
      GroupState group, PendingCheckpoint.Builder pending) {
    if (pending.getReportsCount() < group.getQuorum()) {
      return null;
    }
    Map<ByteString, Integer> memberCounts = new HashMap<>();
    for (RootReport report : pending.getReportsList()) {
      // Neither a learner's report nor a further member's changes the outcome for a root.
      if (group.findMember(report.getReplicaId()) != null
          && state.roster.isActiveDomain(report.getDomain())
          && memberCounts.merge(report.getStateRoot(), 1, Integer::sum) == group.getQuorum()
          && CheckpointEndorsements.hasEnoughDomains(
              state, group, pending, report.getStateRoot())) {
        return report.getStateRoot();
      }
    }
    return null;
  }

  /** Returns whether the active domains' reports and the certified root are not all equal. */
  private boolean hasDifferentRoots(GroupState group, PendingCheckpoint.Builder pending) {
    ByteString root =
        group.checkpoints.certified.get(pending.getCheckpoint().getHeight())
                instanceof CertifiedCheckpoint.Builder certified
            ? certified.getCheckpoint().getStateRoot()
            : null;
    for (int index = 0; index < pending.getReportsCount(); index++) {
      RootReport report = pending.getReports(index);
      if (state.roster.isActiveDomain(report.getDomain())) {
        if (root != null && !root.equals(report.getStateRoot())) {
          return true;
        }
        root = report.getStateRoot();
      }
    }
    return false;
  }

  /**
   * A root that at most f domains report can be a captured group's, and the member that has not
   * reported it can be the only correct one. Its removal must not make that root final. Nor must
   * time, while few members have that state: a rebuild may then have to start from an earlier one.
   */
  private void updateUnconfirmed(GroupState group, PendingCheckpoint.Builder pending) {
    boolean unconfirmed =
        (state.getActiveMs() < pending.getRefutationEndMs() && lacksConfirmation(group, pending))
            || (pending.getUnconfirmed()
                && lacksMembers(group, pending.getCheckpoint().getHeight()));
    if (unconfirmed != pending.getUnconfirmed()) {
      pending.setUnconfirmed(unconfirmed);
      state.changes.markGroupChanged(group);
    }
  }

  /**
   * Endorsers delete settled batches, which are the last copies if the reporters have lost theirs.
   */
  private boolean lacksMembers(GroupState group, long height) {
    return CheckpointEndorsements.isRequired(state, group)
        && group.members.stream().filter(member -> member.reportedHeight >= height).count()
            < group.getQuorum();
  }

  private boolean lacksConfirmation(GroupState group, PendingCheckpoint.Builder pending) {
    Checkpoint checkpoint = pending.getCheckpoint();
    BitSet reportingDomains = new BitSet();
    for (RootReport report : pending.getReportsList()) {
      reportingDomains.set(report.getDomain(), state.roster.isActiveDomain(report.getDomain()));
    }

    if (reportingDomains.cardinality() > state.roster.getMaxFaulty()) {
      return false;
    }
    // A new learner replays this height, but its join can name a later checkpoint.
    int holderCount =
        state.isEnabled(ProtocolFeature.LEARNERS) ? group.countHolders(checkpoint.getHeight()) : 0;
    return holderCount <= state.roster.getMaxFaulty()
        && (group.members.stream()
                .anyMatch(member -> member.reportedHeight < checkpoint.getHeight())
            || group.formerMembers.stream()
                .anyMatch(
                    former ->
                        former.getView() >= checkpoint.getView()
                            && former.getReportedHeight() < checkpoint.getHeight()));
  }

  /** Counts a domain's corroboration of a proof that one certified root does not follow another. */
  public void applyRefutation(int domain, WrongRoot proof) {
    GroupState group = state.findGroup(proof.getShard());
    CertifiedCheckpoint.Builder target =
        group == null ? null : group.checkpoints.certified.get(proof.getHeight());
    if (group != null
        && target != null
        && target.getCheckpoint().getStateRoot().equals(proof.getStateRoot())
        && target.getCheckpoint().getOrderHash().equals(proof.getOrderHash())
        && proof.getStartHeight() < proof.getHeight()
        && group.checkpoints.isCertified(proof.getStartHeight(), proof.getStartStateRoot())
        && !target.getRefutingDomainsList().contains(domain)) {
      target.addRefutingDomains(domain);
      state.changes.refutedShards.add(group.shard);
    }
  }

  public void voidRefutedCheckpoints() {
    for (int shard : state.changes.refutedShards) {
      GroupState group = state.groups.get(shard);
      group.checkpoints.listVoidable().stream()
          .filter(
              item ->
                  item.getRefutingDomainsList().stream()
                          .filter(state.roster::isActiveDomain)
                          .count()
                      > state.roster.getMaxFaulty())
          .findFirst()
          .ifPresent(item -> voidCheckpoints(group, item.getCheckpoint().getHeight()));
    }
  }

  /**
   * Settles the newest final checkpoint that has enough copies. The ones that wait for copies are
   * not pending, so they count toward no limit.
   */
  public void settleCheckpoints(GroupState group) {
    ConfirmedHolders.updateGroup(state, group);
    CheckpointSet checkpoints = group.checkpoints;
    long settledHeight = checkpoints.getSettled().getHeight();
    if (!finalizeCheckpoints(group) && !checkpoints.awaitsCopies()) {
      return;
    }
    int requiredCount = state.getRequiredHolderCount(group);
    long maxHeight =
        group.split.getStage() == Stage.NONE ? Long.MAX_VALUE : group.split.getHeight();
    IntPredicate isFenced = host -> DepartingHosts.isFencedHost(state, group, host);
    checkpoints.setSettledHeight(
        checkpoints
            .certified
            .headMap(checkpoints.getFinal().getHeight(), true)
            .descendingKeySet()
            .stream()
            .filter(
                height ->
                    height <= settledHeight
                        || (height <= maxHeight
                            && group.countHolders(height, isFenced) >= requiredCount))
            .findFirst()
            .orElse(checkpoints.certified.firstKey()));
    if (checkpoints.getSettled().getHeight() != settledHeight) {
      state.changes.markGroupChanged(group);
    }
    discardSettledState(group);
  }

  /**
   * Settles {@code height} without the reports of the last members, if it is certified and has
   * enough copies. A correct domain has reported its root, and otherwise one member could prevent
   * every split. The caller has checked that the group has no dispute.
   */
  public boolean trySettleEarly(GroupState group, long height) {
    if (group.checkpoints.certified.containsKey(height)
        && group.countHolders(height)
            >= Math.max(group.getQuorum(), state.getRequiredHolderCount(group))
        && group.checkpoints.pending.values().stream()
            .noneMatch(PendingCheckpoint.Builder::getUnconfirmed)) {
      group.checkpoints.finalizeThrough(height);
      group.checkpoints.setSettledHeight(height);
      discardSettledState(group);
      return true;
    }
    return false;
  }

  /**
   * Makes the certified checkpoints below the first that is incomplete, unconfirmed or disputed
   * final. Returns whether there was one.
   */
  private boolean finalizeCheckpoints(GroupState group) {
    boolean advanced = false;
    advanceDisputes(group);
    for (PendingCheckpoint.Builder pending : group.checkpoints.pending.values()) {
      if (state.getActiveMs() >= pending.getRefutationEndMs()) {
        updateUnconfirmed(group, pending);
      }
    }
    for (PendingCheckpoint.Builder pending : List.copyOf(group.checkpoints.pending.values())) {
      long height = pending.getCheckpoint().getHeight();
      countReports(group, pending);
      if (state.getActiveMs() < pending.getDisputeEndMs()
          || pending.getUnconfirmed()
          || !isComplete(group, height)
          || lacksMembers(group, height)) {
        break;
      }
      if (group.checkpoints.certified.containsKey(height)) {
        group.checkpoints.finalizeThrough(height);
        state.changes.markGroupChanged(group);
        advanced = true;
      }
    }
    return advanced;
  }

  /** A dispute's time starts when the earlier ones have ended: most are only their consequences. */
  private void advanceDisputes(GroupState group) {
    boolean earlierOpen = false;
    for (PendingCheckpoint.Builder pending : group.checkpoints.pending.values()) {
      if (pending.getDisputeEndMs() != 0 && !earlierOpen) {
        countReports(group, pending);
      }
      if (pending.getDisputeEndMs() == 0) {
        continue;
      }
      long height = pending.getCheckpoint().getHeight();
      if (earlierOpen) {
        pending.setDisputeEndMs(state.getActiveMs() + state.timeouts.disputeMs);
      }
      if ((!earlierOpen
              && group.checkpoints.certified.containsKey(height)
              && !hasActiveCertifier(group, pending))
          || disputes.advanceDispute(group, pending)) {
        voidCheckpoints(group, height);
        return;
      }
      earlierOpen = state.getActiveMs() < pending.getDisputeEndMs();
    }
  }

  private boolean hasActiveCertifier(GroupState group, PendingCheckpoint.Builder pending) {
    return pending.getReportsList().stream()
        .anyMatch(
            report ->
                state.roster.isActiveDomain(report.getDomain())
                    && group.checkpoints.isCertified(
                        pending.getCheckpoint().getHeight(), report.getStateRoot()));
  }

  private static boolean isComplete(GroupState group, long height) {
    return group.members.stream()
        .allMatch(member -> member.reportedHeight >= height || member.isFoundLate());
  }

  /**
   * Returns whether the member reported another root for a pending height than the certified one.
   */
  private static boolean isDissenter(GroupState group, MemberState member, long height) {
    return group.checkpoints.findReportedRoot(height, member.id) instanceof ByteString root
        && !group.checkpoints.isCertified(height, root);
  }

  /**
   * Voids the checkpoint at {@code height} and all later ones, and removes the replicas whose state
   * descends from it. The heights are pending again, for the remaining and the new members to
   * certify.
   */
  void voidCheckpoints(GroupState group, long height) {
    viewChanges.removeMembers(
        group,
        member -> member.reportedHeight >= height && !isDissenter(group, member, height),
        Cause.CAUSE_CHECKPOINT_VOIDED);
    // The log does not know which checkpoint a candidate has loaded.
    viewChanges.cancelCandidates(group, candidate -> true);
    viewChanges.cancelSuccessors(group, _ -> true);
    Map<Long, CertifiedCheckpoint.Builder> voided = group.checkpoints.certified.tailMap(height);
    voided.forEach(
        (voidedHeight, item) -> {
          group.checkpoints.pending.putIfAbsent(
              voidedHeight,
              PendingCheckpoint.newBuilder()
                  .setCheckpoint(item.getCheckpoint().toBuilder().clearStateRoot()));
          state.addRecord(
              ManagementRecord.newBuilder()
                  .setCheckpointVoided(
                      CheckpointVoided.newBuilder().setShard(group.shard).setHeight(voidedHeight)));
        });
    voided.clear();
    checkInvariant(
        !group.checkpoints.certified.isEmpty(),
        "shard %d has no checkpoint below %d",
        group.shard,
        height);
    state.changes.markGroupChanged(group);
  }

  private void discardSettledState(GroupState group) {
    Checkpoint settled = group.checkpoints.getSettled();
    long finalHeight = group.checkpoints.getFinal().getHeight();
    if (state.isEnabled(ProtocolFeature.SETTLED_ORDER_RETENTION)) {
      group.chain.settleBatchesUpTo(finalHeight);
    } else {
      group.chain.discardBatchesUpTo(finalHeight);
    }
    group.formerMembers.removeIf(former -> former.getView() < settled.getView());
    group.formerLearners.removeIf(former -> former.getHeight() < settled.getHeight());

    Iterator<Long> heights =
        group
            .checkpoints
            .certified
            .headMap(group.checkpoints.getFirstRecentHeight())
            .keySet()
            .iterator();
    // Only a candidate can still use a checkpoint that is not listed.
    int retainedCount =
        group.candidates.stream().noneMatch(Candidates::pinsCheckpoint)
            ? MAX_RETAINED_CHECKPOINTS / 8
            : MAX_RETAINED_CHECKPOINTS;
    while (group.checkpoints.certified.size() > retainedCount && heights.hasNext()) {
      long height = heights.next();
      if (!group.listPinnedHeights().contains(height)) {
        heights.remove();
        group.checkpoints.recordDiscarded(height);
      }
    }
  }
}
