package io.cordon.evidence;

import com.google.protobuf.ByteString;
import io.cordon.evidence.proto.ClaimedEvidence;
import io.cordon.evidence.proto.Offer;
import io.cordon.evidence.proto.RelayMessage;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.proto.Corroboration;
import io.cordon.protocol.proto.Evidence;
import java.util.List;

/** A simulated host that offers one piece of false evidence without end. */
final class Flooder {
  private static final long INTERVAL_MS = 10;

  private Flooder() {}

  static ClaimedEvidence claimEvidence(int accusedHost, Evidence evidence) {
    return ClaimedEvidence.newBuilder()
        .setClaim(
            Corroboration.newBuilder()
                .setAccusedHost(accusedHost)
                .setEvidenceDigest(MessageDigests.hashEvidence(evidence)))
        .setEvidence(evidence.toByteString())
        .build();
  }

  /** Offers to each of {@code targets}, and sends the evidence unasked if {@code delivers}. */
  static void startFlood(
      RelayCluster cluster,
      int host,
      List<Integer> targets,
      ClaimedEvidence content,
      boolean delivers) {
    ByteString offer =
        RelayMessage.newBuilder()
            .setOffer(
                Offer.newBuilder()
                    .setClaim(content.getClaim())
                    .setEvidenceBytes(content.getEvidence().size()))
            .build()
            .toByteString();
    ByteString delivery = RelayMessage.newBuilder().setDelivery(content).build().toByteString();
    cluster.getHost(host).listener = (_, _) -> {};
    cluster
        .simulation
        .getHost(host)
        .getEnvironment()
        .scheduleRepeating(
            INTERVAL_MS,
            () -> {
              for (int target : targets) {
                cluster.sendMessage(host, target, offer);
                if (delivers) {
                  cluster.sendMessage(host, target, delivery);
                }
              }
            });
  }
}
