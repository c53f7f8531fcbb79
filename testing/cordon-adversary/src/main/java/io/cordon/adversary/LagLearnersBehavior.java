package io.cordon.adversary;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.function.Consumer;

/**
 * Its learners look complete and help no request. Those of even shards report checkpoints, but
 * neither vote nor sign. Those of odd shards do everything three seconds late.
 */
record LagLearnersBehavior(AttackContext attack) implements Behavior {
  private static final long DELAY_MS = 3_000;

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    Consumer<ByteString> sender = frame -> next.acceptMessage(host, channel, frame);
    if (channel == Channel.SUBMISSION) {
      sender.accept(filterPayload(Frames.parsePayload(message), sender));
    } else if (channel == Channel.REPLICA) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      ReplicaMessage.Builder remainder = original.toBuilder().clearHeaders();
      for (SignedHeader header : original.getHeadersList()) {
        if (!tryHoldItem(
            header.getSignature().getReplicaId(),
            ReplicaMessage.newBuilder().addHeaders(header),
            sender)) {
          remainder.addHeaders(header);
        }
      }
      sender.accept(remainder.build().toByteString());
    } else {
      sender.accept(message);
    }
  }

  private ByteString filterPayload(Payload original, Consumer<ByteString> sender) {
    Payload.Builder remainder = original.toBuilder().clearVotes().clearCheckpointReports();
    for (Vote vote : original.getVotesList()) {
      if (!tryHoldItem(vote.getReplicaId(), Payload.newBuilder().addVotes(vote), sender)) {
        remainder.addVotes(vote);
      }
    }
    for (CheckpointReport report : original.getCheckpointReportsList()) {
      if (isWithholding(report.getReplicaId())
          || !tryHoldItem(
              report.getReplicaId(), Payload.newBuilder().addCheckpointReports(report), sender)) {
        remainder.addCheckpointReports(report);
      }
    }
    return remainder.build().toByteString();
  }

  /** Drops or delays the {@code item} of a learner, and returns false for that of a member. */
  private boolean tryHoldItem(
      long replicaId, MessageLite.Builder item, Consumer<ByteString> sender) {
    if (!attack.isLearner(replicaId)) {
      return false;
    }
    if (isWithholding(replicaId)) {
      attack.countAction("items_withheld", 1);
    } else {
      attack.countAction("items_delayed", 1);
      attack
          .host()
          .environment()
          .schedule(DELAY_MS, () -> sender.accept(item.build().toByteString()));
    }
    return true;
  }

  private static boolean isWithholding(long replicaId) {
    return ReplicaIds.getShard(replicaId) % 2 == 0;
  }
}
