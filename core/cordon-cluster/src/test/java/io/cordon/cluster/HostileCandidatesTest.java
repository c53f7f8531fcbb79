package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.InvalidMessageException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Candidates of hostile domains that stall, or that claim to be ready without a transfer. */
class HostileCandidatesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 9, 13})
  void ineligibleCorrectDomainsDoNotLetStallingOnesOutlastTheFourthAttempt(int ineligibleCount)
      throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroupWithLearners(40, 4, 7, 0);
    List<Integer> ranking = driver.getRanking(0);
    driver.stallingDomains.addAll(ranking.subList(7, 20));
    driver.transferMs = 3_000;
    makeIneligible(driver, ranking.subList(40 - ineligibleCount, 40));
    driver.silentDomains.add(ranking.getFirst());
    driver.runUntil(() -> driver.getMembers(0).size() == 6, 10_000);

    long replacementMs = driver.runUntil(() -> driver.getMembers(0).size() == 7, 120_000);

    assertThat(replacementMs).isLessThanOrEqualTo(20_100);
    assertThat(driver.getMemberDomains(0)).contains(ranking.get(20));
  }

  /** Five of 16 domains are hostile, and three of them are among the first seven that remain. */
  @Test
  void claimsOfReadinessGainHostileDomainsNoMemberBeyondTheirRank() throws InvalidMessageException {
    LogDriver driver = LogDriver.startGroupWithLearners(16, 1, 7, 0);
    List<Integer> ranking = driver.getRanking(0);
    List<Integer> hostileDomains = Stream.of(0, 1, 2, 9, 10).map(ranking::get).toList();
    driver.joinFilter = candidate -> hostileDomains.contains(candidate.getDomain());
    driver.progressFilter = _ -> true;
    driver.silentDomains.addAll(ranking.subList(5, 7));
    driver.runUntil(() -> driver.getMembers(0).size() == 5, 10_000);
    long transferEndMs = driver.logTimeMs + 12_000;
    driver.joinFilter = driver.joinFilter.or(_ -> driver.logTimeMs >= transferEndMs);

    long maxHostileCount = 0;
    while (driver.logTimeMs < transferEndMs + 1_000) {
      driver.applyCommit();
      maxHostileCount =
          Math.max(
              maxHostileCount,
              driver.getMemberDomains(0).stream().filter(hostileDomains::contains).count());
    }

    assertThat(driver.getMemberDomains(0)).containsAll(ranking.subList(7, 9));
    assertThat(maxHostileCount).as("most hostile members in a view").isLessThanOrEqualTo(3);
  }

  /** Each host drains twice, which is twice the free drains of its domain. */
  private static void makeIneligible(LogDriver driver, List<Integer> domains) {
    for (boolean draining : List.of(true, false, true, false)) {
      for (int domain : domains) {
        for (int host : driver.clusterState.getRoster().getActiveHosts(domain)) {
          driver.getPayload(domain).addDrainRequestsBuilder().setHost(host).setDraining(draining);
        }
      }
      driver.runFor(4_100);
    }
    assertThat(driver.machine.listIneligibleDomains(0)).hasSameElementsAs(domains);
  }
}
