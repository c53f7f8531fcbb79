package io.cordon.simulator;

import static io.cordon.simulator.StagedAttack.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.node.ClusterOverview;
import io.cordon.node.Node;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two of five domains lie in turn, and only one can be excluded. */
class ExclusionAlarmTest {
  @Test
  void theAlarmNamesTheProvenDomain() {
    CoreLogging.disableLogging();
    Simulation simulation =
        new Simulation(
            new Scenario(
                1,
                RankedCluster.createBuilder(5, 5).build(),
                40,
                List.of(),
                0,
                0,
                List.of(3, 4),
                List.of("wrong-reply"),
                /* outage= */ true),
            TraceOptions.SILENT);

    RunResult result = simulation.runScenario(() -> raiseAlarm(simulation));

    assertThat(result.failure()).isNull();
    assertThat(simulation.cluster.getHost(0).getHandler(Node.class).createOverview().events())
        .filteredOn(event -> event.kind() == ClusterOverview.EventKind.EXCLUSION_ALARM)
        .flatMap(ClusterOverview.Event::subjects)
        .as("domains of the alarm")
        .contains("d03");
  }

  private static void raiseAlarm(Simulation simulation) {
    simulation.cluster.startAll(simulation::createHandler);
    simulation.waitUntilServing("the start", /* outage= */ false);
    simulation.workload.startLoad(40);
    simulation.compromiseDomain(4);
    waitUntil(
        simulation, () -> !simulation.getClusterState().getRoster().isActiveDomain(4), 20_000);
    simulation.compromiseDomain(3);
    waitUntil(
        simulation,
        () -> simulation.getClusterState().getGlobalState().getExclusionAlarm(),
        20_000);
    simulation.runForMs(1_000);
  }
}
