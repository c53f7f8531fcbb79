package io.cordon.simulator;

import io.cordon.adversary.Behaviors;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.Abuses;
import io.cordon.protocol.Quorums;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.SuspectedDomain;
import io.cordon.protocol.proto.View;
import io.cordon.simulator.checks.Invariant;
import io.cordon.simulator.faults.RandomChoices;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs an {@link Attack} under load, and adds the checks that only hold for such a run. */
public final class AttackSimulation {
  private static final long WARM_UP_MS = 2_000;
  private static final long PAUSE_MS = 2_000;

  /** How long an object whose hostile members can block a quorum may fail requests. */
  private static final long MAX_BLOCKED_MS = 15_000;

  private static final long PAUSE_INTERVAL_MS = 5_000;
  private static final int HOSTS_PER_PAUSED_HOST = 20;
  private static final Set<String> PROVABLE_BEHAVIORS = Set.of("wrong-reply", "equivocate", "fork");

  private final Attack attack;
  private final Scenario scenario;
  final Simulation simulation;
  private final BitSet interruptedDomains = new BitSet();
  private long attackStartMs;

  public AttackSimulation(Attack attack, TraceOptions traceOptions) {
    this(attack, /* objectsPerShard= */ 1, traceOptions);
  }

  AttackSimulation(Attack attack, int objectsPerShard, TraceOptions traceOptions) {
    this(attack, attack.createScenario(objectsPerShard), traceOptions);
  }

  AttackSimulation(Attack attack, Scenario scenario, TraceOptions traceOptions) {
    this.attack = attack;
    this.scenario = scenario;
    simulation = new Simulation(scenario, traceOptions);
    simulation.floodIntervalMs = attack.conditions().floodIntervalMs();
  }

  /** Runs until the end or the first failure. Call it once. */
  public RunResult runAttack() {
    return simulation.runScenario(this::runPhases);
  }

  private void runPhases() {
    simulation
        .cluster
        .getHosts()
        .forEach(host -> host.setCpuSlowdown(attack.conditions().cpuSlowdown()));
    if (attack.conditions().interruption() == Attack.Interruption.PAUSE_SLOW_STANDBYS) {
      listSlowHosts()
          .forEach(host -> host.setCpuSlowdown(attack.conditions().cpuSlowdown() * 5 / 2));
    }
    simulation.cluster.startAll(simulation::createHandler);
    simulation.waitUntilServing("the start", /* outage= */ false);
    simulation.workload.startLoad(scenario.requestsPerSecond());
    simulation.runForMs(WARM_UP_MS);
    attackStartMs = simulation.cluster.getScheduler().getTimeMs();
    scenario.compromisedDomains().forEach(simulation::compromiseDomain);
    if (attack.withFaults()) {
      simulation.faults.startFaults(
          scenario.faultKinds(),
          scenario.meanFaultGapMs(),
          () -> simulation.monitor.getRecoveryChecker().findProblem() == null);
      simulation.runForMs(scenario.faultPhaseMs());
      simulation.endFaults();
    } else {
      simulation.endFaults();
      runMeasuredPhase();
    }
    simulation.waitUntilServing("the end of all faults", /* outage= */ false);
    simulation.workload.stopLoad();
    simulation.workload.readBackWrites();
    simulation.waitForReads("reading back");
    simulation.waitForPlacement();
    simulation.counts.put(
        "sanction_verifications", scenario.cluster().getIdentity().getSanctionVerificationCount());
    simulation.monitor.checkFinalState();
    for (int shard = 0; shard < attack.hostileMemberCounts().size(); shard++) {
      simulation.counts.merge(
          "max_hostile_gain",
          countMaxHostileMembers(shard) - attack.hostileMemberCounts().get(shard),
          Math::max);
    }
    if (!attack.withFaults()) {
      checkPurgatory();
      checkSuspicions();
      checkRemovals();
      checkExclusions();
      checkCounters();
      checkAvailability();
    }
  }

