package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Quorums;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExclusionCostTest {
  private static final int DOMAIN_COUNT = 10;
  private static final int HOSTS_PER_DOMAIN = 4;
  private static final int OBJECT_COUNT = 12;
  private static final int GROUP_SIZE = 7;
  private static final int LIAR_DOMAIN = 1;

  @Test
  void anExclusionCostsOneCertificateForEachDomainAndOneHeaderForEachMember() {
    CoreLogging.disableLogging();
    Scenario scenario = createScenario();
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);

    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(1_000);
              simulation.compromiseDomain(LIAR_DOMAIN);
              simulation.runForMs(7_000);
            });

    assertThat(result.failure()).isNull();
    assertThat(result.counts()).containsEntry("excluded_domains", 1L);
    long certificateCount = DOMAIN_COUNT * (Quorums.getMaxFaulty(DOMAIN_COUNT) + 1L);
    long evidenceCount = 2L * DOMAIN_COUNT;
    long verificationCount = scenario.cluster().getIdentity().getSanctionVerificationCount();
    assertThat(verificationCount)
        .isBetween(
            certificateCount / 2, certificateCount + evidenceCount + OBJECT_COUNT * GROUP_SIZE);
  }

  /** The liar has a replica of every object. */
  private static Scenario createScenario() {
    TestCluster cluster =
        TestCluster.newBuilder()
            .setDomains(DOMAIN_COUNT, HOSTS_PER_DOMAIN)
            .setObjects(OBJECT_COUNT, GROUP_SIZE)
            .setCapacity(OBJECT_COUNT)
            .setParameters(
                Limits.DEFAULT_PARAMETERS.toBuilder()
                    .setRoundIntervalMs(80)
                    .setIdleRoundIntervalMs(80)
                    .build())
            .customizeGenesis(
                genesis ->
                    genesis
                        .getObjectsBuilderList()
                        .forEach(object -> object.addPinnedDomains(LIAR_DOMAIN)))
            .build();
    return new Scenario(
        /* seed= */ 1,
        cluster,
        /* requestsPerSecond= */ 5 * OBJECT_COUNT,
        /* faultKinds= */ List.of(),
        /* faultPhaseMs= */ 0,
        /* meanFaultGapMs= */ 0,
        List.of(LIAR_DOMAIN),
        List.of("wrong-reply"),
        /* outage= */ false);
  }
}
