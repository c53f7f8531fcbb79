package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.commit.Committer;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.intake.SuspendedBlocks;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.NetworkConditions;
import io.cordon.protocol.Messages;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log with f hostile domains, which are those with the highest indexes. */
final class HostileDomainTest {
  enum Attack {
    SLIGHTLY_SLOW,
    ERRATIC,
    VERY_SLOW,
    WITHHOLDING_FROM_HALF,
    WITHHOLDING_FROM_ALL_BUT_ONE,
    TWO_BLOCKS_PER_ROUND,
    MANY_BLOCKS_PER_ROUND;

    LogCluster.Behavior createBehavior(LogCluster cluster, int domain) {
      return switch (this) {
        case SLIGHTLY_SLOW -> Behaviors.createSlow(cluster, 22, 28);
        case ERRATIC -> Behaviors.createSlow(cluster, 0, 60);
        case VERY_SLOW -> Behaviors.createSlow(cluster, 300, 400);
        case WITHHOLDING_FROM_HALF ->
            Behaviors.createWithholding(cluster, other -> (other + domain) % 2 == 0);
        case WITHHOLDING_FROM_ALL_BUT_ONE ->
            Behaviors.createWithholding(cluster, other -> other == domain % 9);
        case TWO_BLOCKS_PER_ROUND -> Behaviors.createEquivocating(cluster, 2);
        case MANY_BLOCKS_PER_ROUND -> Behaviors.createEquivocating(cluster, 5);
      };
    }
  }

  private static void checkPaceUnderAttack(int domainCount, IntFunction<Attack> attacks) {
    LogCluster cluster = new LogCluster(domainCount, 1, 1).startCluster();
    int quorum = Quorums.getDomainQuorum(domainCount);
    for (int domain = quorum; domain < domainCount; domain++) {
      cluster.setBehavior(domain, attacks.apply(domain).createBehavior(cluster, domain));
    }
    cluster.oracle.latenciesMs.clear();

    assertThat(cluster.countCommits(1_500)).isGreaterThan(60);
    assertThat(cluster.oracle.getLatencyPercentileMs(99)).isLessThan(200);
    cluster.waitForDomains(LogCluster.listRange(0, quorum), 200);
  }

  @ParameterizedTest
  @EnumSource(Attack.class)
  void fiveOfSixteenDomainsCannotSlowTheLog(Attack attack) {
    checkPaceUnderAttack(16, _ -> attack);
  }

  @Test
  void thirteenOfFortyDomainsWithMixedAttacksCannotSlowTheLog() {
    checkPaceUnderAttack(40, domain -> Attack.values()[domain % Attack.values().length]);
  }

  @Test
  void conflictingBlocksAreReportedAndMarkedInTheCommits() {
    LogCluster cluster = new LogCluster(4, 1, 2).startCluster();
    cluster.setBehavior(3, Behaviors.createEquivocating(cluster, 2));
    cluster.runForMs(500);

    assertThat(cluster.getHost(0).equivocations).hasSize(1);
    assertThat(cluster.oracle.committedEquivocators).containsExactly(3);
  }

  @Test
  void slowCorrectDomainLosesNoPayloadAndIsPromotedAgain() {
    LogCluster cluster = new LogCluster(7, 1, 3).startCluster();
    cluster.setBehavior(6, Behaviors.createSlow(cluster, 600, 600));
    cluster.getMachine(6).getLogStorage().setSyncLatency(Latency.ofMs(50, 150));
    cluster.runForMs(5_000);
    assertThat(cluster.getMetric(0, "consensus_anchors")).isEqualTo(6);

    cluster.payloadBytes = 0;
    cluster.runForMs(2_000);
    assertThat(cluster.oracle.committedPayloadCounts).isEqualTo(cluster.oracle.takenPayloadCounts);

    cluster.payloadBytes = Long.BYTES;
    cluster.setBehavior(6, cluster::injectMessage);
    cluster.getMachine(6).resetLatencies();
    cluster.waitUntil(() -> cluster.getMetric(0, "consensus_anchors") == 7, 5_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 3_600_000})
  void hostileClocksDoNotMoveLogTime(long skewMs) {
    LogCluster cluster = new LogCluster(10, 1, 4).startCluster();
    LogCluster.listRange(7, 10).forEach(host -> cluster.getMachine(host).setClockSkewMs(skewMs));
    LogCluster.listRange(0, 3).forEach(cluster::crashDomain);
    cluster.runForMs(1_000);

    long wallTimeMs = cluster.simulation.getScheduler().getWallTimeMs();
    assertThat(cluster.oracle.logTimeMs).isBetween(wallTimeMs - 150, wallTimeMs);
  }

