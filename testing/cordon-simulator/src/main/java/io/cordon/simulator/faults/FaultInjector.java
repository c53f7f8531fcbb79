package io.cordon.simulator.faults;

import io.cordon.fixtures.Scheduler;
import io.cordon.fixtures.SimulatedCluster;
import io.cordon.fixtures.SimulatedHost;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.ManagementRecord;
import io.cordon.protocol.proto.OperatorAction;
import io.cordon.protocol.proto.OperatorChange;
import io.cordon.protocol.proto.SignedOperatorChange;
import io.cordon.protocol.runtime.EventHandler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Draws faults, their targets and their durations, and ends them. */
public final class FaultInjector {
  private static final long DISK_COPY_INTERVAL_MS = 3_000;

  /** How long the cluster must stay healthy before lost disks stop counting against the budget. */
  private static final long RECOVERY_MARGIN_MS = 3_000;

  private static final long HEALTH_POLL_INTERVAL_MS = 250;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Roster roster;
  private final RandomGenerator random;
  private final FaultBudget budget;
  private final HostFaults hostFaults;
  private final NetworkFaults networkFaults;
  private final ResourceFaults resourceFaults;
  private final OperatorChanges operatorChanges;
  private final Supplier<LocalClusterState> clusterState;
  private final Consumer<String> trace;
  private final List<ActiveFault> activeFaults = new ArrayList<>();
  private final Map<String, Long> faultCounts = new TreeMap<>();
  private List<FaultKind> kinds = List.of();
  private boolean injecting;
  private boolean splitting;
  private boolean quarantining;
  private long lastUnhealthyMs;

  /** Call it before the hosts start, so that the oldest disk copies have never been opened. */
  public FaultInjector(
      SimulatedCluster cluster,
      List<Integer> compromisedDomains,
      Supplier<LocalClusterState> clusterState,
      Consumer<String> trace) {
    this.clusterState = clusterState;
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.roster = cluster.getTestCluster().getRoster();
    this.random = cluster.createRandom();
    this.trace = trace;
    budget = new FaultBudget(cluster.getTestCluster().getGenesis(), compromisedDomains);
    hostFaults = new HostFaults(cluster, random, budget);
    networkFaults = new NetworkFaults(cluster, random);
    resourceFaults = new ResourceFaults(cluster, random, this::countEffect);
    operatorChanges = new OperatorChanges(cluster, random, budget);
    hostFaults.copyDisks();
  }

  /** Starts faults of {@code enabledKinds} at random times until {@link #endFaults}. */
  public void startFaults(
      List<FaultKind> enabledKinds, long meanGapMs, BooleanSupplier clusterHealthy) {
    kinds = enabledKinds;
    if (kinds.isEmpty()) {
      return;
    }
    injecting = true;
    scheduleFault(meanGapMs);
    repeatWhileInjecting(HEALTH_POLL_INTERVAL_MS, () -> pollHealth(clusterHealthy));
    if (kinds.contains(FaultKind.OLD_DISK)) {
      repeatWhileInjecting(DISK_COPY_INTERVAL_MS, hostFaults::copyDisks);
    }
  }

  /** Requests splits at random times until {@link #endFaults}. */
  public void startSplits(long meanGapMs) {
    splitting = true;
    scheduleSplit(meanGapMs);
  }

  /**
   * Aims some extra faults at epoch changes, transfers and splits, which random times rarely hit.
   */
  public void onManagementRecord(ManagementRecord record) {
    boolean epochChange = record.hasMembershipChange() && random.nextBoolean();
    boolean placement = record.hasCandidateChange() && random.nextInt(8) == 0;
    boolean split =
        splitting && (record.hasOperatorChange() || record.hasShardSplit()) && random.nextBoolean();
    if (epochChange || placement || split) {
      List<Integer> hosts =
          placement && random.nextBoolean()
              ? List.of(record.getCandidateChange().getCandidate().getHost())
              : drawTargets();
      scheduler.scheduleUs(
          RandomChoices.drawLogUniform(random, 100, split ? 2_000_000 : 400_000),
          () -> {
            if (injecting) {
              injectFault(hosts);
            }
          });
    }
  }

