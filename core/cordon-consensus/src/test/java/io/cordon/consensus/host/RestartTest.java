package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.exchange.LogServer;
import io.cordon.fixtures.SimulatedHost;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cold starts and catch-up. */
final class RestartTest {
  private static void restartAll(LogCluster cluster) {
    cluster.simulation.getHosts().forEach(SimulatedHost::crash);
    cluster.simulation.getHosts().forEach(SimulatedHost::restart);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void powerCutsLoseNoCommitAndCauseNoEquivocation(int standbyCount) {
    LogCluster cluster = new LogCluster(4, standbyCount, 1).startCluster();
    SplittableRandom random = cluster.simulation.createRandom();
    for (int cut = 0; cut < 20; cut++) {
      cluster.runForMs(random.nextInt(700));
      restartAll(cluster);
      cluster.waitForCluster(2_000);
    }
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void powerCutsAroundAnEpochBoundaryLoseNoCommit(int standbyCount) {
    LogCluster cluster = new LogCluster(4, standbyCount, 2).startCluster();
    for (int delayMs = 0; delayMs < 70; delayMs += 3) {
      long commitIndex = cluster.scheduleEpochChange(_ -> {});
      cluster.waitUntil(() -> cluster.oracle.getCommitCount() >= commitIndex, 1_000);
      cluster.runForMs(delayMs);
      restartAll(cluster);
      cluster.waitForCluster(2_000);
      assertThat(cluster.getHost(0).log.getStatus().epoch())
          .isEqualTo(cluster.getLatestRoster().getEpoch());
    }
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void powerCutsAtScheduleChangesLoseNoCommit() {
    LogCluster cluster = new LogCluster(7, 1, 3).startCluster();
    for (int domain = 1; domain < 7; domain++) {
      cluster.waitUntil(() -> cluster.getMetric(0, "consensus_anchors") == 7, 30_000);
      cluster.crashDomain(domain);
      cluster.waitUntil(() -> cluster.getMetric(0, "consensus_anchors") < 7, 1_000);
      restartAll(cluster);
      cluster.waitForCluster(2_000);
    }
  }

  @Test
  void powerCutWithOnlyQuorumReturningLosesNoCommit() {
    LogCluster cluster = new LogCluster(7, 1, 4).startCluster();
    cluster.runForMs(3_000);
    restartAll(cluster);
    cluster.crashDomain(0);
    cluster.crashDomain(1);

    cluster.waitForDomains(LogCluster.listRange(2, 7), 2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void clusterThatLostAllDisksStallsAlsoAfterASecondRestart(int standbyCount) {
    LogCluster cluster = new LogCluster(4, standbyCount, 5).startCluster();
    cluster.simulation.getHosts().forEach(SimulatedHost::eraseDisk);
    for (int restart = 0; restart < 2; restart++) {
      restartAll(cluster);
      cluster.runForMs(10_000);
      assertThat(cluster.getHost(0).log.getStatus().round()).isZero();
      assertThat(cluster.getHost(0).log.getStatus().stallReason()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "3,false", "3,true"})
  void domainWithOldOrEmptyDisksRejoinsARunningLogWithoutEquivocating(
      int standbyCount, boolean erased) {
    LogCluster cluster = new LogCluster(4, standbyCount, 6).startCluster();
    List<SimulatedHost> machines = cluster.simulation.getHostsOfDomain(0);
    for (int ageMs : new int[] {30, 300, 9_000}) {
      List<SimulatedHost.DiskImage> images =
          machines.stream().map(SimulatedHost::copyDisk).toList();
      cluster.runForMs(ageMs);
      for (int i = 0; i < standbyCount; i++) {
        if (erased) {
          machines.get(i).eraseDisk();
        } else {
          machines.get(i).restoreDisk(images.get(i));
        }
      }
      machines.forEach(SimulatedHost::restart);
      cluster.waitForCluster(2_000);
    }
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void rolledBackDomainWaitsWhileTheLogDependsOnIt() {
    LogCluster cluster = new LogCluster(4, 1, 7).startCluster();
    cluster.crashDomain(3);
    SimulatedHost.DiskImage image = cluster.getMachine(0).copyDisk();
    cluster.runForMs(200);
    cluster.getMachine(0).restoreDisk(image);
    cluster.getMachine(0).restart();
    cluster.runForMs(500);
    assertThat(cluster.countCommits(3_000)).isZero();
    assertThat(cluster.getHost(0).log.getStatus().stallReason()).contains("lost state");
  }

  @Test
  void shortPauseIsRepairedFromBlocksAndLongPauseFromAChunkedSnapshot() {
    LogCluster cluster = new LogCluster(4, 1, 8);
    cluster.statePaddingBytes = 5 * LogServer.PAGE_BYTES / 2;
    cluster.startCluster();
    for (int pauseMs : new int[] {4_000, 60_000}) {
      assertThat(cluster.getHost(0).restoreCount).isZero();
      cluster.network.partition(List.of(0));
      cluster.getMachine(0).pause();
      cluster.runForMs(pauseMs);
      cluster.network.removePartitions();
      cluster.getMachine(0).resume();
      cluster.waitForCluster(1_000);
    }
    assertThat(cluster.getHost(0).restoreCount).isEqualTo(1);
  }

  @Test
  void hostThatLostOnlyItsSnapshotStoreCatchesUp() {
    LogCluster cluster = new LogCluster(4, 1, 9).startCluster();
    cluster.runForMs(10_000);
    cluster.getMachine(0).crash();
    cluster.getMachine(0).getSnapshotStorage().erase();
    cluster.getMachine(0).restart();

    cluster.waitForCluster(2_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }
}
