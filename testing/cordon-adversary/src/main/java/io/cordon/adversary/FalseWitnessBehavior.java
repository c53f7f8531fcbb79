package io.cordon.adversary;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeMessage;
import java.util.List;

/**
 * Sends correct members demands that no requester has made: the most headers, and batches in a
 * colluder's name. It relays only invalid headers and batches.
 */
final class FalseWitnessBehavior implements Behavior {
  private static final int RECEIVERS_PER_BURST = 2;

  private final AttackContext attack;
  private final FloodLinks links;

  FalseWitnessBehavior(AttackContext attack) {
    this.attack = attack;
    links = new FloodLinks(attack);
  }

  @Override
  public void start() {
    attack.repeatAction(attack.floodIntervalMs(), this::sendDemands);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    if (channel != Channel.PROBE || !attack.isCorrectHost(host)) {
      next.acceptMessage(host, channel, message);
      return;
    }
    ProbeMessage.Builder altered = Frames.parseProbeMessage(message).toBuilder();
    for (int i = 0; i < altered.getRelayedHeadersCount(); i++) {
      altered.setRelayedHeaders(i, Frames.invalidateSignature(altered.getRelayedHeaders(i)));
    }
    altered
        .getRelayedBatchesBuilderList()
        .forEach(batch -> batch.setExpiryMs(batch.getExpiryMs() + 1));
    attack.countAction(
        "relays_corrupted",
        (long) altered.getRelayedHeadersCount() + altered.getRelayedBatchesCount());
    next.acceptMessage(host, channel, altered.build().toByteString());
  }

  private void sendDemands() {
    if (!links.isSender()) {
      return;
    }
    int shard = attack.getRandom().nextInt(attack.getView().getShardCount());

    List<Long> heights = FalseProbeBehavior.listDemandableHeights(attack, shard);
    Demand.Builder demand =
        Demand.newBuilder()
            .setShard(shard)
            .addAllHeaderHeights(heights)
            .addAllBatchHeights(heights);
    attack.listHostileMembers(shard).stream()
        .findFirst()
        .ifPresent(colluder -> demand.setGap(FalseProbeBehavior.signGap(attack, colluder)));
    ByteString message = ProbeMessage.newBuilder().addDemands(demand).build().toByteString();
    for (Member victim :
        attack.drawElements(attack.listCorrectMembers(shard), RECEIVERS_PER_BURST)) {
      if (links.tryAcquireMessage(victim.getHost())) {
        attack.sendMessage(victim.getHost(), Channel.PROBE, message);
        attack.countAction("false_demands", 1);
      }
    }
  }
}
