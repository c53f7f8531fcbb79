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
          List<SimulatedHost> learners = crashThreeLearners();

          tryRemoveHosts(learners.subList(0, 2));
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          learners.subList(2, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  /**
   * Transfers from the two correct holders do not end between the changes, as with a large state.
   */
  @Test
  void writesReadBackAfterOperatorsTryToRemoveThoseHostsInTurn() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();
          Runnable unblock = blockTransfers();
          tryRemoveHosts(learners.subList(0, 1));
          simulation.runForMs(500);
          tryRemoveHosts(learners.subList(1, 2));
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          unblock.run();
          learners.subList(2, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  @Test
  void writesReadBackAfterARemovalAndTheDiskLossOfTheOtherCorrectHolder() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();
          Runnable unblock = blockTransfers();
          tryRemoveHosts(learners.subList(0, 1));
          learners.get(1).eraseDisk();
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          unblock.run();
          learners.subList(1, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  private Runnable blockTransfers() {
    return cluster.addFilter((_, _, channel, _) -> channel != Channel.TRANSFER);
  }

  /** Returns all learners. Only the first two have the writes of the last three seconds. */
  private List<SimulatedHost> crashThreeLearners() {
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
    return learners;
  }

  private void tryRemoveHosts(List<SimulatedHost> hosts) {
    long sequence = simulation.getClusterState().getGlobalState().getOperatorSequence();
    simulation.faults.sendOperatorChange(
        hosts.stream()
            .map(host -> simulation.getClusterState().getRoster().getHost(host.getIndex()))
            .map(host -> OperatorAction.newBuilder().setRemoveHost(host.getName()).build())
            .toArray(OperatorAction[]::new));
    cluster.waitUntil(
        "the change is recorded",
        () -> simulation.getClusterState().getGlobalState().getOperatorSequence() > sequence,
        25_000);
    hosts.stream()
        .filter(host -> !simulation.getClusterState().getRoster().isActiveHost(host.getIndex()))
        .forEach(SimulatedHost::crash);
  }
}
