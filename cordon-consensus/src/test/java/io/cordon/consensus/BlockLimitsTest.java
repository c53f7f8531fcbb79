package io.cordon.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BlockLimitsTest {
  private final LogCluster cluster = new LogCluster(4, 1, 1).startCluster();

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void payloadIsRefusedOneByteAboveTheLimitOfItsRound(boolean extended, int excessBytes) {
    int payloadBytes =
        getRegularBytes(cluster.keys)
            + (extended ? PayloadLimits.EXTENSION_BYTES : 0)
            + excessBytes;

    assertThat(
            sendEditedBlock(
                extended,
                content -> content.setPayload(ByteString.copyFrom(new byte[payloadBytes]))))
        .isEqualTo(excessBytes == 0);
  }

  @Test
  void paddingOutsideThePayloadIsRejected() {
    ByteString padding = ByteString.copyFrom(new byte[getRegularBytes(cluster.keys) + (4 << 10)]);
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addLengthDelimited(padding).build())
            .build();

    assertThat(sendEditedBlock(false, content -> content.setUnknownFields(fields))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 480, 1", "2, 120, 1", "2, 240, 2", "2, 100000, 4", "4, -1, 1"})
  void moreThanFParentsMustReportLongRoundsToRaiseTheLimit(
      int reporterCount, int durationMs, int factor) {
    TestBlocks blocks = new TestBlocks(4);
    BlockLimits limits = BlockLimits.computeLimits(blocks.keys.getIdentity(), blocks.roster);
    Stream<Block> parents =
        blocks.createRound(1, _ -> List.of()).stream()
            .map(
                block ->
                    block.getDomain() >= reporterCount
                        ? block
                        : Block.decodeTrusted(
                            Behaviors.forgeBlock(
                                blocks.keys,
                                block,
                                (_, content) -> content.setRoundDurationMs(durationMs))));

    assertThat(limits.computeRegularBytes(blocks.roster, 2, parents))
        .isEqualTo(factor * limits.regularPayloadBytes());
  }

  @Test
  void slowRoundsCarryLargerBlocks() {
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    int[] largestRegularBytes = {0};
    cluster.network.addFilter(
        (_, _, _, bytes) -> {
          for (ByteString encoding :
              Messages.parseTrusted(ConsensusMessage.parser(), bytes).getBlocks().getBlocksList()) {
            Block block = Block.decodeTrusted(encoding);
            largestRegularBytes[0] =
                Math.max(
                    largestRegularBytes[0],
                    block.getPayload().size()
                        - PayloadLimits.getExtensionBytes(block.getRound(), block.getDomain()));
          }
          return true;
        });
    for (int domain = 0; domain < 4; domain++) {
      cluster.setBehavior(domain, Behaviors.createSlow(cluster, 300, 300));
    }

    assertThat(cluster.countCommits(6_000)).isGreaterThan(12);
    assertThat(largestRegularBytes[0]).isGreaterThan(2 * getRegularBytes(cluster.keys));
  }

  @Test
  void regularSizeFollowsTheGroupSize() {
    TestCluster.Builder builder = TestCluster.newBuilder().setDomains(40, 1);

    assertThat(getRegularBytes(builder.setObjects(300, 7).build())).isEqualTo(8_366);
    assertThat(getRegularBytes(builder.setObjects(300, 20).build())).isEqualTo(23_904);
  }

  private static int getRegularBytes(TestCluster keys) {
    return keys.getIdentity().getPayloadLimits().getRegularBytes(keys.getRoster());
  }

  /** Returns whether host 0 accepts the block. */
  private boolean sendEditedBlock(boolean extended, Consumer<BlockContent.Builder> edit) {
    List<Block> blocks = new ArrayList<>();
    cluster.setBehavior(3, Behaviors.createIntercepting(cluster, 0, blocks::add));
    cluster.waitUntil(
        () ->
            !blocks.isEmpty()
                && (PayloadLimits.getExtensionBytes(blocks.getLast().getRound(), 3) > 0)
                    == extended,
        1_000);
    ByteString edited =
        Behaviors.forgeBlock(cluster.keys, blocks.getLast(), (_, content) -> edit.accept(content));
    List<ByteString> earlier =
        blocks.subList(0, blocks.size() - 1).stream().map(Block::getEncoding).toList();
    cluster.injectMessage(3, 0, Channel.CONSENSUS, Behaviors.encodeBlocks(earlier));
    cluster.runForMs(10);
    cluster.injectMessage(3, 0, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(edited)));
    cluster.runForMs(5);
    return cluster.getHost(0).log.getStatus().silenceMsByDomain().get(3) <= 5;
  }
}
