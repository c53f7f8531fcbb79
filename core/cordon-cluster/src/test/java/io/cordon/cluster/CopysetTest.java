package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.Placement;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.proto.Member;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The initial placement of 300 shards of 7 replicas on 40 domains of 10 hosts. */
class CopysetTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachReplicaHostIsInOneOfFourteenCopysetsAndEachDomainHasMembersInTwoOrThree(long seed)
      throws InvalidMessageException {
    Placement placement =
        Placement.createPlacement(
            TestCluster.newBuilder()
                .setDomains(40, 10)
                .setObjects(300, 7)
                .setPlacementSeed(seed)
                .customizeGenesis(HostSelectionTest::keepThreeStandbys)
                .build()
                .getGenesis());

    List<List<Integer>> copysets =
        IntStream.range(0, 300)
            .mapToObj(
                shard -> placement.listInitialHolders(shard).stream().map(Member::getHost).toList())
            .distinct()
            .toList();

    assertThat(copysets).hasSize(14);
    assertThat(copysets.stream().flatMap(List::stream))
        .hasSize(280)
        .doesNotHaveDuplicates()
        .allMatch(host -> host % 10 >= 3);
    assertThat(
            copysets.stream()
                .flatMap(hosts -> hosts.stream().limit(7))
                .collect(Collectors.groupingBy(host -> host / 10, Collectors.counting()))
                .values())
        .hasSize(40)
        .isSubsetOf(2L, 3L);
  }
}
