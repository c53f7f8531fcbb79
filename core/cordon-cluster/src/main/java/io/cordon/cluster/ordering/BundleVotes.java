package io.cordon.cluster.ordering;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.cordon.cluster.proto.RecentBundle;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Bundles;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.ProtocolFeature;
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
        boolean isBound = state.isEnabled(ProtocolFeature.BOUND_BUNDLE_VOTES);
        getVoters(vote.getBundleDigest())
            .add(
                new BundleVoter(
                    block,
                    vote.getHost(),
                    vote.getBatchMask(),
                    vote.getByProposer(),
                    isBound ? vote.getSerialSum() : 0));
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
            if (state.isEnabled(ProtocolFeature.BOUND_BUNDLE_VOTES)) {
              voters.removeIf(voter -> !hasSameReplicas(recent.getBundle(), voter));
            }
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

  /**
   * Returns whether the host still has the replicas that voted. A shard's serial numbers only rise,
   * so a later replica, which can lack the batch, changes the sum.
   */
  private boolean hasSameReplicas(Bundle bundle, BundleVoter voter) {
    long serialSum = 0;
    for (int index = 0; index < Math.min(bundle.getBatchesCount(), Integer.SIZE); index++) {
      if ((voter.batchMask() >> index & 1) != 0) {
        long replicaId = findReplicaId(bundle.getBatches(index).getShard(), voter);
        if (replicaId == 0) {
          return false;
        }
        serialSum += ReplicaIds.getSerial(replicaId);
      }
    }
    return serialSum == voter.serialSum();
  }

  /** Returns the id of the voter's learner or member of {@code shard}, or 0. */
  private long findReplicaId(int shard, BundleVoter voter) {
    if (shard < 0 || shard >= state.groups.size()) {
      return 0;
    }
    GroupState group = state.groups.get(shard);
    int domain = voter.block().domain();
    if (group.getCandidateHost(domain) == voter.host()) {
      return requireNonNull(group.findCandidateInDomain(domain)).getMember().getReplicaId();
    }
    return group.findMemberInDomain(domain) instanceof MemberState member
            && member.host == voter.host()
        ? member.id
        : 0;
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
