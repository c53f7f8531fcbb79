package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.OperatorAction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Operators remove hosts under load. The four members are hostile, the five learners correct. */
class HolderRemovalTest {
  private final RankedCluster cluster =
      new RankedCluster(
          RankedCluster.createBuilder(13, 4).setDomains(13, 2), IntStream.range(0, 4));
  private final Simulation simulation = cluster.simulation;

  @Test
  void deadHostsOfSeveralDomainsAreRemovedInTurn() {
    cluster.runSteps(
        () -> {
          List<SimulatedHost> deadHosts = listLearners().subList(0, 4);
          deadHosts.forEach(SimulatedHost::crash);
          for (SimulatedHost host : deadHosts) {
            tryRemoveHosts(List.of(host));
            assertThat(getRoster().isActiveHost(host.getIndex())).isFalse();
            cluster.waitForSettling(30_000);
          }
          cluster.listHostileHosts().forEach(SimulatedHost::eraseDisk);
        });
  }

  private List<SimulatedHost> listLearners() {
    return cluster.getGroup().getCandidatesList().stream()
        .map(learner -> cluster.getHost(learner.getHost()))
        .toList();
  }

  private Roster getRoster() {
    return simulation.getClusterState().getRoster();
  }

  /** Stops {@code hosts} if the log accepts their removal. */
  private void tryRemoveHosts(List<SimulatedHost> hosts) {
    long sequence = simulation.getClusterState().getGlobalState().getOperatorSequence();
    simulation.faults.sendOperatorChange(
        hosts.stream()
            .map(host -> getRoster().getHost(host.getIndex()).getName())
            .map(name -> OperatorAction.newBuilder().setRemoveHost(name).build())
            .toArray(OperatorAction[]::new));
    cluster.waitUntil(
        "the change is recorded",
        () -> simulation.getClusterState().getGlobalState().getOperatorSequence() > sequence,
        5_000);
    hosts.stream()
        .filter(host -> !getRoster().isActiveHost(host.getIndex()))
        .forEach(SimulatedHost::crash);
    // The receiver of the next change must have applied this one.
    simulation.runForMs(500);
  }
}