  /** Quarantines and lifts at random times until {@link #endFaults}. */
  public void startQuarantines(long meanGapMs) {
    quarantining = true;
    scheduler.scheduleMs(
        random.nextLong(2 * meanGapMs),
        () -> {
          if (quarantining) {
            trace.accept(
                "request " + operatorChanges.sendQuarantine(clusterState.get()).description());
            startQuarantines(meanGapMs);
          }
        });
  }

  public void sendSignedChange(SignedOperatorChange change) {
    trace.accept(
        operatorChanges.sendSignedChange(clusterState.get().getRoster(), change).description());
  }

  /** Signs a change with one action and sends it once. */
  public void sendOperatorChange(OperatorAction... actions) {
    sendOperatorChange(OperatorChange.newBuilder().addAllActions(List.of(actions)));
  }

  public void sendOperatorChange(OperatorChange.Builder change) {
    trace.accept(operatorChanges.signAndSendChange(clusterState.get(), change).description());
  }

  public boolean hasSentChange(OperatorChange change) {
    return operatorChanges.sentChanges.contains(change);
  }

  /** Ends every active fault and starts no other. */
  public void endFaults() {
    injecting = false;
    splitting = false;
    quarantining = false;
    List.copyOf(activeFaults).forEach(this::endFault);
  }

  /**
   * Crashes, until {@link #endFaults}, as many whole domains as the budget allows or one less, and
   * then the first standby of other domains that keep a majority.
   */
  public void startOutage() {
    List<Integer> hosts = new ArrayList<>();
    int domainCount = Math.max(0, roster.getMaxFaulty() - random.nextInt(4) / 3);
    for (int domain : drawDomains(roster.getDomainCount())) {
      if (domainCount > 0 && budget.tryCharge(domain, true)) {
        domainCount--;
        hosts.addAll(roster.getActiveHosts(domain));
      } else if (roster.getStandbys(domain).size() > 1
          && !budget.isCharged(domain)
          && budget.tryCharge(domain, false)) {
        hosts.add(roster.getStandbys(domain).getFirst());
      }
    }
    activeFaults.add(hostFaults.startCrash(hosts));
    trace.accept("outage of hosts " + hosts);
  }

  /** Returns whether a host of {@code domain} has ever lost a disk or become a standby. */
  public boolean hasLostState(int domain) {
    return budget.hasLostState(domain);
  }

  public ResourceFaults getResourceFaults() {
    return resourceFaults;
  }

  /** Returns the counts named {@code faults.<kind>} and {@code effects.<name>}. */
  public Map<String, Long> getFaultCounts() {
    return Collections.unmodifiableMap(faultCounts);
  }

  private void countEffect(String name, long count) {
    faultCounts.merge("effects." + name, count, Long::sum);
  }

  private void scheduleFault(long meanGapMs) {
    scheduler.scheduleUs(
        random.nextLong(2_000 * meanGapMs),
        () -> {
          if (injecting) {
            injectFault(drawTargets());
            scheduleFault(meanGapMs);
          }
        });
  }

  private void scheduleSplit(long meanGapMs) {
    scheduler.scheduleMs(
        random.nextLong(2 * meanGapMs),
        () -> {
          if (splitting) {
            trace.accept("request " + operatorChanges.sendSplits(clusterState.get()).description());
            scheduleSplit(meanGapMs);
          }
        });
  }

