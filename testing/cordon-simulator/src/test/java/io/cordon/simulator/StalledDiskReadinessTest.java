package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain counts each ready standby toward its domain's majority and the log's quorum. */
class StalledDiskReadinessTest {
  private static final int STALL_MS = 20_000;

  /** The stalled host is its domain's only standby, or a follower. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStandbyIsNotReadyWhileItsSyncIsBlocked(int hostsPerDomain) {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(5, hostsPerDomain)
                .setObjects(1, 4)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> checkReadiness(simulation, simulation.cluster.getHost(hostsPerDomain - 1)));
  }

  private static void checkReadiness(Simulation simulation, SimulatedHost host) {
    host.getLogStorage().setSyncLatency(Latency.ofMs(STALL_MS, STALL_MS));
    simulation.runForMs(STALL_MS - 1_000);
    assertThat(getNotReadyReason(host)).contains("no sync");

    host.resetLatencies();
    assertThat(simulation.cluster.runUntil(() -> getNotReadyReason(host).isEmpty(), 2 * STALL_MS))
        .isTrue();
  }

  private static String getNotReadyReason(SimulatedHost host) {
    return host.getHandler(Node.class).getStatus().getNotReadyReason();
  }
}
