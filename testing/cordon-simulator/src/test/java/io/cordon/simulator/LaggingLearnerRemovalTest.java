package io.cordon.simulator;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggingLearnerRemovalTest {
  private final RankedCluster cluster =
      new RankedCluster(
          RankedCluster.createBuilder(13, 4).setDomains(13, 2), IntStream.range(0, 4));
  private final Simulation simulation = cluster.simulation;

  @Test
  void writesReadBackAfterOperatorsTryToRemoveTheOnlyCorrectHostsThatHaveThem() {
    cluster.runSteps(
        () -> {
          cluster.waitForSettling(10_000);
          cluster.addFilter(
              (sender, _, channel, _) -> channel != Channel.TRANSFER || !cluster.isHostile(sender));
          List<SimulatedHost> learners =
              cluster.getGroup().getCandidatesList().stream()
                  .map(learner -> cluster.getHost(learner.getHost()))
                  .toList();
          List<SimulatedHost> laggingLearners = learners.subList(2, learners.size());
          laggingLearners.forEach(SimulatedHost::crash);
          // They are reported down only after the suspicion timeout of 4 s.
          simulation.runForMs(3_000);

          tryRemoveHosts(learners.subList(0, 2));
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          laggingLearners.forEach(SimulatedHost::restart);
        });
  }

  private void tryRemoveHosts(List<SimulatedHost> hosts) {
    simulation.faults.sendOperatorChange(
        hosts.stream()
            .map(host -> simulation.getClusterState().getRoster().getHost(host.getIndex()))
            .map(host -> OperatorAction.newBuilder().setRemoveHost(host.getName()).build())
            .toArray(OperatorAction[]::new));
    cluster.waitUntil(
        "the change is recorded",
        () -> simulation.getClusterState().getGlobalState().getOperatorSequence() > 0,
        5_000);
    hosts.stream()
        .filter(host -> !simulation.getClusterState().getRoster().isActiveHost(host.getIndex()))
        .forEach(SimulatedHost::crash);
  }
}
