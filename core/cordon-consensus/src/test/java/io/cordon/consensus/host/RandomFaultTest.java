package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Quorums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of faults. The {@link LogOracle} checks safety throughout, and after the faults
 * every correct domain must commit again. Set the property {@code cordon.seeds} for more seeds.
 */
final class RandomFaultTest {
  private static final int STEP_COUNT = 30;

  private final Map<Integer, SimulatedHost.DiskImage> images = new HashMap<>();
  private LogCluster cluster;
  private SplittableRandom random;

  /** Only this domain loses disks, and only if no domain is hostile or f is at least 2. */
  private int forgetfulDomain;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("cordon.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("cordon.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void commitsAgreeDuringFaultsAndResumeAfterThem(long seed) {
    random = new SplittableRandom(seed);
    int domainCount = List.of(4, 4, 5, 7, 10).get(random.nextInt(5));
    int[] hostCounts =
        random.ints(domainCount, 0, 5).map(i -> List.of(1, 1, 3, 4, 5).get(i)).toArray();
    cluster = new LogCluster(TestCluster.newBuilder().setHostCounts(hostCounts).build(), seed);
    cluster.startCluster();
    int maxFaulty = Quorums.getMaxFaulty(domainCount);
    int hostileCount = random.nextInt(maxFaulty + 1);
    forgetfulDomain = hostileCount < maxFaulty ? 0 : -1;
    HostileDomainTest.Attack[] attacks = HostileDomainTest.Attack.values();
    for (int domain = domainCount - hostileCount; domain < domainCount; domain++) {
      cluster.setBehavior(
          domain, attacks[random.nextInt(attacks.length)].createBehavior(cluster, domain));
    }

    for (int step = 0; step < STEP_COUNT; step++) {
      injectFault(cluster.getMachine(random.nextInt(cluster.simulation.getHosts().size())));
      cluster.runForMs(random.nextInt(List.of(20, 300, 1_500).get(random.nextInt(3))));
    }

    repairAll();
    List<Integer> correctDomains = LogCluster.listRange(0, domainCount - hostileCount);
    cluster.waitForDomains(correctDomains, 5_000);
    for (int domain : correctDomains) {
      cluster.getLatestRoster().getStandbys(domain).forEach(h -> cluster.waitForHost(h, 5_000));
    }
    if (forgetfulDomain < 0) {
      assertThat(cluster.oracle.equivocationCount).isZero();
    }
  }

  private void injectFault(SimulatedHost host) {
    switch (random.nextInt(16)) {
      case 0 -> host.crash();
      case 1, 2 -> host.restart();
      case 3 -> pauseHost(host);
      case 4 -> cluster.network.partition(selectHosts(), true, random.nextBoolean());
      case 5 ->
          cluster.simulation.getHostsOfDomain(host.getDomain()).forEach(SimulatedHost::restart);
      case 6 -> images.put(host.getIndex(), host.copyDisk());
      case 7 -> loseDisk();
      case 8 -> host.setDiskFull(true);
      case 9 -> degradeNetwork();
      case 10 -> changeEpoch(host.getDomain());
      case 11 -> host.getLogStorage().setSyncLatency(Latency.ofMs(1, 400));
      case 12 -> {
        cluster.payloadBytes = random.nextInt(3) * Long.BYTES;
        host.setClockSkewMs(random.nextInt(-2_000, 2_000));
      }
      case 13 -> {
        if (random.nextInt(3) == 0) {
          cluster.simulation.getHosts().forEach(SimulatedHost::restart);
        }
      }
      default -> repairAll();
    }
  }

  private void pauseHost(SimulatedHost host) {
    if (host.isRunning() && !host.isPaused()) {
      host.pause();
      cluster.simulation.getScheduler().scheduleMs(random.nextInt(2_000), host::resume);
    }
  }

  private void loseDisk() {
    for (SimulatedHost host : cluster.simulation.getHostsOfDomain(forgetfulDomain)) {
      SimulatedHost.DiskImage image = images.get(host.getIndex());
      if (random.nextBoolean()) {
        if (image == null) {
          host.eraseDisk();
        } else {
          host.restoreDisk(image);
        }
        host.restart();
      }
    }
  }

  private void degradeNetwork() {
    cluster.network.setConditions(
        NetworkConditions.HEALTHY
            .withLoss(random.nextDouble(0.2))
            .withDelay(Latency.ofMs(0, random.nextInt(1, 60)))
            .withReordering(random.nextDouble(0.2), Latency.ofMs(1, 400)));
  }

  private void changeEpoch(int domain) {
    List<Integer> hosts = new ArrayList<>(cluster.keys.getRoster().getActiveHosts(domain));
    Collections.shuffle(hosts, random);
    int standbyCount = 1 + 2 * random.nextInt((hosts.size() + 1) / 2);
    boolean replace = random.nextBoolean();
    cluster.scheduleEpochChange(
        membership -> {
          if (replace) {
            membership
                .getDomainsBuilder(domain)
                .clearStandbys()
                .addAllStandbys(hosts.subList(0, standbyCount));
          }
        });
  }

  private List<Integer> selectHosts() {
    double share = random.nextDouble(0.5);
    return cluster.simulation.getHosts().stream()
        .map(SimulatedHost::getIndex)
        .filter(_ -> random.nextDouble() < share)
        .toList();
  }

  private void repairAll() {
    cluster.network.removePartitions();
    cluster.network.setConditions(NetworkConditions.HEALTHY);
    for (SimulatedHost host : cluster.simulation.getHosts()) {
      host.setDiskFull(false);
      host.resetLatencies();
      host.setClockSkewMs(0);
      host.resume();
      if (!host.isRunning()) {
        host.restart();
      }
    }
  }
}
