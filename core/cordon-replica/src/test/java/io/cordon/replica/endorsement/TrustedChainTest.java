package io.cordon.replica.endorsement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.cordon.protocol.proto.GroupUpdate;
import io.cordon.protocol.proto.ResultHeader;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The chain starts with a certified checkpoint at height 10, and has executed heights 11 and 12.
 */
class TrustedChainTest {
  private final TrustedChain chain = new TrustedChain();

  @BeforeEach
  void executeTwoHeights() {
    chain.applyUpdate(100, createUpdate(11, 13, 10).build(), /* isComplete= */ true);
    assertThat(addHeader(11)).isTrue();
    assertThat(addHeader(12)).isTrue();
  }

  @Test
  void executionStartsAtTheLastCertifiedOrComputedRoot() {
    assertThat(chain.findNextHeight(13)).isEqualTo(13);
    assertThat(chain.findNextHeight(10)).isZero();

    chain.applyUpdate(101, createUpdate(14, 20, 16).build(), /* isComplete= */ false);

    assertThat(chain.findNextHeight(20)).isEqualTo(17);
    assertThat(addHeader(18)).isFalse();
  }

  @Test
  void anUpdateAfterAGapIsNotApplied() {
    assertThat(chain.applyUpdate(102, createUpdate(15, 15, 10).build(), /* isComplete= */ false))
        .isFalse();
    assertThat(chain.getHeadHeight()).isEqualTo(13);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbandonmentDiscardsTheHeadersThatDependOnItsHeight(boolean abandonsRange) {
    GroupUpdate.Builder update = createUpdate(14, 15, 10);
    update.getEntriesBuilder(0).setAbandonedHeight(11).setAbandonsRange(abandonsRange);

    chain.applyUpdate(102, update.build(), /* isComplete= */ false);
    chain.applyUpdate(101, createUpdate(11, 13, 12).build(), /* isComplete= */ true);

    assertThat(chain.findNextHeight(15)).isEqualTo(11);
    assertThat(addHeader(11)).as("an execution that started before the abandonment").isFalse();
    assertThat(chain.isAbandoned(12)).isEqualTo(abandonsRange);
    assertThat(LongStream.rangeClosed(11, 15).filter(chain::isSignable)).containsExactly(15L);
  }

  @Test
  void aRestoredStateReplacesTheComputedRoots() {
    chain.applyUpdate(101, createUpdate(14, 15, 14).build(), /* isComplete= */ false);

    assertThat(chain.findHeader(12)).isNull();
    assertThat(addHeader(15)).isTrue();
  }

  @Test
  void aVoidedCheckpointDiscardsTheHeadersThatDescendFromIt() {
    chain.applyUpdate(101, createUpdate(14, 14, 5).build(), /* isComplete= */ false);

    assertThat(chain.findRoot(10)).isNull();
    assertThat(chain.findHeader(12)).isNull();
  }

  private boolean addHeader(long height) {
    ResultHeader header =
        ResultHeader.newBuilder().setHeight(height).setStateRoot(createRoot(height)).build();
    return chain.addHeader(header, /* wasAbandoned= */ false, createRoot(height - 1));
  }

  private static GroupUpdate.Builder createUpdate(
      long firstHeight, long headHeight, long certifiedHeight) {
    GroupUpdate.Builder update = GroupUpdate.newBuilder();
    update.getHeadBuilder().setHeight(headHeight);
    update
        .getGroupBuilder()
        .addCheckpointsBuilder()
        .setHeight(certifiedHeight)
        .setStateRoot(createRoot(certifiedHeight));
    LongStream.rangeClosed(firstHeight, headHeight)
        .forEach(height -> update.addEntriesBuilder().setHeight(height));
    return update;
  }

  private static ByteString createRoot(long height) {
    return ByteString.copyFromUtf8("root " + height);
  }
}
