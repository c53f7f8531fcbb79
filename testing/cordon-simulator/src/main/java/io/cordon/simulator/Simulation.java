package io.cordon.simulator;

import io.cordon.adversary.AttackCounters;
import io.cordon.adversary.Behavior;
import io.cordon.adversary.Behaviors;
import io.cordon.adversary.Coalition;
import io.cordon.adversary.CompromisedNode;
import io.cordon.api.ServiceContext;
import io.cordon.consensus.Commit;
import io.cordon.execution.ClassPathServiceResolver;
import io.cordon.execution.ObjectState;
import io.cordon.execution.ServiceResolver;
import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.fixtures.TestCluster;
import io.cordon.prescriptions.PrescriptionService;
import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Host;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.Membership;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.Removal;
import io.cordon.protocol.proto.SplitShard;
import io.cordon.protocol.runtime.EventHandler;
import io.cordon.protocol.runtime.HostContext;
import io.cordon.replica.host.InitialStateSource;
import io.cordon.simulator.checks.Invariant;
import io.cordon.simulator.checks.InvariantMonitor;
import io.cordon.simulator.checks.InvariantViolation;
import io.cordon.simulator.faults.FaultInjector;
import io.cordon.simulator.faults.FaultyServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one scenario: start, faults, an optional outage, recovery, and reading back the writes. */
public final class Simulation {
  /** Earlier seeds keep their schedules. */
  static final long FIRST_QUARANTINE_SEED = 1_000_001;

  private static final long MEAN_QUARANTINE_GAP_MS = 700;
  private static final long POLL_INTERVAL_MS = 250;
  private static final long PROGRESS_TIMEOUT_MS = 60_000;
  private static final long READ_TIMEOUT_MS = 30_000;
  private static final int SEEDS_PER_DURABILITY_RUN = 4;
  private static final int MAX_CHANGE_ATTEMPTS = 10;

  /** Where events are free, a faster flood would only cost time. */
  static final long DEFAULT_FLOOD_INTERVAL_MS = 200;

  /** Recovery can wait for a purgatory entry that has doubled this many times. */
  private static final int PURGATORY_DOUBLINGS = 3;

  private final Scenario scenario;
  final SimulatedCluster cluster;
  private final RandomGenerator random;

  /** Enables {@link LargeValueService}. Its result for an ordered batch must not change. */
  LongPredicate largeValueTimeFilter = _ -> false;

  IntPredicate largeValueObjectFilter = _ -> true;

  private final ServiceResolver services =
      new ClassPathServiceResolver(
          List.of(new LargeValueService(new PrescriptionService(), this::selectLargeRequest)));
  private boolean hasLargeRequests;
  private final Trace trace;
  final FaultInjector faults;
  final FaultyServices faultyServices = new FaultyServices();
  final InvariantMonitor monitor;
  final Workload workload;
  private final Coalition coalition;
  final AttackCounters attackCounters = new AttackCounters();
  final SortedMap<String, Long> counts = new TreeMap<>();

  private final List<Function<HostContext, Behavior>> behaviorFactories = new ArrayList<>();
  private boolean healed;
  InitialStateSource initialStates;
  long floodIntervalMs = DEFAULT_FLOOD_INTERVAL_MS;

  /** The mean time between two requests for a split during the faults, or 0 for none. */
  long meanSplitGapMs;

  public Simulation(Scenario scenario, TraceOptions traceOptions) {
    this.scenario = scenario;
    initialStates = PreloadedState.createSource(scenario.cluster().getGenesis());
    cluster = new SimulatedCluster(scenario.cluster(), scenario.seed());
    cluster.getNetwork().enableHostSchedulers();
    random = cluster.createRandom();
    trace = new Trace(cluster, traceOptions);
    faults =
        new FaultInjector(
            cluster, scenario.compromisedDomains(), this::getClusterState, trace::printLine);
    monitor =
        new InvariantMonitor(
            cluster,
            services,
            shard ->
                PreloadedState.findState(scenario.cluster().getGenesis(), shard)
                    .orElse(ObjectState.EMPTY),
            faults::hasLostState,
            faults::hasSentChange,
            this::observeRecord);
    workload = new Workload(cluster, monitor.getOutcomeChecker(), trace);
    coalition = new Coalition(scenario.cluster().getIdentity());
  }

