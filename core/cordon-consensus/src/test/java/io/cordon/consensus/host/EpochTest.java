package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.ConsensusStatus;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.exchange.LogServer;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.SignatureScheme;
import io.cordon.protocol.proto.Attestation;
import io.cordon.protocol.proto.Domain;
import io.cordon.protocol.proto.EpochChange;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the membership. */
final class EpochTest {
  private static void excludeDomain(Membership.Builder membership, int domain) {
    membership.getDomainsBuilder(domain).getExclusionBuilder().setCommitIndex(1);
  }

  private static void setStandbys(Membership.Builder membership, int domain, List<Integer> hosts) {
    membership.getDomainsBuilder(domain).clearStandbys().addAllStandbys(hosts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void exclusionCostsAFewRoundsNoSnapshotAndLowersTheQuorum(int standbyCount)
      throws InvalidMessageException {
    LogCluster cluster = new LogCluster(8, standbyCount, 1).startCluster();
    cluster.scheduleEpochChange(membership -> excludeDomain(membership, 7));
    assertThat(cluster.countCommits(1_000)).isGreaterThan(41);

    for (int host = 0; host < 7 * standbyCount; host++) {
      assertThat(cluster.getHost(host).restoreCount).isZero();
      EpochChain verified =
          new EpochChain(cluster.keys.getIdentity())
              .extendChain(cluster.getHost(host).log.getEpochChain().getChanges());
      assertThat(verified.getRoster().getQuorum()).isEqualTo(5);
    }
    cluster.crashDomain(6);
    cluster.crashDomain(5);
    cluster.waitForDomains(LogCluster.listRange(0, 5), 300);
    cluster.crashDomain(4);
    cluster.runForMs(300);
    assertThat(cluster.countCommits(1_000)).isZero();
  }

  @Test
  void invalidAttestationSignaturesDoNotEnterTheEpochChange() throws InvalidMessageException {
    LogCluster cluster = new LogCluster(4, 1, 2).startCluster();
    Attestation invalid =
        Attestation.newBuilder()
            .setSignature(ByteString.copyFrom(new byte[SignatureScheme.SIGNATURE_BYTES]))
            .build();
    int[] forgedCount = {0};
    Consumer<Block> forge =
        block -> {
          ByteString forged =
              Behaviors.forgeBlock(
                  cluster.keys,
                  block,
                  (_, content) -> {
                    forgedCount[0] += content.getAttestationsCount();
                    content.getAttestationsBuilderList().forEach(a -> a.setAttestation(invalid));
                  });
          for (int host = 1; host < 4; host++) {
            cluster.injectMessage(
                0, host, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(forged)));
          }
        };
    cluster.setBehavior(0, Behaviors.createIntercepting(cluster, 1, forge));
    cluster.scheduleEpochChange(_ -> {});
    cluster.runForMs(500);

    assertThat(forgedCount[0]).isPositive();
    List<EpochChange> changes = cluster.getHost(1).log.getEpochChain().getChanges();
    assertThat(new EpochChain(cluster.keys.getIdentity()).extendChain(changes).getChanges())
        .hasSize(1);
  }

  @Test
  void hostThatMissedManyEpochsCatchesUpFromGenesis() {
    LogCluster cluster = new LogCluster(5, 1, 3).startCluster();
    cluster.getMachine(0).eraseDisk();
    for (int i = 0; i < 3 * LogServer.MAX_EPOCH_CHANGES_PER_PAGE; i++) {
      cluster.scheduleEpochChange(_ -> {});
    }
    cluster.scheduleEpochChange(membership -> excludeDomain(membership, 4));
    cluster.runForMs(1_000);
    cluster.getMachine(0).restart();

    cluster.waitForCluster(4_000);
    assertThat(cluster.getHost(0).log.getEpochChain().getRoster().isActiveDomain(4)).isFalse();
  }

  @Test
  void standbysCanBeReplacedGrownAndShrunk() {
    LogCluster cluster =
        new LogCluster(TestCluster.newBuilder().setHostCounts(10, 1, 1, 1).build(), 4);
    cluster.startCluster().crashDomain(3);
    List<List<Integer>> lists =
        List.of(List.of(5, 6, 7), List.of(7), List.of(0, 1, 7, 8, 9), List.of(9, 2, 3), List.of(0));
    for (List<Integer> standbys : lists) {
      cluster.scheduleEpochChange(membership -> setStandbys(membership, 0, standbys));
      cluster.runForMs(200);
      cluster.waitForDomains(List.of(0, 1, 2), 4_000);
      standbys.forEach(host -> cluster.waitForHost(host, 2_000));
      assertThat(standbys).contains(cluster.findValidator(0));
      cluster.runForMs(8_000);
    }
    assertThat(cluster.getHost(9).log.getStatus().role()).isEqualTo(ConsensusStatus.Role.OBSERVER);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  @Test
  void newStandbyDoesNotTakeBlocksOfTheOldEpochForLostState() {
    LogCluster cluster =
        new LogCluster(TestCluster.newBuilder().setHostCounts(3, 1, 1, 1).build(), 6);
    cluster.startCluster().crashDomain(3);
    long commitIndex =
        cluster.scheduleEpochChange(membership -> setStandbys(membership, 0, List.of(0)));
    cluster.waitUntil(() -> cluster.getHost(3).commitIndex >= commitIndex, 1_000);
    // Host 3 stays in the old epoch, where it holds blocks of domain 0, until it has answered.
    boolean[] answered = {false};
    cluster.network.addFilter(
        (_, receiver, _, bytes) -> {
          ConsensusMessage message = Messages.parseTrusted(ConsensusMessage.parser(), bytes);
          answered[0] |= message.getColdStartAnswer().hasLatestHeader();
          return receiver != 3 || answered[0] || message.hasColdStartQuery();
        });
    cluster.waitUntil(() -> answered[0], 2_000);

    cluster.waitForDomains(List.of(0, 1, 2), 2_000);
  }

  @Test
  void addedDomainStartsFromGenesisAndCountsTowardTheQuorum() {
    LogCluster cluster = new LogCluster(4, 1, 5).startCluster();
    cluster.runForMs(10_000);
    int host = cluster.simulation.addHost(4).getIndex();
    cluster.startHost(host);
    ByteString publicKey = cluster.keys.getScheme().derivePublicKey(TestCluster.getHostKey(host));
    cluster.scheduleEpochChange(
        membership ->
            membership
                .addDomains(Domain.newBuilder().setName("d04").addStandbys(host))
                .addHosts(
                    Host.newBuilder().setName("d04-h00").setDomain(4).setPublicKey(publicKey)));
    cluster.waitForCluster(4_000);

    cluster.crashDomain(0);
    cluster.waitForDomains(LogCluster.listRange(1, 5), 300);
    cluster.crashDomain(4);
    cluster.runForMs(300);
    assertThat(cluster.countCommits(1_000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void epochChangeDelaysTheNextCommitByLessThanOneInterval(int standbyCount) {
    LogCluster cluster = new LogCluster(8, standbyCount, 1).startCluster();
    cluster.scheduleEpochChange(membership -> excludeDomain(membership, 7));
    long longestGapMs = 0;
    for (int count = 0; count < 40; count++) {
      long commitIndex = cluster.getMetric(0, "consensus_commit_index");
      long startMs = cluster.getTimeMs();
      while (cluster.getMetric(0, "consensus_commit_index") == commitIndex) {
        cluster.runForMs(1);
      }
      longestGapMs = Math.max(longestGapMs, cluster.getTimeMs() - startMs);
    }

    assertThat(cluster.getHost(0).log.getEpochChain().getRoster().getEpoch()).isOne();
    assertThat(longestGapMs).isLessThan(2L * Limits.DEFAULT_PARAMETERS.getRoundIntervalMs());
  }

  @Test
  void demotedDomainIsNoAnchorOfTheNextEpoch() {
    LogCluster cluster = new LogCluster(8, 1, 1).startCluster();
    cluster.crashDomain(6);
    cluster.runForMs(500);
    cluster.scheduleEpochChange(_ -> {});

    while (cluster.getHost(0).log.getStatus().epoch() == 0) {
      cluster.runForMs(1);
    }

    assertThat(cluster.getMetric(0, "consensus_anchors")).isEqualTo(7);
  }
}
