package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.ExpectedFailure;
import io.cordon.fixtures.Latency;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Removal;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Correct hosts are still starting when the grace period of 20 s ends. */
class SlowStartTest {
  private static final int SLOW_DOMAIN = 1;
  private static final long DURATION_MS = 36_000;

  /** A message costs each standby about 0.2 s. The timing varies widely with the exact factor. */
  @Test
  @ExpectedFailure(
      reason =
          "A domain counts as silent although its slow standbys send messages to other domains",
      messagePattern = "causes of removals.*CAUSE_DOMAIN_SILENT")
  void slowStandbysOfANewClusterLoseNoMember() {
    for (int cpuSlowdown = 1_600; cpuSlowdown <= 2_400; cpuSlowdown += 100) {
      assertNoRemovalWhileStandbysSend(cpuSlowdown);
    }
  }

  /** Each task that restores or replays the member's copy takes 8 s, for 24 s. */
  @Test
  @ExpectedFailure(
      reason = "A member that is still catching up after its grace period counts as late",
      messagePattern = "causes of removals.*CAUSE_COMPLAINTS")
  void aMemberThatCatchesUpSlowlyAfterAPowerLossIsNotDisplaced() {
    AttackScript script = new AttackScript(Attack.NO_BEHAVIOR, 7, 1, 5, List.of(1));
    List<SimulatedHost> hosts = script.simulation.cluster.getHosts();
    script.runSteps(
        () -> {
          SimulatedHost slowHost = script.listCorrectMembers().getFirst();
          hosts.forEach(SimulatedHost::crash);
          script.simulation.runForMs(4_000);
          slowHost.setComputeLatency(Latency.ofMs(8_000, 8_000));
          hosts.forEach(SimulatedHost::restart);
          script.simulation.runForMs(24_000);
          slowHost.resetLatencies();
          runUntilRemoval(script.simulation);
        });

    assertNoRemoval(script.simulation);
  }

  /** A domain that has sent nothing for the suspicion timeout may lose its members. */
  private static void assertNoRemovalWhileStandbysSend(int cpuSlowdown) {
    Simulation simulation =
        new AttackScript(Attack.NO_BEHAVIOR, 7, 3, 5, List.of(1, 1, 1)).simulation;
    SimulatedCluster cluster = simulation.cluster;
    cluster.getHostsOfDomain(SLOW_DOMAIN).forEach(host -> host.setCpuSlowdown(cpuSlowdown));
    AtomicLong lastSendMs = new AtomicLong();
    cluster
        .getNetwork()
        .addFilter(
            (sender, receiver, _, _) -> {
              if (cluster.getHost(sender).getDomain() == SLOW_DOMAIN
                  && cluster.getHost(receiver).getDomain() != SLOW_DOMAIN) {
                lastSendMs.set(cluster.getScheduler().getTimeMs());
              }
              return true;
            });

    RunResult result =
        simulation.runScenario(
            () -> {
              cluster.startAll(simulation::createHandler);
              runUntilRemoval(simulation);
            });

    assertThat(result.failure()).isNull();
    if (cluster.getScheduler().getTimeMs() - lastSendMs.get()
        < Limits.DEFAULT_PARAMETERS.getSuspicionTimeoutMs()) {
      assertNoRemoval(simulation);
    }
  }

  private static void runUntilRemoval(Simulation simulation) {
    for (long elapsedMs = 0;
        elapsedMs < DURATION_MS && listRemovals(simulation).isEmpty();
        elapsedMs += 500) {
      simulation.runForMs(500);
    }
  }

  private static void assertNoRemoval(Simulation simulation) {
    assertThat(listRemovals(simulation)).map(Removal::getCause).as("causes of removals").isEmpty();
  }

  private static List<Removal> listRemovals(Simulation simulation) {
    return simulation.monitor.getLog().getRecords().stream()
        .map(ManagementRecord::getViewChange)
        .flatMap(change -> change.getRemovalsList().stream())
        .toList();
  }
}
