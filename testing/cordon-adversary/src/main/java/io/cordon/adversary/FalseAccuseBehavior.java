package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.proto.Abuse;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;

/**
 * Corroborates the exclusion of correct hosts, reports them for abuse, and offers forged evidence.
 */
final class FalseAccuseBehavior implements Behavior {
  private static final int RECEIVERS_PER_BURST = 8;

  private final AttackContext attack;
  private final EvidenceForger forger;
  private final FloodLinks links;

  FalseAccuseBehavior(AttackContext attack) {

    this.attack = attack;
    links = new FloodLinks(attack);
    forger = new EvidenceForger(attack, links::tryAcquireMessage);
  }

  @Override
  public void start() {
    attack.repeatAction(attack.floodIntervalMs(), this::offerForgery);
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

    for (int victim : attack.drawElements(attack.listCorrectHosts(), RECEIVERS_PER_BURST)) {
      payload.addCorroborations(
          Corroboration.newBuilder()
              .setAccusedHost(victim)
              .setEvidenceDigest(attack.drawBytes(Digests.DIGEST_BYTES)));
    }

    for (Corroboration accusation : payload.getCorroborationsList().stream().limit(2).toList()) {
      int domain = attack.getView().getRoster().getDomainOf(accusation.getAccusedHost());
      payload.addAbuseReportsBuilder().setDomain(domain).setAbuse(Abuse.ABUSE_FLOODING);
      payload.addAbuseReportsBuilder().setDomain(domain).setAbuse(Abuse.ABUSE_INVALID_EVIDENCE);
    }
    attack.countAction("corroborations", payload.getCorroborationsCount());
    attack.submitPayload(payload);
  }
}
