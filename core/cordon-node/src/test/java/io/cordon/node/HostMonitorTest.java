package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.HostReport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Domain 0 has the standbys 0, 1 and 2, and the ordinary host 3. */
class HostMonitorTest {
  private final Roster roster = TestCluster.newBuilder().setDomains(4, 4).build().getRoster();
  private final HostMonitor monitor = new HostMonitor(Limits.DEFAULT_PARAMETERS, 0, 0);
  private long nowMs;

  @Test
  void hostIsSilentAtTheSuspicionTimeoutAndNotBefore() {
    monitor.onHeartbeat(3, List.of());
    runStandbys(4_000 - HostMonitor.TICK_MS);
    assertThat(monitor.getSilentHosts()).isEmpty();
    runStandbys(HostMonitor.TICK_MS);
    assertThat(monitor.getSilentHosts()).containsExactly(3);
  }

  @Test
  void hostThatWasNeverHeardGetsTheGracePeriod() {
    runStandbys(20_000 - HostMonitor.TICK_MS);
    assertThat(monitor.getSilentHosts()).isEmpty();
    runStandbys(HostMonitor.TICK_MS);
    assertThat(monitor.getSilentHosts()).containsExactly(3);
  }

  @Test
  void pauseOfTheStandbyItselfSilencesNobody() {
    monitor.onHeartbeat(3, List.of());
    nowMs += 60_000;
    monitor.advanceTime(roster, nowMs);
    assertThat(monitor.getSilentHosts()).isEmpty();
  }

  @Test
  void reportNeedsMajorityOfStandbys() {
    monitor.onHeartbeat(0, List.of(3));
    monitor.onHeartbeat(3, List.of(3));
    assertThat(monitor.createReports(roster, List.of())).isEmpty();
    monitor.onHeartbeat(2, List.of(3));
    assertThat(monitor.createReports(roster, List.of())).containsExactly(createReport(true));
    assertThat(monitor.createReports(roster, List.of(3))).isEmpty();
  }

  @Test
  void downHostIsReportedUpOnlyAfterItsHeartbeat() {
    runStandbys(100);
    assertThat(monitor.createReports(roster, List.of(3))).isEmpty();
    monitor.onHeartbeat(3, List.of());
    assertThat(monitor.createReports(roster, List.of(3))).containsExactly(createReport(false));
  }

  @Test
  void withTheShortestTimeoutAHostIsUnresponsiveOnlyAfterTwoMissedHeartbeats() {
    HostMonitor shortMonitor =
        new HostMonitor(
            Limits.DEFAULT_PARAMETERS.toBuilder().setSuspicionTimeoutMs(800).build(), 0, 0);
    shortMonitor.onHeartbeat(3, List.of());
    while (nowMs < 2 * FeedSubscriber.HEARTBEAT_INTERVAL_MS) {
      nowMs += HostMonitor.TICK_MS;
      shortMonitor.advanceTime(roster, nowMs);
      assertThat(shortMonitor.createUnresponsiveReports()).isEmpty();
    }
    shortMonitor.advanceTime(roster, nowMs + HostMonitor.TICK_MS);
    assertThat(shortMonitor.createUnresponsiveReports())
        .containsExactly(HostReport.newBuilder().setHost(3).setUnresponsive(true).build());
  }

  private void runStandbys(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      roster.getStandbys(0).forEach(standby -> monitor.onHeartbeat(standby, List.of()));
      nowMs += HostMonitor.TICK_MS;
      monitor.advanceTime(roster, nowMs);
    }
  }

  private static HostReport createReport(boolean down) {
    return HostReport.newBuilder().setHost(3).setDown(down).build();
  }
}
