package io.cordon.simulator.checks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Each request costs 256 Ki units, and at most 7,808 more. So request 37 or 38 ends the batch. */
class BatchBudgetTest {
  @Test
  void theExecutorChoosesBetweenTheBounds() {
    assertThat(countStartedRequests(37)).isEqualTo(37);
    assertThat(countStartedRequests(38)).isEqualTo(38);
  }

  @Test
  void anEarlierRefusalIsAViolation() {
    assertThatThrownBy(() -> countStartedRequests(36))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("request 36 is BATCH_FULL");
  }

  @Test
  void aLaterRefusalIsAViolation() {
    assertThatThrownBy(() -> countStartedRequests(39))
        .isInstanceOf(InvariantViolation.class)
        .hasMessageContaining("request 38 is not BATCH_FULL");
  }

  private static int countStartedRequests(int firstFullIndex) {
    BatchBudget budget = new BatchBudget(/* maxValueBytes= */ 0, () -> firstFullIndex);
    int index = 0;
    while (budget.tryStartRequest(index)) {
      budget.chargeUnits(256 << 10);
      index++;
    }
    return index;
  }
}
