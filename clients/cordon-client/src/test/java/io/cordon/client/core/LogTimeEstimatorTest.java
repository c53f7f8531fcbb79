package io.cordon.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.VerifiedState;
import io.cordon.fixtures.ScriptedAuthority;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTimeEstimatorTest {
  private static final long LOG_TIME_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private final TestCluster cluster =
      TestCluster.newBuilder()
          .setDomains(7, 1)
          .setParameters(
              Limits.DEFAULT_PARAMETERS.toBuilder().setMaxRequestLifetimeMs(2_000).build())
          .build();
  private final ScriptedAuthority authority = new ScriptedAuthority(cluster);

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void twoHostileDomainsOfSevenDoNotMoveTheEstimate(long ageMs) throws InvalidMessageException {
    LogTimeEstimator estimator = new LogTimeEstimator(() -> LOG_TIME_MS, () -> 0);
    for (int host = 0; host < 7; host++) {
      boolean hostile = host < 2;
      VerifiedState state = certifyState(hostile ? LOG_TIME_MS - HOUR_MS : LOG_TIME_MS);
      assertThat(estimator.addReport(host, state, hostile ? ageMs : 0, 1)).isEqualTo(!hostile);
      assertThat(estimator.getLogTimeMs()).isEqualTo(LOG_TIME_MS);
    }
  }

  @Test
  void aWallClockThatIsAheadIsCorrectedByTheFifthDomainOfSeven() throws InvalidMessageException {
    LogTimeEstimator estimator = new LogTimeEstimator(() -> LOG_TIME_MS + HOUR_MS, () -> 0);
    for (int host = 0; host < 5; host++) {
      assertThat(estimator.isConfirmed()).isFalse();
      estimator.addReport(host, certifyState(LOG_TIME_MS - 700), 700, 0);
    }
    assertThat(estimator.isConfirmed()).isTrue();
    assertThat(estimator.getLogTimeMs()).isEqualTo(LOG_TIME_MS);
  }

  /** With max_request_lifetime_ms 2000, a client asks for a deadline in 1600 ms. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7})
  void aToleratedLeadOfTheWallClockDoesNotExtendDeadlines(int reportCount)
      throws InvalidMessageException {
    LogTimeEstimator estimator = new LogTimeEstimator(() -> LOG_TIME_MS + 700, () -> 0);
    for (int host = 0; host < reportCount; host++) {
      estimator.addReport(host, certifyState(LOG_TIME_MS), 0, 0);
    }

    assertThat(estimator.computeDeadlineMs(1_600) - LOG_TIME_MS)
        .as("lifetime in log time")
        .isBetween(1_600L, 2_000L);
  }

  private VerifiedState certifyState(long logTimeMs) throws InvalidMessageException {
    return VerifiedState.verifyState(
        cluster.getIdentity(), null, false, authority.certifyState(logTimeMs));
  }
}
