package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Domains 0 and 1 of seven are hostile, and alternate their clock reports. The log never stops. */
class TimeConfirmationTest {
  private final LogDriver driver = LogDriver.startGroup(7, 1, 5);

  @Test
  void hostileReportsAloneRenumberNoView() {
    assertHostileReportsHaveNoEffect();
  }

  @Test
  @ExpectedFailure(
      reason = "With one correct clock ahead, hostile domains switch unconfirmed time on and off",
      messagePattern = "commits with unconfirmed time.*but was: 10")
  void hostileReportsAndOneWrongClockRenumberNoView() {
    driver.getPayload(2).addClockAheadReports(true);

    assertHostileReportsHaveNoEffect();
  }

  private void assertHostileReportsHaveNoEffect() {
    long viewNumber = driver.clusterState.getGroup(0).getView().getNumber();
    int unconfirmedCount = 0;
    for (int step = 0; step < 20; step++) {
      driver.getPayload(0).addClockAheadReports(step % 2 == 0);
      driver.getPayload(1).addClockAheadReports(step % 2 == 0);
      driver.orderBatch(0);
      unconfirmedCount += driver.clusterState.getStanding().getTimeUnconfirmed() ? 1 : 0;
    }

    assertThat(unconfirmedCount).as("commits with unconfirmed time").isZero();
    assertThat(driver.clusterState.getGroup(0).getView().getNumber()).isEqualTo(viewNumber);
  }
}
