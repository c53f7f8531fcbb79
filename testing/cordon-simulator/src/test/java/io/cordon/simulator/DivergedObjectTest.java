package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.simulator.faults.FaultyServices;
import org.junit.jupiter.api.Test;

/** The correct members of a diverged object send proofs that endorsers reject. */
class DivergedObjectTest {
  @Test
  void itsProofsDelayNoOtherObjectOfTheSameDomain() {
    Simulation simulation =
        FailureCaseTest.createSimulation(
            TestCluster.newBuilder()
                .setDomains(4, 1)
                .setObjects(8, 1)
                .setParameters(FailureCaseTest.PARAMETERS)
                .build());

    RunResult result = simulation.runScenario(() -> runWithDivergence(simulation));

    assertThat(result.failure()).isNull();
    int host = getMemberHost(simulation, 0);
    assertThat(simulation.workload.getCompletions())
        .anyMatch(request -> request.object() == 0 && !request.certified())
        .filteredOn(
            request -> request.object() != 0 && getMemberHost(simulation, request.object()) == host)
        .isNotEmpty()
        .allMatch(Workload.Completion::certified)
        .allMatch(request -> request.endTimeMs() - request.sendTimeMs() < 1_000);
  }

  private static void runWithDivergence(Simulation simulation) {
    simulation.cluster.startAll(simulation::createHandler);
    simulation.waitUntilServing("the start", /* outage= */ false);
    long startTimeMs = simulation.getClusterState().getLogTimeMs() + 500;
    simulation.faultyServices.setFault(
        FaultyServices.Mode.RESULT_PER_HOST, 0, startTimeMs, Long.MAX_VALUE);
    simulation.monitor.setDivergent(0, true);
    simulation.workload.startLoad(40);
    simulation.runForMs(20_000);
  }

  private static int getMemberHost(Simulation simulation, int object) {
    return StagedAttack.listMembers(simulation, object).getFirst().getHost();
  }
}
