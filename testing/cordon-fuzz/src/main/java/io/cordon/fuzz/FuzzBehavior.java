package io.cordon.fuzz;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.ForwardingLogApplication;
import io.cordon.consensus.LogApplication;
import io.cordon.fixtures.SimulatedClientConnection;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.proto.ManagerMessage;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.ClientConnection;
import io.cordon.protocol.runtime.HostContext;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A compromised host that sends mutants: of its own messages at the moment when the receiver
 * expects them, of recorded messages at any time, and of its block payloads and replies.
 */
final class FuzzBehavior implements Behavior {
  private static final long INJECTION_INTERVAL_MS = 5;

  /** Injection ends after this many messages, so that a long recovery costs no more. */
  private static final int MAX_INJECTED_MESSAGES = 3_000;

  /**
   * What the hosts of one case share.
   *
   * @param mutationPeriod one of this many own messages is mutated
   */
  record Campaign(
      RandomGenerator random,
      Traffic traffic,
      MessageMutator mutator,
      List<Channel> channels,
      boolean mutatesPayloads,
      int mutationPeriod,
      Consumer<String> counters) {}

  private final Campaign campaign;
  private final RandomGenerator random;
  private final HostContext context;
  private final SimulatedCluster cluster;
  private int injectedCount;

  FuzzBehavior(Campaign campaign, HostContext context, SimulatedCluster cluster) {
    this.campaign = campaign;
    this.random = campaign.random();
    this.context = context;
    this.cluster = cluster;
  }

  @Override
  public void start() {
    context.environment().scheduleRepeating(INJECTION_INTERVAL_MS, this::injectMessage);
  }

  @Override
  public void sendToPeer(int host, Channel channel, ByteString message, PeerMessageSink next) {
    boolean mutated = host != context.host() && isDue(channel);
    if (mutated
        && MessageMutator.decodeMessage(Traffic.getPrototype(channel), message)
            instanceof Message original) {
      sendMutant(host, channel, original);
    }
    if (!mutated || random.nextBoolean()) {
      next.acceptMessage(host, channel, message);
    }
  }

  @Override
  public void receiveFromClient(
      ClientConnection connection, ByteString message, Consumer<ByteString> next) {
    campaign.traffic().recordMessage(Channel.CLIENT, message);
    next.accept(message);
  }

  @Override
  public void sendToClient(ByteString message, Consumer<ByteString> next) {
    if (campaign.channels().contains(Channel.CLIENT)
        && MessageMutator.decodeMessage(ManagerMessage.getDefaultInstance(), message)
            instanceof Message reply) {
      campaign.traffic().getPool().addMessage(reply);
      campaign.counters().accept("reply");
      next.accept(campaign.mutator().encodeMutant(reply));
    }
    next.accept(message);
  }

  @Override
  public LogApplication wrapApplication(LogApplication application) {
    return new ForwardingLogApplication(application) {
      @Override
      public ByteString takePayload(int maxBytes) {
        ByteString payload = super.takePayload(maxBytes);
        for (int count = campaign.mutatesPayloads() ? random.nextInt(3) : 0; count > 0; count--) {
          campaign.counters().accept("payload");
          // Concatenated encodings merge their lists.
          payload =
              payload.concat(
                  campaign
                      .mutator()
                      .encodeMutant(campaign.traffic().drawMessage(Channel.SUBMISSION)));
        }
        return payload.substring(0, Math.min(payload.size(), maxBytes));
      }
    };
  }

  private boolean isDue(Channel channel) {
    return campaign.channels().contains(channel) && random.nextInt(campaign.mutationPeriod()) == 0;
  }

  private void injectMessage() {
    Channel channel = ByteMutator.drawElement(random, campaign.channels());
    int host =
        ByteMutator.drawElement(
                random,
                channel.isDomainLocal()
                    ? cluster.getHostsOfDomain(context.domain())
                    : cluster.getHosts())
            .getIndex();
    if (host != context.host() && injectedCount++ < MAX_INJECTED_MESSAGES) {
      sendMutant(host, channel, campaign.traffic().drawMessage(channel));
    }
  }

  private void sendMutant(int host, Channel channel, Message original) {
    ByteString mutant = campaign.mutator().encodeMutant(original);
    if (mutant.size() > channel.getMaxMessageBytes()) {
      return;
    }
    campaign.counters().accept(channel.name().toLowerCase(Locale.ROOT));
    if (channel == Channel.CLIENT) {
      SimulatedClientConnection connection =
          cluster.getNetwork().connectClient(host, _ -> {}, () -> {});
      connection.sendToHost(mutant);
      cluster.getScheduler().scheduleMs(500, connection::close);
    } else {
      context.environment().getNetwork().send(host, channel, mutant);
    }
  }
}
