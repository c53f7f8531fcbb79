package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Batch;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import io.cordon.replica.proto.ReplicaMessage;
import io.cordon.replica.proto.TransferMessage;
import java.util.List;

/**
 * Has its batches ordered with as few correct holders as possible, supplies no history or state.
 * Only a third of the correct domains get its blocks.
 */
final class WithholdDataBehavior implements Behavior {
  private final AttackContext attack;

  WithholdDataBehavior(AttackContext attack) {
    this.attack = attack;
  }

  @Override
  public void start() {
    RequestReplayer.startReplaying(attack);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (!attack.isCorrectHost(host) || channel.isDomainLocal()) {
      next.acceptMessage(host, channel, message);
    } else if (channel == Channel.REPLICA) {
      ReplicaMessage original = Frames.parseReplicaMessage(message);
      List<Batch> batches =
          original.getBatchesList().stream()
              .filter(batch -> isNeededVoter(attack, host, batch.getShard()))
              .toList();
      attack.countAction("batches_withheld", original.getBatchesCount() - batches.size());
      next.acceptMessage(
          host,
          channel,
          original.toBuilder().clearBatches().addAllBatches(batches).build().toByteString());
    } else if (channel == Channel.PROBE) {
      next.acceptMessage(host, channel, removeProbedBatches(host, message));
    } else if (channel == Channel.TRANSFER) {
      next.acceptMessage(host, channel, removeReplies(attack, message));
    } else if (channel == Channel.CONSENSUS
        && attack.getView().getRoster().isKnownHost(host)
        && attack.getView().getRoster().getDomainOf(host) % 3 != 0
        && Frames.parseConsensusMessage(message).hasBlocks()) {
      attack.countAction("blocks_withheld", 1);
    } else {
      next.acceptMessage(host, channel, message);
    }
  }

  /** A probe would deliver a withheld batch to every member, directly or through a witness. */
  private ByteString removeProbedBatches(int host, ByteString message) {
    ProbeMessage.Builder probe = Frames.parseProbeMessage(message).toBuilder();
    probe.getRequestsBuilderList().forEach(ProbeRequest.Builder::clearBatches);
    probe.getDemandsBuilderList().stream()
        .filter(demand -> !isNeededVoter(attack, host, demand.getShard()))
        .forEach(Demand.Builder::clearBatches);
    return probe.build().toByteString();
  }

  /** Returns an encoded {@code TransferMessage} without its history and state. */
  static ByteString removeReplies(AttackContext attack, ByteString message) {
    TransferMessage original = Messages.parseTrusted(TransferMessage.parser(), message);
    attack.countAction(
        "transfer_items_withheld",
        (long) original.getEntriesCount()
            + original.getBatchesCount()
            + original.getChunkRepliesCount());
    return original.toBuilder()
        .clearEntries()
        .clearBatches()
        .clearChunkReplies()
        .build()
        .toByteString();
  }

  /** Returns whether the colluders need the vote of the correct {@code host} for a quorum. */
  static boolean isNeededVoter(AttackContext attack, int host, int shard) {
    View view = attack.getView().getGroup(shard).getView();
    List<Member> correct = attack.listCorrectMembers(shard);
    int neededCount = Views.getQuorum(view) - (view.getMembersCount() - correct.size());
    return correct.stream()
        .limit(Math.max(0, neededCount))
        .anyMatch(member -> member.getHost() == host);
  }
}