  @Test
  void blocksWithInventedParentsOccupyBoundedMemory() {
    LogCluster cluster = new LogCluster(4, 1, 5).startCluster();
    SplittableRandom random = cluster.simulation.createRandom();
    Consumer<Block> flood =
        block -> {
          List<ByteString> blocks = new ArrayList<>();
          for (long distance : new long[] {0, 1, 2, 16, 17, 1_000, 1L << 40, Long.MAX_VALUE}) {
            byte[] ids = new byte[4 * Digests.DIGEST_BYTES];
            random.nextBytes(ids);
            blocks.add(
                Behaviors.forgeParents(
                    cluster.keys,
                    block,
                    ByteString.copyFrom(ids),
                    (header, content) -> {
                      header.setRound(header.getRound() + distance);
                      content.clearParentAges().addAllParentAges(List.of(1, 1, 1, 1));
                    }));
          }
          cluster.injectMessage(3, 0, Channel.CONSENSUS, Behaviors.encodeBlocks(blocks));
        };
    cluster.setBehavior(3, Behaviors.createIntercepting(cluster, 0, flood));

    for (int step = 0; step < 10; step++) {
      assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
      assertThat(cluster.getMetric(0, "consensus_suspended_blocks"))
          .isBetween(1L, SuspendedBlocks.MAX_UNSOLICITED_PER_DOMAIN + 2L);
      assertThat(cluster.getMetric(0, "consensus_missing_blocks")).isLessThan(1_000);
    }
  }

  /** The hostile parent is garbage for the receiver, but not yet for a validator that lags. */
  @Test
  void inventedParentAtTheGarbageRoundDoesNotSplitTheCommits() {
    LogCluster cluster = new LogCluster(7, 1, 6).startCluster();
    cluster.crashDomain(5);
    cluster.runForMs(2_000);
    cluster.network.setConditions(NetworkConditions.HEALTHY.withDelay(Latency.ofMs(0, 30)));
    SplittableRandom random = cluster.simulation.createRandom();
    Consumer<Block> attack =
        block -> {
          int age = Committer.GARBAGE_DEPTH_ROUNDS + random.nextInt(1, 6);
          ByteString ids = Behaviors.getParentIds(block);
          int keptBytes = ids.size() - (block.getParentRound(6) == 0 ? 0 : Digests.DIGEST_BYTES);
          ByteString invented = ByteString.copyFrom(new byte[Digests.DIGEST_BYTES]);
          ByteString forged =
              Behaviors.forgeParents(
                  cluster.keys,
                  block,
                  ids.substring(0, keptBytes).concat(invented),
                  (_, content) -> content.setParentAges(6, age));
          ByteString message = Behaviors.encodeBlocks(List.of(forged));
          cluster.injectMessage(6, random.nextInt(5), Channel.CONSENSUS, message);
        };
    cluster.setBehavior(6, Behaviors.createIntercepting(cluster, 0, attack));
    long startMs = cluster.getTimeMs();

    assertThat(cluster.countCommits(10_000)).isGreaterThan(150);
    assertThat(cluster.oracle.committedBlockTimesMs[6]).isGreaterThan(startMs + 5_000);
    cluster.waitForDomains(LogCluster.listRange(0, 5), 1_000);
  }

  /** Some correct validator is always far enough behind to jump, and all of them are needed. */
  @Test
  void logCommitsWhileCorrectValidatorsAreMadeToJumpOverRounds() {
    LogCluster cluster = new LogCluster(10, 1, 7).startCluster();
    for (int domain = 7; domain < 10; domain++) {
      int offset = domain;
      cluster.setBehavior(
          domain, Behaviors.createWithholding(cluster, other -> (other + offset) % 3 != 0));
    }
    long startCount = cluster.oracle.getCommitCount();
    for (int step = 0; step < 70; step++) {
      List<Integer> hosts = List.of(step % 7, (step + 2) % 7, (step + 4) % 7);
      hosts.forEach(host -> cluster.getMachine(host).pause());
      cluster.runForMs(70);
      hosts.forEach(host -> cluster.getMachine(host).resume());
    }

    assertThat(cluster.oracle.getCommitCount() - startCount).isGreaterThan(70);
    cluster.waitForDomains(LogCluster.listRange(0, 7), 500);
  }

