package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.RecentBundle;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.BundledBatch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;

/**
 * Turns votes for bundles into votes for their batches. A vote and its bundle can be committed in
 * either order.
 *
 * <p>Bundles only save bytes. If one is missing, its votes are lost, and their senders repeat them
 * one by one.
 */
final class BundleVotes {

  private final ClusterState state;
  private final CommitVotes votes;

  BundleVotes(ClusterState state, CommitVotes votes) {
    this.state = state;
    this.votes = votes;
  }

  /** Ignores the votes beyond the block's quota, which only a hostile validator includes. */
  void collectVotes(DomainBlock block, Payload payload) {
    payload.getBundlesList().forEach(this::addBundle);
    if (payload.getBundleVotesCount() == 0) {
      return;
    }
    int remainingCount =
        state.getPayloadLimits().getQuota(PayloadSection.BUNDLE_VOTES, state.roster);
    for (BundleVote vote : payload.getBundleVotesList()) {
      remainingCount -= PayloadSection.getCost(vote);
      if (remainingCount >= 0 && state.isHostOfDomain(vote.getHost(), block.domain())) {
        RecentBundle.Builder recent = findOrAddBundle(vote.getBundleDigest());
        if (recent.hasBundle()) {
          expandVote(block, vote, recent.getBundle());
        } else {
          recent.addEarlyVotes(vote.toBuilder().clearBundleDigest());
        }
      }
    }
  }

  void removeExpired() {
    long oldestIndex = state.progress.getCommitIndex() - Bundles.LIFETIME_ROUNDS;
    while (!state.bundles.isEmpty()
        && state.bundles.firstEntry().getValue().getFirstCommitIndex() <= oldestIndex) {
      state.bundles.pollFirstEntry();
    }
  }

  private void addBundle(Bundle bundle) {
    RecentBundle.Builder recent = findOrAddBundle(Bundles.hashBundle(bundle)).setBundle(bundle);
    for (BundleVote vote : recent.getEarlyVotesList()) {
      // The vote's round is no longer known, and round 0 ends no grace period.
      int domain = state.roster.getDomainOf(vote.getHost());
      expandVote(
          new DomainBlock(
              domain, /* round= */ 0, /* timestampMs= */ 0, /* twin= */ false, ByteString.EMPTY),
          vote,
          bundle);
    }
    recent.clearEarlyVotes();
  }

  private RecentBundle.Builder findOrAddBundle(ByteString digest) {
    return state.bundles.computeIfAbsent(
        digest,
        _ ->
            RecentBundle.newBuilder()
                .setDigest(digest)
                .setFirstCommitIndex(state.progress.getCommitIndex()));
  }

  private void expandVote(DomainBlock block, BundleVote vote, Bundle bundle) {
    for (int mask = vote.getBatchMask(); mask != 0; mask &= mask - 1) {
      int index = Integer.numberOfTrailingZeros(mask);
      if (index >= bundle.getBatchesCount()) {
        return;
      }
      BundledBatch batch = bundle.getBatches(index);
      if (batch.getBatchDigest().size() == Digests.DIGEST_BYTES
          && state.findGroup(batch.getObject()) instanceof GroupState group
          && group.findReplicaOn(vote.getHost(), block.domain()) instanceof Member voter) {
        votes.addVote(
            block,
            voter.getReplicaId(),
            batch.getExpiryMs(),
            batch.getBatchKib(),
            /* byProposer= */ false,
            batch.getBatchDigest(),
            /* offset= */ 0);
      }
    }
  }
}
