package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.CopyWeights;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Placement;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.MemoryReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses a candidate's host within a domain, by capacity, memory and running transfers. */
public final class HostSelector {
  static final int NO_HOST = -1;
  public static final int MAX_TRANSFERS_PER_HOST = 4;

  /** The budget of transfers for spares and moves is one for this many hosts. */
  private static final int HOSTS_PER_BACKGROUND_TRANSFER = 6;

  private static final int MAX_EXTRA_SLOTS = 15;

  private static final int MIN_BACKGROUND_TRANSFERS = 16;
  private static final int URGENT_TRANSFER_WEIGHT = 8;

  /** A background download is paced, so it keeps its slot for this many attempts. */
  private static final int BACKGROUND_TRANSFER_ATTEMPTS = 2;

  /** A host downloads in turn, so its last urgent transfer waits for the others. */
  private static final int URGENT_TRANSFER_ATTEMPTS = MAX_TRANSFERS_PER_HOST;

  private static final int IDLE_HOST_ATTEMPTS = 3;

  /** A host downloads in turn, so a large bundle of single objects is split among several. */
  private static final int MAX_BUNDLED_EXCESS_LOAD = 4;

  private final ClusterState state;

  // Recomputed for each plan.
  private int[] transferCounts = new int[Limits.MAX_HOSTS];
  private int urgentCount;
  private int backgroundCount;

  /**
   * Read only without {@link ProtocolFeature#LEARNERS}: it can be of an earlier commit, which no
   * snapshot has.
   */
  private int[] evictableCounts = new int[Limits.MAX_HOSTS];

  public HostSelector(ClusterState state) {
    this.state = state;
  }

  /**
   * The round trips of the log limit a transfer that ends within maxLagMs, so each such one lets
   * its host run one more at a time.
   */
  static void recordTransferEnd(ClusterState state, CandidateRecord.Builder candidate) {
    long nowMs = state.getActiveMs();
    if (nowMs < candidate.getPlacedMs() + state.timeouts.maxLagMs) {
      HostRecord.Builder host = state.hosts.get(candidate.getMember().getHost());
      host.setExtraSlotCount(Math.min(MAX_EXTRA_SLOTS, countExtraSlots(state, host) + 1))
          .setExtraSlotEndMs(nowMs + state.timeouts.maxLagMs);
    }
  }

  private static int countExtraSlots(ClusterState state, HostRecord.Builder host) {
    return state.getActiveMs() < host.getExtraSlotEndMs() ? host.getExtraSlotCount() : 0;
  }

