package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of four domains is hostile. Each domain has hosts that are no standbys. */
class FloodPenaltyTest {
  private static final int DOMAIN_COUNT = 4;

  @Test
  void everyCorrectHostRestrictsTheFloodingDomainAndNoOther() {
    AttackScript script = createScript("flood");
    // This is the default of the adversarial binary.
    script.simulation.floodIntervalMs = 10;
    script.runSteps(
        () -> {
          script.compromiseDomains();
          script.simulation.runForMs(3_000);

          assertThat(listCorrectHosts(script))
              .allSatisfy(
                  host ->
                      assertThat(listRestrictedDomains(host))
                          .hasSize(1)
                          .noneMatch(domain -> isCorrectDomain(script, domain)));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"false-witness", "frame", "silent"})
  void aHostileDomainCannotHaveACorrectOneRestricted(String behavior) {
    AttackScript script = createScript(behavior);
    script.runSteps(
        () -> {
          script.compromiseDomains();
          for (int second = 0; second < 16; second++) {
            script.simulation.runForMs(1_000);
            assertThat(listCorrectHosts(script))
                .flatMap(FloodPenaltyTest::listRestrictedDomains)
                .noneMatch(domain -> isCorrectDomain(script, domain));
          }
        });
  }

  private static AttackScript createScript(String behavior) {
    return new AttackScript(behavior, DOMAIN_COUNT, 8, 4, List.of(1));
  }

  private static List<SimulatedHost> listCorrectHosts(AttackScript script) {
    return script.simulation.cluster.getHosts().stream()
        .filter(host -> script.isCorrectHost(host.getIndex()))
        .toList();
  }

  private static List<Integer> listRestrictedDomains(SimulatedHost host) {
    return IntStream.range(0, DOMAIN_COUNT)
        .filter(host.getEnvironment()::isRestricted)
        .boxed()
        .toList();
  }

  private static boolean isCorrectDomain(AttackScript script, int domain) {
    return script.isCorrectHost(
        script.simulation.cluster.getHostsOfDomain(domain).getFirst().getIndex());
  }
}
