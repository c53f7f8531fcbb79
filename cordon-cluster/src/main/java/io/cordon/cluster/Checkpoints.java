package io.cordon.cluster;

import static io.cordon.protocol.Invariants.checkInvariant;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.CertifiedCheckpoint;
import io.cordon.cluster.proto.HeaderReport;
import io.cordon.cluster.proto.PendingCheckpoint;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointVoided;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongRoot;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Certifies, disputes and voids checkpoints.
 *
 * <p>Headers are accepted on their block's signature alone. A checkpoint stays pending until all
 * members have reported and no dispute is open, and the last certified checkpoint before a pending
 * one stays listed.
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

  /** Accepts the header of a member of {@code domain} for its first unreported checkpoint. */
  void applyReport(int domain, SignedHeader report) {
    ResultHeader header = report.getHeader();
    if (state.findGroup(header.getObject()) instanceof GroupState group
        && group.findMember(report.getSignature().getReplicaId(), domain)
            instanceof MemberState member
        && report.getSignature().getHost() == member.host
        && !ResultHeaders.isStartHeader(header)
        && group.checkpoints.pending.higherEntry(member.reportedHeight)
            instanceof Map.Entry<Long, PendingCheckpoint.Builder> next
        && next.getKey() == header.getHeight()) {
      member.reportedHeight = header.getHeight();
      state.changes.getGroupUpdate(group).addHeaders(report);
      state.changes.markGroupChanged(group);
      addReport(group, member, next.getValue(), header);
    }
  }

  private void addReport(
      GroupState group,
      MemberState member,
      PendingCheckpoint.Builder pending,
      ResultHeader header) {
    ByteString digest = hashHeader(header);
    if (pending.getDisputeEndMs() == 0 && hasOtherReport(pending, digest)) {
      pending.setDisputeEndMs(state.getActiveMs() + state.timeouts.disputeMs);
    }
    pending.addReports(
        HeaderReport.newBuilder()
            .setReplicaId(member.id)
            .setDomain(member.domain)
            .setHeaderDigest(digest)
            .setStateRoot(header.getStateRoot()));
    long matchCount =
        pending.getReportsList().stream()
            .filter(report -> report.getHeaderDigest().equals(digest))
            .count();
    if (matchCount >= pending.getQuorum()) {
      certifyCheckpoint(group, pending, header);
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
    if (group.checkpoints.pending.isEmpty()) {
      return;
    }
    for (PendingCheckpoint.Builder pending : List.copyOf(group.checkpoints.pending.values())) {
      long height = pending.getCheckpoint().getHeight();
      boolean disputed = pending.getDisputeEndMs() != 0;
      if (group.members.stream().allMatch(member -> member.reportedHeight >= height)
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
            .filter(report -> state.roster.isActiveDomain(report.getDomain()))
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
    return state.getActiveMs() >= pending.getDisputeEndMs();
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
      if (member.isAccountable(group.checkpoints.getFirstRecentHeight())) {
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
