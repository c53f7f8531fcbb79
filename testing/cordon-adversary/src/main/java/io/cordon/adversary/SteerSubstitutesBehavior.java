package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.state.ReplicaIds;
import io.cordon.protocol.Complaint;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.ProbeMessage;
import io.cordon.replica.proto.ProbeRequest;
import java.util.List;

/**
 * Tries to have correct members substituted. Its batches reach the learners and only the members
 * that a quorum needs, and it serves them to nobody. It has witnesses demand the newest header, and
 * says itself that every correct member blocks its group.
 */
record SteerSubstitutesBehavior(AttackContext attack) implements Behavior {
  private static final long INTERVAL_MS = 250;

  @Override
  public void start() {
    attack.repeatAction(INTERVAL_MS, () -> attack.listOwnHolders().forEach(this::starveMembers));
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    boolean withholds = channel == Channel.TRANSFER && attack.isCorrectHost(host);
    next.acceptMessage(
        host, channel, withholds ? WithholdDataBehavior.removeReplies(attack, message) : message);
  }

  private void starveMembers(Member self) {
    int shard = ReplicaIds.getShard(self.getReplicaId());
    List<Member> victims = attack.listCorrectMembers(shard);
    new HostileProposer(attack)
        .proposeBatch(
            self,
            /* maxBytes= */ 0,
            host ->
                Views.findByHost(victims, host) == null
                    || WithholdDataBehavior.isNeededVoter(attack, host, shard),
            /* omitsVotes= */ false);
    ProbeRequest.Builder request = ProbeRequest.newBuilder().setShard(shard);
    Payload.Builder complaints = Payload.newBuilder();
    for (Member victim : victims) {
      request
          .addMissingHeadersBuilder()
          .setReplicaId(victim.getReplicaId())
          .addHeights(attack.getView().getHead(shard).getHeight());
      complaints.addComplaintReplicaIds(
          Complaint.createAboutBlocking(victim.getReplicaId()).encodeComplaint());
    }
    attack.submitPayload(complaints);
    attack.countAction("complaints", victims.size());
    ByteString message = ProbeMessage.newBuilder().addRequests(request).build().toByteString();
    attack
        .listCorrectWitnesses(shard)
        .forEach(witness -> attack.sendMessage(witness, Channel.PROBE, message));
  }
}
