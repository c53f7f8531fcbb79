package io.cordon.cluster;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.HeaderReport;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointVoided;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.WrongRoot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * Certifies, disputes and voids checkpoints.
 *
 * <p>Headers are accepted on their block's signature alone. If a disagreement outlasts a wait for
 * the dissenter's exclusion, every reporter owes a verified header, so a dispute ends in evidence
 * or in a missed obligation. A checkpoint stays pending until all members have reported and no
 * dispute is open, and the last certified checkpoint before a pending one stays listed.
 */
final class Checkpoints {
  /** Certified checkpoints that stay valid in a join or a refutation although not listed. */
  private static final int MAX_RETAINED_CHECKPOINTS = 32;

  private final ClusterState state;
  private final ViewChanges viewChanges;

  Checkpoints(ClusterState state, ViewChanges viewChanges) {
    this.state = state;
    this.viewChanges = viewChanges;
  }

  void addReport(GroupState group, MemberState member, ResultHeader header, boolean verified) {
    PendingCheckpoint.Builder pending = group.checkpoints.pending.get(header.getHeight());
    if (pending == null) {
      compareClosedHeight(group, member, header);
      return;
    }
    ByteString digest = hashHeader(header);
    for (int i = pending.getReportsCount() - 1; i >= 0; i--) {
      if (pending.getReports(i).getReplicaId() == member.id) {
        if (!pending.getReports(i).getHeaderDigest().equals(digest)) {
          state.changes.defaultingHosts.add(member.host);
        }
        pending.removeReports(i);
      }
    }
    if (pending.getDisputeEndMs() == 0 && hasOtherReport(pending, digest)) {
      pending.setDisputeEndMs(state.getActiveMs() + state.timeouts.disputeMs);
    }
    pending.addReports(
        HeaderReport.newBuilder()
            .setReplicaId(member.id)
            .setDomain(member.domain)
            .setHeaderDigest(digest)
            .setStateRoot(header.getStateRoot())
            .setVerified(verified));
    long matchCount =
        pending.getReportsList().stream()
            .filter(report -> report.getHeaderDigest().equals(digest))
            .count();
    if (matchCount >= pending.getQuorum()) {
      certifyCheckpoint(group, pending, header);
    }
  }

  /**
   * A header with an invented previous root is evidence only together with an earlier header that
   * has the right root. So a challenged member must sign what it reported for a checkpoint, and a
   * disagreement about an inline height opens a dispute, which keeps an earlier checkpoint listed.
   */
  private void compareClosedHeight(GroupState group, MemberState member, ResultHeader header) {
    long height = header.getHeight();
    ByteString digest = hashHeader(header);
    CertifiedCheckpoint.Builder certified = group.checkpoints.certified.get(height);
    if (certified != null) {
      if (!certified.getHeaderDigest().equals(digest)
          && !certified.getDissentingReplicaIdsList().contains(member.id)) {
        state.changes.defaultingHosts.add(member.host);
      }
      return;
    }
    OrderedBatch ordered = group.chain.findByHeight(height);
    if (ordered != null
        && ordered.inline
        && !group.checkpoints.inlineDigests.computeIfAbsent(height, _ -> digest).equals(digest)
        && !group.checkpoints.hasDispute()) {
      openInlineDispute(group, height);
    }
  }

  /** The first header is known only by its digest, so every member reports again. */
  private void openInlineDispute(GroupState group, long height) {
    group.checkpoints.pending.put(
        height,
        PendingCheckpoint.newBuilder()
            .setCheckpoint(Checkpoint.newBuilder().setHeight(height))
            .setVoided(true)
            .setDisputeEndMs(state.getActiveMs() + state.timeouts.disputeMs));
    for (MemberState member : group.members) {
      if (member.isAccountable(height)) {
        state.addObligation(
            group, member, ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, height);
      }
    }
  }

