package io.cordon.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.cluster.state.ReplicaIds;
import io.cordon.fixtures.TestCluster;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Genesis;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultWarmUpTest {
  @ParameterizedTest
  @CsvSource({"40, 300, 7, 21, 1, 300", "4, 1, 4, 3, 1, 0", "1, 1, 1, 0, 0, 0"})
  void itConvictsExcludesAndReplaces(
      int domainCount,
      int shardCount,
      int replicaCount,
      int purgatoryCount,
      int epoch,
      int minJoinCount) {
    Genesis genesis =
        TestCluster.newBuilder()
            .setDomains(domainCount, 3)
            .setObjects(shardCount, replicaCount)
            .build()
            .getGenesis();
    LocalClusterState clusterState = FaultWarmUp.simulateFaults(genesis);
    assertThat(clusterState.getGlobalState().getPurgatoryList()).hasSize(purgatoryCount);
    assertThat(clusterState.getRoster().getEpoch()).isEqualTo(epoch);
    assertThat(
            IntStream.range(0, shardCount)
                .map(
                    shard ->
                        (int)
                            clusterState.getGroup(shard).getView().getMembersList().stream()
                                .filter(
                                    member ->
                                        member.getReplicaId()
                                            > ReplicaIds.createReplicaId(shard, replicaCount))
                                .count())
                .sum())
        .isGreaterThanOrEqualTo(minJoinCount);
  }
}
