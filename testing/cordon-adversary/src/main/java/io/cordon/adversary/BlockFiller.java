package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.PayloadSection;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.VoteColumns;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Fills each block to its limit. Votes for invented batches come first, because they cost a
 * validator most and cannot be told from real ones; an owed batch that nobody claimed pads the
 * rest.
 */
final class BlockFiller extends ForwardingLogApplication {
  private static final int PACKED_VOTE_BYTES = Digests.DIGEST_BYTES + 6;
  private static final int ENVELOPE_BYTES = 64;
  private static final int MAX_VOTE_BYTES = 16 << 10;

  /** More would displace the real votes of the domain's members, which have 64 open ones each. */
  private static final int MAX_VOTES_PER_MEMBER = 8;

  private final AttackContext attack;

  BlockFiller(AttackContext attack, LogApplication application) {
    super(application);
    this.attack = attack;
  }

  @Override
  public boolean hasPayload() {
    return attack.enabled().getAsBoolean() || super.hasPayload();
  }

  @Override
  public ByteString takePayload(int regularBytes, int extensionBytes) {
    ByteString original = super.takePayload(regularBytes, extensionBytes);
    if (!attack.enabled().getAsBoolean() || !attack.getView().isInitialized()) {
      return original;
    }
    int freeBytes = regularBytes + extensionBytes - original.size() - ENVELOPE_BYTES;
    Payload.Builder payload = Frames.parsePayload(original).toBuilder();
    freeBytes -= addVotes(payload.getVoteColumnsBuilder(), Math.min(freeBytes, MAX_VOTE_BYTES));
    if (freeBytes > 0 && payload.getOwedBatchesCount() == 0) {
      payload
          .addOwedBatchesBuilder()
          .getBatchBuilder()
          .addRequestsBuilder()
          .setSignature(
              attack.drawBytes(
                  Math.min(
                      freeBytes, PayloadSection.OWED_BATCHES.getQuotaBytes() - ENVELOPE_BYTES)));
    }
    ByteString filled = payload.build().toByteString();
    attack.countAction("block_bytes", filled.size() - original.size());
    return filled.size() <= regularBytes + extensionBytes ? filled : original;
  }

  /** Returns an upper bound of the added bytes. */
  private int addVotes(VoteColumns.Builder columns, int maxBytes) {
    List<Member> members =
        IntStream.range(0, attack.host().cluster().getObjectCount())
            .mapToObj(object -> attack.getView().getGroup(object).getView().getMembersList())
            .flatMap(List::stream)
            .filter(member -> member.getDomain() == attack.host().domain())
            .toList();
    int voteCount =
        Math.clamp(maxBytes / PACKED_VOTE_BYTES, 0, MAX_VOTES_PER_MEMBER * members.size());
    long previousExpiryMs =
        columns.getExpiryIncrementsMsList().stream().mapToLong(Long::longValue).sum();
    long expiryMs =
        attack.getView().getLogTimeMs()
            + attack.host().cluster().getParameters().getBatchLifetimeMs();
    for (int i = 0; i < voteCount; i++) {
      columns
          .addReplicaIds(members.get(i % members.size()).getReplicaId())
          .addExpiryIncrementsMs(i == 0 ? expiryMs - previousExpiryMs : 0);
    }
    columns.setBatchDigests(
        columns.getBatchDigests().concat(attack.drawBytes(voteCount * Digests.DIGEST_BYTES)));
    return voteCount * PACKED_VOTE_BYTES;
  }
}
