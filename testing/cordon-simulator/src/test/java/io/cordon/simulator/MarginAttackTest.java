package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hostile domains are members of one shard of 7, and its first learners. */
class MarginAttackTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "feign-overtaken",
        "attract-requests",
        "withhold-in-turn",
        "steer-substitutes",
        "drop-requests",
        "false-rates",
        "shorten-rounds"
      })
  void threeHostileMembersFailNoRequest(String behavior) {
    assertThat(runAttack(behavior, 13, 3)).containsEntry("requests_failed", 0L);
  }

  @Test
  void membersThatDelayTheCertificationAreSubstituted() {
    assertThat(runAttack("delay-reports", 19, 3)).containsKey("view_change");
  }

  @Test
  @ExpectedFailure(
      reason = "Votes and headers within the witnesses' margins cause no substitution",
      messagePattern = "median latency")
  void repliesJustWithinTheMarginsAtMostDoubleTheLatency() {
    assertThat(runAttack("delay-replies", 19, 3).get("latency_p50_ms"))
        .as("median latency")
        .isLessThanOrEqualTo(2 * runAttack(Attack.NO_BEHAVIOR, 19, 3).get("latency_p50_ms"));
  }

  @Test
  @ExpectedFailure(
      reason = "Each substitution promotes hostile learners, and the next three members withhold",
      messagePattern = "failed requests")
  void nineHostileDomainsOfTheFirstRanksThatWithholdInTurnFailNoRequest() {
    assertThat(runAttack("withhold-in-turn", 28, 4).get("requests_failed"))
        .as("failed requests")
        .isZero();
  }

  private static Map<String, Long> runAttack(
      String behavior, int domainCount, int hostileMemberCount) {
    CoreLogging.disableLogging();
    Attack attack =
        new Attack(
            behavior,
            domainCount,
            /* hostsPerDomain= */ 1,
            /* groupSize= */ 7,
            List.of(hostileMemberCount),
            /* withFaults= */ false,
            /* seed= */ 2,
            new Attack.Conditions(
                40, 10_000, 0, Simulation.DEFAULT_FLOOD_INTERVAL_MS, Attack.Interruption.NONE));
    Scenario scenario =
        attack.createScenario(/* objectsPerShard= */ 1, /* hostileLearnersFirst= */ true);
    RunResult result = new AttackSimulation(attack, scenario, TraceOptions.SILENT).runAttack();
    assertThat(result.failure()).isNull();
    return result.counts();
  }
}