  /** A domain can only refuse its own replicas with this, as it can by reporting a host down. */
  public void applyMemoryReport(int domain, MemoryReport report) {
    if (state.isHostOfDomain(report.getHost(), domain) && report.getCopyLimit() >= 0) {
      state
          .hosts
          .get(report.getHost())
          .setCopyLimit(report.getCopyLimit())
          .setCopyLimitEndMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs);
    }
  }

  void countTransfers() {
    if (transferCounts.length < state.hosts.size()) {
      transferCounts = new int[state.hosts.size()];
      evictableCounts = new int[state.hosts.size()];
    }
    Arrays.fill(transferCounts, 0, state.hosts.size(), 0);
    Arrays.fill(evictableCounts, 0, state.hosts.size(), 0);
    urgentCount = 0;
    backgroundCount = 0;
    boolean countsLoaded = !state.isEnabled(ProtocolFeature.LEARNERS);
    for (GroupState group : state.groups) {
      for (CandidateRecord.Builder candidate : group.candidates) {
        if (countsLoaded || !candidate.getLoaded()) {
          recordCandidate(candidate, group.placement.getUrgent());
        }
      }
    }
  }

  /**
   * A stalled transfer releases its slot, or a few would block all others. A learner's progress
   * reports can be false, so they extend it only to transferSlotMs.
   */
  boolean isTransferring(CandidateRecord.Builder candidate, boolean urgent) {
    int attemptCount = urgent ? URGENT_TRANSFER_ATTEMPTS : BACKGROUND_TRANSFER_ATTEMPTS;
    long ageMs = state.getActiveMs() - candidate.getPlacedMs();
    return !candidate.getLoaded()
        && !isReplayingLearner(candidate)
        && (ageMs < attemptCount * state.timeouts.attemptMs
            || (ageMs < state.timeouts.transferSlotMs && isAdvancingLearner(candidate)));
  }

  /** A replay costs its sources little. A false claim only starts further paced transfers. */
  private static boolean isReplayingLearner(CandidateRecord.Builder candidate) {
    return candidate.getState() == CandidateRecord.State.SPARE && candidate.getReplaying();
  }

  boolean isAdvancingLearner(CandidateRecord.Builder candidate) {
    return state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)
        && candidate.getState() == CandidateRecord.State.SPARE
        && !candidate.getLoaded()
        && state.getActiveMs() < candidate.getLastReportMs() + state.timeouts.progressMs;
  }

  void recordCandidate(CandidateRecord.Builder candidate, boolean urgent) {
    int host = candidate.getMember().getHost();
    evictableCounts[host] += Candidates.pinsCheckpoint(candidate) ? 0 : 1;
    if (isTransferring(candidate, urgent)) {
      transferCounts[host]++;
      urgentCount += urgent ? 1 : 0;
      // A host downloads in turn, so further transfers add no load.
      boolean queued = transferCounts[host] > 1 && state.isEnabled(ProtocolFeature.LEARNERS);
      backgroundCount += urgent || queued ? 0 : 1;
    } else if ((isAdvancingLearner(candidate) && !isReplayingLearner(candidate))
        || (urgent && !candidate.getLoaded() && Demand.isAdvancing(state, candidate))) {
      // A false report occupies only its own host, and none of the budget.
      transferCounts[host]++;
    }
  }

  void recordEviction(int host) {
    evictableCounts[host]--;
  }

  /** Returns whether no candidate's transfer occupies a slot of the host. */
  boolean isIdle(int host) {
    return transferCounts[host] == 0;
  }

  boolean isAvailable(int host) {
    return state.isAvailableHost(host);
  }

  /** Returns whether a copy of {@code group} needs the eviction of a spare or expired candidate. */
  boolean isFull(GroupState group, int host, boolean lastResort) {
    return countMissingCapacity(group, host, lastResort) > 0;
  }

  /** Returns whether the host can take a member of {@code group}, if need be by evictions. */
  boolean hasMemberCapacity(GroupState group, int host, boolean lastResort) {
    int missingCount = countMissingCapacity(group, host, lastResort);
    return state.isEnabled(ProtocolFeature.LEARNERS)
        ? missingCount <= 0 || missingCount <= countObjects(streamEvictableOwners(host))
        : missingCount <= evictableCounts[host];
  }

  boolean hasSpareCapacity(GroupState group, int host) {
    return state.hostLoads[host] + group.getObjectCount() <= getSpareLimit(host);
  }

  /** Returns the load up to which the host takes spares. */
  int getSpareLimit(int host) {
    return isDedicatedStandby(host)
        ? 0
        : getCopyLimit(host, /* lastResort= */ false)
            - CopyWeights.getMemberReserve(state.groups.getFirst().chain.getObjectRanges());
  }

  private int countMissingCapacity(GroupState group, int host, boolean lastResort) {
    return state.hostLoads[host] + group.getObjectCount() - getCopyLimit(host, lastResort);
  }

  private static int countObjects(Stream<GroupState> groups) {
    return groups.mapToInt(GroupState::getObjectCount).sum();
  }

  /** Returns whether the host can take a learner that settling needs, if need be by an eviction. */
  boolean hasRequiredCopyCapacity(GroupState group, int host) {
    int missingCount = countMissingCapacity(group, host, /* lastResort= */ false);
    return !isDedicatedStandby(host)
        && (missingCount <= 0
            || (missingCount <= group.getObjectCount()
                && missingCount <= countObjects(streamSurplusOwners(host))));
  }

  /** Returns the groups that have an evictable learner on {@code host}, and can settle without. */
  Stream<GroupState> streamSurplusOwners(int host) {
    return streamEvictableOwners(host)
        .filter(
            group -> Candidates.countCurrentCopies(group) > state.getRequiredHolderCount(group));
  }

  /** Returns the groups that have a spare or an expired candidate on {@code host}. */
  Stream<GroupState> streamEvictableOwners(int host) {
    int domain = state.roster.getDomainOf(host);
    return state.groups.stream()
        .filter(
            group ->
                group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder learner
                    && learner.getMember().getHost() == host
                    && !Candidates.pinsCheckpoint(learner));
  }

  /**
   * Returns the hosts that can take a member of {@code group}, in order of preference. The
   * validator's host is eligible only alone.
   *
   * @param lastResort whether to ignore memory reports, which count objects of any size
   */
  List<Integer> findEligibleHosts(GroupState group, int domain, boolean lastResort) {
    return findEligibleHosts(group, domain, lastResort, List.of());
  }

  List<Integer> findEligibleHosts(
      GroupState group, int domain, boolean lastResort, List<Integer> excludedHosts) {
    MemberState member = group.findMemberInDomain(domain);
    List<Integer> hosts = new ArrayList<>();
    for (int host : state.roster.getActiveHosts(domain)) {
      if (isAvailable(host)
          && !excludedHosts.contains(host)
          && hasMemberCapacity(group, host, lastResort)
          && (member == null || member.host != host)) {
        hosts.add(host);
      }
    }
    hosts.sort(Placement.createHostOrder(state.roster, domain, state.hostLoads));
    if (hosts.size() > 1) {
      hosts.remove(state.roster.getStandbys(domain).getFirst());
      // A wait for a transfer slot is better than a transfer that silences the domain's validator.
      if (!hosts.stream().allMatch(this::isDedicatedStandby)) {
        hosts.removeIf(this::isDedicatedStandby);
      }
      if (!hosts.stream().allMatch(host -> FailingHosts.isFailing(state, host))) {
        hosts.removeIf(host -> FailingHosts.isFailing(state, host));
      }
    }
    return hosts;
  }

  /**
   * Returns the hosts that can take a learner, which is {@code required} if settling needs it.
   * Another host can have capacity for a member alone, and the first standby then takes the
   * learner.
   */
  List<Integer> findLearnerHosts(GroupState group, int domain, boolean required) {
    Predicate<Integer> hasCapacity =
        host -> required ? hasRequiredCopyCapacity(group, host) : hasSpareCapacity(group, host);
    List<Integer> hosts = findEligibleHosts(group, domain, /* lastResort= */ false);
    if (hosts.stream().noneMatch(hasCapacity) && state.isEnabled(ProtocolFeature.LEARNERS)) {
      hosts = findEligibleHosts(group, domain, /* lastResort= */ false, hosts);
    }
    return hosts.stream().filter(hasCapacity).toList();
  }

  /**
   * Returns the hosts with a copy of a bundled shard, or else the copyset's host if it has the
   * lowest load, or else all. A host that already has the shard's peers needs no new connection.
   */
  private List<Integer> preferBundledHosts(GroupState group, List<Integer> hosts) {
    int minLoad = hosts.stream().mapToInt(host -> state.hostLoads[host]).min().orElse(0);
    boolean mayBeSplit = !state.cluster.hasObjectDirectories();
    List<Integer> bundledHosts =
        hosts.stream()
            .filter(
                host -> !mayBeSplit || state.hostLoads[host] < minLoad + MAX_BUNDLED_EXCESS_LOAD)
            .filter(host -> state.hasBundledReplica(group, host))
            .toList();
    if (bundledHosts.isEmpty() && state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)) {
      bundledHosts =
          hosts.stream()
              .filter(host -> state.hostLoads[host] == minLoad && state.isCopysetHost(group, host))
              .toList();
    }
    return bundledHosts.isEmpty() ? hosts : bundledHosts;
  }

  /** A receiver's core limits a transfer, so an idle host is preferred to a less loaded one. */
  int selectUrgentHost(List<Integer> hosts, int maxTransferCount) {
    return hosts.stream()
        .filter(host -> transferCounts[host] < maxTransferCount)
        .min(
            Comparator.<Integer, Boolean>comparing(this::isDedicatedStandby)
                .thenComparingInt(host -> transferCounts[host])
                .thenComparingInt(host -> state.hostLoads[host]))
        .orElse(NO_HOST);
  }

  /**
   * Returns an idle host, or in the attempts that must pass f stalling domains, one with a
   * transfer.
   */
  int selectAlternativeHost(GroupState group, List<Integer> hosts) {
    boolean needsIdleHost = group.placement.getMissedAttemptCount() < IDLE_HOST_ATTEMPTS;
    return selectUrgentHost(hosts, needsIdleHost ? 1 : 2);
  }

  /**
   * Hosts differ in speed, so a domain with several keeps their queues short, and the first host
   * that finishes takes the next vacancy.
   */
  int selectVacancyHost(List<Integer> hosts) {
    return selectUrgentHost(hosts, getUrgentSlotCount(hosts));
  }

  /**
   * A learner that is not {@code required} for f + 3 copies waits for the host of its bundle, and
   * until that is idle.
   */
  int selectCopyHost(GroupState group, List<Integer> hosts, boolean required) {
    int host = findFormerHost(group, hosts);
    if (host == NO_HOST && !required && state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)) {
      return selectUrgentHost(
          preferBundledHosts(group, hosts).stream().filter(this::hasIdleSlot).toList(),
          Integer.MAX_VALUE);
    }
    if (host == NO_HOST) {
      host =
          selectUrgentHost(
              preferBundledHosts(group, hosts), required ? getUrgentSlotCount(hosts) : 1);
    }
    return host == NO_HOST && required ? selectVacancyHost(hosts) : host;
  }

  boolean hasCopySlot(List<Integer> hosts) {
    for (int host : hosts) {
      if (transferCounts[host] < getUrgentSlotCount(hosts)
          || (hasIdleSlot(host) && state.isEnabled(ProtocolFeature.REPAIR_BY_NEED))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasIdleSlot(int host) {
    return transferCounts[host] <= countExtraSlots(state, state.hosts.get(host));
  }

  private static int getUrgentSlotCount(List<Integer> hosts) {
    return hosts.size() < MAX_TRANSFERS_PER_HOST ? MAX_TRANSFERS_PER_HOST : 2;
  }

  /** A spare or move waits for an idle host with at most the median number of copies. */
  int selectBackgroundHost(GroupState group, List<Integer> hosts) {
    int formerHost = findFormerHost(group, hosts);
    if (formerHost != NO_HOST || !hasBackgroundSlot()) {
      return formerHost;
    }
    List<Integer> preferredHosts = preferBundledHosts(group, hosts);
    int[] loads =
        preferredHosts.stream().mapToInt(host -> state.hostLoads[host]).sorted().toArray();
    int maxIndex = state.isEnabled(ProtocolFeature.LEARNERS) ? (loads.length - 1) / 2 : 0;
    return preferredHosts.stream()
        .filter(host -> state.hostLoads[host] <= loads[maxIndex])
        .filter(this::hasIdleSlot)
        .findFirst()
        .orElse(NO_HOST);
  }

  /** The host of a former holder still has the copy, so it needs no transfer slot. */
  static int findFormerHost(GroupState group, List<Integer> hosts) {
    BitSet formerHosts = new BitSet();
    group.streamFormerHolders().forEach(former -> formerHosts.set(former.getHost()));
    return hosts.stream().filter(formerHosts::get).findFirst().orElse(NO_HOST);
  }

  static boolean isFormerHost(GroupState group, int host) {
    return group.streamFormerHolders().anyMatch(former -> former.getHost() == host);
  }

  /**
   * Each transfer loads the hosts of a whole group and the log, so urgent ones and a slow log
   * displace the others. A part of the budget always stays, or hostile domains could prevent all
   * spares.
   */
  boolean hasBackgroundSlot() {
    int budget =
        Math.max(
            MIN_BACKGROUND_TRANSFERS, state.roster.getHostCount() / HOSTS_PER_BACKGROUND_TRANSFER);
    boolean logSlow = state.progress.getMeanRoundMs() > state.timeouts.maxRoundMs;
    // With learners, a transfer has more sources, and busy ones refuse it.
    int maxCount = state.isEnabled(ProtocolFeature.LEARNERS) ? 2 * budget : budget;
    int unusedBudget = logSlow ? 0 : maxCount - URGENT_TRANSFER_WEIGHT * urgentCount;
    return backgroundCount < Math.max(budget / URGENT_TRANSFER_WEIGHT, unusedBudget);
  }

  private int getCopyLimit(int host, boolean lastResort) {
    int capacity = state.roster.getHost(host).getCapacity();
    HostRecord.Builder record = state.hosts.get(host);
    return !lastResort && state.getActiveMs() < record.getCopyLimitEndMs()
        ? Math.min(capacity, record.getCopyLimit())
        : capacity;
  }

  private boolean isDedicatedStandby(int host) {
    return Placement.isDedicatedStandby(state.roster, host);
  }
}
