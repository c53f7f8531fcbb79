package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.AddHost;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small, upgraded and grown clusters get the default copies, and then survive the loss of f. */
class CopyCountTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, 1",
    "2, 2, 2",
    "4, 4, 4",
    "5, 5, 5",
    "7, 7, 7",
    "13, 5, 9",
    "13, 7, 11",
    "16, 7, 12"
  })
  void aSmallClusterServesWithoutATransferAfterItLosesItsFirstDomains(
      int domainCount, int replicaCount, int copyCount) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(domainCount, replicaCount),
            IntStream.range(0, (domainCount - 1) / 3));
    cluster.runSteps(
        () -> {
          assertThat(cluster.listHolderDomains()).hasSize(copyCount);
          Runnable resumeTransfers = cluster.blockStateTransfers();
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          cluster.waitForReceipt(15_000);
          cluster.assertNoFailureSince(cluster.getTimeMs());
          resumeTransfers.run();
          cluster.waitForSettling(30_000);
        });
  }

  /** Three members and one spare are fewer than the five copies that settling needs. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 1"})
  void theSpareCountOfAReleasedGenesisDoesNotLimitTheLearners(int protocolVersion, int spareCount) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(10, 3)
                .setProtocolVersion(protocolVersion)
                .setParameters(
                    RankedCluster.PARAMETERS.toBuilder().setSpareCount(spareCount).build()),
            IntStream.range(0, 3));
    cluster.runSteps(() -> assertEightCopiesSurviveTheMembers(cluster));
  }

  @Test
  void aTenthDomainRaisesTheCopiesFromSevenToEight() {
    RankedCluster cluster = new RankedCluster(RankedCluster.createBuilder(9, 3), IntStream.empty());
    cluster.runSteps(
        () -> {
          assertThat(cluster.listHolderDomains()).hasSize(7);
          TestCluster keys = cluster.simulation.cluster.getTestCluster();
          Host host =
              keys.getRoster().getHost(0).toBuilder()
                  .setName("added-host")
                  .setAddress("127.1.0.9")
                  .setPublicKey(keys.getScheme().derivePublicKey(TestCluster.getHostKey(9)))
                  .build();
          cluster.simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder().setAddDomain("added").build(),
              OperatorAction.newBuilder()
                  .setAddHost(AddHost.newBuilder().setDomain("added").setHost(host))
                  .build(),
              OperatorAction.newBuilder()
                  .setSetStandbys(
                      SetStandbys.newBuilder().setDomain("added").addHosts(host.getName()))
                  .build());
          assertEightCopiesSurviveTheMembers(cluster);
        });
  }

  private static void assertEightCopiesSurviveTheMembers(RankedCluster cluster) {
    cluster.waitUntil(
        "eight copies are complete", () -> cluster.listHolderDomains().size() == 8, 30_000);
    cluster.waitForSettling(5_000);
    IntStream.range(0, 3).forEach(host -> cluster.getHost(host).eraseDisk());
    cluster.waitForReceipt(30_000);
    cluster.waitForSettling(30_000);
  }
}