  private void injectFault(List<Integer> hosts) {
    FaultKind kind = RandomChoices.drawElement(random, kinds);
    ActiveFault fault =
        switch (kind) {
          case CRASH -> hostFaults.startCrash(hosts);
          case CRASH_AFTER_SEND -> hostFaults.startCrashAfterSend(hosts);
          case OLD_DISK -> hostFaults.startDiskLoss(hosts, false);
          case EMPTY_DISK -> hostFaults.startDiskLoss(hosts, true);
          case FULL_DISK -> hostFaults.startFullDisk(hosts);
          case SLOW_HOST -> hostFaults.startSlowHost(hosts);
          case PAUSE -> hostFaults.startPause(hosts);
          case PARTITION -> networkFaults.startPartition(hosts);
          case BROKEN_LINKS -> networkFaults.startBrokenLinks();
          case LOSSY_NETWORK -> networkFaults.startLossyNetwork();
          case CLOCK_SKEW -> hostFaults.startClockSkew(hosts);
          case OPERATOR_CHANGE -> operatorChanges.sendChange(clusterState.get());
          case LOW_DISK -> resourceFaults.startLowDisk(hosts);
          case SLOW_LINK -> resourceFaults.startSlowLink(hosts);
          case READ_ERRORS -> resourceFaults.startReadErrors(hosts);
          case CRASH_IN_COLD_START ->
              new ColdStartCrashes(cluster, random, this::countEffect).startCrashes(hosts);
        };
    long durationMs =
        random.nextInt(3) == 0
            ? random.nextLong(4_000, 15_000)
            : RandomChoices.drawLogUniform(random, 20, 4_000);
    trace.accept("start " + kind + " for " + durationMs + " ms: " + fault.description());
    faultCounts.merge("faults." + kind.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    lastUnhealthyMs = scheduler.getTimeMs();
    activeFaults.add(fault);
    scheduler.scheduleMs(durationMs, () -> endFault(fault));
  }

  private void endFault(ActiveFault fault) {
    if (activeFaults.remove(fault)) {
      trace.accept("end fault: " + fault.description());
      fault.undo().run();
    }
  }

  private List<Integer> drawTargets() {
    List<Integer> allHosts = cluster.getHosts().stream().map(SimulatedHost::getIndex).toList();
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> RandomChoices.drawSubset(random, allHosts, 1);
      case 3 -> RandomChoices.drawSubset(random, listValidators(), 1);
      case 4 -> RandomChoices.drawSubset(random, listValidators(), 1 + random.nextInt(4));
      case 5, 6, 7 -> listHosts(drawDomains(1));
      case 8 -> listHosts(drawSiteOrFaultyDomains());
      case 9 -> listHosts(drawDomains(roster.getMaxFaulty() + 1));
      case 10 -> RandomChoices.drawSubset(random, allHosts, random.nextInt(allHosts.size()) + 1);
      default -> RandomChoices.drawSubset(random, allHosts, allHosts.size());
    };
  }

  private List<Integer> listValidators() {
    return cluster.getHosts().stream()
        .filter(h -> h.isRunning() && h.getHandler(EventHandler.class).getStatus().getValidator())
        .map(SimulatedHost::getIndex)
        .toList();
  }

  /** Returns the domains of one site, or f domains in a cluster without sites. */
  private List<Integer> drawSiteOrFaultyDomains() {
    if (roster.getDomain(0).getSite().isEmpty()) {
      return drawDomains(roster.getMaxFaulty());
    }
    String site = roster.getDomain(drawDomains(1).getFirst()).getSite();
    return roster.getActiveDomains().stream()
        .filter(domain -> roster.getDomain(domain).getSite().equals(site))
        .toList();
  }

  private List<Integer> drawDomains(int count) {
    return RandomChoices.drawSubset(random, roster.getActiveDomains(), count);
  }

  private List<Integer> listHosts(List<Integer> domains) {
    return domains.stream().flatMap(domain -> roster.getActiveHosts(domain).stream()).toList();
  }

  private void pollHealth(BooleanSupplier clusterHealthy) {
    if (!budget.hasReleasableCharges()
        || !activeFaults.isEmpty()
        || !clusterHealthy.getAsBoolean()) {
      lastUnhealthyMs = scheduler.getTimeMs();
    } else if (scheduler.getTimeMs() - lastUnhealthyMs >= RECOVERY_MARGIN_MS) {
      trace.accept("lost disks have recovered");
      budget.releaseCharges();
    }
  }

  private void repeatWhileInjecting(long intervalMs, Runnable task) {
    scheduler.scheduleMs(
        intervalMs,
        () -> {
          if (injecting) {
            task.run();
            repeatWhileInjecting(intervalMs, task);
          }
        });
  }
}
