package io.cordon.consensus.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.consensus.LogApplication;
import io.cordon.consensus.dag.Block;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.consensus.proto.ConsensusMessage;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.Messages;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BlockLimitsTest {
  private final LogCluster cluster = new LogCluster(4, 1, 1).startCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void payloadIsRefusedOneByteAboveTheLimit(int excessBytes) {
    int payloadBytes = getMaxPayloadBytes(cluster.keys) + excessBytes;

    assertThat(
            sendEditedBlock(
                content -> content.setPayload(ByteString.copyFrom(new byte[payloadBytes]))))
        .isEqualTo(excessBytes == 0);
  }

  @Test
  void paddingOutsideThePayloadIsRejected() {
    ByteString padding =
        ByteString.copyFrom(new byte[getMaxPayloadBytes(cluster.keys) + (4 << 10)]);
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addLengthDelimited(padding).build())
            .build();

    assertThat(sendEditedBlock(content -> content.setUnknownFields(fields))).isFalse();
  }

  @Test
  void slowRoundsDoNotRaiseTheLimit() {
    cluster.payloadBytes = LogApplication.MAX_PAYLOAD_BYTES;
    int[] largestPayloadBytes = {0};
    cluster.network.addFilter(
        (_, _, _, bytes) -> {
          for (ByteString encoding :
              Messages.parseTrusted(ConsensusMessage.parser(), bytes).getBlocks().getBlocksList()) {
            Block block = Block.decodeTrusted(encoding);
            largestPayloadBytes[0] = Math.max(largestPayloadBytes[0], block.getPayload().size());
          }
          return true;
        });
    for (int domain = 0; domain < 4; domain++) {
      cluster.setBehavior(domain, Behaviors.createSlow(cluster, 300, 300));
    }

    assertThat(cluster.countCommits(6_000)).isGreaterThan(12);
    assertThat(largestPayloadBytes[0]).isEqualTo(getMaxPayloadBytes(cluster.keys));
  }

  @Test
  void limitFollowsTheGroupSize() {
    TestCluster.Builder builder = TestCluster.newBuilder().setDomains(40, 1);

    assertThat(getMaxPayloadBytes(builder.setObjects(300, 7).build())).isEqualTo(7_680);
    assertThat(getMaxPayloadBytes(builder.setObjects(300, 20).build())).isEqualTo(68_400);
  }

  private static int getMaxPayloadBytes(TestCluster keys) {
    return keys.getIdentity().getPayloadLimits().getMaxPayloadBytes(keys.getRoster());
  }

  /** Returns whether host 0 accepts the block. */
  private boolean sendEditedBlock(Consumer<BlockContent.Builder> edit) {
    List<Block> blocks = new ArrayList<>();
    cluster.setBehavior(3, Behaviors.createIntercepting(cluster, 0, blocks::add));
    cluster.waitUntil(() -> !blocks.isEmpty(), 1_000);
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
