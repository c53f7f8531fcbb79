package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.TestCluster;
import io.cordon.node.Node;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.SetStandbys;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Host 0 is the only standby of domain 0, which has five further hosts. */
class RemovedStandbyTest {
  private final TestCluster keys =
      TestCluster.newBuilder()
          .setHostCounts(6, 1, 1, 1)
          .setObjects(1, 4)
          .setParameters(FailureCaseTest.PARAMETERS)
          .customizeGenesis(
              genesis ->
                  genesis
                      .getMembershipBuilder()
                      .getDomainsBuilder(0)
                      .clearStandbys()
                      .addStandbys(0))
          .build();
  private final Simulation simulation = FailureCaseTest.createSimulation(keys);

  @Test
  void hostsFindTheNewStandbyAlthoughTheRemovedOneStillAnswers() {
    FailureCaseTest.runUnderLoad(
        simulation,
        _ -> {
          Roster roster = keys.getRoster();
          // From the last commit of the epoch on, host 0 hears only its own domain.
          simulation
              .cluster
              .getNetwork()
              .addFilter(
                  (sender, receiver, _, _) ->
                      receiver != 0 || sender < 6 || getAppliedEpoch() == 0);
          simulation.faults.sendOperatorChange(
              OperatorAction.newBuilder()
                  .setSetStandbys(
                      SetStandbys.newBuilder()
                          .setDomain(roster.getDomain(0).getName())
                          .addHosts(roster.getHost(1).getName()))
                  .build(),
              OperatorAction.newBuilder().setRemoveHost(roster.getHost(0).getName()).build());
          assertThat(simulation.cluster.runUntil(() -> getAppliedEpoch() == 1, 5_000)).isTrue();
          long commitIndex = simulation.getClusterState().getCommitIndex();

          simulation.runForMs(15_000);

          assertThat(getNode(0).getEpochChain().getRoster().getEpoch()).isZero();
          assertThat(List.of(1, 2, 3, 4, 5))
              .as("hosts that follow the new epoch")
              .allMatch(
                  host -> getNode(host).getClusterState().getCommitIndex() > commitIndex + 20);
          simulation.cluster.getHost(0).crash();
        });
  }

  private long getAppliedEpoch() {
    return simulation.getClusterState().getRoster().getEpoch();
  }

  private Node getNode(int host) {
    return simulation.cluster.getHost(host).getHandler(Node.class);
  }
}
