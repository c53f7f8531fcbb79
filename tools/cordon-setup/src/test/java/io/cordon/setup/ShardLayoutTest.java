package io.cordon.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cordon.protocol.Copies;
import io.cordon.protocol.InitialShard;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.proto.Parameters;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardLayoutTest {
  @Test
  void shardsAreRunsOfNearlyEqualLength() {
    assertThat(formatShards(buildGenesis(10, List.of(4), 3))).containsExactly("0-2", "3-5", "6-9");
  }

  @Test
  void objectsWithDifferentGroupSizesShareNoShard() {
    assertThat(formatShards(buildGenesis(9, List.of(4, 4, 5), 3)))
        .containsExactly("0-1,3", "2,5,8", "4,6-7");
    assertThatThrownBy(() -> buildGenesis(9, List.of(4, 5, 6), 2))
        .hasMessageContaining("shards is 2, expected 3 to 9");
    assertThatThrownBy(() -> buildGenesis(9, List.of(4), 10))
        .hasMessageContaining("shards is 10, expected 1 to 9");
  }

  @Test
  void oneShardForEachObjectWritesNoShardSpec() {
    assertThat(buildGenesis(6, List.of(4, 5), 6).getShardsList()).isEmpty();
  }

  @Test
  void checkpointIntervalFollowsShardsAndCapacityCountsObjects() {
    Genesis genesis = buildGenesis(600, List.of(4), 2);
    assertThat(genesis.getParameters().getCheckpointIntervalMs())
        .isEqualTo(Limits.createDefaultParameters(2).getCheckpointIntervalMs())
        .isLessThan(buildGenesis(600, List.of(4), 600).getParameters().getCheckpointIntervalMs());
    assertThat(genesis.getMembership().getHostsList()).allMatch(host -> host.getCapacity() >= 600);
  }

  @Test
  void theDefaultFollowsTheHostsThatCanHoldReplicas() {
    assertThat(countDefaultShards(ClusterSpec.createLoopback(40, 10, 300, List.of(7), 1)))
        .isEqualTo(20);
    assertThat(countDefaultShards(ClusterSpec.createLoopback(40, 10, 3, List.of(7), 1)))
        .isEqualTo(3);
  }

  @Test
  void objectsThatShareShardsHaveEnoughCopiesToNeedNoProofUnderAttack() {
    ClusterSpec spec = ClusterSpec.createLoopback(40, 1, 300, List.of(7), 1);
    Parameters grouped = GenesisBuilder.buildGenesis(spec).genesis().getParameters();
    Parameters isolated =
        GenesisBuilder.buildGenesis(spec.setShardCount(300)).genesis().getParameters();

    assertThat(Copies.getCopyCount(grouped, 40, 7)).isEqualTo(28);
    assertThat(Copies.getCopyCount(grouped, 46, 7)).isEqualTo(32);
    assertThat(Copies.getCopyCount(grouped, 13, 7)).isEqualTo(11);
    assertThat(Copies.getCopyCount(isolated, 40, 7)).isEqualTo(20);
  }

  @Test
  void withoutLearnersEachObjectIsItsOwnShard() {
    ClusterSpec spec = ClusterSpec.createLoopback(10, 1, 50, List.of(5), 1);
    spec.setParameters(spec.getParameters().toBuilder().setCopyCount(5).build());
    assertThat(countDefaultShards(spec)).isEqualTo(50);
  }

  private static int countDefaultShards(ClusterSpec spec) {
    return InitialShard.listShards(GenesisBuilder.buildGenesis(spec).genesis()).size();
  }

  private static Genesis buildGenesis(int objectCount, List<Integer> replicas, int shardCount) {
    return GenesisBuilder.buildGenesis(
            ClusterSpec.createLoopback(7, 1, objectCount, replicas, 1).setShardCount(shardCount))
        .genesis();
  }

  private static List<String> formatShards(Genesis genesis) {
    return InitialShard.listShards(genesis).stream()
        .map(shard -> shard.getObjects().toString())
        .toList();
  }
}
