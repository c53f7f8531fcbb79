package io.cordon.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cordon.fixtures.SimulatedHost;
import java.util.List;

/**
 * Runs scripted steps under load, in a cluster of which f domains can be compromised. The property
 * {@code attack.seed} selects other domains and another schedule.
 */
final class AttackScript {
  final Simulation simulation;
  private final Scenario scenario;

  AttackScript(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      List<Integer> hostileMemberCounts) {
    this(
        behavior,
        domainCount,
        hostsPerDomain,
        groupSize,
        hostileMemberCounts,
        Long.getLong("attack.seed", 1));
  }

  AttackScript(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      List<Integer> hostileMemberCounts,
      long seed) {
    this(
        new Attack(
            behavior,
            domainCount,
            hostsPerDomain,
            groupSize,
            hostileMemberCounts,
            /* withFaults= */ true,
            seed));
  }

  AttackScript(Attack attack) {
    CoreLogging.disableLogging();
    scenario = attack.createScenario();
    simulation = new Simulation(scenario, TraceOptions.SILENT);
  }

  /**
   * Returns a script for one object, with the parameter {@code copy_count} set to {@code
   * copyCount}.
   */
  static AttackScript createScript(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      int hostileMemberCount,
      int copyCount) {
    return createScript(
        behavior, domainCount, hostsPerDomain, groupSize, List.of(hostileMemberCount), copyCount);
  }

  static AttackScript createScript(
      String behavior,
      int domainCount,
      int hostsPerDomain,
      int groupSize,
      List<Integer> hostileMemberCounts,
      int copyCount) {
    return new AttackScript(
        new Attack(
                behavior,
                domainCount,
                hostsPerDomain,
                groupSize,
                hostileMemberCounts,
                /* withFaults= */ true,
                Long.getLong("attack.seed", 1))
            .withCopyCount(copyCount));
  }

  /** Starts the cluster and the load, and runs {@code steps}. No random fault occurs. */
  void runSteps(Runnable steps) {
    RunResult result =
        simulation.runScenario(
            () -> {
              simulation.cluster.startAll(simulation::createHandler);
              simulation.waitUntilServing("the start", /* outage= */ false);
              simulation.workload.startLoad(scenario.requestsPerSecond());
              simulation.runForMs(2_000);
              steps.run();
            });
    assertThat(result.failure()).isNull();
  }

  void compromiseDomains() {
    scenario.compromisedDomains().forEach(simulation::compromiseDomain);
  }

  boolean isCorrectHost(int host) {
    return !scenario.compromisedDomains().contains(simulation.cluster.getHost(host).getDomain());
  }

  /** Returns the hosts of the correct members of object 0. */
  List<SimulatedHost> listCorrectMembers() {
    return StagedAttack.listMembers(simulation, 0).stream()
        .filter(member -> isCorrectHost(member.getHost()))
        .map(member -> simulation.cluster.getHost(member.getHost()))
        .toList();
  }

  void setCpuSlowdown(int factor) {
    simulation.cluster.getHosts().stream()
        .filter(host -> isCorrectHost(host.getIndex()))
        .forEach(host -> host.setCpuSlowdown(factor));
  }

  long getTimeMs() {
    return simulation.cluster.getScheduler().getTimeMs();
  }
}
