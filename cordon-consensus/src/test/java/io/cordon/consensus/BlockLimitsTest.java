package io.cordon.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.cordon.consensus.proto.BlockContent;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.PayloadLimits;
import io.cordon.protocol.runtime.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BlockLimitsTest {
  private final LogCluster cluster = new LogCluster(4, 1, 1).startCluster();

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1", "true, 0", "true, 1"})
  void payloadIsRejectedOneByteAboveTheLimitOfItsRound(boolean extended, int excessBytes) {
    int payloadBytes =
        getRegularBytes(cluster.keys)
            + (extended ? PayloadLimits.EXTENSION_BYTES : 0)
            + excessBytes;

    sendEditedBlock(
        extended, content -> content.setPayload(ByteString.copyFrom(new byte[payloadBytes])));

    assertThat(cluster.getMetric(0, "consensus_invalid_messages")).isEqualTo(excessBytes);
  }

  @Test
  void paddingOutsideThePayloadIsRejected() {
    ByteString padding = ByteString.copyFrom(new byte[getRegularBytes(cluster.keys) + (4 << 10)]);
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addLengthDelimited(padding).build())
            .build();

    sendEditedBlock(false, content -> content.setUnknownFields(fields));

    assertThat(cluster.getMetric(0, "consensus_invalid_messages")).isOne();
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

  private void sendEditedBlock(boolean extended, Consumer<BlockContent.Builder> edit) {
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
    cluster.injectMessage(3, 0, Channel.CONSENSUS, Behaviors.encodeBlocks(List.of(edited)));
    cluster.runForMs(5);
  }
}
