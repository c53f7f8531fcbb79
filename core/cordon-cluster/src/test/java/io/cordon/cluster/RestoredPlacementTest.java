package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A state machine that has just been restored must place as one that has run all along. */
class RestoredPlacementTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullHostWithAnEvictableLearnerReservesAVacancy(boolean restoresSnapshot) {
    LogDriver driver =
        new LogDriver(
            TestCluster.newBuilder()
                .setDomains(7, 1)
                .setObjects(2, 4)
                .setCapacity(4)
                .setParameters(LogDriver.createCopyParameters(5))
                .customizeGenesis(
                    genesis -> {
                      genesis
                          .getObjectsBuilder(0)
                          .addAllPinnedDomains(List.of(0, 1, 2, 3, 4, 5, 6));
                      genesis.getObjectsBuilder(1).addAllPinnedDomains(List.of(0, 1, 2, 6, 5));
                    }));
    driver.runFor(21_000);
    driver.joinFilter = _ -> false;
    driver.getPayload(5).addMemoryReportsBuilder().setHost(5).setCopyLimit(0);
    List.of(3, 4)
        .forEach(
            host -> driver.getPayload(host).addHostReportsBuilder().setHost(host).setDown(true));
    driver.runFor(500);
    if (restoresSnapshot) {
      driver.machine =
          ClusterStateMachine.restoreSnapshot(
              driver.cluster.getIdentity(), driver.machine.createSnapshot().state());
    }

    // Host 6 joins in the commit from which host 5 could take the replica by an eviction.
    driver.joinFilter = _ -> true;
    driver.getPayload(5).addMemoryReportsBuilder().setHost(5).setCopyLimit(1);
    driver.applyCommit();

    assertThat(driver.getMemberDomains(0)).containsExactly(0, 1, 2);
    assertThat(driver.clusterState.getGroup(0).getCandidatesList())
        .extracting(Member::getHost)
        .containsExactly(5, 6);
  }
}
