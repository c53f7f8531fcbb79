package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.client.ReceiptHeights;
import io.cordon.client.ReceiptHeights.Assumption;
import io.cordon.client.UncertifiedOrder;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Views;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Both members are hostile. They certify no checkpoint, and later deny their signatures. */
class CapturedRecoveryTest {
  private static final List<Integer> HOSTS = IntStream.range(0, 7).boxed().toList();

  /** With two copies, endorsers complete the receipts. With seven, learners do. */
  @ParameterizedTest
  @ValueSource(ints = {2, 7})
  void aRecoveryKeepsTheReceiptsOfCorrectHostsThatHaveRestarted(int copyCount) {
    RankedCluster cluster = createCluster(copyCount);
    cluster.runSteps(
        () -> {
          cluster.payloadEditor = payload -> payload.clearCheckpointReports();
          cluster.simulation.runForMs(500);
          long startTimeMs = cluster.simulation.getClusterState().getLogTimeMs();
          long startHeight = cluster.getHeight();
          cluster.waitForReceipt(2_000);
          cluster.simulation.workload.stopLoad();
          cluster.simulation.runForMs(500);

          restartWithFailingReplay(cluster, HOSTS.subList(2, 7), startTimeMs);

          assertThat(planAbandonment(cluster, HOSTS).getFirstHeight() - 1)
              .as("last kept height")
              .isGreaterThan(startHeight);
        });
  }

  /** The learners on hosts 2 and 3 fail, so hosts 4 and 5 endorse, and then replace them. */
  @Test
  void aRecoveryKeepsTheReceiptsOfEndorsersThatHaveBecomeLearners() {
    RankedCluster cluster = createCluster(/* copyCount= */ 4);
    cluster.runSteps(
        () -> {
          cluster.addFilter(
              (_, receiver, channel, _) -> receiver != 6 || channel != Channel.ENDORSEMENT);
          Runnable unblockTransfers = cluster.blockStateTransfers();
          List.of(2, 3).forEach(host -> cluster.getHost(host).crash());
          cluster.waitUntil(
              "hosts 4 and 5 are candidates",
              () -> Stream.of(4, 5).allMatch(host -> Views.isPlacedOn(cluster.getGroup(), host)),
              60_000);
          cluster.payloadEditor = payload -> payload.clearCheckpointReports();
          cluster.simulation.runForMs(500);
          long startTimeMs = cluster.simulation.getClusterState().getLogTimeMs();
          long startHeight = cluster.getHeight();
          cluster.waitForReceipt(2_000);
          cluster.simulation.workload.stopLoad();
          cluster.simulation.runForMs(500);
          cluster.addFilter((_, _, channel, _) -> channel != Channel.ENDORSEMENT);
          unblockTransfers.run();
          cluster.waitUntil(
              "hosts 4 and 5 are complete learners",
              () -> cluster.listHolderDomains().containsAll(List.of(4, 5)),
              20_000);

          restartWithFailingReplay(cluster, List.of(4, 5), startTimeMs);

          assertThat(planAbandonment(cluster, List.of(0, 1, 4, 5, 6)).getFirstHeight() - 1)
              .as("last kept height")
              .isGreaterThan(startHeight);
        });
  }

  /** The replay gives no result for the heights from {@code startTimeMs} on. */
  private static void restartWithFailingReplay(
      RankedCluster cluster, List<Integer> hosts, long startTimeMs) {
    cluster.simulation.faultyServices.setFault(
        FaultyServices.Mode.OUT_OF_MEMORY, 0, startTimeMs, Long.MAX_VALUE);
    cluster.addFilter((_, _, channel, _) -> channel != Channel.ENDORSEMENT);
    List<SimulatedHost> correctHosts = hosts.stream().map(cluster::getHost).toList();
    correctHosts.forEach(SimulatedHost::crash);
    correctHosts.forEach(SimulatedHost::restart);
    cluster.simulation.runForMs(2_000);
  }

  private static RankedCluster createCluster(int copyCount) {
    RankedCluster cluster =
        new RankedCluster(
            RankedCluster.createBuilder(HOSTS.size(), 2)
                .addClientRole(Role.ROLE_BACKUP)
                .setParameters(
                    RankedCluster.PARAMETERS.toBuilder().setCopyCount(copyCount).build()),
            IntStream.range(0, 2));
    cluster.readsBackWrites = false;
    return cluster;
  }

  private static AbandonHeights planAbandonment(RankedCluster cluster, List<Integer> hosts) {
    Map<Integer, HostStatus> statuses = RecoveryQueries.queryHosts(cluster.simulation, hosts);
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
