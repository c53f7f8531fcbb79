package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.SimulatedStorage;
import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.node.proto.FeedMessage;
import io.cordon.protocol.Messages;
import io.cordon.protocol.proto.Client;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.Table;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Changes of the clients, in a cluster whose replicas are on hosts that are no standbys. */
class ClientChangeTest {
  private final Simulation simulation =
      FailureCaseTest.createSimulation(
          TestCluster.newBuilder()
              .setDomains(4, 2)
              .setObjects(1, 4)
              .setParameters(FailureCaseTest.PARAMETERS)
              .build());
  private int nextClientId = 1_000;

  @Test
  void copiesReplayFromTheirOwnDisksAfterTheLogHasDiscardedTheirConfigurations() {
    simulation
        .cluster
        .getNetwork()
        .addFilter(
            (_, _, channel, frame) ->
                channel != Channel.FEED
                    || !Messages.parseTrusted(FeedMessage.parser(), frame).hasConfig());
    runOutage(_ -> {});
  }

  @Test
  void copiesOfAReleaseThatStoredNoConfigurationsGetThemFromTheManagementHistory() {
    runOutage(
        host -> {
          SimulatedStorage.Image image = host.getLogStorage().copyImage();
          var entries = new TreeMap<>(image.entries());
          entries
              .keySet()
              .removeIf(key -> key.table() == Table.REPLICA_STATE && key.sequence() > 0);
          host.getLogStorage().restoreImage(new SimulatedStorage.Image(image.origin(), entries));
        });
  }

  @Test
  void hostsKeepABoundedNumberOfConfigurationsInMemory() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          int changeCount = 6;
          changeClients(changeCount);
          Node node = simulation.cluster.getHost(1).getHandler(Node.class);
          assertThat(CollectionSizes.measureCollections(List.of(node)))
              .containsEntry("ClientDirectory.overrides", (long) changeCount);
        });
  }

  /** The run fails unless the object serves again and every certified write reads back. */
  private void runOutage(Consumer<SimulatedHost> editDisk) {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          changeClients(3);
          List<SimulatedHost> hosts =
              simulation.getClusterState().getGroup(0).getView().getMembersList().stream()
                  .map(member -> simulation.cluster.getHost(member.getHost()))
                  .toList();
          assertThat(hosts)
              .noneMatch(
                  host -> simulation.getClusterState().getRoster().isStandby(host.getIndex()));
          hosts.forEach(SimulatedHost::crash);
          changeClients(9);
          hosts.forEach(editDisk);
          hosts.forEach(SimulatedHost::restart);
        });
  }

  private void changeClients(int changeCount) {
    for (int index = 0; index < changeCount; index++) {
      long version = simulation.getClusterState().getClients().getConfig().getVersion();
      simulation.faults.sendOperatorChange(
          OperatorAction.newBuilder()
              .setPutClient(Client.newBuilder().setId(nextClientId++).setRevoked(true))
              .build());
      simulation.runForMs(4_000);
      assertThat(simulation.getClusterState().getClients().getConfig().getVersion())
          .isEqualTo(version + 1);
    }
  }
}
