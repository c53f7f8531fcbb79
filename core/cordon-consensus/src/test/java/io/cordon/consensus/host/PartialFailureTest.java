package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.Latency;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domain 3 is down, so the log needs domain 0, whose standbys run but are impaired. */
final class PartialFailureTest {
  private static LogCluster startCluster() {
    LogCluster cluster = new LogCluster(4, 3, 1).startCluster();
    cluster.crashDomain(3);
    cluster.runForMs(2_000);
    return cluster;
  }

  @Test
  void validatorThatReachesOnlyItsOwnStandbysIsReplaced() {
    LogCluster cluster = startCluster();
    int validator = cluster.findValidator(0);
    for (int host = 3; host < 12; host++) {
      cluster.network.setLinkBlocked(validator, host, true);
      cluster.network.setLinkBlocked(host, validator, true);
    }

    cluster.waitForDomains(List.of(0, 1, 2), 5_000);

    assertThat(cluster.findValidator(0)).isNotEqualTo(validator);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anIsolatedValidatorIsReplacedByItsOnlyRunningFollower(int followerOffset) {
    LogCluster cluster = startCluster();
    int validator = cluster.findValidator(0);
    cluster.getMachine((validator + followerOffset) % 3).crash();
    for (int host = 3; host < 12; host++) {
      cluster.network.setLinkBlocked(validator, host, true);
      cluster.network.setLinkBlocked(host, validator, true);
    }
    cluster.runForMs(500);

    cluster.waitForDomains(List.of(0, 1, 2), 5_000);
    assertThat(cluster.findValidator(0)).isNotEqualTo(validator);
  }

  @Test
  void validatorKeepsItsRoleIfItsFollowersAreCutOffToo() {
    LogCluster cluster = startCluster();
    int validator = cluster.findValidator(0);
    cluster.network.partition(List.of(0, 1, 2));

    assertThat(
            cluster.simulation.runUntil(
                () -> !cluster.getHost(validator).log.isValidator(), 20_000))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 900, 1_200, 2_500})
  void standbysWithSlowDisksElectAValidator(int syncMs) {
    LogCluster cluster = startCluster();
    int validator = cluster.findValidator(0);
    setSyncLatency(cluster, syncMs);
    cluster.getMachine(validator).crash();
    cluster.getMachine(validator).restart();
    cluster.runForMs(100);

    cluster.waitForDomains(List.of(0, 1, 2), 20L * syncMs);
  }

  @Test
  void standbysWithSyncsOfFourSecondsElectAValidator() {
    standbysWithSlowDisksElectAValidator(4_000);
  }

  @Test
  void aValidatorWithSlowDisksAwaitsASyncThatIsQueuedBehindAnother() {
    LogCluster cluster = startCluster();
    setSyncLatency(cluster, 4_000);
    cluster.runForMs(10_000);
    cluster.waitForDomains(List.of(0, 1, 2), 80_000);
    int validator = cluster.findValidator(0);

    setSyncLatency(cluster, 8_000);
    cluster.runForMs(4_500);
    setSyncLatency(cluster, 4_000);
    cluster.runForMs(9_000);

    assertThat(cluster.findValidator(0)).isEqualTo(validator);
  }

  private static void setSyncLatency(LogCluster cluster, int syncMs) {
    for (int host = 0; host < 3; host++) {
      cluster.getMachine(host).getLogStorage().setSyncLatency(Latency.ofMs(syncMs, syncMs));
    }
  }
}
