package io.cordon.fuzz;

import io.cordon.adversary.Behaviors;
import io.cordon.fixtures.HostFailureException;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.protocol.Roster;
import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.HistoryConflictException;
import io.cordon.simulator.RunResult;
import io.cordon.simulator.Scenario;
import io.cordon.simulator.ScenarioGenerator;
import io.cordon.simulator.Simulation;
import io.cordon.simulator.TraceOptions;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Runs a whole simulation in which compromised hosts have a {@link FuzzBehavior} on some of {@code
 * channels}. The oracle is the simulator's: no exception, every invariant, and progress.
 */
record ClusterTarget(List<Channel> channels) implements FuzzTarget {
  private static final int MAX_HOST_COUNT = 12;
  private static final long MAX_FAULT_PHASE_MS = 12_000;

  @Override
  public void runCase(RandomGenerator random, Consumer<String> counters) {
    Scenario scenario = drawScenario(random);
    Simulation simulation = new Simulation(scenario, TraceOptions.SILENT);
    SimulatedCluster cluster = simulation.getCluster();
    Roster roster = scenario.cluster().getRoster();
    IntPredicate isCompromised =
        host ->
            roster.isKnownHost(host)
                && scenario.compromisedDomains().contains(roster.getDomainOf(host));

    Traffic traffic = new Traffic(random);
    cluster
        .getNetwork()
        .addFilter(
            (sender, _, channel, message) -> {
              if (!isCompromised.test(sender)) {
                traffic.recordMessage(channel, message);
              }
              return true;
            });
    // Signed mutants soon get the domain excluded, after which nothing that it sends is read.
    boolean signsMutants = random.nextBoolean();
    MessageSigner signer =
        new MessageSigner(scenario.cluster(), signsMutants ? isCompromised : _ -> false);
    FuzzBehavior.Campaign campaign =
        new FuzzBehavior.Campaign(
            random,
            traffic,
            new MessageMutator(random, traffic.getPool(), signer),
            random.nextBoolean() ? channels : List.of(ByteMutator.drawElement(random, channels)),
            random.nextBoolean(),
            1 << random.nextInt(6),
            counters);
    simulation.addBehavior(context -> new FuzzBehavior(campaign, context, cluster));

    RunResult result = simulation.runScenario();
    if (isStopOfCompromisedHost(result, isCompromised)) {
      counters.accept("stopped_by_own_domain");
    } else if (result.failure() != null) {
      throw new IllegalStateException(
          result.getFailureKind()
              + " with "
              + campaign.channels()
              + " in "
              + scenario.formatSummary(),
          result.failure());
    }
  }

  /**
   * A host takes its own domain's word for blocks and updates. After a well-formed lie it stops
   * deliberately, when a certificate or a timeline shows that its state is not the log's. Any other
   * stop is a finding.
   */
  private boolean isStopOfCompromisedHost(RunResult result, IntPredicate isCompromised) {
    return result.failure() instanceof HostFailureException failure
        && failure.getCause() instanceof HistoryConflictException conflict
        // The report that a standby of the own domain halts arrives on CONSENSUS.
        && (channels.getFirst().isDomainLocal()
            || String.valueOf(conflict.getMessage()).startsWith("standby host"))
        && isCompromised.test(failure.getHost());
  }

  private Scenario drawScenario(RandomGenerator random) {
    boolean needsNeighbour = channels.getFirst().isDomainLocal();
    while (true) {
      Scenario drawn =
          ScenarioGenerator.generateScenario(random.nextInt(1 << 30), Behaviors.getNames());
      Roster roster = drawn.cluster().getRoster();
      if (roster.getHostCount() <= MAX_HOST_COUNT
          && !drawn.compromisedDomains().isEmpty()
          && (!needsNeighbour
              || roster.getActiveHosts(drawn.compromisedDomains().getFirst()).size() > 1)) {
        return new Scenario(
            drawn.seed(),
            drawn.cluster(),
            drawn.requestsPerSecond(),
            drawn.faultKinds(),
            Math.min(MAX_FAULT_PHASE_MS, drawn.faultPhaseMs()),
            drawn.meanFaultGapMs(),
            drawn.compromisedDomains(),
            !needsNeighbour && random.nextInt(3) == 0 ? drawn.behaviors() : List.of(),
            drawn.outage());
      }
    }
  }
}
