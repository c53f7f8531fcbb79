package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.OwedItem;
import io.cordon.protocol.Limits;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.ResultHeaders;
import io.cordon.protocol.proto.Challenge;
import io.cordon.protocol.proto.ObligationKind;
import io.cordon.protocol.proto.OwedBatch;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * Turns challenges into owed items, and accepts the answers to all owed items.
 *
 * <p>A verification here is repeated on every standby. So the members verify the published headers
 * that they need, and challenge an invalid one. The log verifies the answer to a challenge, and for
 * a while the group's inline headers, so that invalid signatures cannot block receipts repeatedly.
 */
final class Obligations {
  private static final ObligationKind BATCH = ObligationKind.OBLIGATION_KIND_BATCH;

  /** Fewer bytes of owed batches leave room in the extension for the largest batch. */
  private static final int MIN_SATURATING_BATCH_BYTES =
      (PayloadLimits.EXTENSION_BYTES - Limits.MAX_BATCH_BYTES) / 2;

  private final ClusterState state;
  private final Ordering ordering;
  private final Checkpoints checkpoints;
  private final Budgets budgets;
  private final LostBatches lostBatches;
  private final HeaderVerifier headerVerifier;

  Obligations(
      ClusterState state,
      Ordering ordering,
      Checkpoints checkpoints,
      Budgets budgets,
      LostBatches lostBatches,
      HeaderVerifier headerVerifier) {
    this.lostBatches = lostBatches;
    this.state = state;
    this.ordering = ordering;
    this.checkpoints = checkpoints;
    this.budgets = budgets;
    this.headerVerifier = headerVerifier;
  }

  /**
   * Only headers that were still owed count as use of a block; invalid and repeated items extend no
   * deadline. A batch counts also if another voter was first, because it still took the domain's
   * extension.
   */
  void applyAnswers(int domain, Payload payload) {
    int headerBytes = 0;
    for (SignedHeader header : payload.getHeadersList()) {
      headerBytes += acceptHeader(domain, header) ? header.getSerializedSize() : 0;
    }
    int batchBytes = 0;
    for (OwedBatch batch : payload.getOwedBatchesList()) {
      batchBytes +=
          acceptBatch(domain, batch) || isPublished(batch) ? batch.getSerializedSize() : 0;
    }
    DomainRecord.Builder record = state.domains.get(domain);
    long nowMs = state.getActiveMs();
    if (headerBytes >= budgets.getHeaderShareBytes() / 2) {
      record.setHeadersSaturatedUntilMs(nowMs + state.timeouts.maxIncrementMs);
    } else if (!payload.equals(Payload.getDefaultInstance())) {
      // A correct validator fills skipped rounds with empty blocks, whatever its backlog.
      record.clearHeadersSaturatedUntilMs();
    }
    if (batchBytes >= MIN_SATURATING_BATCH_BYTES) {
      long roundMs = Math.max(state.progress.getMeanRoundMs(), state.timeouts.maxRoundMs);
      record.setBatchesSaturatedUntilMs(
          nowMs + 2 * PayloadLimits.EXTENSION_PERIOD_ROUNDS * roundMs);
    }
  }

  private boolean isPublished(OwedBatch answer) {
    return state.findGroup(answer.getBatch().getObject()) instanceof GroupState group
        && group.chain.findByHeight(answer.getHeight()) instanceof OrderedBatch ordered
        && ordered.published
        && MessageDigests.hashBatch(answer.getBatch()).equals(ordered.getBatchDigest());
  }

  void applyChallenge(int domain, Challenge challenge) {
    long challengerId = challenge.getChallengerReplicaId();
    GroupState group = state.findGroupOfReplica(challengerId);
    if (group == null) {
      return;
    }
    MemberState challenger = group.findMember(challengerId, domain);
    int host;
    if (challenger != null) {
      host = challenger.host;
    } else if (group.findCandidate(challengerId, domain)
        instanceof CandidateRecord.Builder candidate) {
      host = candidate.getMember().getHost();
    } else {
      return;
    }
    if (challenge.getAccusedReplicaId() == 0) {
      demandBatch(domain, group, challenger, challenge.getHeight());
      lostBatches.applyClaim(host, group, challenge.getHeight());
    } else {
      demandHeader(domain, group, challenge);
    }
  }

  private void demandHeader(int domain, GroupState group, Challenge challenge) {
    MemberState accused = group.findMember(challenge.getAccusedReplicaId());
    long height = challenge.getHeight();
    if (accused == null || accused.domain == domain) {
      return;
    }
    group.verificationEndMs = state.getActiveMs() + state.timeouts.verificationMs;
    verifyStartHeader(accused);
    if (accused.isAccountable(height)
        && height >= group.getOldestListedHeight()
        && height <= group.chain.getHeight()
        && !accused.owesVerifiedHeader(height)
        && budgets.tryChargeHeaderChallenge(domain)) {
      state.addObligation(group, accused, ObligationKind.OBLIGATION_KIND_CHALLENGED_HEADER, height);
    }
  }

