package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.List;
import java.util.function.Consumer;

/** Gives correct proposers no votes and no headers, and clients no receipts. */
final class WithholdRepliesBehavior implements Behavior {
  private final AttackContext attack;

  WithholdRepliesBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    ByteString remainder = message;
    if (channel == Channel.REPLICA && attack.isCorrectHost(host)) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      attack.countAction("headers_withheld", original.getHeadersCount());
      remainder = original.toBuilder().clearHeaders().build().toByteString();
    } else if (channel == Channel.SUBMISSION) {
      Payload original = Frames.parsePayload(message);
      List<Vote> votes =
          original.getVotesList().stream()
              .filter(vote -> attack.observations().findBatch(vote.getBatchDigest()) == null)
              .toList();
      attack.countAction("votes_withheld", original.getVotesCount() - votes.size());
      remainder = original.toBuilder().clearVotes().addAllVotes(votes).build().toByteString();
    }
    next.acceptMessage(host, channel, remainder);
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    if (Messages.parseTrusted(ManagerMessage.parser(), message).hasReceipt()) {
      attack.countAction("receipts_withheld", 1);
    } else {
      next.accept(message);
    }
  }
}
