package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Checkpoint;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.proto.WrongRoot;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Attributes offences to correct members: forged evidence, wrong reports and headers in their names
 * in the log, to their peers and in receipts, and refutations of their correct checkpoints.
 */
final class FrameBehavior implements Behavior {
  private static final long INTERVAL_MS = 250;

  private final AttackContext attack;
  private final EvidenceForger forger;

  FrameBehavior(AttackContext attack) {
    this.attack = attack;
    forger = new EvidenceForger(attack);
  }

  @Override
  public void start() {
    attack.repeatAction(
        INTERVAL_MS,
        () -> {
          // A verifier penalizes a forger, so each one gets another forgery.
          for (int i = 0; i < 4; i++) {
            forger.offerForgery(/* receiverCount= */ 1, /* proofBytes= */ 0);
          }
          attack
              .listOwnHolders()
              .forEach(self -> refuteCheckpoint(ReplicaIds.getShard(self.getReplicaId())));
        });
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    forger.observeMessage(host, channel, message);
    next.acceptMessage(host, channel, message);
  }

  /** The forged reports leave with the host's own, before those of the victims. */
  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      Frames.parsePayload(message).getCheckpointReportsList().stream()
          .limit(1)
          .forEach(this::forgeStatements);
    }
    next.acceptMessage(host, channel, message);
  }

  /** The client rejects the receipt and forwards the correct members' signatures as suspect. */
  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    ManagerMessage.Builder reply =
        Messages.parseTrusted(ManagerMessage.parser(), message).toBuilder();
    if (reply.hasReceipt() && attack.getRandom().nextInt(8) == 0) {
      attack.countAction("receipts_altered", 1);
      reply
          .getReceiptBuilder()
          .getHeaderBuilder()
          .setStateRoot(attack.drawBytes(Digests.DIGEST_BYTES));
    }
    next.accept(reply.build().toByteString());
  }

  private void forgeStatements(CheckpointReport real) {
    ByteString wrongRoot = Frames.flipLastBit(real.getStateRoot());
    ResultHeader wrong =
        ResultHeader.newBuilder()
            .setShard(ReplicaIds.getShard(real.getReplicaId()))
            .setHeight(real.getHeight())
            .setOrderHash(real.getOrderHash())
            .setStateRoot(wrongRoot)
            .setResultsRoot(wrongRoot)
            .build();
    Payload.Builder payload = Payload.newBuilder();
    List<Member> victims = attack.listCorrectHolders(wrong.getShard());
    List<SignedHeader> forged = new ArrayList<>();
    for (Member victim : attack.drawElements(victims, 2)) {
      SignedHeader.Builder signed = attack.signHeader(victim.getReplicaId(), wrong).toBuilder();
      signed.getSignatureBuilder().setHost(victim.getHost());
      forged.add(signed.build());
      payload.addCheckpointReports(
          real.toBuilder().setReplicaId(victim.getReplicaId()).setStateRoot(wrongRoot));
    }
    attack.countAction("checkpoint_headers_forged", forged.size());
    attack.submitPayload(payload);
    ByteString frame = ReplicaMessage.newBuilder().addAllHeaders(forged).build().toByteString();
    victims.forEach(member -> attack.sendMessage(member.getHost(), Channel.REPLICA, frame));
  }

  private void refuteCheckpoint(int shard) {
    List<Checkpoint> checkpoints = attack.getView().getGroup(shard).getCheckpointsList();
    WrongRoot.Builder wrongRoot =
        WrongRoot.newBuilder()
            .setShard(shard)
            .setHeight(checkpoints.getLast().getHeight())
            .setStateRoot(checkpoints.getLast().getStateRoot())
            .setOrderHash(checkpoints.getLast().getOrderHash())
            .setStartHeight(checkpoints.getFirst().getHeight())
            .setStartStateRoot(checkpoints.getFirst().getStateRoot());
    attack.countAction("checkpoints_refuted", 1);
    attack.submitPayload(
        Payload.newBuilder().addCorroborations(Corroboration.newBuilder().setWrongRoot(wrongRoot)));
  }
}