  /** A new member whose lies could not be proven leaves at once, instead of stopping its object. */
  private void verifyStartHeader(MemberState member) {
    if (member.startHeader != null
        && !member.startHeaderVerified
        && !state.changes.defaultingHosts.contains(member.host)) {
      member.startHeaderVerified = headerVerifier.hasValidSignature(member.startHeader);
      if (!member.startHeaderVerified) {
        state.changes.unprovableDissenters.add(member.member);
        state.changes.defaultingHosts.add(member.host);
      }
    }
  }

  /** {@code challenger} is null for a candidate, which has no deadline to suspend. */
  private void demandBatch(
      int domain, GroupState group, @Nullable MemberState challenger, long height) {
    OrderedBatch ordered = group.chain.findByHeight(height);
    if (ordered == null
        || (challenger != null && (ordered.voterMask & challenger.voterMask) != 0)) {
      return;
    }
    if (challenger != null && !ordered.published) {
      challenger.lackedHeights.add(height);
    }
    if (group.members.stream().anyMatch(member -> member.owesItem(BATCH, height))) {
      return;
    }
    if (ordered.content != null) {
      if (budgets.tryChargeBatchChallenge(domain)) {
        budgets.refundBatchChallenge(domain, ordered.content);
        state.changes.getGroupUpdate(group).addBatches(ordered.content);
      }
    } else if (ordered.voterMask != 0 && budgets.tryOpenBatchClaim(domain)) {
      for (MemberState member : group.members) {
        if ((ordered.voterMask & member.voterMask) != 0) {
          state.addObligation(
              group,
              member,
              OwedItem.newBuilder().setKind(BATCH).setHeight(height).setPayerDomain(domain));
        }
      }
    }
  }

  private boolean acceptHeader(int domain, SignedHeader signedHeader) {
    ResultHeader header = signedHeader.getHeader();
    GroupState group = state.findGroup(header.getObject());
    MemberState member =
        group == null ? null : group.findMember(signedHeader.getSignature().getReplicaId(), domain);
    if (group == null
        || member == null
        || !HeaderVerifier.isWellFormed(signedHeader, member.member)
        || ResultHeaders.isStartHeader(header)
        || !member.isAccountable(header.getHeight())
        || header.getHeight() > group.chain.getHeight()
        || !member.owesHeader(header.getHeight())
        || state.changes.defaultingHosts.contains(member.host)) {
      return false;
    }
    boolean verify =
        member.owesVerifiedHeader(header.getHeight())
            || (state.getActiveMs() < group.verificationEndMs
                && member.owesItem(
                    ObligationKind.OBLIGATION_KIND_INLINE_HEADER, header.getHeight()));
    if (verify && !headerVerifier.hasValidSignature(signedHeader)) {
      // Only the member's own domain can post its header, so this cannot frame a correct host.
      state.changes.defaultingHosts.add(member.host);
      return false;
    }
    extendCommonDeadline(
        group, ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER, header.getHeight());
    extendCommonDeadline(group, ObligationKind.OBLIGATION_KIND_INLINE_HEADER, header.getHeight());
    member.removeOwedHeaders(header.getHeight());
    member.starting &= !member.getOwedItems().isEmpty();
    state.changes.getGroupUpdate(group).addHeaders(signedHeader);
    state.changes.markGroupChanged(group);
    checkpoints.addReport(group, member, header, verify);
    return true;
  }

  /**
   * When a common cause has delayed all members, the first answer leaves the others half a timeout.
   * Otherwise one answer just before the deadline would convict the rest of the group.
   */
  private void extendCommonDeadline(GroupState group, ObligationKind kind, long height) {
    if (group.isOwedByAll(kind, height)) {
      group.extendDeadlines(kind, height, state.getActiveMs() + state.timeouts.suspicionMs / 2);
    }
  }

  private boolean acceptBatch(int domain, OwedBatch answer) {
    GroupState group = state.findGroup(answer.getBatch().getObject());
    if (group == null) {
      return false;
    }
    MemberState member = group.findMemberInDomain(domain);
    OrderedBatch ordered = group.chain.findByHeight(answer.getHeight());
    OwedItem.Builder item = member == null ? null : member.findOwedItem(BATCH, answer.getHeight());
    if (ordered == null
        || item == null
        || !MessageDigests.hashBatch(answer.getBatch()).equals(ordered.getBatchDigest())) {
      return false;
    }
    budgets.refundBatchChallenge(item.getPayerDomain(), answer.getBatch());
    ordering.publishBatch(group, ordered, answer.getBatch());
    return true;
  }
}
