package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import org.junit.jupiter.api.Test;

/**
 * Host 3, of domain 0, runs, but its disk fails. Each of the 7 domains has a copy of each shard.
 */
class FailingHostTest {
  private static final int HOST = 3;

  private final RepairModel model =
      new RepairModel(TestCluster.newBuilder().setDomains(7, 4).setObjects(12, 5).setCapacity(20));
  private final LogDriver driver = model.driver;

  @Test
  void aHostThatLosesItsCopiesOnceGetsNewOnes() {
    resignHolders();
    model.runFor(60_000);

    assertThat(countReplicas()).isPositive();
  }

  @Test
  void aHostThatLosesEachNewCopyGetsNoFurtherIds() {
    for (int second = 0; second < 240; second++) {
      if (second == 60) {
        driver.records.clear();
      }
      resignHolders();
      model.runFor(1_000);
    }

    assertThat(driver.records)
        .noneMatch(record -> record.getCandidateChange().getCandidate().getHost() == HOST);
    assertThat(model.hasCopies(7)).isTrue();
  }

  @Test
  void aHostThatCompletesNoCopyGetsNoneOfAnotherHost() {
    driver.joinFilter = learner -> learner.getHost() != HOST;
    driver.progressFilter = _ -> false;
    resignHolders();
    driver.runFor(160_000);
    assertThat(countReplicas()).isZero();

    driver.getPayload(0).addHostReportsBuilder().setHost(2).setDown(true);
    driver.runFor(5_000);

    assertThat(countReplicas()).isZero();
  }

  private int countReplicas() {
    return driver.clusterState.getPlacedShards(HOST).cardinality();
  }

  private void resignHolders() {
    model
        .streamGroups()
        .flatMap(group -> Views.listHolders(group).stream())
        .filter(holder -> holder.getHost() == HOST)
        .map(Member::getReplicaId)
        .forEach(driver.getPayload(0)::addResignedReplicaIds);
  }
}
