package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.intake.SuspendedBlocks;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.crypto.Digests;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Nothing commits, and host 1 has used up the quota for conflicting blocks that it gets from domain
 * 0. Then a block of domain 0 references one more conflicting block of domain 3.
 */
final class EquivocationQuotaTest {
  private final LogCluster cluster = LogCluster.createWithLargestBlocks(1).startCluster();
  private final List<Block> templates = new ArrayList<>();
  private int equivocationCount;

  @BeforeEach
  void exhaustQuota() {
    cluster.network.addFilter(
        (sender, _, channel, bytes) ->
            channel != Channel.CATCH_UP && !(sender == 2 && hasBlocks(bytes)));
    cluster.runForMs(300);
    cluster.setBehavior(3, Behaviors.createIntercepting(cluster, 0, templates::add));
    cluster.runForMs(300);
    cluster.network.setLinkBlocked(1, 0, true);
    cluster.network.setLinkBlocked(1, 2, true);
    for (int i = 0; i < (35 << 20) / cluster.getMaxPayloadBytes(); i++) {
      Block conflicting = createConflictingBlock(cluster.getMaxPayloadBytes());
      sendBlock(0, 1, createUnacceptableChild(conflicting));
      sendBlock(0, 1, conflicting);
      cluster.runForMs(SuspendedBlocks.EXPIRY_MS / 20);
    }
    cluster.runForMs(SuspendedBlocks.EXPIRY_MS);
    cluster.network.removePartitions();
    // Host 0 must not learn of the other conflicting blocks, and host 1 must ask for what it lacks.
    cluster.network.addFilter((sender, _, _, bytes) -> sender != 1 || !hasBlocks(bytes));
  }

  @Test
  void smallConflictingBlockThatOnlyOneCorrectDomainHoldsIsAccepted() {
    Block conflicting = createConflictingBlock(100);
    cluster.crashDomain(2);
    sendBlock(3, 0, conflicting);
    cluster.runForMs(2);
    cluster.crashDomain(3);
    checkBlockOfDomain0Accepted();
  }

  @Test
  void largeConflictingBlockThatAQuorumHoldsIsAccepted() {
    Block conflicting = createConflictingBlock(cluster.getMaxPayloadBytes());
    // Domain 3 holds other conflicting blocks, so the test sends its confirmation.
    ByteString answer = Behaviors.encodeHoldingAnswer(List.of(conflicting.getKey().toReference()));
    sendBlock(3, 2, conflicting);
    sendBlock(3, 0, conflicting);
    cluster.runForMs(5);
    cluster.injectMessage(3, 0, Channel.CONSENSUS, answer);
    checkBlockOfDomain0Accepted();
  }

  private void checkBlockOfDomain0Accepted() {
    assertThat(getSilenceMs()).isGreaterThan(10_000);
    cluster.waitUntil(() -> getSilenceMs() < 1_000, 1_000);
  }

  private long getSilenceMs() {
    return cluster.getHost(1).log.getStatus().silenceMsByDomain().get(0);
  }

  private static boolean hasBlocks(ByteString bytes) {
    return Messages.parseTrusted(ConsensusMessage.parser(), bytes).hasBlocks();
  }

  private Block createConflictingBlock(int payloadBytes) {
    return Block.decodeTrusted(
        Behaviors.forgeBlock(
            cluster.keys,
            templates.getFirst(),
            (_, content) ->
                content
                    .setTimestampMs(++equivocationCount)
                    .setPayload(ByteString.copyFrom(new byte[payloadBytes]))));
  }

  /** Returns a block that needs {@code conflicting}, and invented parents. */
  private Block createUnacceptableChild(Block conflicting) {
    ByteString ids = ByteString.copyFrom(new byte[3 * Digests.DIGEST_BYTES]);
    return Block.decodeTrusted(
        Behaviors.forgeParents(
            cluster.keys,
            templates.getFirst(),
            ids.concat(conflicting.getKey().id()),
            (header, content) -> {
              header.setRound(conflicting.getRound() + 1);
              content.clearParentAges().addAllParentAges(List.of(1, 1, 1, 1));
            }));
  }

  private void sendBlock(int sender, int receiver, Block block) {
    cluster.injectMessage(
        sender, receiver, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(block.getEncoding())));
  }
}
