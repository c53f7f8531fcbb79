package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every quorum needs a hostile member. The simulation itself then tolerates failed requests for 15
 * s.
 */
class BlockingMembersTest {
  /** These run one at a time, because large batches need much heap. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "large-batches",
        "outrun-members",
        "repeat-heights",
        "flood-gaps",
        "flood+withhold-replies"
      })
  void costlyAttacksOfTwoMembersOfFiveFailNoRequest(String behavior) {
    assertNoRequestFails(new Attack(behavior, 7, 1, 5, List.of(2), false, 1));
  }

  @Test
  void fourStallingMembersOfSevenFailNoRequest() {
    assertNoRequestFails(new Attack("stall", 13, 1, 7, List.of(4, 4, 4), false, 1));
  }

  @Test
  void fourWithholdingMembersOfSevenFailNoRequest() {
    assertWithholdingFailsNoRequest(Attack.DEFAULT_LEARNERS);
  }

  @Test
  @ExpectedFailure(
      reason = "Without learners, blocking members are replaced only after requests time out",
      messagePattern = "failed requests of")
  void fourWithholdingMembersWithoutLearnersFailNoRequest() {
    assertWithholdingFailsNoRequest(Attack.NO_LEARNERS);
  }

  private static void assertWithholdingFailsNoRequest(int copyCount) {
    assertNoRequestFails(
        new Attack("withhold-replies", 13, 1, 7, List.of(4, 4, 4), false, 1)
            .withCopyCount(copyCount));
  }

  @Test
  void feignedGapsInGroupsOfSevenFailNoRequestAfterFifteenSeconds() {
    Attack.Conditions conditions =
        new Attack.Conditions(
            10, 45_000, 0, Simulation.DEFAULT_FLOOD_INTERVAL_MS, Attack.Interruption.NONE);
    for (long seed = 1; seed <= 12; seed++) {
      runAttack(new Attack("feign-gap", 13, 1, 7, List.of(3, 4, 4), false, seed, conditions));
    }
  }

  private static void assertNoRequestFails(Attack attack) {
    assertThat(runAttack(attack).counts().get("requests_failed"))
        .as("failed requests of %s", attack)
        .isZero();
  }

  private static RunResult runAttack(Attack attack) {
    CoreLogging.disableLogging();
    RunResult result = new AttackSimulation(attack, TraceOptions.SILENT).runAttack();
    assertThat(result.failure()).as("%s", attack).isNull();
    return result;
  }
}
