package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.runtime.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaggingLearnerRemovalTest {
  private final RankedCluster cluster =
      new RankedCluster(
          RankedCluster.createBuilder(13, 4).setDomains(13, 2), IntStream.range(0, 4));
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesReadBackAfterOperatorsTryToRemoveTheOnlyCorrectHostsThatHaveThem(
      boolean awaitsOutcome) {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();

          tryRemoveHosts(learners.subList(0, 2), awaitsOutcome);
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          learners.subList(2, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  /**
   * Transfers from the two correct holders do not end between the changes, as with a large state.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesReadBackAfterOperatorsTryToRemoveThoseHostsInTurn(boolean awaitsOutcome) {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();
          Runnable unblock = blockTransfers();
          tryRemoveHosts(learners.subList(0, 1), awaitsOutcome);
          simulation.runForMs(500);
          tryRemoveHosts(learners.subList(1, 2), awaitsOutcome);
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          unblock.run();
          learners.subList(2, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesReadBackAfterARemovalAndTheDiskLossOfTheOtherCorrectHolder(boolean awaitsOutcome) {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();
          Runnable unblock = blockTransfers();
          tryRemoveHosts(learners.subList(0, 1), awaitsOutcome);
          learners.get(1).eraseDisk();
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
          unblock.run();
          learners.subList(1, learners.size()).forEach(SimulatedHost::restart);
        });
  }

  /** The log refuses every removal of the other tests. */
  @Test
  void writesReadBackAfterAnAppliedRemovalAndTheDiskLossOfTheOtherCorrectHolder() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> learners = crashThreeLearners();
          tryRemoveHosts(learners.subList(0, 1), /* awaitsOutcome= */ true);
          assertThat(isActiveHost(learners.getFirst().getIndex())).isFalse();
          learners.get(1).eraseDisk();
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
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

  /**
   * Without {@code awaitsOutcome}, returns after at most 5 s, so the next faults can meet a pending
   * change. A host that is removed later loses its network at that commit.
   */
  private void tryRemoveHosts(List<SimulatedHost> hosts, boolean awaitsOutcome) {
    cluster.addFilter((sender, receiver, _, _) -> isActiveHost(sender) && isActiveHost(receiver));
    long sequence = simulation.getClusterState().getGlobalState().getOperatorSequence();
    simulation.faults.sendOperatorChange(
        hosts.stream()
            .map(host -> simulation.getClusterState().getRoster().getHost(host.getIndex()))
            .map(host -> OperatorAction.newBuilder().setRemoveHost(host.getName()).build())
            .toArray(OperatorAction[]::new));
    long endTimeMs = awaitsOutcome ? Long.MAX_VALUE : cluster.getTimeMs() + 5_000;
    cluster.waitUntil(
        "the change is recorded",
        () ->
            simulation.getClusterState().getGlobalState().getOperatorSequence() > sequence
                || cluster.getTimeMs() >= endTimeMs,
        25_000);
    hosts.stream().filter(host -> !isActiveHost(host.getIndex())).forEach(SimulatedHost::crash);
  }

  private boolean isActiveHost(int host) {
    return simulation.getClusterState().getRoster().isActiveHost(host);
  }
}
