package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.cluster.state.Placement;
import io.cordon.cluster.state.RequiredHolders;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The initial placement of 300 objects in shards, on 40 domains with 7 replica hosts each. */
class ShardPlacementTest {
  static final int SITE_COUNT = 4;
  private static final int REPLICA_HOST_COUNT = 280;

  /** The site of a domain is its index modulo {@code siteCount}. */
  static TestCluster.Builder configureCluster(int shardCount, int copyCount, int siteCount) {
    return TestCluster.newBuilder()
        .setDomains(40, 10)
        .setObjects(300, 7)
        .setShardCount(shardCount)
        .setCapacity(8 * Math.ceilDiv(300, shardCount))
        .setParameters(LogDriver.createCopyParameters(copyCount))
        .customizeGenesis(
            genesis -> {
              HostSelectionTest.keepThreeStandbys(genesis);
              for (int domain = 0; domain < 40; domain++) {
                genesis
                    .getMembershipBuilder()
                    .getDomainsBuilder(domain)
                    .setSite("s" + domain % siteCount);
              }
            });
  }

  @ParameterizedTest
  @CsvSource({
    "10, 20, 4",
    "10, 28, 4",
    "20, 20, 4",
    "20, 24, 4",
    "20, 28, 4",
    "40, 20, 4",
    "40, 24, 4",
    "40, 28, 4",
    "20, 22, 4",
    "20, 28, 1",
    "40, 20, 1",
    "40, 28, 1"
  })
  void copiesMembersAndProposersAreSpreadOverHostsAndSites(
      int shardCount, int copyCount, int siteCount) throws InvalidMessageException {
    for (int seed = 1; seed <= 5; seed++) {
      Placement placement =
          Placement.createPlacement(
              configureCluster(shardCount, copyCount, siteCount)
                  .setPlacementSeed(seed)
                  .build()
                  .getGenesis());
      int[] copyCounts = new int[400];
      int[] memberCounts = new int[400];
      Set<Integer> proposerHosts = new HashSet<>();
      Set<Set<Integer>> copysets = new HashSet<>();
      for (View view : placement.getInitialViews()) {
        List<Integer> hosts =
            placement.listInitialHolders(view.getShard()).stream().map(Member::getHost).toList();
        assertThat(hosts).hasSize(copyCount).allMatch(host -> host % 10 >= 3);
        hosts.forEach(host -> copyCounts[host]++);
        copysets.add(Set.copyOf(hosts));
        view.getMembersList().forEach(member -> memberCounts[member.getHost()]++);
        Comparator<Integer> order = Views.createProposerOrder(view.getShard());
        proposerHosts.add(
            Collections.min(view.getMembersList(), Comparator.comparing(Member::getDomain, order))
                .getHost());
        List<Integer> ranking = placement.computeRanking(view.getShard());
        assertThat(ranking)
            .hasSize(40)
            .startsWith(hosts.stream().map(host -> host / 10).toArray(Integer[]::new));
        assertEvenPrefixes(ranking, siteCount);
      }

      assertThat(proposerHosts).hasSize(shardCount);
      assertThat(copysets.stream().flatMap(Set::stream)).doesNotHaveDuplicates();
      int maxCopyCount = Math.ceilDiv(shardCount * copyCount, REPLICA_HOST_COUNT);
      assertThat(IntStream.of(copyCounts).max()).hasValue(maxCopyCount);
      assertThat(IntStream.of(memberCounts).max())
          .hasValue(Math.ceilDiv(7 * maxCopyCount, copyCount));
    }
  }

  @Test
  void capacityCountsTheObjectsOfWholeShards() throws InvalidMessageException {
    TestCluster.Builder builder = configureCluster(10, 20, SITE_COUNT);
    RequiredHolders.validateCapacity(builder.setCapacity(30).build().getGenesis());
    Genesis genesis = builder.setCapacity(29).build().getGenesis();

    assertThatThrownBy(() -> RequiredHolders.validateCapacity(genesis))
        .hasMessageContaining("lack the capacity for 15 copies");
    assertThatThrownBy(() -> Placement.createPlacement(genesis))
        .hasMessageContaining("free capacity");
  }

  private static void assertEvenPrefixes(List<Integer> ranking, int siteCount) {
    int[] counts = new int[siteCount];
    for (int rank = 0; rank < ranking.size(); rank++) {
      assertThat(++counts[ranking.get(rank) % siteCount]).isEqualTo(rank / siteCount + 1);
    }
  }
}
