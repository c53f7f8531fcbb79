package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.protocol.Downtimes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domains 0 and 1 of seven are hostile. */
class TimeConfirmationTest {
  private final LogDriver driver = LogDriver.startGroup(7, 1, 5);

  @Test
  void hostileReportsAloneRenumberNoView() {
    assertHostileReportsHaveNoEffect();
  }

  @Test
  void hostileReportsAndOneWrongClockRenumberNoView() {
    driver.getPayload(2).addClockAheadReports(true);

    assertHostileReportsHaveNoEffect();
  }

  @Test
  void aMajorityOfTheRunningDomainsMarksLogTimeAsUnconfirmed() {
    driver.silentDomains.addAll(List.of(5, 6));
    driver.runFor(5_000);

    assertThreeCorrectReportsCount();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void domainsThatStayDownDoNotOutvoteTheReportsOfADowntime(boolean hasTimeGap) {
    driver.silentDomains.addAll(List.of(5, 6));
    if (hasTimeGap) {
      driver.logTimeMs += 4_000;
    } else {
      List.of(2, 3, 4).forEach(domain -> driver.bootIds.put(domain, 2L));
    }

    assertThreeCorrectReportsCount();
  }

  @Test
  void theReportOfADomainThatStoppedBeforeAStallExpires() {
    driver.getPayload(2).addClockAheadReports(true);
    driver.applyCommit();
    driver.silentDomains.add(2);
    driver.logTimeMs += 4_000;
    List.of(3, 4).forEach(domain -> driver.getPayload(domain).addClockAheadReports(true));
    driver.runFor(5_000);

    assertThat(driver.clusterState.getGlobalState().getTimeUnconfirmed()).isFalse();
  }

  @Test
  void aDomainThatStopsAfterReportingADowntimeDoesNotConfirmLogTime() {
    driver.silentDomains.addAll(List.of(5, 6));
    driver.logTimeMs += 4_000;
    assertThreeCorrectReportsCount();
    driver.silentDomains.clear();
    driver.silentDomains.add(2);
    driver.runFor(30_000);

    assertThat(driver.clusterState.getGlobalState().getTimeUnconfirmed()).isTrue();
  }

  @Test
  void unconfirmedLogTimeDoesNotAgeTheChangeHistory() {
    long startMs = driver.clusterState.getLogTimeMs();
    List<Integer> domains = driver.clusterState.getRoster().getActiveDomains();
    domains.forEach(domain -> driver.getPayload(domain).addClockAheadReports(true));
    driver.applyCommit();
    for (int step = 0; step < 30; step++) {
      driver.logTimeMs += Duration.ofMinutes(step == 10 ? 60 : 2).toMillis();
      driver.applyCommit();
    }
    assertThat(getExpiryTimeMs()).isBetween(startMs - 60_000, startMs);

    domains.forEach(domain -> driver.getPayload(domain).addClockAheadReports(false));
    driver.runFor(1_000);
    assertThat(getExpiryTimeMs()).isBetween(startMs - 60_000, startMs);
    driver.logTimeMs += 120_000;
    driver.applyCommit();
    assertThat(getExpiryTimeMs()).isGreaterThan(driver.clusterState.getLogTimeMs() - 61_000);
  }

  /** The retention is one minute. */
  private long getExpiryTimeMs() {
    return Downtimes.subtractUptime(
        driver.clusterState.getLogTimeMs(),
        60_000,
        driver.clusterState.getGlobalState().getDowntimesList());
  }

  private void assertThreeCorrectReportsCount() {
    List.of(2, 3, 4).forEach(domain -> driver.getPayload(domain).addClockAheadReports(true));
    driver.applyCommit();
    assertThat(driver.clusterState.getGlobalState().getTimeUnconfirmed()).isTrue();
  }

  private void assertHostileReportsHaveNoEffect() {
    long viewNumber = driver.clusterState.getGroup(0).getView().getNumber();
    int unconfirmedCount = 0;
    for (int step = 0; step < 20; step++) {
      driver.getPayload(0).addClockAheadReports(step % 2 == 0);
      driver.getPayload(1).addClockAheadReports(step % 2 == 0);
      driver.orderBatch(0);
      unconfirmedCount += driver.clusterState.getGlobalState().getTimeUnconfirmed() ? 1 : 0;
    }

    assertThat(unconfirmedCount).as("commits with unconfirmed time").isZero();
    assertThat(driver.clusterState.getGroup(0).getView().getNumber()).isEqualTo(viewNumber);
  }
}
