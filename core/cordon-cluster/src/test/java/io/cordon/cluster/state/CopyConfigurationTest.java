package io.cordon.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.InvalidMessageException;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import org.junit.jupiter.api.Test;

/** Thirteen groups of four on 13 hosts, so each shard needs six copies. */
class CopyConfigurationTest {
  @Test
  void aNewClusterNeedsTheCapacityForTheCopies() throws InvalidMessageException {
    RequiredHolders.validateCapacity(createGenesis(/* capacity= */ 6, /* copyCount= */ 0));

    assertThatThrownBy(
            () ->
                RequiredHolders.validateCapacity(
                    createGenesis(/* capacity= */ 5, /* copyCount= */ 0)))
        .hasMessageContaining("lack the capacity for 6 copies");
  }

  @Test
  void aLowCopyCountIsAcceptedAndReported() throws InvalidMessageException {
    Genesis genesis = createGenesis(/* capacity= */ 5, /* copyCount= */ 5);

    RequiredHolders.validateCapacity(genesis);

    assertThat(RequiredHolders.describeWaiver(genesis).orElseThrow())
        .startsWith("copy_count is 5, so 13 shards");
    assertThat(RequiredHolders.describeWaiver(createGenesis(/* capacity= */ 6, /* copyCount= */ 6)))
        .isEmpty();
  }

  private static Genesis createGenesis(int capacity, int copyCount) {
    return TestCluster.newBuilder()
        .setDomains(13, 1)
        .setObjects(13, 4)
        .setCapacity(capacity)
        .setParameters(Limits.DEFAULT_PARAMETERS.toBuilder().setCopyCount(copyCount).build())
        .build()
        .getGenesis();
  }
}
