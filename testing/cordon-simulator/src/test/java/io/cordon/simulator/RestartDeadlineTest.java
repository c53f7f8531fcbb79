package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's deadlines include the downtime of a cluster whose log has not resumed yet. */
class RestartDeadlineTest {
  private static final int DOMAIN_COUNT = 4;
  private static final long DOWNTIME_MS = 30_000;

  /** The time for which restarted managers answer clients before they reach each other. */
  private static final long CONNECTION_DELAY_MS = 2_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void requestsSignedBeforeTheLogResumesDoNotExpire(int hostsPerDomain) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder().setDomains(DOMAIN_COUNT, hostsPerDomain).build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          simulation.cluster.getHosts().forEach(SimulatedHost::crash);
          simulation.runForMs(DOWNTIME_MS);
          simulation.workload.startLoad(100);
          for (SimulatedHost host : simulation.cluster.getHosts()) {
            simulation.cluster.getNetwork().partition(List.of(host.getIndex()));
          }
          simulation.cluster.getHosts().forEach(SimulatedHost::restart);
          long restartMs = simulation.cluster.getScheduler().getTimeMs();
          simulation.runForMs(CONNECTION_DELAY_MS);
          simulation.cluster.getNetwork().removePartitions();
          simulation.runForMs(6_000);
          assertThat(simulation.workload.getCompletions())
              .filteredOn(completion -> completion.sendTimeMs() >= restartMs)
              .hasSizeGreaterThan(500)
              .filteredOn(completion -> !completion.certified())
              .as("failed requests after the restart at %d ms", restartMs)
              .isEmpty();
        });
  }
}
