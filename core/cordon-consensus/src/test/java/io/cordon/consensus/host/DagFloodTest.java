package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.TestBlocks;
import io.cordon.consensus.exchange.Peers;
import io.cordon.consensus.intake.BlockIntake;
import io.cordon.consensus.intake.BlockSource;
import io.cordon.consensus.intake.SuspendedBlocks;
import io.cordon.consensus.proto.Announcement;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.consensus.proto.Progress;
import io.cordon.consensus.proto.RangeRequest;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HostContext;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Hostile domains that aim at the quotas for suspended blocks, conflicting blocks and catch-up
 * sessions.
 */
final class DagFloodTest {

  /** Returns {@code block} of the last domain with a full payload and another own parent. */
  private static Block forgeFullBlock(LogCluster cluster, Block block, List<Block> chain) {
    ByteString ids = Behaviors.getParentIds(block);
    if (!chain.isEmpty()) {
      ids =
          ids.substring(0, ids.size() - Digests.DIGEST_BYTES).concat(chain.getLast().getKey().id());
    }
    return Block.decodeTrusted(
        Behaviors.forgeParents(
            cluster.keys,
            block,
            ids,
            (_, content) ->
                content.setPayload(ByteString.copyFrom(new byte[cluster.getMaxPayloadBytes()]))));
  }

