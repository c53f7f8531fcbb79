package io.cordon.consensus.intake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.dag.Dag;
import io.cordon.consensus.dag.TestBlocks;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.InvalidMessageException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CompactBlocksTest implements BlockIntake.Listener {
  private final TestBlocks blocks = new TestBlocks(4);
  private final Dag dag = blocks.createCommitter().getDag();
  private final CompactBlocks compactBlocks =
      new CompactBlocks(
          dag,
          new BlockIntake(
              new SimulatedCluster(blocks.keys, 1).getHost(0).startProcess(), dag, this));
  private final List<Block> firstRound = blocks.createRound(1, _ -> List.of());
  private final List<ByteString> acceptedEncodings = new ArrayList<>();

  @Override
  public void onBlockAccepted(Block block, BlockSource source) {
    acceptedEncodings.add(block.getEncoding());
    compactBlocks.onBlockAccepted(block);
  }

  @Override
  public void onEquivocation(Block first, Block second) {}

  private void offerEncoding(ByteString encoding, int domain) throws InvalidMessageException {
    compactBlocks.offerBlock(
        Block.decodeBlock(encoding), new BlockSource(BlockSource.Kind.PUSHED, domain, domain));
  }

  private void offerCompact(List<Block> offered) throws InvalidMessageException {
    for (Block block : offered) {
      offerEncoding(block.encodeCompact(), block.getDomain());
    }
  }

  private List<Integer> pollRequestedDomains(int count, long nowMs) {
    return compactBlocks.pollRequests(count, nowMs, _ -> true).stream()
        .map(entry -> entry.source.domain())
        .toList();
  }

  @Test
  void blocksThatArriveBeforeTheirParentsAreRestoredWithoutARequest()
      throws InvalidMessageException {
    List<Block> secondRound = blocks.createRound(2, _ -> firstRound);
    Block third = blocks.createBlock(3, 1, secondRound.subList(1, 4));
    offerCompact(List.of(third));
    offerCompact(secondRound);
    assertThat(acceptedEncodings).isEmpty();

    offerCompact(firstRound);

    assertThat(acceptedEncodings).hasSize(9).contains(third.getEncoding());
    assertThat(compactBlocks.hasUnrequestedBlocks()).isFalse();
  }

  @Test
  void blockWithAConflictingParentIsRequestedOnceAndNotAccepted() throws InvalidMessageException {
    offerCompact(firstRound);
    Block conflicting = blocks.createBlock(1, 3, List.of());
    Block child =
        blocks.createBlock(2, 1, List.of(firstRound.get(1), firstRound.get(2), conflicting));

    offerCompact(List.of(child));

    assertThat(dag.getHighestRound()).isEqualTo(1);
    assertThat(compactBlocks.pollRequests(2, 0, _ -> false)).isEmpty();
    assertThat(pollRequestedDomains(2, 0)).containsExactly(1);
    assertThat(pollRequestedDomains(2, 1_000)).isEmpty();
  }

  @Test
  void sourcesAreAskedInTurnAndAtALimitedRate() throws InvalidMessageException {
    offerCompact(blocks.createRound(2, _ -> firstRound).subList(1, 4));
    offerCompact(blocks.createRound(2, _ -> firstRound).subList(1, 4));

    assertThat(pollRequestedDomains(2, 0)).containsExactly(1, 2);
    assertThat(pollRequestedDomains(2, CompactBlocks.REQUEST_INTERVAL_MS - 1)).containsExactly(3);
    assertThat(pollRequestedDomains(3, CompactBlocks.REQUEST_INTERVAL_MS)).containsExactly(1, 2);
  }

  @Test
  void oneSourceDisplacesOnlyItsOwnOldestBlock() throws InvalidMessageException {
    Block correct = blocks.createBlock(2, 1, firstRound);
    Block oldest = blocks.createBlock(2, 2, firstRound);
    Block second = blocks.createBlock(2, 2, firstRound);
    offerCompact(List.of(correct, oldest, second));
    for (int count = 1; count < CompactBlocks.MAX_WAITING_BLOCKS; count++) {
      offerCompact(List.of(blocks.createBlock(2, 2, firstRound)));
    }

    offerCompact(firstRound);

    assertThat(acceptedEncodings)
        .contains(correct.getEncoding(), second.getEncoding())
        .doesNotContain(oldest.getEncoding());
  }

  @Test
  void relayCannotReplaceTheParentIds() throws InvalidMessageException {
    offerCompact(firstRound);
    Block child = blocks.createBlock(2, 1, firstRound);
    Block.ParentIds zeros = Block.ParentIds.fromIds(ByteString.copyFrom(new byte[4 * 32]));

    assertThatThrownBy(() -> offerEncoding(child.encodeCompact().concat(zeros.field()), 2))
        .hasMessageContaining("do not match their digest");
  }

  @Test
  void blockIsSentWholeIfAParentHasAConflictingBlock() throws InvalidMessageException {
    offerCompact(firstRound);
    Block child = blocks.createBlock(2, 0, firstRound);
    assertThat(CompactBlocks.isRestorable(dag, child)).isTrue();

    offerCompact(List.of(blocks.createBlock(1, 3, List.of())));

    assertThat(CompactBlocks.isRestorable(dag, child)).isFalse();
  }
}
