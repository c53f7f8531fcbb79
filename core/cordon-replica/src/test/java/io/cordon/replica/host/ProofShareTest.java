package io.cordon.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProofShareTest {
  @Test
  void proofsOfOneMegabyteLeaveInOrderAtAboutThirtyASecond() {
    SimulatedCluster cluster = new SimulatedCluster(TestCluster.newBuilder().build(), 1);
    ProofShare share = new ProofShare(cluster.getHost(0).startProcess().environment());
    List<Integer> indexes = IntStream.range(0, 100).boxed().toList();
    List<Integer> sent = new ArrayList<>();

    indexes.forEach(
        index -> share.addTask(ProofShare.getSendCostUs(1_000_000), () -> sent.add(index)));
    assertThat(sent).hasSize(10);
    cluster.runForMs(2_000);
    assertThat(sent).hasSizeBetween(68, 71);
    cluster.runForMs(1_200);
    assertThat(sent).isEqualTo(indexes);
  }
}
