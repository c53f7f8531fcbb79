package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three members of seven block one object, while their domains fill all their blocks. */
class FullBlockAttackTest {
  private static final Attack.Conditions CONDITIONS =
      new Attack.Conditions(
          20, 9_000, 0, Simulation.DEFAULT_FLOOD_INTERVAL_MS, Attack.Interruption.NONE);

  @Test
  void fullBlocksDelayNeitherRelaysNorSubstitutes() {
    CoreLogging.disableLogging();
    List<Map<String, Long>> counts =
        Stream.of("withhold-replies+valid-flood", "silent+valid-flood", "silent")
            .parallel()
            .map(FullBlockAttackTest::runAttack)
            .toList();

    assertThat(counts.get(0)).containsEntry("requests_failed", 0L);
    assertThat(counts.get(1)).containsKey("view_change");
    assertThat(counts.get(1).getOrDefault("last_failure_ms", 0L))
        .isLessThanOrEqualTo(counts.get(2).getOrDefault("last_failure_ms", 0L) + 500);
  }

  private static Map<String, Long> runAttack(String behavior) {
    Attack attack = new Attack(behavior, 10, 1, 7, List.of(3), false, 2, CONDITIONS);
    RunResult result = new AttackSimulation(attack, TraceOptions.SILENT).runAttack();
    assertThat(result.failure()).as(behavior).isNull();
    return result.counts();
  }
}