  private static void sendBlock(LogCluster cluster, Block block) {
    cluster.injectMessage(
        3, 0, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(block.getEncoding())));
  }

  /** Domains 0, 1 and 3 confirm the chain. The log needs domain 2, which only domain 0 serves. */
  @Test
  void withheldChainThatExceedsTheSuspensionQuotaDoesNotStallTheLog() {
    LogCluster cluster = LogCluster.createWithLargestBlocks(1).startCluster();
    List<Block> chain = new ArrayList<>();
    cluster.setBehavior(
        3,
        Behaviors.createIntercepting(
            cluster, 0, block -> chain.add(forgeFullBlock(cluster, block, chain))));
    cluster.waitUntil(() -> chain.size() >= 48, 2_000);
    long timestampMs = chain.getLast().getTimestampMs();
    cluster.setBehavior(3, (_, _, _, _) -> {});
    cluster.network.addFilter(
        (sender, receiver, _, bytes) ->
            !(sender == 2
                && receiver == 1
                && Messages.parseTrusted(ConsensusMessage.parser(), bytes).hasFetchRequest()));
    for (Block block : chain) {
      sendBlock(cluster, block);
      cluster.injectMessage(
          3, 1, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(block.getEncoding())));
    }
    cluster.injectMessage(
        3,
        0,
        Channel.CONSENSUS,
        Behaviors.encodeHoldingAnswer(List.of(chain.getLast().getKey().toReference())));
    cluster.runForMs(100);

    long deadlineMs = cluster.getTimeMs() + 5_000;
    cluster.waitUntil(
        () -> cluster.oracle.committedBlockTimesMs[3] == timestampMs - Scheduler.START_WALL_TIME_MS,
        5_000);
    cluster.waitForDomains(List.of(0, 1, 2), Math.min(1_000, deadlineMs - cluster.getTimeMs()));
  }

  @Test
  void rangePageLeavesOutTheBlocksThatTheRequesterHas() {
    LogCluster cluster = new LogCluster(4, 1, 5).startCluster();
    cluster.crashDomain(3);
    cluster.runForMs(1_000);
    ByteString request =
        ConsensusMessage.newBuilder()
            .setRangeRequest(
                RangeRequest.newBuilder()
                    .setFirstRound(1)
                    .setGarbageRound(Long.MAX_VALUE)
                    .addAllLatestRounds(List.of(30L, 30L, 20L, 30L)))
            .build()
            .toByteString();
    List<Block> served = new ArrayList<>();
    cluster.getMachine(3).restart();
    cluster.network.addFilter(
        (sender, receiver, _, bytes) -> {
          if (sender == 0 && receiver == 3) {
            Messages.parseTrusted(ConsensusMessage.parser(), bytes)
                .getRangePage()
                .getBlocksList()
                .forEach(block -> served.add(Block.decodeTrusted(block)));
          }
          return bytes.equals(request) || (sender != 3 && receiver != 3);
        });

    cluster.injectMessage(3, 0, Channel.CATCH_UP, request);
    cluster.runForMs(5);

    assertThat(served.getFirst().getRound()).isEqualTo(21);
    assertThat(served).allMatch(block -> block.getRound() > 30 || block.getDomain() == 2);
  }

  @Test
  void invalidMessageOfOneHostDoesNotMuteItsDomainsValidator() {
    LogCluster cluster = new LogCluster(4, 3, 6).startCluster();
    int sender = cluster.findValidator(3) == 9 ? 10 : 9;
    int receiver = cluster.findValidator(0);
    cluster.runForMs(500);
    long requestCount = cluster.getMetric(receiver, "consensus_fetch_requests");

    cluster.injectMessage(sender, receiver, Channel.CONSENSUS, ByteString.copyFromUtf8("invalid"));
    cluster.runForMs(500);

    assertThat(cluster.getMetric(receiver, "consensus_invalid_messages")).isOne();
    assertThat(cluster.getMetric(receiver, "consensus_fetch_requests"))
        .isLessThan(requestCount + 3);
  }

  @Test
  void chainsWithInventedParentsLeaveFewMissingBlocks() {
    LogCluster cluster = new LogCluster(4, 1, 2).startCluster();
    cluster.runForMs(2_000);
    List<Block> templates = new ArrayList<>();
    cluster.setBehavior(3, Behaviors.createIntercepting(cluster, 0, templates::add));
    cluster.waitUntil(() -> !templates.isEmpty(), 100);
    SplittableRandom random = cluster.simulation.createRandom();
    for (int i = 0; i < SuspendedBlocks.MAX_UNSOLICITED_PER_DOMAIN; i++) {
      createInventedChain(cluster, templates.getFirst(), random)
          .reversed()
          .forEach(block -> sendBlock(cluster, block));
    }
    cluster.runForMs(20);

    assertThat(cluster.getMetric(0, "consensus_missing_blocks")).isBetween(100L, 600L);
    assertThat(cluster.countCommits(1_000)).isGreaterThan(40);
  }

  private static List<Block> createInventedChain(
      LogCluster cluster, Block template, SplittableRandom random) {
    List<Block> chain = new ArrayList<>();
    for (long round = template.getRound() - 30; round <= template.getRound(); round++) {
      long blockRound = round;
      byte[] ids = new byte[4 * Digests.DIGEST_BYTES];
      random.nextBytes(ids);
      if (!chain.isEmpty()) {
        chain.getLast().getKey().id().copyTo(ids, 3 * Digests.DIGEST_BYTES);
      }
      chain.add(
          Block.decodeTrusted(
              Behaviors.forgeParents(
                  cluster.keys,
                  template,
                  ByteString.copyFrom(ids),
                  (header, content) -> {
                    header.setRound(blockRound);
                    content.clearParentAges().addAllParentAges(List.of(1, 1, 1, 1));
                  })));
    }
    return chain;
  }

  @Test
  void conflictingBlocksOccupyBoundedMemoryWhileNothingCommits() throws InvalidMessageException {
    LogCluster cluster = LogCluster.createWithLargestBlocks(3).startCluster();
    TestBlocks blocks = new TestBlocks(4);
    Dag dag = blocks.createCommitter().getDag();
    HostContext context =
        new HostContext(
            cluster.keys.getIdentity(),
            0,
            0,
            blocks.keys.createHostSigner(0),
            cluster.getMachine(0).getEnvironment());
    BlockIntake intake =
        new BlockIntake(
            context,
            dag,
            new BlockIntake.Listener() {
              @Override
              public void onBlockAccepted(Block block, BlockSource source) {}

              @Override
              public void onEquivocation(Block first, Block second) {}
            });
    for (int i = 0; i < (44 << 20) / cluster.getMaxPayloadBytes(); i++) {
      Block conflicting = forgeFullBlock(cluster, blocks.createBlock(1, 3, List.of()), List.of());
      intake.offerBlock(conflicting, new BlockSource(BlockSource.Kind.REQUESTED, 3, 3));
      cluster.runForMs(10);
    }
    assertThat(dag.getRetainedBytes()).isBetween(32L << 20, 34L << 20);
  }

  /** Each hostile host lets its claim lapse for a moment, which must not erase its failures. */
  @Test
  void manyHostsThatClaimToBeAheadDelayACatchUpOncePerDomain() {
    LogCluster cluster =
        new LogCluster(TestCluster.newBuilder().setHostCounts(1, 1, 1, 1, 1, 1, 30).build(), 4);
    cluster.startCluster();
    int[] requestCount = {0};
    cluster.network.addFilter(
        (sender, receiver, channel, _) -> {
          boolean ignored = sender == 0 && receiver >= 6 && channel == Channel.CATCH_UP;
          requestCount[0] += ignored ? 1 : 0;
          return !ignored;
        });
    for (int host = 6; host < 36; host++) {
      repeatClaim(cluster, host, 20L * host);
    }
    for (int attempt = 0; attempt < 8; attempt++) {
      cluster.getMachine(0).crash();
      cluster.runForMs(2_000);
      cluster.getMachine(0).restart();
      cluster.waitForHost(0, 700);
    }
    assertThat(requestCount[0]).isPositive();
  }

  private static void repeatClaim(LogCluster cluster, int host, long delayMs) {
    ByteString claim =
        ConsensusMessage.newBuilder()
            .setProgress(Progress.newBuilder().setQuorumRound(1L << 30))
            .setAnnouncement(Announcement.getDefaultInstance())
            .build()
            .toByteString();
    cluster
        .simulation
        .getScheduler()
        .scheduleMs(
            delayMs,
            () -> {
              cluster.injectMessage(host, 0, Channel.CONSENSUS, claim);
              repeatClaim(cluster, host, Peers.SILENCE_MS + 50);
            });
  }
}
