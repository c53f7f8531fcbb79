package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.proto.Payload;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In 16 domains f is 5, so seven of the 2f + 2 copies must answer. */
class BoundedProofsTest {
  private static final int COPY_COUNT = 12;

  @Test
  void aPauseBesideFWithholdingLearnersNeedsEndorsersOnlyWhileItLasts() {
    RankedCluster cluster = createCluster(IntStream.range(7, COPY_COUNT));
    cluster.payloadEditor = Payload.Builder::clearVotes;
    cluster.runSteps(
        () -> {
          cluster.addFilter(
              (sender, _, channel, _) ->
                  !cluster.isHostile(sender)
                      || (channel != Channel.REPLICA && channel != Channel.ENDORSEMENT));
          cluster.simulation.runForMs(3_000);
          assertThat(countEndorserWork(cluster)).as("work under the attack alone").isZero();

          long startMs = cluster.getTimeMs();
          StagedAttack.pauseHosts(cluster.simulation, List.of(cluster.getHost(6)), 3_000);
          cluster.simulation.runForMs(1_000);
          long workCount = countEndorserWork(cluster);
          assertThat(workCount).isPositive();

          cluster.assertNoFailureSince(0);
          assertThat(countEndorserWork(cluster)).as("work after the pause").isEqualTo(workCount);
          assertThat(cluster.listCompletionsSince(startMs))
              .allMatch(request -> request.endTimeMs() - request.sendTimeMs() < 1_500);
        });
  }

  @Test
  void aLossThatLeavesFPlusTwoCopiesStartsNoProof() {
    RankedCluster cluster = createCluster(IntStream.empty());
    cluster.runSteps(
        () -> {
          cluster.blockStateTransfers();
          IntStream.of(3, 7, 8, 9, 10).mapToObj(cluster::getHost).forEach(SimulatedHost::crash);
          cluster.simulation.runForMs(5_000);
          cluster.assertNoFailureSince(0);
          assertThat(countEndorserWork(cluster)).isZero();
        });
  }

  @Test
  void anOverloadStartsNoProof() {
    OverloadScript script = new OverloadScript(/* domainCount= */ 16, /* seed= */ 1);
    script.runSteps(
        () -> {
          List<OverloadScript.Completion> completions =
              script.startLoad(
                  2_000,
                  4_000,
                  new OverloadScript.Range(0, OverloadScript.OBJECT_COUNT),
                  new OverloadScript.Range(0, OverloadScript.CLIENT_COUNT));
          script.finishLoad(4_000);
          assertThat(completions).as("an overload").anyMatch(request -> !request.isCertified());
          assertThat(script.simulation.cluster.getHosts())
              .allSatisfy(host -> assertThat(countEndorserWork(host)).isZero());
        });
  }

  /** In ten domains a receipt needs five, so a shard with three copies always needs proofs. */
  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void aSplitOfAShardWithADirectoryNeedsProofsOnlyWithTooFewCopies(int copyCount) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(10, 1)
                .setObjects(4, 3)
                .setShardCount(1)
                .setParameters(RankedCluster.PARAMETERS.toBuilder().setCopyCount(copyCount).build())
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.requestSplit(2);
          simulation.waitForSplits();
          simulation.runForMs(5_000);
          assertThat(simulation.getClusterState().getShardCount()).isEqualTo(2);
          long workCount =
              simulation.cluster.getHosts().stream()
                  .mapToLong(BoundedProofsTest::countEndorserWork)
                  .sum();
          assertThat(workCount > 0).as("%d bytes and votes", workCount).isEqualTo(copyCount == 3);
        });
    assertThat(simulation.workload.getFailedCount()).isZero();
  }

  private static RankedCluster createCluster(IntStream hostileDomains) {
    return new RankedCluster(
        RankedCluster.createBuilder(16, 5)
            .setParameters(RankedCluster.PARAMETERS.toBuilder().setCopyCount(COPY_COUNT).build()),
        hostileDomains);
  }

  private static long countEndorserWork(RankedCluster cluster) {
    return cluster.sumCounter("replica_sent_proof_bytes")
        + cluster.sumCounter("replica_storage_votes");
  }

  private static long countEndorserWork(SimulatedHost host) {
    return host.getEnvironment().getMetrics().getValue("replica_sent_proof_bytes")
        + host.getEnvironment().getMetrics().getValue("replica_storage_votes");
  }
}
