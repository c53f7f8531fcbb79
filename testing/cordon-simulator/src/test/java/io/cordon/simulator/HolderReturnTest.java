package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.proto.Genesis;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One shard of 7 MB has 5 members and 3 learners, in 10 domains. */
class HolderReturnTest {
  private static final String TRANSFERRED_BYTES = "replica_transferred_bytes";

  private final RankedCluster cluster =
      new RankedCluster(
          TestCluster.newBuilder()
              .setDomains(10, 1)
              .setObjects(2, 5)
              .setShardCount(1)
              .setServiceRevision(PrescriptionService.REVISION)
              .setParameters(RankedCluster.PARAMETERS)
              .customizeGenesis(HolderReturnTest::configureObjects),
          IntStream.empty());

  @Test
  void hostsThatReturnWithTheirDisksAfterFortySecondsReplayAndBecomeMembersOnlyWhenWarm() {
    List<SimulatedHost> lostHosts = List.of(cluster.getHost(0), cluster.getHost(6));
    cluster.runSteps(
        () -> {
          cluster.simulation.workload.stopLoad();
          cluster.simulation.runForMs(1_000);
          cluster.simulation.workload.startLoad(10);
          cluster.simulation.runForMs(4_000);
          lostHosts.forEach(SimulatedHost::crash);
          cluster.simulation.runForMs(40_000);
          lostHosts.forEach(SimulatedHost::restart);

          cluster.waitUntil(
              "both copies are complete",
              () -> cluster.listHolderDomains().containsAll(List.of(0, 6)),
              15_000);
          for (SimulatedHost host : lostHosts) {
            assertThat(host.getEnvironment().getMetrics().getValue(TRANSFERRED_BYTES)).isZero();
            assertThat(host.getEnvironment().getMetrics().getValue("replica_fetched_batches"))
                .isGreaterThan(300);
          }
          cluster.simulation.runForMs(15_000);
          assertThat(cluster.listMemberDomains()).doesNotContain(0);
          cluster.waitUntil("the return", () -> cluster.listMemberDomains().contains(0), 20_000);
          cluster.assertNoFailureSince(0);
        });
    assertThat(StagedAttack.listSanctionedHosts(cluster.simulation)).containsOnly(0, 6);
  }

  private static void configureObjects(Genesis.Builder genesis) {
    List<Integer> ranking = IntStream.range(0, 10).boxed().toList();
    genesis.getObjectsBuilderList().forEach(object -> object.addAllPinnedDomains(ranking));
    PreloadedState.preloadFirstObject(genesis, PreloadedState.getLargeRoot());
  }
}
