package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.consensus.LogApplication;
import io.cordon.protocol.PayloadSection;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.VoteColumns;
import java.util.List;
import java.util.stream.IntStream;

/** Fills the vote quota of each block with votes for invented batches. */
final class BlockFiller extends ForwardingLogApplication {

  /** More would displace the real votes of the domain's members. */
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
    Payload.Builder payload = Frames.parsePayload(original).toBuilder();
    int quota =
        attack
            .host()
            .cluster()
            .getPayloadLimits()
            .getQuota(PayloadSection.VOTES, attack.getView().getRoster());
    addVotes(
        payload.getVoteColumnsBuilder(),
        quota - payload.getVotesCount() - payload.getVoteColumns().getReplicaIdsCount());
    ByteString filled = payload.build().toByteString();
    attack.countAction("block_bytes", filled.size() - original.size());
    return filled.size() <= regularBytes + extensionBytes ? filled : original;
  }

  private void addVotes(VoteColumns.Builder columns, int maxCount) {
    List<Member> members =
        IntStream.range(0, attack.host().cluster().getObjectCount())
            .mapToObj(object -> attack.getView().getGroup(object).getView().getMembersList())
            .flatMap(List::stream)
            .filter(member -> member.getDomain() == attack.host().domain())
            .toList();
    int voteCount = Math.clamp(maxCount, 0, MAX_VOTES_PER_MEMBER * members.size());
    long previousExpiryMs =
        columns.getExpiryIncrementsMsList().stream().mapToLong(Long::longValue).sum();
    long expiryMs =
        attack.getView().getLogTimeMs()
            + attack.host().cluster().getParameters().getBatchLifetimeMs();
    for (int i = 0; i < voteCount; i++) {
      columns
          .addReplicaIds(members.get(i % members.size()).getReplicaId())
          .addBatchKibs(1)
          .addByProposer(false)
          .addExpiryIncrementsMs(i == 0 ? expiryMs - previousExpiryMs : 0);
    }
    columns.setBatchDigests(
        columns.getBatchDigests().concat(attack.drawBytes(voteCount * Digests.DIGEST_BYTES)));
  }
}
