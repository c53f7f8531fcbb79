package io.cordon.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.cordon.consensus.proto.Replicate;
import io.cordon.protocol.InvalidMessageException;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class ReplicatedBlocksTest {
  private static List<ByteString> createEqualBlocks(int blockCount) {
    byte[] block = new byte[4_000];
    new SplittableRandom(1).nextBytes(block);
    return Collections.nCopies(blockCount, ByteString.copyFrom(block));
  }

  private static Replicate.Builder encodeBlocks(List<ByteString> blocks) {
    Replicate.Builder message = Replicate.newBuilder();
    ReplicatedBlocks.addBlocks(message, blocks);
    return message;
  }

  @Test
  void listsAreCompressedFromTheThresholdOn() throws InvalidMessageException {
    Replicate small = encodeBlocks(createEqualBlocks(4)).build();
    Replicate large = encodeBlocks(createEqualBlocks(5)).build();
    assertThat(small.getBlocksCount()).isEqualTo(4);
    assertThat(large.getSerializedSize()).isLessThan(5_000);
    assertThat(ReplicatedBlocks.readBlocks(small)).isEqualTo(createEqualBlocks(4));
    assertThat(ReplicatedBlocks.readBlocks(large)).isEqualTo(createEqualBlocks(5));
  }

  @Test
  void wrongSizesAndTruncatedDataAreRejected() {
    Replicate valid = encodeBlocks(createEqualBlocks(5)).build();
    for (Replicate.Builder invalid :
        List.of(
            valid.toBuilder().setDecompressedBytes(ReplicatedBlocks.MAX_DECOMPRESSED_BYTES + 1),
            valid.toBuilder().setDecompressedBytes(-1),
            valid.toBuilder().setDecompressedBytes(valid.getDecompressedBytes() - 1),
            valid.toBuilder().setCompressedBlocks(valid.getCompressedBlocks().substring(0, 100)))) {
      assertThatThrownBy(() -> ReplicatedBlocks.readBlocks(invalid.build()))
          .isInstanceOf(InvalidMessageException.class);
    }
  }

  @Test
  void followersApplyCompressedRoundsWithoutFetching() {
    LogCluster cluster = new LogCluster(4, 3, 1);
    cluster.payloadBytes = ReplicatedBlocks.MIN_COMPRESSED_BYTES / 2;
    cluster.startCluster().waitForCluster(2_000);
    int follower = (cluster.findValidator(0) + 1) % 3;
    long fetchCount = cluster.getMetric(follower, "consensus_fetch_requests");

    cluster.runForMs(500);

    assertThat(cluster.getHost(follower).commitIndex)
        .isGreaterThan(cluster.oracle.getCommitCount() - 4);
    assertThat(cluster.getMetric(follower, "consensus_fetch_requests")).isEqualTo(fetchCount);
  }
}