  @Test
  void domainThatKeepsUpWithTheLogGetsLittleDataFromRangeRequests() {
    LogCluster cluster = new LogCluster(4, 1, 9).startCluster();
    cluster.runForMs(1_000);
    long[] servedBytes = {0};
    cluster.setBehavior(
        0,
        (sender, receiver, channel, message) -> {
          for (ByteString block :
              Messages.parseTrusted(ConsensusMessage.parser(), message)
                  .getRangePage()
                  .getBlocksList()) {
            servedBytes[0] += block.size();
          }
          cluster.injectMessage(sender, receiver, channel, message);
        });
    ByteString request =
        ConsensusMessage.newBuilder()
            .setRangeRequest(
                RangeRequest.newBuilder().setFirstRound(1).setGarbageRound(Long.MAX_VALUE))
            .build()
            .toByteString();
    for (int step = 0; step < 100; step++) {
      cluster.injectMessage(3, 0, Channel.CATCH_UP, request);
      cluster.runForMs(10);
    }
    // One second's burst and one second's refill.
    assertThat(servedBytes[0]).isBetween(32L << 10, 128L << 10);
  }

  @Test
  void laggardCatchesUpPastServersThatSendCorruptSnapshotsOrNothing() {
    LogCluster cluster = new LogCluster(10, 1, 8).startCluster();
    cluster.setBehavior(9, Behaviors.createWithholding(cluster, _ -> true));
    int[] corruptionCount = {0};
    LogCluster.Behavior corrupting =
        (sender, receiver, channel, message) -> {
          ConsensusMessage.Builder edited =
              Messages.parseTrusted(ConsensusMessage.parser(), message).toBuilder();
          if (sender == 8 && edited.hasChunk()) {
            int size = edited.getChunk().getData().size();
            edited.getChunkBuilder().setData(ByteString.copyFrom(new byte[size]));
            corruptionCount[0]++;
          } else if (sender == 7 && edited.getRangePage().hasSnapshot()) {
            edited.getRangePageBuilder().getSnapshotBuilder().getStateBuilder().setLogTimeMs(1);
            corruptionCount[0]++;
          }
          cluster.injectMessage(sender, receiver, channel, edited.build().toByteString());
        };
    cluster.setBehavior(7, corrupting);
    cluster.setBehavior(8, corrupting);
    cluster.runForMs(8_000);

    for (int attempt = 0; attempt < 12; attempt++) {
      cluster.getMachine(0).eraseDisk();
      cluster.getMachine(0).restart();
      cluster.waitForDomains(List.of(0), 2_000);
    }
    assertThat(corruptionCount[0]).isPositive();
  }

  @Test
  void corruptedMessagesAreRejectedWithoutACrash() {
    LogCluster cluster = new LogCluster(4, 3, 9).startCluster();
    SplittableRandom random = cluster.simulation.createRandom();
    cluster.setBehavior(
        3,
        (sender, receiver, channel, message) -> {
          byte[] bytes = message.toByteArray();
          if (random.nextInt(8) == 0) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
          }
          cluster.injectMessage(sender, receiver, channel, ByteString.copyFrom(bytes));
        });

    assertThat(cluster.countCommits(20_000)).isGreaterThan(800);
    assertThat(cluster.getMetric(cluster.findValidator(0), "consensus_invalid_messages"))
        .isPositive();
  }

  @ParameterizedTest
  @CsvSource({"20,60", "100,200", "400,900"})
  void timeoutAdaptsToLongDelays(int minDelayMs, int maxDelayMs) {
    LogCluster cluster = new LogCluster(10, 1, 10).startCluster();
    cluster.network.setConditions(
        NetworkConditions.HEALTHY.withDelay(Latency.ofMs(minDelayMs, maxDelayMs)));
    cluster.crashDomain(9);
    cluster.runForMs(20L * maxDelayMs);
    cluster.oracle.latenciesMs.clear();

    assertThat(cluster.countCommits(50L * maxDelayMs)).isGreaterThan(45);
    assertThat(cluster.oracle.getLatencyPercentileMs(50)).isLessThan(4L * maxDelayMs);
  }
}
