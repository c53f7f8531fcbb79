package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each run also checks the promises under attack and the behavior's counters. */
class TargetedAttackTest {
  @ParameterizedTest
  @ValueSource(strings = {"lag-learners", "split-bundles+invalid-tags", "feign-overload"})
  void failsNoRequest(String behavior) {
    assertThat(runAttack(behavior, List.of(2, 1), Attack.DEFAULT_LEARNERS).get("requests_failed"))
        .isZero();
  }

  @Test
  void aFeignedBacklogFailsNoRequest() {
    Map<String, Long> counts = runAttack("feign-backlog", List.of(2), Attack.DEFAULT_LEARNERS);

    assertThat(counts.get("latency_max_ms"))
        .as("latency of the blocked group")
        .isGreaterThan(1_000);
    assertThat(counts.get("requests_failed")).isZero();
  }

  @Test
  void aFeignedBacklogWithoutLearnersFailsNoRequestAfterEightSeconds() {
    Map<String, Long> counts = runAttack("feign-backlog", List.of(2), Attack.NO_LEARNERS);

    assertThat(counts.get("latency_max_ms")).isGreaterThan(4_000);
    assertThat(counts.getOrDefault("last_failure_ms", 0L)).isLessThan(8_000);
  }

  @Test
  @ExpectedFailure(
      reason = "Members that a quorum needs may answer as late as one that works off a backlog",
      messagePattern = "failed requests during a feigned backlog")
  void aFeignedBacklogWithoutLearnersFailsNoRequest() {
    assertThat(runAttack("feign-backlog", List.of(2), Attack.NO_LEARNERS).get("requests_failed"))
        .as("failed requests during a feigned backlog")
        .isZero();
  }

  private static Map<String, Long> runAttack(
      String behavior, List<Integer> hostileMemberCounts, int copyCount) {
    CoreLogging.disableLogging();
    Attack attack =
        new Attack(behavior, 10, 1, 4, hostileMemberCounts, false, 2).withCopyCount(copyCount);
    RunResult result = new AttackSimulation(attack, TraceOptions.SILENT).runAttack();
    assertThat(result.failure()).as("%s", attack).isNull();
    return result.counts();
  }
}
