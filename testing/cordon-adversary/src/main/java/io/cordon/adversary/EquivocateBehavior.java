package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.EncodedBlock;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;

/**
 * Sends half of the correct hosts a conflicting version of each block, and each correct member its
 * own variant of each result header. The conflicting blocks start later, so that both kinds of
 * evidence arise.
 */
final class EquivocateBehavior implements Behavior {
  private static final long BLOCK_DELAY_MS = 1_500;

  private final AttackContext attack;
  private long blockStartMs = Long.MAX_VALUE;

  EquivocateBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    long nowMs = attack.host().environment().getMonotonicTimeMs();
    blockStartMs =
        Math.min(
            blockStartMs,
            nowMs
                + BLOCK_DELAY_MS
                    * (attack.coalition().countDomainsBelow(attack.host().domain()) % 2));
    if (channel == Channel.CONSENSUS
        && attack.isCorrectHost(host)
        && attack.getRandom().nextBoolean()
        && nowMs >= blockStartMs) {
      next.acceptMessage(host, channel, replaceBlocks(message));
      return;
    }
    if (channel == Channel.REPLICA) {
      Frames.parseReplicaMessage(message).getHeadersList().forEach(this::sendConflictingHeaders);
    }
    next.acceptMessage(host, channel, message);
  }

  private ByteString replaceBlocks(ByteString message) {
    ConsensusMessage.Builder altered = Frames.parseConsensusMessage(message).toBuilder();
    for (int i = 0; i < altered.getBlocks().getBlocksCount(); i++) {
      EncodedBlock block =
          Messages.parseTrusted(EncodedBlock.parser(), altered.getBlocks().getBlocks(i));
      BlockHeader header = block.getSignedHeader().getHeader();
      if (header.getDomain() == attack.host().domain()) {
        BlockContent content = Messages.parseTrusted(BlockContent.parser(), block.getContent());
        altered
            .getBlocksBuilder()
            .setBlocks(
                i,
                attack.signBlock(
                    header.toBuilder(),
                    content.toBuilder().clearPayload().setTimestampMs(content.getTimestampMs() + 1),
                    block.getParentIds()));
        attack.countAction("twin_blocks", 1);
      }
    }
    return altered.build().toByteString();
  }

  /** With a wrong previous root, a proof needs the replica's last report or join. */
  private void sendConflictingHeaders(SignedHeader original) {
    for (Member member : attack.listCorrectHolders(original.getHeader().getShard())) {
      ResultHeader variant =
          original.getHeader().toBuilder()
              .setPreviousStateRoot(attack.drawBytes(Digests.DIGEST_BYTES))
              .build();
      SignedHeader signed = attack.signHeader(original.getSignature().getReplicaId(), variant);
      attack.sendMessage(
          member.getHost(),
          Channel.REPLICA,
          ReplicaMessage.newBuilder().addHeaders(signed).build().toByteString());
      attack.countAction("conflicting_headers", 1);
    }
  }
}
