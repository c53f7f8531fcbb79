package io.cordon.consensus.validator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.host.LogCluster;
import io.cordon.protocol.Limits;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundIntervalTest {
  private RoundInterval.Sample sample = new RoundInterval.Sample(0, 0, 0);
  private final RoundInterval interval = new RoundInterval(Limits.DEFAULT_PARAMETERS, sample);

  private int domainCount = 40;
  private boolean loopShared;

  @Test
  void requestConvergesOnTheTargetShareAndFallsAgainWithTheCost() {
    addSamples(40, 5, 21);
    assertThat(interval.getRequestedMs()).isEqualTo(2100 / RoundInterval.TARGET_BUSY_PERCENT);
    addSamples(80, 5, 7);
    assertThat(interval.getRequestedMs()).isEqualTo(700 / RoundInterval.TARGET_BUSY_PERCENT);
  }

  @ParameterizedTest
  @CsvSource({"7, 10", "21, 30", "40, 50", "102, 120"})
  void warmValidatorNeedsASmallerIdleShareInLongRounds(int busyMs, int expectedMs) {
    interval.endWarmUp();

    addSamples(80, 2, busyMs);

    assertThat(interval.getRequestedMs()).isEqualTo(expectedMs);
  }

  @Test
  void occasionalExpensiveCommitsRaiseTheRequestOnlyByTheirMeanCost() {
    long busyMs = 0;
    long requestSumMs = 0;
    for (int round = 1; round <= 400; round++) {
      busyMs += round % 5 == 0 ? 140 : 35;
      if (interval.isSampleDue(150L * round, round)) {
        interval.addSample(new RoundInterval.Sample(150L * round, busyMs, round), 40, false);
      }
      requestSumMs += round > 200 ? interval.getRequestedMs() : 0;
    }

    // The mean cost of 56 ms needs 80.
    assertThat(requestSumMs / 200).isBetween(78L, 84L);
  }

  @Test
  void saturatedValidatorThatCatchesUpRequestsLongerRounds() {
    addSamples(40, 50, 5);

    assertThat((long) interval.getRequestedMs()).isGreaterThan(interval.getIntervalMs());
  }

  @Test
  void stalledLogAndNewEpochLeaveTheRequest() {
    addSamples(40, 5, 18);
    int expectedMs = interval.getRequestedMs();
    interval.addSample(new RoundInterval.Sample(20_000, 19_000, sample.round()), 40, false);
    interval.addSample(new RoundInterval.Sample(21_000, 20_000, 1), 40, false);
    assertThat(interval.getRequestedMs()).isEqualTo(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 38, 30",
    "1, 4000000000, 40",
    "13, 4000000000, 40",
    "16, 190, 40",
    "17, 90, 90",
    "17, 190, 190",
    "13, 0, 30",
    "23, 0, 30",
    "24, 0, 20"
  })
  void thirteenHostileAndThreeSlowDomainsOfFortyAddAtMostAThird(
      int count, long requestMs, long expectedMs) {
    long[] requestsMs = new long[40];
    Arrays.fill(requestsMs, 30);
    Arrays.fill(requestsMs, 0, count, requestMs);
    interval.selectInterval(requestsMs, 13);
    assertThat(interval.getIntervalMs()).isEqualTo(expectedMs);
  }

  @Test
  void busyValidatorsOfASmallClusterKeepTheConfiguredInterval() {
    domainCount = 4;
    loopShared = true;
    addSamples(40, 5, 54);
    long[] requestsMs = new long[domainCount];
    Arrays.fill(requestsMs, interval.getRequestedMs());
    interval.selectInterval(requestsMs, 1);
    assertThat(interval.getIntervalMs()).isEqualTo(20);
  }

  @Test
  void dedicatedValidatorRequestsUpToASixteenthOfTheSuspicionTimeout() {
    addSamples(40, 1, 133);
    assertThat(interval.getRequestedMs()).isEqualTo(190);
    addSamples(40, 1, 250);
    assertThat(interval.getRequestedMs()).isEqualTo(250);
  }

  @Test
  void logSlowsDownWhileSixOfThirteenValidatorsAreBusy() {
    LogCluster cluster = new LogCluster(13, 1, 1).startCluster();
    for (int host = 0; host < 5; host++) {
      cluster.getMachine(host).setBusyPercent(100);
    }
    cluster.runForMs(3_000);
    assertThat(cluster.countCommits(1_000)).isBetween(48L, 51L);

    cluster.getMachine(5).setBusyPercent(100);
    cluster.runForMs(3_000);
    assertThat(cluster.countCommits(1_000)).isBetween(24L, 27L);

    cluster.getMachine(5).setBusyPercent(0);
    cluster.runForMs(5_000);
    assertThat(cluster.countCommits(1_000)).isBetween(48L, 51L);
  }

  @Test
  void busyValidatorsSlowDownUntilTheLastDomainHasStarted() {
    LogCluster cluster = new LogCluster(13, 1, 1);
    for (int host = 0; host < 12; host++) {
      cluster.getMachine(host).setBusyPercent(100);
      cluster.startHost(host);
    }
    cluster.runForMs(4_000);
    assertThat(cluster.countCommits(1_000)).isBetween(8L, 10L);

    cluster.startHost(12);
    cluster.runForMs(2_000);
    assertThat(cluster.countCommits(1_000)).isBetween(24L, 27L);
  }

  @ParameterizedTest
  @CsvSource({"60, 60", "170, 170", "4000000000, 180"})
  void slowestValidatorGetsUpToThreeTimesTheOwnRequestAfterAStart(long requestMs, long expectedMs) {
    addSamples(200, 5, 42);
    long[] requestsMs = new long[40];
    Arrays.fill(requestsMs, 60);
    requestsMs[0] = requestMs;

    interval.selectInterval(requestsMs, 13);
    interval.extendForWarmUp(/* allDomainsStarted= */ true);

    assertThat(interval.getIntervalMs()).isEqualTo(expectedMs);
  }

  @Test
  void hostileRequestsLessThanDoubleTheIntervalOfUnequalValidators() {
    assertThat(computeStableIntervalMs(13)).isLessThan(2 * computeStableIntervalMs(0));
  }

  /** The median validator needs 18 ms a round, and a quarter of its time whatever the interval. */
  private static long computeStableIntervalMs(int hostileCount) {
    RoundInterval selector =
        new RoundInterval(Limits.DEFAULT_PARAMETERS, new RoundInterval.Sample(0, 0, 0));
    long[] requestsMs = new long[40];
    for (int step = 0; step < 200; step++) {
      double busyMs = 18 + selector.getIntervalMs() / 4.0;
      Arrays.setAll(
          requestsMs,
          domain ->
              Math.min(
                  250,
                  (long) (busyMs * (70 + 5 * (domain % 13)) / RoundInterval.TARGET_BUSY_PERCENT)));
      Arrays.fill(requestsMs, 0, hostileCount, Integer.MAX_VALUE);
      selector.selectInterval(requestsMs, 13);
    }
    return selector.getIntervalMs();
  }

  private void addSamples(int sampleCount, int roundsPerSample, int busyMsPerRound) {
    for (int index = 0; index < sampleCount; index++) {
      sample =
          new RoundInterval.Sample(
              sample.timeMs() + RoundInterval.SAMPLE_INTERVAL_MS,
              sample.busyTimeMs() + (long) roundsPerSample * busyMsPerRound,
              sample.round() + roundsPerSample);
      interval.addSample(sample, domainCount, loopShared);
    }
  }
}