  /** Runs the scenario of {@code seed}, with all behaviors available to compromised hosts. */
  public static RunResult runSeed(long seed, TraceOptions traceOptions) {
    Scenario scenario = ExtendedSimulation.generateScenario(seed, TestCluster.newBuilder());
    RunResult result = ExtendedSimulation.createSimulation(scenario, traceOptions).runScenario();
    return result.failure() == null && seed % SEEDS_PER_DURABILITY_RUN == 0
        ? result.appendResult(new DurabilitySimulation(seed, traceOptions).runScenario())
        : result;
  }

  private boolean selectLargeRequest(ServiceContext context) {
    boolean isLarge =
        largeValueObjectFilter.test(context.getObjectIndex())
            && largeValueTimeFilter.test(context.getLogTimeMs());
    hasLargeRequests |= isLarge;
    return isLarge;
  }

  public List<Commit> listCommits() {
    return monitor.getLog().listCommits();
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  /** Gives each compromised host one more behavior, after those that the scenario names. */
  public void addBehavior(Function<HostContext, Behavior> factory) {
    behaviorFactories.add(factory);
  }

  /** Runs until the end or the first failure. Call it once. */
  public RunResult runScenario() {
    return runScenario(this::runPhases);
  }

  /** Runs {@code phases}, which are built from the steps of this class, in place of the usual. */
  RunResult runScenario(Runnable phases) {
    Throwable failure = null;
    trace.printLine(scenario.formatSummary());
    try {
      phases.run();
      Invariant.RECEIPT_MATCHES_REPLAY.checkCondition(
          hasLargeRequests || monitor.countFullBatches() == 0,
          "a batch without large requests answered BATCH_FULL");
    } catch (RuntimeException | InvariantViolation | StackOverflowError e) {
      failure = e;
    }
    trace.printStatus(getClusterState());
    counts.putAll(attackCounters.getCounts());
    counts.putAll(faults.getFaultCounts());
    counts.put("simulated_ms", cluster.getScheduler().getTimeMs());
    counts.put("steps", cluster.getScheduler().getStepCount());
    counts.put("commits", getClusterState().getCommitIndex());
    Roster roster = getClusterState().getRoster();
    counts.put(
        "excluded_domains", (long) roster.getDomainCount() - roster.getActiveDomains().size());
    counts.put("excess_traffic_us", sumExcessTrafficUs());
    counts.put("full_batches", monitor.countFullBatches());
    counts.put("requests_certified", (long) workload.getCertifiedCount());
    counts.put("requests_failed", (long) workload.getFailedCount());
    return new RunResult(scenario.seed(), failure, trace.getFingerprint(), counts);
  }

  void runPhases() {
    cluster.startAll(this::createHandler);
    monitor.createChangeHistoryChecker().startChecks();
    if (scenario.isFaultFree() || random.nextInt(4) != 0) {
      waitUntilServing("the start", /* outage= */ false);
    }
    workload.startLoad(scenario.requestsPerSecond());
    faults.startFaults(
        scenario.faultKinds(),
        scenario.meanFaultGapMs(),
        () -> monitor.getRecoveryChecker().findProblem() == null);
    if (meanSplitGapMs > 0) {
      faults.startSplits(meanSplitGapMs);
    }
    if (scenario.seed() >= FIRST_QUARANTINE_SEED && !scenario.isFaultFree()) {
      faults.startQuarantines(MEAN_QUARANTINE_GAP_MS);
    }
    long compromiseDelayMs = random.nextLong(scenario.faultPhaseMs());
    runForMs(compromiseDelayMs);
    scenario.compromisedDomains().forEach(this::compromiseDomain);
    runForMs(scenario.faultPhaseMs() - compromiseDelayMs);
    endFaults();
    if (scenario.outage()) {
      faults.startOutage();
      waitUntilServing("the start of the outage", /* outage= */ true);
      faults.endFaults();
    }
    waitUntilServing("the end of all faults", /* outage= */ false);
    waitForSplits();
    workload.stopLoad();
    workload.readBackWrites();
    waitForReads("reading back");
    waitForPlacement();
    waitForCopies();
    waitForChangeHistory(/* allowsLoss= */ false);
    monitor.checkFinalState();
    Invariant.STABLE_WITHOUT_FAULTS.checkCondition(
        !scenario.isFaultFree() || workload.getFailedCount() == 0,
        "%d requests failed",
        workload.getFailedCount());
    Invariant.STABLE_WITHOUT_FAULTS.checkCondition(
        !scenario.isFaultFree() || sumExcessTrafficUs() == 0,
        "correct hosts sent %d us of traffic above their allowances",
        sumExcessTrafficUs());
  }

  /** Traces a limit that lasts for the whole run, and counts the run as {@code limits.<name>}. */
  void recordLimit(String name, long value) {
    trace.printLine("limit " + name + ": " + value);
    counts.put("limits." + name, 1L);
  }

  /** From now on every replacement must meet its deadline. */
  void endFaults() {
    faults.endFaults();
    healed = true;
  }

  EventHandler createHandler(HostContext context) {
    if (!coalition.containsHost(context.host())) {
      return monitor.createNode(
          faultyServices.wrapContext(context),
          faultyServices.createResolver(services, context.host()),
          initialStates);
    }
    List<Behavior> behaviors =
        new ArrayList<>(
            Behaviors.createBehaviors(
                scenario.behaviors(), context, coalition, attackCounters, floodIntervalMs));
    behaviorFactories.forEach(factory -> behaviors.add(factory.apply(context)));
    return new CompromisedNode(context, services, initialStates, behaviors);
  }

  void compromiseDomain(int domain) {
    trace.printLine("compromise domain " + domain);
    monitor.markCompromised(domain);
    coalition.setStartTimeMs(cluster.getScheduler().getWallTimeMs());
    for (SimulatedHost host : cluster.getHostsOfDomain(domain)) {
      coalition.addHost(host.getIndex(), TestCluster.getHostKey(host.getIndex()));
      host.setCpuSlowdown(0); // An attacker has unlimited processors.
      host.restart();
    }
  }

  void waitUntilServing(String since, boolean outage) {
    long timeoutMs =
        PROGRESS_TIMEOUT_MS
            + ((long) scenario.cluster().getGenesis().getParameters().getPurgatoryMs()
                << PURGATORY_DOUBLINGS);
    waitUntilResolved(
        Invariant.PROGRESS, monitor.getRecoveryChecker()::findProblem, timeoutMs, since);
    IntStream.range(0, scenario.cluster().getIdentity().getObjectCount())
        .filter(
            object ->
                !outage
                    || monitor
                        .getRecoveryChecker()
                        .canFormCorrectQuorum(monitor.getLineage().getOwner(object)))
        .forEach(workload::probeObject);
    waitForReads(since);
    trace.printLine("every object serves after " + since);
  }

  /** Sends {@code actions} as one change, until the log has applied it. */
  void applyOperatorChange(OperatorAction... actions) {
    long sequence = getClusterState().getGlobalState().getOperatorSequence();
    int attemptCount = 0;
    do {
      Invariant.PROGRESS.checkCondition(
          attemptCount++ < MAX_CHANGE_ATTEMPTS, "operator change %d is not applied", sequence);
      faults.sendOperatorChange(actions);
    } while (!cluster.runUntil(
        () -> getClusterState().getGlobalState().getOperatorSequence() > sequence, 2_000));
  }

  /** Requests a shard of its own for {@code object}, and returns once the log has the request. */
  void requestSplit(int object) {
    applyOperatorChange(
        OperatorAction.newBuilder()
            .setSplitShard(SplitShard.newBuilder().setObject(object))
            .build());
  }

  void waitForSplits() {
    waitUntilResolved(
        Invariant.SPLITS_FINISH,
        () -> monitor.getSplitChecker().findProblem(monitor.getRecoveryChecker()::hasSpareDomain),
        2 * PROGRESS_TIMEOUT_MS,
        "the end of all faults");
  }

  void waitForPlacement() {
    long purgatoryMs = scenario.cluster().getGenesis().getParameters().getPurgatoryMs();
    waitUntilResolved(
        Invariant.PLACEMENT_CONVERGES,
        monitor.getRecoveryChecker()::findPlacementProblem,
        2 * PROGRESS_TIMEOUT_MS + (purgatoryMs << 2 * PURGATORY_DOUBLINGS),
        "reading back");
    for (int index = 0; index < getClusterState().getShardCount(); index++) {
      int shard = index;
      long height = getClusterState().getHead(shard).getHeight();
      waitUntilResolved(
          Invariant.CHECKPOINTS_SETTLE,
          () -> monitor.getRecoveryChecker().findSettlingProblem(shard, height),
          2 * PROGRESS_TIMEOUT_MS,
          "the placement converged");
    }
  }

  void waitForCopies() {
    waitUntilResolved(
        Invariant.COPIES_RESTORED,
        monitor.getRecoveryChecker()::findCopyProblem,
        2 * PROGRESS_TIMEOUT_MS,
        "the checkpoints settled");
  }

  void waitForChangeHistory(boolean allowsLoss) {
    waitUntilResolved(
        Invariant.CHANGE_HISTORY_IS_DURABLE,
        () -> monitor.createChangeHistoryChecker().findProblem(allowsLoss),
        2 * PROGRESS_TIMEOUT_MS,
        "the last write");
  }

  void waitForReads(String since) {
    waitUntilResolved(
        Invariant.PROGRESS,
        () ->
            workload.getPendingReadCount() == 0
                ? null
                : workload.getPendingReadCount() + " reads have no receipt",
        READ_TIMEOUT_MS,
        since);
  }

  void waitUntilResolved(
      Invariant invariant, Supplier<@Nullable String> problem, long timeoutMs, String since) {
    for (long waitedMs = 0; problem.get() instanceof String reason; waitedMs += POLL_INTERVAL_MS) {
      invariant.checkCondition(waitedMs < timeoutMs, "%s, %d ms after %s", reason, waitedMs, since);
      runForMs(POLL_INTERVAL_MS);
    }
  }

  void runForMs(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += POLL_INTERVAL_MS) {
      cluster.runForMs(Math.min(POLL_INTERVAL_MS, durationMs - elapsedMs));
      trace.printStatusIfDue(getClusterState());
      if (healed) {
        confirmTimeAfterWrongStart();
        monitor.getRecoveryChecker().checkReplacementDeadlines();
      }
    }
  }

