package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four of 13 domains attack a group of seven with the default learners, in simulated time. */
class ReplacementTimeTest {
  /** Four hostile members block the group. Two delay only its checkpoints. */
  @ParameterizedTest
  @CsvSource({
    "silent, 4, 2000",
    "silent, 2, 7000",
    "withhold-replies, 4, 5000",
    "withhold-replies+wrong-reply, 2, 3000",
    "valid-flood+wrong-reply, 4, 3000",
    "false-accuse+wrong-reply, 4, 3000",
    "stall+wrong-reply, 4, 3000"
  })
  void hostileMembersAreReplacedInTime(String behavior, int hostileCount, long timeoutMs) {
    AttackScript script =
        AttackScript.createScript(
            behavior, 13, 1, 7, List.of(hostileCount), Attack.DEFAULT_LEARNERS);
    Simulation simulation = script.simulation;
    script.runSteps(
        () -> {
          simulation.runForMs(3_000);
          long startMs = script.getTimeMs();
          script.compromiseDomains();

          StagedAttack.waitUntil(simulation, () -> script.listCorrectMembers().size() == 7, 15_000);

          assertThat(script.getTimeMs() - startMs).isLessThanOrEqualTo(timeoutMs);
          simulation.runForMs(5_000);
          assertThat(simulation.workload.getFailedCount()).isZero();
        });
    assertThat(StagedAttack.listSanctionedHosts(simulation)).noneMatch(script::isCorrectHost);
  }
}
