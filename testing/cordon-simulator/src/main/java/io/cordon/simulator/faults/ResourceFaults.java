package io.cordon.simulator.faults;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedLink;
import io.cordon.protocol.runtime.EventHandler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * Limits of disk space and bandwidth, and read errors. They can overlap on one host; the first to
 * end wins, and restores the host's permanent limit.
 */
public final class ResourceFaults {
  private static final long MAX_FREE_BYTES = 32 << 20;
  private static final long MIN_BYTES_PER_SECOND = 8_000;
  private static final long MAX_BYTES_PER_SECOND = 2_000_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ObjLongConsumer<String> effectCounter;
  private final Map<Integer, Long> inboundRatesByHost = new HashMap<>();
  private long diskCapacityBytes = Long.MAX_VALUE;

  ResourceFaults(
      SimulatedCluster cluster, RandomGenerator random, ObjLongConsumer<String> effectCounter) {
    this.cluster = cluster;
    this.random = random;
    this.effectCounter = effectCounter;
  }

  /** Gives the present hosts disks of {@code byteCount} for the whole run. */
  public void limitDisks(long byteCount) {
    diskCapacityBytes = byteCount;
    cluster.getHosts().forEach(host -> host.setDiskCapacityBytes(byteCount));
  }

  /** Limits what {@code host} receives from other hosts for the whole run. */
  public void limitInboundLink(int host, long bytesPerSecond) {
    inboundRatesByHost.put(host, bytesPerSecond);
    cluster.getHost(host).getInboundLink().setBytesPerSecond(bytesPerSecond);
  }

  ActiveFault startLowDisk(List<Integer> hosts) {
    long freeBytes =
        random.nextBoolean()
            ? random.nextLong(MAX_FREE_BYTES)
            : RandomChoices.drawLogUniform(random, 1 << 10, MAX_FREE_BYTES);
    List<SimulatedHost> targets = hosts.stream().map(cluster::getHost).toList();
    long startCount = countRefusedWrites(targets);
    targets.forEach(
        host ->
            host.setDiskCapacityBytes(
                Math.min(diskCapacityBytes, host.countDiskBytes() + freeBytes)));
    return new ActiveFault(
        "hosts %s, %d bytes free".formatted(hosts, freeBytes),
        () -> {
          effectCounter.accept("writes_without_space", countRefusedWrites(targets) - startCount);
          effectCounter.accept(
              "hosts_below_reserve",
              targets.stream().filter(ResourceFaults::isBelowReserve).count());
          targets.forEach(host -> host.setDiskCapacityBytes(diskCapacityBytes));
        });
  }

  ActiveFault startSlowLink(List<Integer> hosts) {
    long rate = RandomChoices.drawLogUniform(random, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    int mode = random.nextInt(3);
    List<SimulatedLink> links = new ArrayList<>();
    for (int host : hosts) {
      if (mode != 0) {
        links.add(cluster.getHost(host).getInboundLink());
      }
      if (mode != 1) {
        links.add(cluster.getHost(host).getOutboundLink());
      }
    }
    long startMs = sumSaturatedMs(links);
    links.forEach(link -> link.setBytesPerSecond(rate));
    return new ActiveFault(
        "hosts %s, %d bytes/s, inbound %b, outbound %b"
            .formatted(hosts, rate, mode != 0, mode != 1),
        () -> {
          effectCounter.accept("saturated_link_ms", sumSaturatedMs(links) - startMs);
          links.forEach(link -> link.setBytesPerSecond(SimulatedLink.UNLIMITED));
          hosts.stream()
              .filter(inboundRatesByHost::containsKey)
              .forEach(
                  host ->
                      limitInboundLink(
                          host, inboundRatesByHost.getOrDefault(host, SimulatedLink.UNLIMITED)));
        });
  }

  /** A small state is in the cache, so only a restart makes its host read it. */
  ActiveFault startReadErrors(List<Integer> hosts) {
    double probability = random.nextBoolean() ? 1 : random.nextDouble(0.01, 0.5);
    boolean restarts = random.nextBoolean();
    setReadFailure(
        hosts,
        () -> {
          boolean fails = random.nextDouble() < probability;
          effectCounter.accept("failed_reads", fails ? 1 : 0);
          return fails;
        });
    if (restarts) {
      hosts.stream()
          .map(cluster::getHost)
          .filter(SimulatedHost::isRunning)
          .forEach(SimulatedHost::restart);
    }
    return new ActiveFault(
        "hosts %s, probability %s, restart %b".formatted(hosts, probability, restarts),
        () -> setReadFailure(hosts, () -> false));
  }

  private void setReadFailure(List<Integer> hosts, BooleanSupplier failure) {
    for (int host : hosts) {
      cluster.getHost(host).getStateDisk().setReadFailure(failure);
      cluster.getHost(host).getChangeDisk().files.setReadFailure(failure);
    }
  }

  private static boolean isBelowReserve(SimulatedHost host) {
    return host.isRunning()
        && host.getHandler(EventHandler.class)
            .getStatus()
            .getNotReadyReason()
            .contains("short of space");
  }

  private static long countRefusedWrites(List<SimulatedHost> hosts) {
    return hosts.stream().mapToLong(SimulatedHost::countRefusedWrites).sum();
  }

  private static long sumSaturatedMs(List<SimulatedLink> links) {
    return links.stream().mapToLong(SimulatedLink::getSaturatedMs).sum();
  }
}
