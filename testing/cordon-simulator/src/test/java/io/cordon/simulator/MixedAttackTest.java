package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Ten domains with busy hosts. Three of them have two of the seven members of each object. */
class MixedAttackTest {
  private static final int DURATION_SECONDS = 15;

  private final AttackScript script = new AttackScript("mixed", 10, 1, 7, List.of(2, 2, 2));

  @Test
  void withoutTheAttackNoRequestFails() {
    assertNoFailureAfter(() -> {});
  }

  @Test
  @ExpectedFailure(
      reason = "The attack's work lengthens the rounds of busy validators until requests time out",
      messagePattern = "failed requests")
  void theMixedAttackFailsNoRequest() {
    assertNoFailureAfter(script::compromiseDomains);
  }

  private void assertNoFailureAfter(Runnable trigger) {
    Workload workload = script.simulation.workload;
    script.setCpuSlowdown(20);
    script.runSteps(
        () -> {
          trigger.run();
          for (int second = 0;
              second < DURATION_SECONDS && workload.getFailedCount() == 0;
              second++) {
            script.simulation.runForMs(1_000);
          }
        });

    assertThat(workload.getCertifiedCount()).isPositive();
    assertThat(workload.getFailedCount()).as("failed requests").isZero();
  }
}
