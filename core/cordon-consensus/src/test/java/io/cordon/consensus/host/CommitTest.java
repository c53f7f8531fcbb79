package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.ConsensusStatus;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.log.EpochLog;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.runtime.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log without hostile domains. */
final class CommitTest {
  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "4,1", "4,3", "4,5", "7,3", "10,1"})
  void everyPayloadCommitsOnEveryStandbyInThreeRounds(int domainCount, int standbyCount) {
    LogCluster cluster = new LogCluster(domainCount, standbyCount, 1).startCluster();
    cluster.runForMs(1_000);
    cluster.oracle.latenciesMs.clear();

    assertThat(cluster.countCommits(2_000)).isBetween(90L, 101L);
    assertThat(cluster.oracle.getLatencyPercentileMs(99)).isLessThan(70);

    cluster.payloadBytes = 0;
    cluster.runForMs(500);
    cluster.waitForCluster(1_000);
    assertThat(cluster.oracle.committedPayloadCounts).isEqualTo(cluster.oracle.takenPayloadCounts);
    assertThat(cluster.getHost(0).log.getStatus().stallReason()).isEmpty();
  }

  @Test
  void idleLogUsesTheIdleIntervalAndSpeedsUpForAPayload() {
    LogCluster cluster = new LogCluster(4, 1, 2);
    cluster.checkpointsEnabled = false;
    cluster.startCluster();
    cluster.payloadBytes = 0;
    cluster.runForMs(500);
    assertThat(cluster.countCommits(3_000)).isBetween(28L, 31L);

    cluster.oracle.latenciesMs.clear();
    long takenCount = cluster.oracle.takenPayloadCounts[0];
    cluster.payloadBytes = Long.BYTES;
    cluster.getHost(0).log.onPayloadAvailable();
    cluster.waitUntil(() -> cluster.oracle.takenPayloadCounts[0] > takenCount, 25);
    cluster.payloadBytes = 0;
    cluster.waitUntil(() -> !cluster.oracle.latenciesMs.isEmpty(), 70);
  }

  @Test
  void steadyRoundCostsOneMessagePerPeerOneSyncAndOneVerificationPerBlock() {
    LogCluster cluster = new LogCluster(7, 3, 3).startCluster();
    cluster.runForMs(2_000);
    int validator = cluster.findValidator(0);
    int[] messageCounts = new int[2];
    cluster.network.addFilter(
        (sender, receiver, _, _) -> {
          messageCounts[0] += sender == validator ? 1 : 0;
          messageCounts[1] += receiver == validator ? 1 : 0;
          return true;
        });
    long syncCount = cluster.getMachine(validator).getLogStorage().getSyncCount();
    long verificationCount = cluster.keys.getIdentity().getVerificationCount();

    long roundCount = cluster.countCommits(4_000) + 2;

    assertThat(messageCounts[0]).isLessThanOrEqualTo((int) roundCount * (6 + 2));
    assertThat(messageCounts[1]).isLessThanOrEqualTo((int) (roundCount * (6 + 2.1)));
    assertThat(cluster.getMachine(validator).getLogStorage().getSyncCount() - syncCount)
        .isLessThanOrEqualTo(roundCount + 3);
    assertThat(cluster.keys.getIdentity().getVerificationCount() - verificationCount)
        .isLessThanOrEqualTo(roundCount * 7 * 6 + 3 * 21 * 3);
  }

  @Test
  void certificateGrowsToAllDomainsAndVerifiesFromGenesis() throws InvalidMessageException {
    LogCluster cluster = new LogCluster(7, 3, 4).startCluster();
    TestHost follower = cluster.getHost(2);
    cluster.waitUntil(() -> follower.certificate.getAttestationsCount() == 7, 1_000);

    EpochChain chain = new EpochChain(cluster.keys.getIdentity());
    assertThat(chain.minimizeCertificate(follower.certificate).getAttestationsCount()).isEqualTo(3);
  }

  @Test
  void logStopsBelowQuorumAndRunsAtQuorum() {
    LogCluster cluster = new LogCluster(7, 1, 5).startCluster();
    LogCluster.listRange(4, 7).forEach(cluster::crashDomain);
    cluster.runForMs(500);
    assertThat(cluster.countCommits(2_000)).isZero();
    ConsensusStatus status = cluster.getHost(0).log.getStatus();
    assertThat(status.stallReason()).contains("5 are needed");
    assertThat(status.getSilentDomains()).contains(4, 5, 6);

    cluster.getMachine(4).restart();
    cluster.waitForDomains(LogCluster.listRange(0, 5), 1_000);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
    assertThat(cluster.getHost(0).log.getStatus().getSilentDomains()).containsExactly(5, 6);
  }

  @Test
  void deathOfThirteenOfFortyDomainsKeepsPaceAndLatency() {
    LogCluster cluster = new LogCluster(40, 1, 6).startCluster();
    cluster.oracle.latenciesMs.clear();
    LogCluster.listRange(27, 40).forEach(cluster::crashDomain);

    assertThat(cluster.countCommits(2_000)).isGreaterThan(90);
    assertThat(cluster.oracle.getLatencyPercentileMs(100)).isLessThan(160);
    assertThat(cluster.getMetric(0, "consensus_anchors")).isEqualTo(27);
  }

  @Test
  void logResumesWithinOneSecondOfAnEvenPartitionOfOneMinute() {
    LogCluster cluster = new LogCluster(10, 3, 7).startCluster();
    cluster.network.partition(LogCluster.listRange(0, 15));
    cluster.runForMs(500);
    assertThat(cluster.countCommits(60_000)).isZero();

    cluster.network.removePartitions();
    cluster.waitForDomains(LogCluster.listRange(0, 10), 1_000);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
  }

  @Test
  void largePayloadsShortenTheRetainedHistory() {
    LogCluster cluster = LogCluster.createWithLargestBlocks(9);
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    cluster.startCluster();

    // The usual 320 rounds would take 173 MiB.
    for (int round = 0; round < 340; round++) {
      cluster.runForMs(20);
      assertThat(cluster.getHost(0).log.getDag().getRetainedBytes()).isLessThan(100L << 20);
    }
    assertThat(cluster.oracle.getCommitCount()).isGreaterThan(320);
  }

  @Test
  void memoryAndDiskStayBoundedWithoutRequestedCheckpoints() {
    LogCluster cluster = new LogCluster(4, 1, 8);
    cluster.checkpointsEnabled = false;
    cluster.startCluster();
    int boundRounds = EpochLog.MAX_CHECKPOINT_INTERVAL_ROUNDS + Committer.GARBAGE_DEPTH_ROUNDS + 20;
    for (int second = 0; second < 40; second++) {
      cluster.runForMs(1_000);
      assertThat(cluster.getMetric(0, "consensus_retained_rounds")).isLessThan(boundRounds);
      assertThat(cluster.getMachine(0).getLogStorage().listKeys(Table.CONSENSUS_BLOCKS).size())
          .isLessThan(boundRounds);
    }
  }
}
