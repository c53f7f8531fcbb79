package io.cordon.simulator.faults;

import com.google.protobuf.ByteString;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedNetwork;
import io.cordon.protocol.runtime.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Faults of processes, disks and clocks. They can overlap on one host; the first to end wins. */
final class HostFaults {

  private static final long MAX_SKEW_MS = Duration.ofDays(3_650).toMillis();
  private static final List<Channel> CRASH_CHANNELS =
      List.of(
          Channel.CONSENSUS,
          Channel.FAILOVER,
          Channel.SUBMISSION,
          Channel.REPLICA,
          Channel.TRANSFER,
          Channel.CATCH_UP);

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultBudget budget;

  private final List<List<SimulatedHost.DiskImage>> diskImages = new ArrayList<>();

  HostFaults(SimulatedCluster cluster, RandomGenerator random, FaultBudget budget) {
    this.cluster = cluster;

    this.random = random;
    this.budget = budget;
  }

  /** Takes a copy of every disk, which {@link #startDiskLoss} can restore. */
  void copyDisks() {
    diskImages.add(cluster.getHosts().stream().map(SimulatedHost::copyDisk).toList());
  }

  ActiveFault startCrash(List<Integer> hosts) {
    return applyToHosts(hosts, "", SimulatedHost::crash, HostFaults::restartIfStopped);
  }

  ActiveFault startCrashAfterSend(List<Integer> hosts) {
    Channel trigger = RandomChoices.drawElement(random, CRASH_CHANNELS);
    var filter =
        new SimulatedNetwork.Filter() {
          boolean armed = true;
          boolean ended;

          @Override
          public boolean acceptMessage(
              int sender, int receiver, Channel channel, ByteString message) {
            if (armed && channel == trigger && hosts.contains(sender)) {
              armed = false;
              cluster.getScheduler().scheduleUs(random.nextLong(1_000), this::crashHosts);
            }
            return true;
          }

          private void crashHosts() {
            if (!ended) {
              hosts.forEach(host -> cluster.getHost(host).crash());
            }
          }
        };
    cluster.getNetwork().addFilter(filter);
    return new ActiveFault(
        "hosts " + hosts + " on " + trigger,
        () -> {
          filter.ended = true;
          cluster.getNetwork().removeFilter(filter);
          hosts.forEach(host -> restartIfStopped(cluster.getHost(host)));
        });
  }

  /** Gives an empty or old disk to those of {@code hosts} that the budget allows. */
  ActiveFault startDiskLoss(List<Integer> hosts, boolean empty) {
    int imageIndex = random.nextInt(diskImages.size());
    List<SimulatedHost.DiskImage> images = diskImages.get(imageIndex);
    List<Integer> allowedHosts =
        hosts.stream()
            .filter(host -> empty || host < images.size())
            .filter(host -> budget.tryChargeLostDisk(host, cluster.getHost(host).getDomain()))
            .toList();
    return applyToHosts(
        allowedHosts,
        empty ? "" : ", copy " + imageIndex,
        host -> {
          if (empty) {
            host.eraseDisk();
          } else {
            host.restoreDisk(images.get(host.getIndex()));
          }
        },
        HostFaults::restartIfStopped);
  }

  ActiveFault startFullDisk(List<Integer> hosts) {
    return applyToHosts(hosts, "", host -> host.setDiskFull(true), host -> host.setDiskFull(false));
  }

  ActiveFault startSlowHost(List<Integer> hosts) {
    Latency latency = new Latency(1_000, RandomChoices.drawLogUniform(random, 10_000, 1_500_000));
    int resource = random.nextInt(3);
    return applyToHosts(
        hosts,
        ", " + List.of("log", "snapshots", "compute").get(resource) + " " + latency,
        host -> {
          switch (resource) {
            case 0 -> host.getLogStorage().setSyncLatency(latency);
            case 1 -> {
              host.getSnapshotStorage().setSyncLatency(latency);
              host.getStateDisk().setSyncLatency(latency);
            }
            default -> host.setComputeLatency(latency);
          }
        },
        SimulatedHost::resetLatencies);
  }

  ActiveFault startPause(List<Integer> hosts) {
    List<Integer> runningHosts =
        hosts.stream().filter(h -> cluster.getHost(h).isRunning()).toList();
    return applyToHosts(runningHosts, "", SimulatedHost::pause, SimulatedHost::resume);
  }

  ActiveFault startClockSkew(List<Integer> hosts) {
    long skewMs = RandomChoices.drawLogUniform(random, 50, MAX_SKEW_MS);
    int sign = random.nextBoolean() ? 1 : -1;
    List<Integer> allHosts = cluster.getHosts().stream().map(SimulatedHost::getIndex).toList();
    return applyToHosts(
        random.nextInt(3) == 0 ? allHosts : hosts,
        ", " + sign * skewMs + " ms",
        host -> host.setClockSkewMs(sign * skewMs),
        host -> host.setClockSkewMs(0));
  }

  private ActiveFault applyToHosts(
      List<Integer> hosts,
      String detail,
      Consumer<SimulatedHost> fault,
      Consumer<SimulatedHost> undo) {
    hosts.stream().map(cluster::getHost).forEach(fault);
    return new ActiveFault(
        "hosts " + hosts + detail, () -> hosts.stream().map(cluster::getHost).forEach(undo));
  }

  private static void restartIfStopped(SimulatedHost host) {
    if (!host.isRunning()) {
      host.restart();
    }
  }
}
