package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.RangePage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seven domains, so f = 2, Q = 5, and four attestations end an epoch. */
final class EpochQuorumTest {
  private static LogCluster startWithInvalidAttesters(long seed) {
    LogCluster cluster = new LogCluster(7, 1, seed);
    cluster.invalidAttesters.addAll(List.of(5, 6));
    return cluster.startCluster();
  }

  private static long removeDomain(LogCluster cluster, int domain) {
    return cluster.scheduleEpochChange(next -> next.getDomainsBuilder(domain).setRemoved(true));
  }

  private static List<EpochChange> getChanges(LogCluster cluster, int host) {
    return cluster.getHost(host).log.getEpochChain().getChanges();
  }

  @Test
  void aHostRejectsAnEpochChangeOfTooFewDomains() {
    LogCluster cluster = new LogCluster(7, 1, 1).startCluster();
    removeDomain(cluster, 0);
    cluster.waitUntil(() -> !getChanges(cluster, 1).isEmpty(), 1_000);
    EpochChange.Builder change = getChanges(cluster, 1).getFirst().toBuilder();
    assertThat(change.getCertificate().getAttestationsCount()).isEqualTo(4);
    change.getCertificateBuilder().removeAttestations(3);
    LogCluster other = new LogCluster(7, 1, 1).startCluster();

    other.injectMessage(
        1,
        2,
        Channel.CATCH_UP,
        ConsensusMessage.newBuilder()
            .setRangePage(RangePage.newBuilder().addEpochChanges(change))
            .build()
            .toByteString());
    other.runForMs(50);

    assertThat(getChanges(other, 2)).isEmpty();
    assertThat(other.getMetric(2, "consensus_invalid_messages")).isOne();
  }

  /**
   * The hostile domains fall silent and the removed one stops, at any time after one host has
   * applied the last commit. The other four can then complete no round.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20})
  void fourCorrectDomainsEndTheEpochWithoutFurtherRounds(int delayMs) {
    LogCluster cluster = startWithInvalidAttesters(delayMs);
    long lastIndex = removeDomain(cluster, 0);
    cluster.waitUntil(() -> cluster.getHost(1).commitIndex == lastIndex, 1_000);
    cluster.runForMs(delayMs);

    List.of(0, 5, 6).forEach(cluster::crashDomain);

    waitForEpochEnd(cluster);
  }

  /**
   * The four restart before their attestations are in a block. The hostile host 6 serves blocks,
   * but neither answers their cold starts nor passes on the end of the epoch.
   */
  @Test
  void fourCorrectDomainsEndTheEpochWithAnnouncementsAlone() {
    LogCluster cluster = startWithInvalidAttesters(1);
    long lastIndex = removeDomain(cluster, 0);
    cluster.waitUntil(() -> cluster.oracle.getCommitCount() == lastIndex, 1_000);
    LogCluster.listRange(0, 6).forEach(cluster::crashDomain);
    cluster.network.addFilter(
        (sender, _, _, bytes) -> {
          ConsensusMessage message = Messages.parseTrusted(ConsensusMessage.parser(), bytes);
          return sender != 6
              || (!message.hasColdStartAnswer() && message.getProgress().getEpoch() == 0);
        });

    LogCluster.listRange(1, 5).forEach(host -> cluster.getMachine(host).restart());

    waitForEpochEnd(cluster);
  }

  private static void waitForEpochEnd(LogCluster cluster) {
    cluster.waitUntil(
        () ->
            LogCluster.listRange(1, 5).stream()
                .noneMatch(host -> getChanges(cluster, host).isEmpty()),
        5_000);
  }

  /** Five domains create blocks, but only three attest validly. */
  @Test
  void anEpochThatCannotEndStopsGrowingAndEndsWhenADomainReturns() {
    LogCluster cluster = startWithInvalidAttesters(1);
    List.of(3, 4).forEach(cluster::crashDomain);
    long lastIndex = removeDomain(cluster, 6);
    cluster.runForMs(10_000);
    long round = cluster.getMetric(0, "consensus_round");
    cluster.getMachine(1).restart();
    cluster.runForMs(20_000);
    assertThat(cluster.getHost(0).commitIndex).isEqualTo(lastIndex);
    assertThat(cluster.getMetric(0, "consensus_round")).isLessThanOrEqualTo(round + 2);

    cluster.getMachine(3).restart();

    cluster.waitForDomains(List.of(0, 1, 2, 3, 5), 5_000);
  }

  /** Domain d has the standbys 3d to 3d + 2. All five running domains fail over. */
  @Test
  void anEpochEndsAcrossFailoversBesideFSilentDomains() {
    LogCluster cluster =
        new LogCluster(TestCluster.newBuilder().setDomains(7, 3).build(), 1).startCluster();
    List.of(5, 6).forEach(cluster::crashDomain);
    List<Integer> validators =
        LogCluster.listRange(0, 5).stream().map(cluster::findValidator).toList();
    long lastIndex =
        cluster.scheduleEpochChange(
            next -> next.getDomainsBuilder(6).getExclusionBuilder().setCommitIndex(1));
    cluster.waitUntil(() -> cluster.getHost(validators.getFirst()).commitIndex == lastIndex, 1_000);

    validators.forEach(host -> cluster.getMachine(host).crash());

    cluster.waitForDomains(LogCluster.listRange(0, 5), 5_000);
    assertThat(getChanges(cluster, cluster.findValidator(0))).hasSize(1);
  }
}