  private void runMeasuredPhase() {
    List<SimulatedHost> hosts =
        simulation.cluster.getHosts().stream()
            .filter(host -> !isHostile(host.getDomain()))
            .toList();
    long[] startCpuTimesUs =
        hosts.stream().mapToLong(host -> host.getEnvironment().getCpuTimeUs()).toArray();
    long startCommitIndex = simulation.getClusterState().getCommitIndex();
    long durationMs = scenario.faultPhaseMs();
    if (attack.conditions().interruption() == Attack.Interruption.PAUSE_SLOW_STANDBYS) {
      listSlowHosts().stream().limit(2).forEach(host -> schedulePause(host, 0));
    } else if (attack.conditions().interruption() != Attack.Interruption.NONE) {
      scheduleInterruptions(hosts);
    }
    simulation.runForMs(durationMs);
    long commitCount = simulation.getClusterState().getCommitIndex() - startCommitIndex;
    simulation.counts.put("commits_per_second", Math.round(1000.0 * commitCount / durationMs));
    for (int i = 0; i < hosts.size(); i++) {
      long cpuTimeUs = hosts.get(i).getEnvironment().getCpuTimeUs() - startCpuTimesUs[i];
      simulation.counts.merge("max_busy_percent", cpuTimeUs / 10 / durationMs, Math::max);
    }
  }

  private void scheduleInterruptions(List<SimulatedHost> hosts) {
    RandomGenerator random = simulation.cluster.createRandom();
    Scheduler scheduler = simulation.cluster.getScheduler();
    int pausedCount = Math.ceilDiv(hosts.size(), HOSTS_PER_PAUSED_HOST);
    for (long delayMs = 0;
        delayMs + PAUSE_MS <= scenario.faultPhaseMs();
        delayMs += PAUSE_INTERVAL_MS) {
      List<SimulatedHost> targets = RandomChoices.drawSubset(random, hosts, pausedCount);
      if (attack.conditions().interruption() == Attack.Interruption.PAUSE_STANDBYS) {
        targets =
            simulation.cluster.getHostsOfDomain(targets.getFirst().getDomain()).stream()
                .limit(2)
                .toList();
      }
      for (SimulatedHost host : targets) {
        if (attack.conditions().interruption() == Attack.Interruption.RESTART) {
          interruptedDomains.set(host.getDomain());
          scheduler.scheduleMs(delayMs, host::restart);
        } else {
          schedulePause(host, delayMs);
        }
      }
    }
  }

  private void schedulePause(SimulatedHost host, long delayMs) {
    interruptedDomains.set(host.getDomain());
    simulation.cluster.getScheduler().scheduleMs(delayMs, host::pause);
    simulation.cluster.getScheduler().scheduleMs(delayMs + PAUSE_MS, host::resume);
  }

  /** Returns the hosts of the first correct domain. */
  private List<SimulatedHost> listSlowHosts() {
    return simulation.cluster.getHostsOfDomain(
        IntStream.range(0, attack.domainCount())
            .filter(domain -> !isHostile(domain))
            .min()
            .orElseThrow());
  }

  /** Counts the suspected domains, in all and for each abuse. */
  private void checkSuspicions() {
    BitSet domains = new BitSet();
    for (ManagementRecord record : simulation.monitor.getLog().getRecords()) {
      if (record.getSuspicionChange().getStarted()) {
        SuspectedDomain suspicion = record.getSuspicionChange().getSuspicion();
        Invariant.NO_CORRECT_DOMAIN_SUSPECTED.checkCondition(
            isHostile(suspicion.getDomain()),
            "domain %d is suspected of %s",
            suspicion.getDomain(),
            suspicion.getAbuse());
        domains.set(suspicion.getDomain());
        simulation.counts.merge(
            "suspected." + Abuses.formatAbuse(suspicion.getAbuse()), 1L, Long::sum);
      }
    }
    simulation.counts.put("suspected_domains", (long) domains.cardinality());
  }

  private void checkPurgatory() {
    for (ManagementRecord record : simulation.monitor.getLog().getRecords()) {
      for (int host : record.getPurgatoryChange().getHostsList()) {
        Invariant.NO_CORRECT_HOST_IN_PURGATORY.checkCondition(
            isHostile(simulation.cluster.getHost(host).getDomain()),
            "host %d entered for %s",
            host,
            record.getPurgatoryChange().getCause());
      }
    }
  }

  /**
   * Placement is steered if a correct member of one of the first n domains ever leaves. Only a
   * domain that the run has interrupted may be substituted.
   */
  private void checkRemovals() {
    for (ManagementRecord record : simulation.monitor.getLog().getRecords()) {
      View view = record.getViewChange().getView();
      for (Removal removal : record.getViewChange().getRemovalsList()) {
        int domain = removal.getMember().getDomain();
        int rank =
            simulation.monitor.getRecoveryChecker().computeRanking(view.getShard()).indexOf(domain);
        Invariant.NO_CORRECT_MEMBER_REMOVED.checkCondition(
            isHostile(domain)
                || (removal.getCause() == Cause.CAUSE_SUBSTITUTED && interruptedDomains.get(domain))
                || (removal.getCause() == Cause.CAUSE_DISPLACED && rank >= view.getReplicaCount())
                || (removal.getCause() == Cause.CAUSE_CHECKPOINT_VOIDED
                    && listCapturedShards().contains(view.getShard())),
            "domain %d, of rank %d, left object %d for %s",
            domain,
            rank,
            view.getShard(),
            removal.getCause());
      }
    }
  }

