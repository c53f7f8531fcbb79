package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A year in which 13 of 40 domains never fail and every other host fails about monthly. Timeouts
 * are scaled up so that a commit covers an hour. The figures are in journal/placement.md.
 */
class HostChurnTest {
  private static final int HOUR_MS = 3_600_000;
  private static final int HOURS_PER_MONTH = 730;
  private static final int DOMAIN_COUNT = 40;
  private static final int HOSTILE_DOMAIN_COUNT = 13;
  private static final int SHARD_COUNT = 100;
  private static final int REPLICA_COUNT = 7;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theAttackersShareDoesNotGrowAsItDoesWithRandomReplacement(int hostsPerDomain) {
    LogDriver driver = createDriver(hostsPerDomain);
    List<List<Member>> randomGroups = new ArrayList<>();
    IntStream.range(0, SHARD_COUNT)
        .forEach(shard -> randomGroups.add(new ArrayList<>(driver.getMembers(shard))));
    double initialShare = computeShare(randomGroups::get);
    double peakShare = initialShare;
    Map<Integer, Integer> repairHours = new TreeMap<>();
    for (int hour = 0; hour < 12 * HOURS_PER_MONTH; hour++) {
      for (int host = HOSTILE_DOMAIN_COUNT * hostsPerDomain;
          host < DOMAIN_COUNT * hostsPerDomain;
          host++) {
        if (!repairHours.containsKey(host) && random.nextInt(HOURS_PER_MONTH) == 0) {
          repairHours.put(host, hour + random.nextInt(1, 24));
          driver
              .getPayload(host / hostsPerDomain)
              .addHostReportsBuilder()
              .setHost(host)
              .setDown(true);
          replaceAtRandom(randomGroups, host, hostsPerDomain, repairHours.keySet());
        } else if (repairHours.remove(host, hour)) {
          driver.getPayload(host / hostsPerDomain).addHostReportsBuilder().setHost(host);
        }
      }
      driver.applyCommit();
      peakShare = Math.max(peakShare, computeShare(driver::getMembers));
    }
    repairHours
        .keySet()
        .forEach(
            host -> driver.getPayload(host / hostsPerDomain).addHostReportsBuilder().setHost(host));
    driver.runFor(100L * HOUR_MS);
    System.out.printf(
        "hosts per domain %d: %d removals; share initial %.3f, peak %.3f, final %.3f, random %.3f%n",
        hostsPerDomain,
        driver.getRemovalCauses().size(),
        initialShare,
        peakShare,
        computeShare(driver::getMembers),
        computeShare(randomGroups::get));
    assertThat(driver.getRemovalCauses()).hasSizeGreaterThan(3_000);
    assertThat(computeShare(driver::getMembers)).isEqualTo(initialShare);
    assertThat(peakShare).isLessThan(initialShare + 0.1);
    assertThat(computeShare(randomGroups::get)).isGreaterThan(2 * initialShare);
  }

  private static LogDriver createDriver(int hostsPerDomain) {
    Parameters parameters =
        Limits.DEFAULT_PARAMETERS.toBuilder()
            .setSuspicionTimeoutMs(8 * HOUR_MS)
            .setGracePeriodMs(8 * HOUR_MS)
            .setPurgatoryMs(HOUR_MS)
            .build();
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(DOMAIN_COUNT, hostsPerDomain)
                .setObjects(SHARD_COUNT, REPLICA_COUNT)
                .setCapacity(SHARD_COUNT)
                .setParameters(parameters));
    driver.commitIntervalMs = HOUR_MS;
    driver.checksRestore = false;
    return driver;
  }

  /**
   * The alternative: each lost replica goes to a random running host of a domain not in its group.
   */
  private void replaceAtRandom(
      List<List<Member>> groups, int failedHost, int hostsPerDomain, Set<Integer> downHosts) {
    for (List<Member> group : groups) {
      group.removeIf(member -> member.getHost() == failedHost);
      while (group.size() < REPLICA_COUNT) {
        int host = random.nextInt(DOMAIN_COUNT * hostsPerDomain);
        if (!downHosts.contains(host)
            && group.stream().noneMatch(member -> member.getDomain() == host / hostsPerDomain)) {
          group.add(Member.newBuilder().setHost(host).setDomain(host / hostsPerDomain).build());
        }
      }
    }
  }

  private static double computeShare(IntFunction<List<Member>> groups) {
    long hostileCount =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(groups)
            .flatMap(List::stream)
            .filter(member -> member.getDomain() < HOSTILE_DOMAIN_COUNT)
            .count();
    return (double) hostileCount / (SHARD_COUNT * REPLICA_COUNT);
  }
}
