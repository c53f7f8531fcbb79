package io.cordon.cluster.ordering;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.proto.VoteColumns;
import java.util.ArrayList;
import java.util.List;

/** Converts between a payload's {@code votes} and its {@code vote_columns}. */
public final class PackedVotes {
  /** Receives a vote whose digest is at {@code digestOffset} of {@code digests}. */
  interface Visitor {
    void visitVote(
        long replicaId,
        long expiryMs,
        int batchKib,
        boolean byProposer,
        ByteString digests,
        int digestOffset);
  }

  private PackedVotes() {}

  /** Returns the well-formed votes of an untrusted payload, in either encoding. */
  public static List<Vote> listVotes(Payload payload) {
    List<Vote> votes = new ArrayList<>();
    visitVotes(
        payload,
        (replicaId, expiryMs, batchKib, byProposer, digests, offset) ->
            votes.add(
                Vote.newBuilder()
                    .setReplicaId(replicaId)
                    .setExpiryMs(expiryMs)
                    .setBatchKib(batchKib)
                    .setByProposer(byProposer)
                    .setBatchDigest(digests.substring(offset, offset + Digests.DIGEST_BYTES))
                    .build()));
    return votes;
  }

  /** Columns of unequal lengths count as empty. */
  static void visitVotes(Payload payload, Visitor visitor) {
    for (Vote vote : payload.getVotesList()) {
      if (vote.getBatchDigest().size() == Digests.DIGEST_BYTES) {
        visitor.visitVote(
            vote.getReplicaId(),
            vote.getExpiryMs(),
            vote.getBatchKib(),
            vote.getByProposer(),
            vote.getBatchDigest(),
            0);
      }
    }
    VoteColumns columns = payload.getVoteColumns();
    int voteCount = columns.getReplicaIdsCount();
    if (columns.getExpiryIncrementsMsCount() == voteCount
        && columns.getBatchKibsCount() == voteCount
        && columns.getByProposerCount() == voteCount
        && columns.getBatchDigests().size() == (long) voteCount * Digests.DIGEST_BYTES) {
      long expiryMs = 0;
      for (int i = 0; i < voteCount; i++) {
        expiryMs += columns.getExpiryIncrementsMs(i);
        visitor.visitVote(
            columns.getReplicaIds(i),
            expiryMs,
            columns.getBatchKibs(i),
            columns.getByProposer(i),
            columns.getBatchDigests(),
            i * Digests.DIGEST_BYTES);
      }
    }
  }

  /** Returns {@code payload} with its votes in columns, unless that would be larger. */
  public static Payload packVotes(Payload payload) {
    VoteColumns.Builder columns = VoteColumns.newBuilder();
    byte[] digests = new byte[payload.getVotesCount() * Digests.DIGEST_BYTES];
    int digestBytes = 0;
    long previousExpiryMs = 0;
    for (Vote vote : payload.getVotesList()) {
      if (vote.getBatchDigest().size() == Digests.DIGEST_BYTES) {
        columns
            .addReplicaIds(vote.getReplicaId())
            .addBatchKibs(vote.getBatchKib())
            .addByProposer(vote.getByProposer())
            .addExpiryIncrementsMs(vote.getExpiryMs() - previousExpiryMs);
        previousExpiryMs = vote.getExpiryMs();
        vote.getBatchDigest().copyTo(digests, digestBytes);
        digestBytes += Digests.DIGEST_BYTES;
      }
    }
    columns.setBatchDigests(UnsafeByteOperations.unsafeWrap(digests, 0, digestBytes));
    Payload packed = payload.toBuilder().clearVotes().setVoteColumns(columns).build();
    return packed.getSerializedSize() < payload.getSerializedSize() ? packed : payload;
  }
}
