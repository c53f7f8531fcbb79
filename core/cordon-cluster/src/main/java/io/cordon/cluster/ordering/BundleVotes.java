package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.RecentBundle;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundleVote;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  /** The voters of the commit that is being applied, by bundle digest. */
  private final Map<ByteString, List<BundleVoter>> votersByDigest = new LinkedHashMap<>();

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
        getVoters(vote.getBundleDigest()).add(new BundleVoter(block, vote));
      }
    }
  }

  /**
   * Follows the last block of a commit. Each batch gets one item that has all its bundle's voters.
   */
  void expandVotes() {
    votersByDigest.forEach(
        (digest, voters) -> {
          RecentBundle.Builder recent = findOrAddBundle(digest);
          if (recent.hasBundle()) {
            votes.addBundle(recent.getBundle(), voters);
          } else {
            voters.forEach(voter -> recent.addEarlyVotes(voter.toEarlyVote()));
          }
        });
    votersByDigest.clear();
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
      getVoters(recent.getDigest())
          .add(
              new BundleVoter(
                  new DomainBlock(
                      domain,
                      /* round= */ 0,
                      /* timestampMs= */ 0,
                      /* equivocation= */ false,
                      ByteString.EMPTY),
                  vote));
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

  private List<BundleVoter> getVoters(ByteString digest) {
    return votersByDigest.computeIfAbsent(digest, _ -> new ArrayList<>());
  }
}