  /** Returns the most compromised members that any view of {@code shard} has had. */
  private long countMaxHostileMembers(int shard) {
    return simulation.monitor.getLog().getRecords().stream()
        .map(record -> record.getViewChange().getView())
        .filter(view -> view.getShard() == shard)
        .mapToLong(
            view ->
                view.getMembersList().stream()
                    .filter(member -> isHostile(member.getDomain()))
                    .count())
        .max()
        .orElse(0);
  }

  private void checkAvailability() {
    Set<Integer> capturedShards = listCapturedShards();
    List<Workload.Completion> completions =
        simulation.workload.getCompletions().stream()
            .filter(completion -> !capturedShards.contains(getShard(completion)))
            .toList();
    long[] latenciesMs =
        completions.stream()
            .mapToLong(completion -> completion.endTimeMs() - completion.sendTimeMs())
            .sorted()
            .toArray();
    long failedCount = completions.stream().filter(completion -> !completion.certified()).count();
    simulation.counts.put(
        "objects_with_failures",
        completions.stream()
            .filter(completion -> !completion.certified())
            .map(Workload.Completion::object)
            .distinct()
            .count());
    simulation.counts.put("captured_objects", (long) capturedShards.size());
    simulation.counts.put("uncaptured_requests_failed", failedCount);
    if (latenciesMs.length > 0) {
      simulation.counts.put("latency_p50_ms", latenciesMs[latenciesMs.length / 2]);
      simulation.counts.put("latency_max_ms", latenciesMs[latenciesMs.length - 1]);
    }
    for (Workload.Completion completion : completions) {
      if (!completion.certified()) {
        simulation.counts.merge(
            "last_failure_ms", completion.sendTimeMs() - attackStartMs, Math::max);
      }
    }
    int toleratedCount = attack.groupSize() - Quorums.getGroupQuorum(attack.groupSize());
    for (Workload.Completion completion : completions) {
      long elapsedMs = completion.sendTimeMs() - attackStartMs;
      Invariant.AVAILABLE_UNDER_ATTACK.checkCondition(
          completion.certified()
              || (elapsedMs <= MAX_BLOCKED_MS
                  && countMaxHostileMembers(getShard(completion)) > toleratedCount),
          "a request to object %d that was sent %d ms into the attack failed",
          completion.object(),
          elapsedMs);
    }
  }

  private Set<Integer> listCapturedShards() {
    return IntStream.range(0, attack.hostileMemberCounts().size())
        .filter(
            shard -> countMaxHostileMembers(shard) >= Quorums.getGroupQuorum(attack.groupSize()))
        .boxed()
        .collect(Collectors.toSet());
  }

  private void checkExclusions() {
    // Without a quorum, a covert liar can be convicted before it has signed a wrong header.
    boolean isCovertQuorum =
        attack.behavior().equals("covert-fork")
            && listCapturedShards().size() == attack.hostileMemberCounts().size();
    if (!PROVABLE_BEHAVIORS.contains(attack.behavior()) && !isCovertQuorum) {
      return;
    }
    // The records of commit 0 list the initial members and learners.
    for (ManagementRecord record : simulation.monitor.getLog().getRecords()) {
      if (record.getCommitIndex() > 0) {
        return;
      }
      for (Member liar :
          record.hasCandidateChange()
              ? List.of(record.getCandidateChange().getCandidate())
              : record.getViewChange().getView().getMembersList()) {
        int domain = liar.getDomain();
        Invariant.LIARS_EXCLUDED.checkCondition(
            !isHostile(domain) || !simulation.getClusterState().getRoster().isActiveDomain(domain),
            "domain %d lied and is not excluded",
            domain);
      }
    }
  }

  private void checkCounters() {
    for (String counter :
        scenario.behaviors().stream()
            .map(Behaviors::listRequiredCounters)
            .flatMap(List::stream)
            .toList()) {
      Invariant.ATTACK_TOOK_PLACE.checkCondition(
          simulation.attackCounters.getCounts().containsKey(counter), "counter %s is 0", counter);
    }
  }

  private int getShard(Workload.Completion completion) {
    return simulation.monitor.getLineage().getOwner(completion.object());
  }

  private boolean isHostile(int domain) {
    return scenario.compromisedDomains().contains(domain);
  }
}
