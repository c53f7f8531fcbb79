package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Group;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reference shape loses domains, and each transfer takes 6 s. */
class CopysetRepairTest {
  private static final int SHARD_COUNT = 300;

  private final LogDriver driver =
      new LogDriver(
          TestCluster.newBuilder()
              .setDomains(40, 10)
              .setObjects(SHARD_COUNT, 7)
              .setCapacity(45)
              .customizeGenesis(HostSelectionTest::keepThreeStandbys));

  @ParameterizedTest
  @CsvSource({"1, 1920", "13, 2600"})
  void aRepairEndsTheProofsFirstAndKeepsMostBundles(int lostCount, int maxVoteCount) {
    driver.checksRestore = false;
    driver.runFor(6_000);
    driver.transferMs = 6_000;
    IntStream.range(0, lostCount).forEach(driver.silentDomains::add);
    driver.runUntil(() -> !hasCopies(20), 5_000);

    driver.runUntil(() -> hasCopies(16), 25_000);
    driver.runUntil(() -> hasCopies(20), 150_000);

    assertThat(RepairModel.countVotesPerRound(streamGroups())).isLessThan(maxVoteCount);
  }

  private boolean hasCopies(int copyCount) {
    return streamGroups().allMatch(group -> Views.listHolders(group).size() >= copyCount);
  }

  private Stream<Group> streamGroups() {
    return IntStream.range(0, SHARD_COUNT).mapToObj(driver.clusterState::getGroup);
  }
}
