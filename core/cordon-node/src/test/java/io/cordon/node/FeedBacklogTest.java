package io.cordon.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.ClusterUpdate;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedBacklogTest {
  private final FeedBacklog backlog = new FeedBacklog();

  private static ClusterUpdate createUpdate(long commitIndex, int paddingBytes) {
    byte[] padding = new byte[paddingBytes];
    new SplittableRandom(commitIndex).nextBytes(padding);
    ClusterUpdate.Builder update = ClusterUpdate.newBuilder().setCommitIndex(commitIndex);
    update.addGroupsBuilder().getHeadBuilder().setOrderHash(ByteString.copyFrom(padding));
    return update.build();
  }

  private static ClusterUpdate createUpdate(long commitIndex) {
    return createUpdate(commitIndex, (int) (commitIndex * 7_919 % 500));
  }

  @Test
  void reusedArraysOverwriteNoRetainedUpdate() {
    for (long index = 1; index <= 5 * FeedBacklog.MAX_UPDATES; index++) {
      backlog.addUpdate(createUpdate(index));
      long oldest = Math.max(1, index - FeedBacklog.MAX_UPDATES + 1);
      assertThat(backlog.hasUpdate(oldest - 1)).isFalse();
      assertThat(backlog.hasUpdate(index + 1)).isFalse();
      assertThat(backlog.decodeUpdate(oldest)).isEqualTo(createUpdate(oldest));
    }
  }

  @Test
  void largeUpdatesDisplaceEarlierOnes() {
    for (long index = 1; index <= 4; index++) {
      backlog.addUpdate(createUpdate(index, (int) FeedBacklog.MAX_BYTES / 4));
    }
    assertThat(backlog.hasUpdate(1)).isFalse();
    assertThat(backlog.hasUpdate(2)).isTrue();
  }
}
