package io.cordon.consensus.host;

import com.google.protobuf.ByteString;
import io.cordon.protocol.runtime.Channel;
import java.util.HashMap;
import java.util.Map;

/** Delays and drops messages as the transport's limits for one-host domains do. */
final class LinkRates implements LogCluster.Behavior {
  private static final long MIB = 1 << 20;
  private static final int MESSAGE_COST_BYTES = 1024;

  private record Link(int sender, int receiver, boolean bulk) {}

  private final LogCluster cluster;

  /** The time at which each link's token bucket is full again. */
  private final Map<Link, Long> refillTimesUs = new HashMap<>();

  LinkRates(LogCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns whether a control message would be delivered without delay. */
  boolean hasCredit(int sender, int receiver) {
    return computeDelayUs(new Link(sender, receiver, false)) <= 0;
  }

  private long computeDelayUs(Link link) {
    long burstUs = (long) ((link.bulk() ? 64 : 8) * MIB / getBytesPerUs(link.bulk()));
    return refillTimesUs.getOrDefault(link, 0L) - getTimeUs() - burstUs;
  }

  private double getBytesPerUs(boolean bulk) {
    return (bulk ? 320 : 160) * MIB / 1e6 / cluster.keys.getRoster().getDomainCount();
  }

  private long getTimeUs() {
    return cluster.simulation.getScheduler().getTimeUs();
  }

  @Override
  public void sendMessage(int sender, int receiver, Channel channel, ByteString message) {
    boolean bulk = channel.isBulk();
    double bytesPerUs = getBytesPerUs(bulk);
    Link link = new Link(sender, receiver, bulk);
    long startUs = Math.max(getTimeUs(), refillTimesUs.getOrDefault(link, 0L));
    long delayUs = computeDelayUs(link);
    if (delayUs * bytesPerUs + message.size() > (bulk ? 20 : 6) * MIB) {
      return;
    }
    refillTimesUs.put(link, startUs + (long) ((message.size() + MESSAGE_COST_BYTES) / bytesPerUs));
    cluster
        .simulation
        .getScheduler()
        .scheduleUs(
            Math.max(0, delayUs), () -> cluster.injectMessage(sender, receiver, channel, message));
  }
}
