package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.cluster.ReplicaIds;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Challenge;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.proto.Vote;
import io.cordon.protocol.runtime.Channel;
import java.util.List;

/**
 * Spends its domain's budget on well-formed challenges of correct members, corroborates their
 * exclusion, and offers forged evidence. It omits some votes, so that it may claim to lack batches.
 */
final class FalseAccuseBehavior implements Behavior {
  private static final int RECEIVERS_PER_BURST = 8;
  private static final int CHALLENGED_HEIGHTS_PER_BURST = 2;
  private static final int OMITTED_VOTE_MASK = 15;
  private static final int RARE_CHALLENGE_FACTOR = 10;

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
    // Challenges come first in the budget that they share with inline batches, which cost more.
    attack.repeatAction(
        attack.getSubmissionIntervalMs() * (forging ? 1 : RARE_CHALLENGE_FACTOR),
        this::sendAccusations);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.SUBMISSION) {
      next.acceptMessage(host, channel, message);
      return;
    }
    Payload original = Frames.parsePayload(message);
    List<Vote> votes =
        original.getVotesList().stream()
            .filter(
                vote ->
                    (vote.getBatchDigest().byteAt(0) & OMITTED_VOTE_MASK)
                        != (attack.host().domain() & OMITTED_VOTE_MASK))
            .toList();
    next.acceptMessage(
        host, channel, original.toBuilder().clearVotes().addAllVotes(votes).build().toByteString());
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
      addChallenges(payload, self);
    }
    for (int victim : attack.drawElements(attack.listCorrectHosts(), RECEIVERS_PER_BURST)) {
      payload.addCorroborations(
          Corroboration.newBuilder()
              .setAccusedHost(victim)
              .setEvidenceDigest(attack.drawBytes(Digests.DIGEST_BYTES)));
    }
    attack.countAction("challenges", payload.getChallengesCount());
    attack.countAction("corroborations", payload.getCorroborationsCount());
    attack.submitPayload(payload);
  }

  /** The oldest listed height is the one that a correct member is most likely to have dropped. */
  private void addChallenges(Payload.Builder payload, Member self) {
    int object = ReplicaIds.getObject(self.getReplicaId());
    long oldestHeight = attack.getView().getGroup(object).getCheckpoints(0).getHeight();
    long headHeight = Math.max(oldestHeight, attack.getView().getHead(object).getHeight());
    for (int i = 0; i < CHALLENGED_HEIGHTS_PER_BURST; i++) {
      Challenge.Builder challenge =
          Challenge.newBuilder()
              .setChallengerReplicaId(self.getReplicaId())
              .setHeight(
                  i == 0
                      ? oldestHeight
                      : attack.getRandom().nextLong(oldestHeight, headHeight + 1));
      payload.addChallenges(challenge.build());
      for (Member victim : attack.listCorrectMembers(object)) {
        payload.addChallenges(challenge.setAccusedReplicaId(victim.getReplicaId()).build());
      }
    }
  }
}
