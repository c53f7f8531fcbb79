package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.DomainBlock;
import io.cordon.cluster.state.PackedDigest;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.cluster.state.VoteTallies;
import io.cordon.protocol.Limits;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Bundle;
import io.cordon.protocol.proto.BundledBatch;
import io.cordon.protocol.proto.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The votes of the commit that is being applied, as one linked list for each shard. A block has
 * votes for many shards, so tallying in block order would miss the processor's caches for each.
 */
final class CommitVotes {
  /** The end of a list. Vote indexes start at 1. */
  static final int NO_VOTE = 0;

  private static final int INITIAL_CAPACITY = 256;

  /** Larger arrays are freed after the commit. */
  private static final int MAX_RETAINED_CAPACITY = 1 << 14;

  private final int[] firstVotes;
  private final int[] lastVotes;
  private int[] nextVotes = {};
  private long[] replicaIds = {};
  private long[] expiriesMs = {};
  private int[] batchKibs = {};
  private boolean[] proposerVotes = {};
  private byte[] digests = {};
  private DomainBlock[] blocks = {};

  /**
   * For a vote that stands for the voters of a bundle: those voters, and the batch's bit in their
   * masks.
   */
  private final List<@Nullable List<BundleVoter>> bundleVoters = new ArrayList<>();

  private int[] batchBits = {};
  private int voteCount;

  CommitVotes(int shardCount) {
    firstVotes = new int[shardCount];
    lastVotes = new int[shardCount];
    setCapacity(INITIAL_CAPACITY);
  }

  /** Appends the votes of {@code payload} for known shards and legal sizes. */
  void addVotes(DomainBlock block, Payload payload) {
    PackedVotes.visitVotes(
        payload,
        (replicaId, expiryMs, batchKib, byProposer, source, offset) -> {
          int vote = addVote(ReplicaIds.getShard(replicaId), expiryMs, batchKib, source, offset);
          replicaIds[vote] = replicaId;
          proposerVotes[vote] = byProposer;
          blocks[vote] = block;
        });
  }

  /** Appends one vote for each well-formed batch of {@code bundle}. */
  void addBundle(Bundle bundle, List<BundleVoter> voters) {
    for (int index = 0; index < Math.min(bundle.getBatchesCount(), Integer.SIZE); index++) {
      BundledBatch batch = bundle.getBatches(index);
      int vote =
          batch.getBatchDigest().size() == Digests.DIGEST_BYTES
              ? addVote(
                  batch.getShard(),
                  batch.getExpiryMs(),
                  batch.getBatchKib(),
                  batch.getBatchDigest(),
                  /* offset= */ 0)
              : NO_VOTE;
      if (vote != NO_VOTE) {
        bundleVoters.set(vote - 1, voters);
        batchBits[vote] = 1 << index;
      }
    }
  }

  /**
   * Returns the index of the new vote, or {@link #NO_VOTE}, whose array elements are never read.
   */
  @SuppressWarnings("deprecation") // The replacement allocates a substring.
  private int addVote(int shard, long expiryMs, int batchKib, ByteString source, int offset) {
    if (shard < 0
        || shard >= firstVotes.length
        || batchKib < 1
        || batchKib > Limits.MAX_BATCH_BYTES >> 10) {
      return NO_VOTE;
    }
    int vote = ++voteCount;
    if (vote == nextVotes.length) {
      setCapacity(2 * vote);
    }
    nextVotes[vote] = NO_VOTE;
    expiriesMs[vote] = expiryMs;
    batchKibs[vote] = batchKib;
    bundleVoters.add(null);
    source.copyTo(digests, offset, vote * Digests.DIGEST_BYTES, Digests.DIGEST_BYTES);
    if (firstVotes[shard] == NO_VOTE) {
      firstVotes[shard] = vote;
    } else {
      nextVotes[lastVotes[shard]] = vote;
    }
    lastVotes[shard] = vote;
    return vote;
  }

  int getFirstVote(int shard) {
    return firstVotes[shard];
  }

  int getNextVote(int vote) {
    return nextVotes[vote];
  }

  /**
   * Returns null for the vote of a single replica. Only such a vote has a block and a replica id.
   */
  @Nullable List<BundleVoter> getBundleVoters(int vote) {
    return bundleVoters.get(vote - 1);
  }

  int getBatchBit(int vote) {
    return batchBits[vote];
  }

  DomainBlock getBlock(int vote) {
    return blocks[vote];
  }

  long getReplicaId(int vote) {
    return replicaIds[vote];
  }

  long getExpiryMs(int vote) {
    return expiriesMs[vote];
  }

  boolean isByProposer(int vote) {
    return proposerVotes[vote];
  }

  VoteTallies.Key createKey(int vote) {
    return new VoteTallies.Key(
        PackedDigest.fromArray(digests, vote * Digests.DIGEST_BYTES),
        expiriesMs[vote],
        batchKibs[vote]);
  }

  boolean haveSameKey(int first, int second) {
    int firstOffset = first * Digests.DIGEST_BYTES;
    int secondOffset = second * Digests.DIGEST_BYTES;
    return expiriesMs[first] == expiriesMs[second]
        && batchKibs[first] == batchKibs[second]
        && Arrays.equals(
            digests,
            firstOffset,
            firstOffset + Digests.DIGEST_BYTES,
            digests,
            secondOffset,
            secondOffset + Digests.DIGEST_BYTES);
  }

  void clear() {
    Arrays.fill(firstVotes, NO_VOTE);
    Arrays.fill(blocks, 0, voteCount + 1, null);
    voteCount = 0;
    bundleVoters.clear();
    if (nextVotes.length > MAX_RETAINED_CAPACITY) {
      setCapacity(INITIAL_CAPACITY);
    }
  }

  private void setCapacity(int capacity) {
    nextVotes = Arrays.copyOf(nextVotes, capacity);
    replicaIds = Arrays.copyOf(replicaIds, capacity);
    expiriesMs = Arrays.copyOf(expiriesMs, capacity);
    digests = Arrays.copyOf(digests, capacity * Digests.DIGEST_BYTES);
    batchKibs = Arrays.copyOf(batchKibs, capacity);
    blocks = Arrays.copyOf(blocks, capacity);
    batchBits = Arrays.copyOf(batchBits, capacity);
    proposerVotes = Arrays.copyOf(proposerVotes, capacity);
  }
}
