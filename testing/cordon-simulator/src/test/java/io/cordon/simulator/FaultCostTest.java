package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A slow log or a blocked group must not multiply the work for each request. */
class FaultCostTest {
  private static final int REQUESTS_PER_SECOND = 300;

  @Test
  void validatorsThatLimitTheRoundsGetABundleInEveryThird() {
    runUnderLoad(
        simulation -> {
          assertThat(measureHeightsPerCommit(simulation)).isGreaterThan(0.7);
          List<SimulatedHost> hosts = simulation.cluster.getHosts();
          for (int host = 0; host < hosts.size(); host++) {
            if (simulation.getClusterState().getRoster().isStandby(host)) {
              hosts.get(host).setBusyPercent(75);
            }
          }
          simulation.runForMs(8_000);
          assertThat(measureHeightsPerCommit(simulation)).isBetween(0.2, 0.45);
          assertThat(simulation.workload.getFailedCount()).isZero();
        });
  }

  @Test
  void theMembersOfABlockedGroupHoldFewCopiesOfEachRequest() {
    runUnderLoad(
        simulation -> {
          List<Integer> hosts =
              simulation.getClusterState().getGroup(0).getView().getMembersList().stream()
                  .map(Member::getHost)
                  .toList();
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, _, channel, _) ->
                      !hosts.contains(sender)
                          || (channel != Channel.REPLICA && channel != Channel.PROBE));
          simulation.runForMs(4_000);
          long callCount =
              hosts.stream()
                  .map(host -> simulation.cluster.getHost(host).getEnvironment().getMetrics())
                  .mapToLong(
                      metrics ->
                          metrics.getValue("replica_unanswered_calls")
                              + metrics.getValue("replica_waiting_calls"))
                  .sum();
          assertThat(callCount / (4.0 * REQUESTS_PER_SECOND / 2)).isBetween(0.8, 1.8);
        });
  }

  private static double measureHeightsPerCommit(Simulation simulation) {
    long height = simulation.getClusterState().getHead(0).getHeight();
    long commitIndex = simulation.getClusterState().getCommitIndex();
    simulation.runForMs(2_000);
    return (double) (simulation.getClusterState().getHead(0).getHeight() - height)
        / (simulation.getClusterState().getCommitIndex() - commitIndex);
  }

  /** Each of two objects has hosts of its own, none of which is a standby. */
  private static void runUnderLoad(Consumer<Simulation> steps) {
    CoreLogging.disableLogging();
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, 16)
                .setObjects(2, 4)
                .setParameters(Limits.DEFAULT_PARAMETERS)
                .build());
    simulation.workload.usesOneClient = true;
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(REQUESTS_PER_SECOND);
              simulation.runForMs(1_000);
              steps.accept(simulation);
            });
    assertThat(result.failure()).isNull();
  }
}
