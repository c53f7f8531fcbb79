package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.MessageDigests;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Purpose;
import io.cordon.protocol.proto.BlockHeader;
import io.cordon.protocol.proto.SignedBlockHeader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cold starts of domains that have, or are said to have, forgotten blocks that they signed. */
final class LostStateTest {
  /** With the hostile domain, a conflicting block of domain 0 would make f + 1 equivocators. */
  @Test
  void erasedDomainDoesNotEquivocateOnTheWordOfALaggingAndAHostileDomain() {
    LogCluster cluster = new LogCluster(4, 1, 1).startCluster();
    cluster.network.partition(List.of(2));
    cluster.runForMs(500);
    long laggingRound = cluster.getHost(2).log.getStatus().round();
    long[] lastShownRound = {0};
    cluster.setBehavior(
        3,
        (sender, receiver, channel, bytes) ->
            cluster.injectMessage(
                sender, receiver, channel, hideLaterRounds(bytes, lastShownRound[0])));
    cluster.getMachine(0).eraseDisk();
    cluster.network.removePartitions();
    cluster.network.partition(List.of(1));
    cluster.getMachine(0).restart();
    cluster.runForMs(500);
    lastShownRound[0] = laggingRound + 8;
    cluster.runForMs(5_000);

    assertThat(cluster.getHost(0).log.getStatus().round()).isGreaterThan(laggingRound + 2);
    assertThat(cluster.oracle.equivocationCount).isZero();
    cluster.network.removePartitions();
    cluster.setBehavior(3, cluster::injectMessage);
    cluster.waitForDomains(List.of(0, 1, 2), 5_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  /** The erased domain is one of the f = 2 faults, so Q correct domains remain to answer it. */
  @Test
  void erasedDomainRejoinsOnceAtMostFMinusOneOthersWithholdTheirAnswers() {
    LogCluster cluster = new LogCluster(7, 1, 5).startCluster();
    LogCluster.Behavior withholdingAnswers =
        (sender, receiver, channel, bytes) -> {
          if (!Messages.parseTrusted(ConsensusMessage.parser(), bytes).hasColdStartAnswer()) {
            cluster.injectMessage(sender, receiver, channel, bytes);
          }
        };
    cluster.setBehavior(5, withholdingAnswers);
    cluster.setBehavior(6, withholdingAnswers);
    cluster.getMachine(0).eraseDisk();
    cluster.getMachine(0).restart();
    cluster.runForMs(5_000);
    assertThat(cluster.getHost(0).log.getStatus().stallReason()).contains("4 other domains");

    cluster.setBehavior(5, cluster::injectMessage);
    cluster.crashDomain(6);
    cluster.waitForDomains(List.of(0), 1_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }

  private static ByteString hideLaterRounds(ByteString bytes, long lastRound) {
    ConsensusMessage.Builder message =
        Messages.parseTrusted(ConsensusMessage.parser(), bytes).toBuilder();
    message.getProgressBuilder().setQuorumRound(lastRound).clearCommitIndex();
    if (message.hasColdStartAnswer()) {
      message.getColdStartAnswerBuilder().clearLatestHeader();
    } else if (message.hasRangePage()) {
      List<ByteString> shown = filterRounds(message.getRangePage().getBlocksList(), lastRound);
      message.getRangePageBuilder().clearBlocks().addAllBlocks(shown);
    } else if (message.hasBlocks()) {
      List<ByteString> shown = filterRounds(message.getBlocks().getBlocksList(), lastRound);
      message.getBlocksBuilder().clearBlocks().addAllBlocks(shown);
    }
    return message.build().toByteString();
  }

  private static List<ByteString> filterRounds(List<ByteString> blocks, long lastRound) {
    return blocks.stream().filter(b -> Block.decodeTrusted(b).getRound() <= lastRound).toList();
  }

  @Test
  void keyOfARemovedHostCannotProveThatItsDomainLostState() {
    LogCluster cluster =
        new LogCluster(TestCluster.newBuilder().setHostCounts(2, 1, 1, 1).build(), 2);
    cluster.startCluster();
    cluster.scheduleEpochChange(membership -> membership.getHostsBuilder(1).setRemoved(true));
    cluster.runForMs(1_000);
    BlockHeader header = BlockHeader.newBuilder().setEpoch(1).setRound(1L << 30).build();
    SignedBlockHeader forged =
        SignedBlockHeader.newBuilder()
            .setHeader(header)
            .setHost(1)
            .setSignature(
                cluster
                    .keys
                    .createHostSigner(1)
                    .signDigest(Purpose.BLOCK, MessageDigests.hashBlockHeader(header)))
            .build();
    int[] forgedCount = {0};
    cluster.setBehavior(
        3,
        (sender, receiver, channel, bytes) -> {
          ConsensusMessage.Builder message =
              Messages.parseTrusted(ConsensusMessage.parser(), bytes).toBuilder();
          if (receiver == 0 && message.hasColdStartAnswer()) {
            message.getColdStartAnswerBuilder().setLatestHeader(forged);
            cluster.injectMessage(sender, receiver, channel, message.build().toByteString());
            forgedCount[0]++;
          }
        });
    cluster.getMachine(0).restart();
    cluster.runForMs(100);

    cluster.waitForDomains(List.of(0, 1, 2), 3_000);
    assertThat(forgedCount[0]).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,2", "1,3", "1,4", "3,5", "3,6"})
  void moreThanFDomainsWithLostStateResumeOnlyWithPermissionAndAllDomains(
      int standbyCount, int seed) {
    LogCluster cluster = new LogCluster(7, standbyCount, seed).startCluster();
    List<SimulatedHost> lost = cluster.simulation.getHosts().subList(0, 3 * standbyCount);
    List<SimulatedHost.DiskImage> images = lost.stream().map(SimulatedHost::copyDisk).toList();
    cluster.runForMs(1_507L * seed);
    for (SimulatedHost host : lost) {
      if (host.getDomain() == 0) {
        host.restoreDisk(images.get(host.getIndex()));
      } else {
        host.eraseDisk();
      }
    }
    lost.forEach(SimulatedHost::restart);
    cluster.runForMs(1_000);
    assertThat(cluster.countCommits(5_000)).isZero();
    cluster.waitUntil(
        () -> cluster.describeHosts().contains("4 other domains report intact state, 5 are needed"),
        3_000);

    cluster.crashDomain(6);
    lost.forEach(host -> cluster.resumingHosts.add(host.getIndex()));
    lost.forEach(SimulatedHost::restart);
    assertThat(cluster.countCommits(5_000)).isZero();
    cluster.waitUntil(() -> cluster.describeHosts().contains("all 6 other domains"), 3_000);

    cluster.simulation.getHostsOfDomain(6).forEach(SimulatedHost::restart);
    cluster.waitForCluster(5_000);
    assertThat(cluster.oracle.equivocationCount).isZero();
  }
}