  /**
   * A log that began while most clocks were behind cannot tell their correction from a fault, so
   * operators confirm the time. They do so in no other case.
   */
  private void confirmTimeAfterWrongStart() {
    if (getClusterState().getGlobalState().getTimeUnconfirmed()
        && listCommits().getFirst().logTimeMs()
            < Scheduler.START_WALL_TIME_MS - Limits.CLOCK_WARNING_OFFSET_MS) {
      faults.sendOperatorChange(
          OperatorAction.newBuilder()
              .setConfirmTimeMs(cluster.getScheduler().getWallTimeMs())
              .build());
    }
  }

  LocalClusterState getClusterState() {
    return monitor.getLog().getView();
  }

  /** Starts the machines that an operator change has enrolled. */
  private void provisionHosts(Membership membership) {
    while (cluster.getHosts().size() < membership.getHostsCount()) {
      Host entry = membership.getHosts(cluster.getHosts().size());
      SimulatedHost host = cluster.addHost(entry.getDomain());
      if (!entry.getRemoved()) {
        host.start(this::createHandler);
      }
    }
  }

  private void observeRecord(ManagementRecord record) {
    trace.printRecord(record);
    provisionHosts(record.getMembershipChange().getMembership());
    faults.onManagementRecord(record);
    if (record.getCommitIndex() > 0) {
      counts.merge(record.getEventCase().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
      // The initial learners complete. Any other completion follows a placement or an expiry,
      // whose own record fails this check.
      Invariant.STABLE_WITHOUT_FAULTS.checkCondition(
          !scenario.isFaultFree()
              || record.getLearnerChange().getComplete()
              || (meanSplitGapMs > 0 && !isSanction(record)),
          "commit %d has a %s",
          record.getCommitIndex(),
          record.getEventCase());
    }
  }

  private static boolean isSanction(ManagementRecord record) {
    return record.hasPurgatoryChange()
        || record.hasCheckpointVoided()
        || record.getViewChange().getRemovalsList().stream()
            .map(Removal::getCause)
            .anyMatch(cause -> cause != Cause.CAUSE_DISPLACED && cause != Cause.CAUSE_OPERATOR);
  }

  private long sumExcessTrafficUs() {
    return cluster.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .mapToLong(host -> host.getEnvironment().getMetrics().getValue("scheduler_excess_cost_us"))
        .sum();
  }
}
