package io.cordon.simulator.faults;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.node.ClusterOverview;
import io.cordon.node.Node;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.EventHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * Restarts whole domains. Soon after a cold start's answer, it crashes the host that asked, the
 * host that answered, or one of their domains, and restarts them.
 */
final class ColdStartCrashes implements SimulatedNetwork.Filter {
  private static final int MAX_CRASH_COUNT = 6;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ObjLongConsumer<String> effectCounter;
  private final List<SimulatedHost> stoppedHosts = new ArrayList<>();
  private int remainingCrashCount;
  private boolean crashScheduled;

  ColdStartCrashes(
      SimulatedCluster cluster, RandomGenerator random, ObjLongConsumer<String> effectCounter) {
    this.cluster = cluster;
    this.random = random;
    this.effectCounter = effectCounter;
  }

  /** Restarts the domains of {@code hosts}. Call it once. */
  ActiveFault startCrashes(List<Integer> hosts) {
    remainingCrashCount = random.nextInt(MAX_CRASH_COUNT) + 1;
    List<Integer> domains =
        hosts.stream().map(host -> cluster.getHost(host).getDomain()).distinct().toList();
    cluster.getNetwork().addFilter(this);
    domains.forEach(domain -> restartHosts(cluster.getHostsOfDomain(domain)));
    return new ActiveFault(
        "domains %s, up to %d further crashes".formatted(domains, remainingCrashCount),
        () -> {
          remainingCrashCount = 0;
          cluster.getNetwork().removeFilter(this);
          startHosts(List.copyOf(stoppedHosts));
        });
  }

  @Override
  public boolean acceptMessage(int sender, int receiver, Channel channel, ByteString message) {
    if (channel == Channel.CONSENSUS
        && remainingCrashCount > 0
        && !crashScheduled
        && isCorrect(sender)
        && Messages.parseTrusted(ConsensusMessage.parser(), message).hasColdStartAnswer()) {
      crashScheduled = true;
      cluster
          .getScheduler()
          .scheduleUs(
              RandomChoices.drawLogUniform(random, 100, 300_000),
              () -> crashParticipant(receiver, sender));
    }
    return true;
  }

  private void crashParticipant(int querier, int responder) {
    crashScheduled = false;
    if (remainingCrashCount > 0 && isColdStarting(querier)) {
      remainingCrashCount--;
      SimulatedHost host = cluster.getHost(random.nextBoolean() ? querier : responder);
      effectCounter.accept("crashes_in_cold_start", host.isRunning() ? 1 : 0);
      restartHosts(
          random.nextBoolean() ? List.of(host) : cluster.getHostsOfDomain(host.getDomain()));
    }
  }

  private void restartHosts(List<SimulatedHost> hosts) {
    List<SimulatedHost> runningHosts = hosts.stream().filter(SimulatedHost::isRunning).toList();
    runningHosts.forEach(SimulatedHost::crash);
    stoppedHosts.addAll(runningHosts);
    cluster
        .getScheduler()
        .scheduleMs(RandomChoices.drawLogUniform(random, 1, 1_000), () -> startHosts(runningHosts));
  }

  private void startHosts(List<SimulatedHost> hosts) {
    for (SimulatedHost host : hosts) {
      if (stoppedHosts.remove(host) && !host.isRunning()) {
        host.restart();
      }
    }
  }

  private boolean isColdStarting(int host) {
    if (!isCorrect(host)) {
      return false;
    }
    ClusterOverview overview = cluster.getHost(host).getHandler(Node.class).createOverview();
    return overview.status().getValidator() && !overview.historyConfirmed();
  }

  private boolean isCorrect(int host) {
    return cluster.getHost(host).isRunning()
        && cluster.getHost(host).getHandler(EventHandler.class) instanceof Node;
  }
}
