package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ReplicaIds;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;

/** Complains about correct members, corroborates their exclusion, and offers forged evidence. */
final class FalseAccuseBehavior implements Behavior {
  private static final int RECEIVERS_PER_BURST = 8;

  private final AttackContext attack;
  private final EvidenceForger forger;
  private final FloodLinks links;
  private final boolean forging;

  FalseAccuseBehavior(AttackContext attack) {
    this(attack, /* forging= */ true);
  }

  FalseAccuseBehavior(AttackContext attack, boolean forging) {
    this.forging = forging;
    this.attack = attack;
    links = new FloodLinks(attack);
    forger = new EvidenceForger(attack, links::tryAcquireMessage);
  }

  @Override
  public void start() {
    if (forging) {
      attack.repeatAction(attack.floodIntervalMs(), this::offerForgery);
    }
    attack.repeatAction(attack.getSubmissionIntervalMs(), this::sendAccusations);
  }

  @Override
  public void receiveFromPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    forger.observeMessage(host, channel, message);
    next.acceptMessage(host, channel, message);
  }

  private void offerForgery() {
    if (links.isSender()) {
      forger.offerForgery(RECEIVERS_PER_BURST, /* proofBytes= */ 256);
    }
  }

  private void sendAccusations() {
    Payload.Builder payload = Payload.newBuilder();
    for (Member self : attack.drawElements(attack.listOwnMembers(), 2)) {
      attack
          .listCorrectMembers(ReplicaIds.getObject(self.getReplicaId()))
          .forEach(victim -> payload.addComplaintReplicaIds(victim.getReplicaId()));
    }
    for (int victim : attack.drawElements(attack.listCorrectHosts(), RECEIVERS_PER_BURST)) {
      payload.addCorroborations(
          Corroboration.newBuilder()
              .setAccusedHost(victim)
              .setEvidenceDigest(attack.drawBytes(Digests.DIGEST_BYTES)));
    }
    attack.countAction("complaints", payload.getComplaintReplicaIdsCount());
    attack.countAction("corroborations", payload.getCorroborationsCount());
    attack.submitPayload(payload);
  }
}
