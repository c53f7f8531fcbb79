package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ChunkReply;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;

/**
 * Corrupts every state chunk, order entry, batch and log snapshot that a correct host fetches. It
 * drains and returns repeatedly, so that correct candidates fetch from it.
 */
final class CorruptSnapshotBehavior implements Behavior {
  private static final long DRAIN_INTERVAL_MS = 1_000;

  private final AttackContext attack;

  CorruptSnapshotBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    attack.repeatAction(DRAIN_INTERVAL_MS, this::toggleDraining);
  }

  /**
   * The first of several hostile members drains last, so that it is a source for the others'
   * successors. A paced download of few chunks asks only the first members of the view.
   */
  private void toggleDraining() {
    for (Member self : attack.listOwnMembers()) {
      List<Member> hostile = attack.listHostileMembers(ReplicaIds.getShard(self.getReplicaId()));
      if (hostile.size() > 1 && hostile.getFirst().equals(self)) {
        return;
      }
    }
    SteerPlacementBehavior.toggleDraining(attack);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    ByteString altered = message;
    if (attack.isCorrectHost(host) && channel == Channel.TRANSFER) {
      altered =
          corruptTransfer(Messages.parseTrusted(TransferMessage.parser(), message).toBuilder());
    } else if (attack.isCorrectHost(host) && channel == Channel.CATCH_UP) {
      ConsensusMessage.Builder reply = Frames.parseConsensusMessage(message).toBuilder();
      if (reply.hasChunk()) {
        attack.countAction("log_chunks_corrupted", 1);
        reply.getChunkBuilder().setData(Frames.flipLastBit(reply.getChunk().getData()));
        altered = reply.build().toByteString();
      }
    }
    next.acceptMessage(host, channel, altered);
  }

  private ByteString corruptTransfer(TransferMessage.Builder transfer) {
    for (ChunkReply.Builder reply : transfer.getChunkRepliesBuilderList()) {
      ByteString chunk = reply.getChunk();
      switch (attack.getRandom().nextInt(3)) {
        case 0 -> reply.setChunk(Frames.flipLastBit(chunk));
        case 1 -> reply.setChunk(chunk.substring(0, Math.ceilDiv(chunk.size(), 2)));
        default -> reply.setIndex(attack.getRandom().nextInt());
      }
    }
    transfer.getEntriesBuilderList().forEach(entry -> entry.setLogTimeMs(entry.getLogTimeMs() + 1));
    transfer.getBatchesBuilderList().forEach(Batch.Builder::clearRequests);
    attack.countAction("chunks_corrupted", transfer.getChunkRepliesCount());
    attack.countAction(
        "history_items_corrupted", (long) transfer.getEntriesCount() + transfer.getBatchesCount());
    return transfer.build().toByteString();
  }
}