  /** Counts a domain's corroboration of a proof that one certified root does not follow another. */
  void applyRefutation(int domain, WrongRoot proof) {
    GroupState group = state.findGroup(proof.getObject());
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
      state.changes.refutedObjects.add(group.object);
    }
  }

  void voidRefutedCheckpoints() {
    for (int object : state.changes.refutedObjects) {
      GroupState group = state.groups.get(object);
      // The oldest retained checkpoint has none to fall back to.
      group
          .checkpoints
          .certified
          .tailMap(group.checkpoints.certified.firstKey(), false)
          .values()
          .stream()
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

  /** Closes the pending checkpoints that are complete, and discards what they no longer pin. */
  void settleCheckpoints(GroupState group) {
    group.checkpoints.inlineDigests.headMap(group.chain.getFirstHeight()).clear();
    if (group.checkpoints.pending.isEmpty()) {
      return;
    }
    for (PendingCheckpoint.Builder pending : List.copyOf(group.checkpoints.pending.values())) {
      long height = pending.getCheckpoint().getHeight();
      boolean disputed = pending.getDisputeEndMs() != 0;
      if (disputed && challengeReporters(group, pending)) {
        continue;
      }
      boolean complete =
          group.members.stream()
              .noneMatch(
                  member ->
                      disputed
                          ? member.owesHeader(height)
                          : member.owesItem(
                              ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, height));
      // An inline header that is still owed may be a lie, whose proof starts at an earlier
      // checkpoint.
      if (complete
          && group.members.stream().noneMatch(member -> member.owesInlineHeaderUpTo(height))
          && (!disputed || resolveDispute(group, pending))) {
        recordDissenters(group, pending);
        group.checkpoints.pending.remove(height);
        group.chain.checkpointRequired |=
            height == group.chain.lastCheckpointHeight
                && !group.checkpoints.certified.containsKey(height);
        state.changes.markGroupChanged(group);
        discardSettledState(group);
      }
    }
  }

  private static void recordDissenters(GroupState group, PendingCheckpoint.Builder pending) {
    CertifiedCheckpoint.Builder certified =
        group.checkpoints.certified.get(pending.getCheckpoint().getHeight());
    for (HeaderReport report : pending.getReportsList()) {
      if (certified != null && !report.getHeaderDigest().equals(certified.getHeaderDigest())) {
        certified.addDissentingReplicaIds(report.getReplicaId());
      }
    }
  }

  private static ByteString hashHeader(ResultHeader header) {
    return Digests.computeDigest(Purpose.RESULT_HEADER, header);
  }

  private static boolean hasOtherReport(PendingCheckpoint.Builder pending, ByteString digest) {
    return pending.getReportsList().stream()
        .anyMatch(report -> !report.getHeaderDigest().equals(digest));
  }

  /**
   * Returns whether the dispute waits for verified headers. Every standby verifies each of them, so
   * none is demanded if an early exclusion of the dissenters leaves only agreeing reports.
   */
  private boolean challengeReporters(GroupState group, PendingCheckpoint.Builder pending) {
    long height = pending.getCheckpoint().getHeight();
    Set<ByteString> digests = new HashSet<>();
    if (group.checkpoints.certified.get(height) instanceof CertifiedCheckpoint.Builder certified) {
      digests.add(certified.getHeaderDigest());
    }
    List<MemberState> reporters = new ArrayList<>();
    for (HeaderReport report : pending.getReportsList()) {
      if (state.roster.isActiveDomain(report.getDomain())) {
        digests.add(report.getHeaderDigest());
      }
      if (!report.getVerified()
          && group.findMember(report.getReplicaId()) instanceof MemberState reporter) {
        reporters.add(reporter);
      }
    }
    if (digests.size() <= 1 || reporters.isEmpty()) {
      return false;
    }
    long startMs = pending.getDisputeEndMs() - state.timeouts.disputeMs;
    if (state.getActiveMs() - startMs >= state.timeouts.suspicionMs || isUnbacked(group, pending)) {
      for (MemberState reporter : reporters) {
        if (!reporter.owesVerifiedHeader(height)) {
          state.addObligation(
              group, reporter, ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER, height);
        }
      }
    }
    return true;
  }

  /** Returns whether the checkpoint is certified, and all who reported its root have left. */
  private static boolean isUnbacked(GroupState group, PendingCheckpoint.Builder pending) {
    long height = pending.getCheckpoint().getHeight();
    return group.checkpoints.certified.containsKey(height)
        && pending.getReportsList().stream()
            .noneMatch(
                report ->
                    group.findMember(report.getReplicaId()) != null
                        && group.checkpoints.isCertified(height, report.getStateRoot()));
  }

  private void certifyCheckpoint(
      GroupState group, PendingCheckpoint.Builder pending, ResultHeader header) {
    Checkpoint checkpoint = pending.getCheckpoint();
    if (!pending.getVoided()
        && !group.checkpoints.certified.containsKey(checkpoint.getHeight())
        && header.getView() == checkpoint.getView()
        && header.getOrderHash().equals(checkpoint.getOrderHash())
        && header.getStateRoot().size() == Digests.DIGEST_BYTES) {
      group.checkpoints.certified.put(
          checkpoint.getHeight(),
          CertifiedCheckpoint.newBuilder()
              .setHeaderDigest(hashHeader(header))
              .setCheckpoint(checkpoint.toBuilder().setStateRoot(header.getStateRoot())));
      group.chain.discardContentUpTo(checkpoint.getHeight());
      group.chain.discardBatchesUpTo(
          Math.min(
              checkpoint.getHeight(), group.chain.getHeight() - Ordering.MAX_UNCERTIFIED_HEIGHTS));
    }
  }

  /** Returns whether the dispute is over. No member owes a header for it. */
  private boolean resolveDispute(GroupState group, PendingCheckpoint.Builder pending) {
    long height = pending.getCheckpoint().getHeight();
    List<HeaderReport> signedReports =
        pending.getReportsList().stream()
            .filter(
                report -> report.getVerified() && state.roster.isActiveDomain(report.getDomain()))
            .toList();
    // Only members count. Otherwise q liars could protect a wrong root from proof by never signing
    // it, or by accepting purgatory instead of signing the root before it.
    List<HeaderReport> memberReports =
        signedReports.stream()
            .filter(report -> group.findMember(report.getReplicaId()) != null)
            .toList();
    if (group.checkpoints.certified.containsKey(height)
        && !memberReports.isEmpty()
        && memberReports.stream()
            .noneMatch(report -> group.checkpoints.isCertified(height, report.getStateRoot()))) {
      voidCheckpoints(group, height);
    }
    if (signedReports.stream().map(HeaderReport::getHeaderDigest).distinct().count() <= 1) {
      return true;
    }
    if (state.getActiveMs() < pending.getDisputeEndMs()) {
      return false;
    }
    convictUnprovableDissenters(group, signedReports);
    return true;
  }

  /**
   * A member that signed the settled checkpoint would have been excluded by now had it lied since.
   * The proof against a later member can be too large or span an abandoned height, so if the former
   * agree, those who differ from them are suspected.
   */
  private void convictUnprovableDissenters(GroupState group, List<HeaderReport> reports) {
    long settledHeight = group.checkpoints.getSettled().getHeight();
    Set<ByteString> provableDigests = new HashSet<>();
    for (HeaderReport report : reports) {
      MemberState member = group.findMember(report.getReplicaId());
      if (member != null && member.isAccountable(settledHeight)) {
        provableDigests.add(report.getHeaderDigest());
      }
    }
    for (HeaderReport report : reports) {
      MemberState member = group.findMember(report.getReplicaId());
      if (member != null
          && provableDigests.size() == 1
          && !provableDigests.contains(report.getHeaderDigest())) {
        state.changes.unprovableDissenters.add(member.member);
        state.changes.defaultingHosts.add(member.host);
      }
    }
  }

  /** Voids the checkpoint at {@code height} and all later ones, which descend from it. */
  void voidCheckpoints(GroupState group, long height) {
    Set<Long> voidedHeights = group.checkpoints.certified.tailMap(height).keySet();
    for (long voidedHeight : voidedHeights) {
      state.addRecord(
          ManagementRecord.newBuilder()
              .setCheckpointVoided(
                  CheckpointVoided.newBuilder().setObject(group.object).setHeight(voidedHeight)));
    }
    voidedHeights.clear();
    checkInvariant(
        !group.checkpoints.certified.isEmpty(),
        "object %d has no checkpoint below %d",
        group.object,
        height);
    group.checkpoints.pending.tailMap(height).values().forEach(pending -> pending.setVoided(true));
    group.chain.checkpointRequired = true;
    viewChanges.removeMembers(
        group, member -> member.startCheckpointHeight >= height, Cause.CAUSE_CHECKPOINT_VOIDED);
    // The log does not know which checkpoint a candidate has loaded.
    viewChanges.cancelCandidates(group, candidate -> true);
    state.changes.markGroupChanged(group);
  }

  private static void discardSettledState(GroupState group) {
    Checkpoint settled = group.checkpoints.getSettled();
    group.chain.discardBatchesUpTo(settled.getHeight());
    group.formerMembers.removeIf(former -> former.getView() < settled.getView());
    for (MemberState member : group.members) {
      // By now the others have verified one of its own headers, or have challenged it.
      if (member.isAccountable(group.checkpoints.getFirstRecentHeight())
          && member.getOwedItems().stream()
              .noneMatch(
                  item -> item.getKind() == ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER)) {
        member.startHeader = null;
      }
    }
    Iterator<Long> heights =
        group
            .checkpoints
            .certified
            .headMap(group.checkpoints.getFirstRecentHeight())
            .keySet()
            .iterator();
    // Only a candidate can still use a checkpoint that is not listed.
    int retainedCount =
        group.listPinnedHeights().isEmpty()
            ? MAX_RETAINED_CHECKPOINTS / 8
            : MAX_RETAINED_CHECKPOINTS;
    while (group.checkpoints.certified.size() > retainedCount && heights.hasNext()) {
      long height = heights.next();
      if (!group.listPinnedHeights().contains(height)) {
        heights.remove();
      }
    }
  }
}
