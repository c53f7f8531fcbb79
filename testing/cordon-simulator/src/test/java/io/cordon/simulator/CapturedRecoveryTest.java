package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.AbandonHeights;
import io.cordon.protocol.proto.HostStatus;
import io.cordon.protocol.proto.RecordedHeight;
import io.cordon.protocol.proto.ReplicaStatus;
import io.cordon.protocol.proto.Role;
import io.cordon.protocol.runtime.Channel;
import io.cordon.simulator.faults.FaultyServices;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both members are hostile. They certify no checkpoint, and later deny their signatures. */
class CapturedRecoveryTest {
  private static final List<Integer> HOSTS = IntStream.range(0, 7).boxed().toList();

  /** With two copies, endorsers complete the receipts. With seven, learners do. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void aRecoveryKeepsTheReceiptsOfCorrectHostsThatHaveRestarted(int copyCount) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(HOSTS.size(), 2)
                .addClientRole(Role.ROLE_BACKUP)
                .setParameters(
                    RankedCluster.PARAMETERS.toBuilder().setCopyCount(copyCount).build()),
            IntStream.range(0, 2));
    cluster.readsBackWrites = false;
    cluster.runSteps(
        () -> {
          cluster.payloadEditor = payload -> payload.clearCheckpointReports();
          cluster.simulation.runForMs(500);
          long startTimeMs = cluster.simulation.getClusterState().getLogTimeMs();
          long startHeight = cluster.getHeight();
          cluster.waitForReceipt(2_000);
          cluster.simulation.workload.stopLoad();
          cluster.simulation.runForMs(500);

          // A replay gives no result for the heights with those receipts.
          cluster.simulation.faultyServices.setFault(
              FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, Long.MAX_VALUE);
          cluster.addFilter((_, _, channel, _) -> channel != Channel.ENDORSEMENT);
          List<SimulatedHost> correctHosts = HOSTS.stream().skip(2).map(cluster::getHost).toList();
          correctHosts.forEach(SimulatedHost::crash);
          correctHosts.forEach(SimulatedHost::restart);
          cluster.simulation.runForMs(2_000);

          assertThat(planAbandonment(cluster).getFirstHeight() - 1)
              .as("last kept height")
              .isGreaterThan(startHeight);
        });
  }

  private static AbandonHeights planAbandonment(RankedCluster cluster) {
    Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(cluster.simulation, HOSTS);
    for (int host : cluster.hostileDomains) {
      HostStatus.Builder status = statuses.get(host).toBuilder();
      ReplicaStatus.Builder copy = status.getReplicasBuilder(0);
      copy.getFenceBuilder().setCertifiedHeight(cluster.getCertifiedHeight());
      copy.clearResultDigests();
      status.clearEndorserResults();
      copy.getSigningRecordBuilder()
          .getHeightsBuilderList()
          .forEach(RecordedHeight.Builder::clearSignedDigests);
      statuses.put(host, status.build());
    }
    return ReceiptHeights.planAbandonment(
        cluster.simulation.getClusterState().getRoster(),
        UncertifiedOrder.verifyOrder(
            cluster.simulation.getClusterState().getHead(0),
            cluster.simulation.monitor.getLog().getRecords(),
            statuses),
        statuses,
        Assumption.UNCAPTURED);
  }
}
