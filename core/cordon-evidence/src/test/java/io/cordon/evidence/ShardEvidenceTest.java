package io.cordon.evidence;

import static io.cordon.evidence.ObjectHistory.OTHER_DIGEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.EpochChain;
import io.cordon.protocol.proto.Evidence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence about a shard that has a directory, and that drops objects at the even heights. */
class ShardEvidenceTest {
  private static final int HOST = 2;

  private final TestCluster cluster =
      ObjectHistory.createClusterBuilder().setObjects(8, 4).setShardCount(1).build();
  private final ObjectHistory history = new ObjectHistory(cluster, 0, 60);

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6})
  void aWrongExecutionIsProvableAndARightOneIsNot(int height) throws Exception {
    Evidence evidence =
        history.proveWrongExecution(HOST, 2, history.getHeader(height).setStateRoot(OTHER_DIGEST));
    assertThat(verifyEvidence(evidence).accusedHost()).isEqualTo(HOST);

    Evidence.Builder framing = evidence.toBuilder();
    framing
        .getWrongExecutionBuilder()
        .setDisputed(history.signHeader(HOST, history.getHeader(height)));
    assertThatThrownBy(() -> verifyEvidence(framing.build())).hasMessageContaining("is correct");

    Evidence.Builder otherObjects = framing.clone();
    otherObjects.getWrongExecutionBuilder().getEntriesBuilder(0).setObjectRanges(1, 1);
    assertThatThrownBy(() -> verifyEvidence(otherObjects.build())).hasMessageContaining("order");
  }

  private Verdict verifyEvidence(Evidence evidence) throws Exception {
    return new EvidenceVerifier(cluster.getIdentity(), CounterService.RESOLVER)
        .verifyEvidence(evidence, new EpochChain(cluster.getIdentity()));
  }
}
