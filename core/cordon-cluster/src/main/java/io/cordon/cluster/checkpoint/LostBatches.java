package io.cordon.cluster.checkpoint;

import io.cordon.cluster.ordering.Ordering;
import io.cordon.cluster.placement.ViewChanges;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.FormerMember;
import io.cordon.cluster.proto.LostBatchRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.OrderedBatch;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.LostBatchQuery;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.MissingBatch;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Abandons a batch that a captured group ordered and that only excluded domains hold. Its height
 * then executes as the empty batch; the order itself is never rewritten.
 *
 * <p>A quorum of the view that ordered it is excluded, and every other host that could have signed
 * the height says that it lacks the batch, so no correct replica signed it or a later one. From
 * protocol version 3, every host also says that it has not endorsed it. All members take new
 * replica ids, so that no id signs on both sides of the height, which the holders of the batch
 * could present as wrong execution.
 */
public final class LostBatches {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Ordering ordering;
  private final Checkpoints checkpoints;

  public LostBatches(
      ClusterState state, ViewChanges viewChanges, Ordering ordering, Checkpoints checkpoints) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.ordering = ordering;
    this.checkpoints = checkpoints;
  }

  /** Counts the statement of a member or candidate of {@code domain} that it lacks a batch. */
  public void applyMissingBatch(int domain, MissingBatch missing) {
    long replicaId = missing.getReplicaId();
    if (!(state.findGroupOfReplica(replicaId) instanceof GroupState group)) {
      return;
    }
    if (replicaId == Endorsements.getEndorserId(group.shard)) {
      countLackingEndorser(domain, group, missing);
    } else if (group.findMember(replicaId, domain) instanceof MemberState member) {
      countLackingHost(member.host, group, missing);
    } else if (group.findCandidate(replicaId, domain)
        instanceof CandidateRecord.Builder candidate) {
      countLackingHost(candidate.getMember().getHost(), group, missing);
      if (state.getActiveMs() < group.lostBatch.getExpiryMs()
          && group.lostBatch.getLackingHostsList().contains(candidate.getMember().getHost())) {
        // No other host of the domain can make this statement.
        Candidates.recordProgress(state, candidate);
      }
    }
  }

  private void countLackingHost(int host, GroupState group, MissingBatch missing) {
    long height = missing.getHeight();
    long expiryMs =
        state.isEnabled(ProtocolFeature.LOST_BATCH_QUERIES) && missing.getExpiryMs() != 0
            ? missing.getExpiryMs()
            : Long.MAX_VALUE;
    OrderedBatch ordered = group.chain.findByHeight(height);
    if (ordered == null
        || state.getActiveMs() >= expiryMs
        || ordered.voterMask != 0
        || !group.chain.needsBatch(ordered)
        || group.checkpoints.certified.lowerKey(height) == null) {
      return;
    }
    long view = ordered.view;
    List<Member> signers = listPossibleSigners(group, view);
    // Domains that joined later did not vote, so they do not show that the group was captured.
    long excludedVoterCount =
        signers.stream()
            .filter(signer -> signer.getJoinHeight() < height)
            .map(Member::getDomain)
            .distinct()
            .filter(this::isDisconnected)
            .count();
    if (signers.stream().noneMatch(signer -> signer.getHost() == host)
        || excludedVoterCount < group.getQuorum()
        || (height <= group.placement.getShrinkHeight()
            && excludedVoterCount < group.placement.getQuorumBeforeShrink())
        || mayHaveEvictedSigner(group, view)) {
      return;
    }
    LostBatchRecord.Builder claims = group.lostBatch;
    // The lowest height is tracked. A claim for it is stale once a peer has supplied the batch.
    if (height < claims.getHeight() || state.getActiveMs() >= claims.getExpiryMs()) {
      if (claims.hasQuery()) {
        state.changes.markPlacementChanged(group);
      }
      claims.clear().setHeight(height).setExpiryMs(state.getActiveMs() + state.timeouts.stallMs);
    }
    if (height == claims.getHeight() && !claims.getLackingHostsList().contains(host)) {
      claims.addLackingHosts(host).setExpiryMs(Math.min(claims.getExpiryMs(), expiryMs));
      checkAbandonment(group);
    }
  }

  private void countLackingEndorser(int domain, GroupState group, MissingBatch missing) {
    LostBatchRecord.Builder claims = group.lostBatch;
    int host = missing.getEndorserHost();
    if (claims.hasQuery()
        && missing.getHeight() == claims.getQuery().getHeight()
        && missing.getExpiryMs() == claims.getQuery().getExpiryMs()
        && state.getActiveMs() < claims.getExpiryMs()
        && state.isHostOfDomain(host, domain)
        && !claims.getLackingEndorserHostsList().contains(host)) {
      claims.addLackingEndorserHosts(host);
      checkAbandonment(group);
    }
  }

  /**
   * A receipt needs only one correct endorser, which any host can have been. So all must answer.
   */
  private void checkAbandonment(GroupState group) {
    LostBatchRecord.Builder claims = group.lostBatch;
    if (!(group.chain.findByHeight(claims.getHeight()) instanceof OrderedBatch ordered)
        || !listPossibleSigners(group, ordered.view).stream()
            .allMatch(
                signer ->
                    isDisconnected(signer.getDomain())
                        || claims.getLackingHostsList().contains(signer.getHost()))) {
      return;
    }
    if (!state.isEnabled(ProtocolFeature.LOST_BATCH_QUERIES) || hasEveryAnswer(claims)) {
      state.changes.lostHeightsByShard.put(group.shard, claims.getHeight());
    } else if (!claims.hasQuery()) {
      claims.setQuery(
          LostBatchQuery.newBuilder()
              .setHeight(claims.getHeight())
              .setExpiryMs(claims.getExpiryMs()));
      state.changes.markPlacementChanged(group);
    }
  }

  private boolean hasEveryAnswer(LostBatchRecord.Builder claims) {
    return claims.getLackingEndorserHostsList().stream().filter(state.roster::isActiveHost).count()
        == IntStream.range(0, state.roster.getHostCount())
            .filter(state.roster::isActiveHost)
            .count();
  }

  public void abandonLostBatches() {
    state.changes.lostHeightsByShard.forEach(
        (shard, height) ->
            abandonHeights(state.groups.get(shard), height, /* abandonsRange= */ false));
  }

  /** Abandons one height or, for operators after a failure of the service, all later ones too. */
  public void abandonHeights(GroupState group, long firstHeight, boolean abandonsRange) {
    group.lostBatch.clear();
    checkpoints.voidCheckpoints(group, firstHeight);
    viewChanges.removeMembers(group, _ -> true, Cause.CAUSE_CHECKPOINT_VOIDED);
    ordering.orderAbandonment(group, firstHeight, abandonsRange);
    // No replica reports the heights from the first abandoned one to the last abandonment.
    group.checkpoints.pending.tailMap(firstHeight).clear();
    group.chain.checkpointRequired = true;
  }

  /** Returns the members of {@code view} or a later one. */
  public static List<Member> listPossibleSigners(GroupState group, long view) {
    return Stream.concat(
            group.members.stream().map(member -> member.member),
            group.formerMembers.stream()
                .filter(former -> former.getView() >= view)
                .map(FormerMember::getMember))
        .toList();
  }

  /** The list of former members is in view order, and evicts its oldest entry when it is full. */
  public static boolean mayHaveEvictedSigner(GroupState group, long view) {
    return group.formerMembers.size() == ViewChanges.MAX_FORMER_MEMBERS
        && group.formerMembers.getFirst().getView() >= view;
  }

  /** An excluded domain could still supply the batch just after an earlier claim was made. */
  private boolean isDisconnected(int domain) {
    Domain record = state.roster.getDomain(domain);
    return record.hasExclusion()
        && state.getLogTimeMs() >= record.getExclusion().getLogTimeMs() + state.timeouts.maxLagMs;
  }
}
