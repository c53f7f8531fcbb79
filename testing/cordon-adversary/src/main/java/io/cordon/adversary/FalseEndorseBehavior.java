package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.adversary.Behavior.PeerMessageSink;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ProofRecorder;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.CheckpointReport;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.SignedHeader;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.EndorsementMessage;
import io.cordon.replica.proto.HeightProof;
import io.cordon.replica.proto.ReplicaMessage;
import java.util.function.Consumer;

/**
 * Attacks both sides of an endorsement. As an endorser it answers late, invalidly or with a demand
 * for old proofs, and reports wrong roots. Its learners sign late or invalidly. As a member or
 * learner it sends every endorser wrong proofs, and requests for heights that are not ordered.
 */
record FalseEndorseBehavior(AttackContext attack) implements Behavior {
  private static final long ANSWER_DELAY_MS = 1_500;
  private static final int INVENTED_PROOF_BYTES = 4 << 10;
  private static final int FUTURE_HEIGHT_COUNT = 3;

  @Override
  public void start() {
    attack.repeatAction(
        attack.floodIntervalMs(), () -> attack.listOwnHolders().forEach(this::sendInventedProofs));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel == Channel.SUBMISSION) {
      next.acceptMessage(host, channel, falsifyReports(Frames.parsePayload(message)));
      return;
    } else if (channel == Channel.REPLICA && attack.isCorrectHost(host)) {
      withholdLearnerHeaders(
          Frames.parseReplicaMessage(message),
          altered -> next.acceptMessage(host, channel, altered.build().toByteString()));
      return;
    } else if (channel != Channel.ENDORSEMENT || !attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, message);
      return;
    }
    EndorsementMessage original = Messages.parseTrusted(EndorsementMessage.parser(), message);
    EndorsementMessage.Builder altered = original.toBuilder().clearEndorsements();
    for (SignedHeader endorsement : original.getEndorsementsList()) {
      attack.countAction("endorsements_withheld", 1);
      int shard = endorsement.getHeader().getShard();
      altered.addOfferedShards(shard).addMissingProofsBuilder().setShard(shard).setHeight(1);
      if (attack.getRandom().nextBoolean()) {
        altered.addEndorsements(Frames.invalidateSignature(endorsement));
      } else {
        ByteString late =
            EndorsementMessage.newBuilder().addEndorsements(endorsement).build().toByteString();
        attack
            .host()
            .environment()
            .schedule(ANSWER_DELAY_MS, () -> next.acceptMessage(host, channel, late));
      }
    }
    for (HeightProof.Builder proof : altered.getProofsBuilderList()) {
      attack.countAction("proofs_corrupted", 1);
      switch (attack.getRandom().nextInt(3)) {
        case 0 -> proof.setBatch(Frames.flipLastBit(proof.getBatch()));
        case 1 -> proof.setStateProof(Frames.flipLastBit(proof.getStateProof()));
        default -> proof.setStateProof(new ProofRecorder(ObjectState.EMPTY).encodeProof());
      }
    }
    next.acceptMessage(host, channel, altered.build().toByteString());
  }

  private void withholdLearnerHeaders(
      ReplicaMessage original, Consumer<ReplicaMessage.Builder> sender) {
    ReplicaMessage.Builder altered = original.toBuilder().clearHeaders();
    for (SignedHeader header : original.getHeadersList()) {
      if (!attack.isLearner(header.getSignature().getReplicaId())) {
        altered.addHeaders(header);
        continue;
      }
      attack.countAction("endorsements_withheld", 1);
      if (attack.getRandom().nextBoolean()) {
        altered.addHeaders(Frames.invalidateSignature(header));
      } else {
        attack
            .host()
            .environment()
            .schedule(
                ANSWER_DELAY_MS,
                () -> sender.accept(ReplicaMessage.newBuilder().addHeaders(header)));
      }
    }
    sender.accept(altered);
  }

  private ByteString falsifyReports(Payload payload) {
    Payload.Builder altered = payload.toBuilder();
    for (CheckpointReport.Builder report : altered.getCheckpointReportsBuilderList()) {
      if (Endorsements.isEndorsement(report.build())) {
        attack.countAction("reports_falsified", 1);
        report.setStateRoot(Frames.flipLastBit(report.getStateRoot()));
      }
    }
    return altered.build().toByteString();
  }

  /** These wait at the endorser before the proofs of a correct proposer arrive. */
  private void sendInventedProofs(Member member) {
    int shard = ReplicaIds.getShard(member.getReplicaId());
    EndorsementMessage.Builder message = EndorsementMessage.newBuilder();
    for (int offset = 0; offset <= FUTURE_HEIGHT_COUNT; offset++) {
      long height = attack.getView().getHead(shard).getHeight() + offset;
      message.addRequestsBuilder().setShard(shard).setHeight(height);
      message.addBatchRequestsBuilder().setShard(shard).addHeights(height);
      message
          .addProofsBuilder()
          .setShard(shard)
          .setHeight(height)
          .setStateProof(attack.drawBytes(INVENTED_PROOF_BYTES));
    }
    ByteString encoding = message.build().toByteString();
    for (int host : attack.listCorrectWitnesses(shard)) {
      attack.countAction("proofs_invented", message.getProofsCount());
      attack.sendMessage(host, Channel.ENDORSEMENT, encoding);
    }
  }
}
