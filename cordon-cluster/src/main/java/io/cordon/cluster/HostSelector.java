package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.MemoryReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Chooses a candidate's host within a domain, by capacity, memory and running transfers. */
final class HostSelector {
  static final int NO_HOST = -1;

  static final int MAX_TRANSFERS_PER_HOST = 4;

  /** Moving back leaves transfer slots free for vacancies. */
  private static final int MAX_MOVE_BACK_TRANSFERS_PER_HOST = 2;

  /** The budget of transfers for spares and moves is one for this many hosts. */
  private static final int HOSTS_PER_BACKGROUND_TRANSFER = 6;

  private static final int MIN_BACKGROUND_TRANSFERS = 16;
  private static final int URGENT_TRANSFER_WEIGHT = 8;

  /** A spare's download is paced, so it keeps its slot for this many attempts. */
  private static final int SPARE_TRANSFER_ATTEMPTS = 2;

  private final ClusterState state;

  // Recomputed for each plan.
  private final int[] transferCounts = new int[Limits.MAX_HOSTS];
  private final int[] spareCounts = new int[Limits.MAX_HOSTS];
  private final int[] urgentCountsByDomain = new int[Limits.MAX_DOMAINS];
  private int urgentCount;
  private int backgroundCount;

  HostSelector(ClusterState state) {
    this.state = state;
  }

  /** A domain can only refuse its own replicas with this, as it can by reporting a host down. */
  void applyMemoryReport(int domain, MemoryReport report) {
    if (state.isHostOfDomain(report.getHost(), domain) && report.getCopyLimit() >= 0) {
      state
          .hosts
          .get(report.getHost())
          .setCopyLimit(report.getCopyLimit())
          .setCopyLimitEndMs(state.getActiveMs() + state.timeouts.candidateLifetimeMs);
    }
  }

  /** Starts a plan. A stalled transfer releases its slot, or a few would block all others. */
  void countTransfers() {
    Arrays.fill(transferCounts, 0, state.hosts.size(), 0);
    Arrays.fill(spareCounts, 0, state.hosts.size(), 0);
    Arrays.fill(urgentCountsByDomain, 0);
    urgentCount = 0;
    backgroundCount = 0;
    for (GroupState group : state.groups) {
      for (CandidateRecord.Builder candidate : group.candidates) {
        int host = candidate.getMember().getHost();
        spareCounts[host] += candidate.getSpare() ? 1 : 0;
        long slotMs =
            state.timeouts.attemptMs * (candidate.getSpare() ? SPARE_TRANSFER_ATTEMPTS : 1);
        if (!candidate.hasJoin() && state.getActiveMs() < candidate.getPlacedMs() + slotMs) {
          recordTransfer(host, group.isUrgent());
        }
      }
    }
  }

  void recordTransfer(int host, boolean urgent) {
    transferCounts[host]++;
    if (urgent) {
      urgentCount++;
      urgentCountsByDomain[state.roster.getDomainOf(host)]++;
    } else {
      backgroundCount++;
    }
  }

  void recordSpare(int host, boolean urgent) {
    recordTransfer(host, urgent);
    spareCounts[host]++;
  }

  void recordCancelledSpare(int host) {
    spareCounts[host]--;
  }

  /**
   * Each transfer loads the hosts of a whole group and the log, so urgent ones and a slow log
   * displace the others. A part of the budget always stays, or hostile domains could prevent all
   * spares.
   */
  boolean hasBackgroundSlot() {
    int budget = getBudget();
    boolean logSlow = state.progress.getMeanRoundMs() > state.timeouts.maxRoundMs;
    int unusedBudget = logSlow ? 0 : budget - URGENT_TRANSFER_WEIGHT * urgentCount;
    return backgroundCount < Math.max(budget / URGENT_TRANSFER_WEIGHT, unusedBudget);
  }

  /**
   * Returns whether so many urgent transfers run that redundant ones would slow them all. The f
   * busiest domains do not count: their candidates may be stalling in order to prevent others.
   */
  boolean isBusy() {
    return urgentCount >= getBudget()
        && Arrays.stream(urgentCountsByDomain)
                .sorted()
                .limit((long) Limits.MAX_DOMAINS - state.roster.getMaxFaulty())
                .sum()
            >= getBudget();
  }

  private int getBudget() {
    return Math.max(
        MIN_BACKGROUND_TRANSFERS, state.roster.getHostCount() / HOSTS_PER_BACKGROUND_TRANSFER);
  }

  /** Returns whether a further candidate needs the room of one of the host's spares. */
  boolean isFull(int host, boolean lastResort) {
    return state.hostLoads[host] >= getCopyLimit(host, lastResort);
  }

  /**
   * Returns the hosts that have room for a member, if need be instead of a spare, in order of
   * preference. The validator's host is eligible only alone.
   *
   * @param lastResort whether to ignore memory reports, which count copies of any size
   */
  List<Integer> findEligibleHosts(int domain, boolean lastResort) {
    List<Integer> hosts = new ArrayList<>();
    for (int host : state.roster.getActiveHosts(domain)) {
      HostRecord.Builder record = state.hosts.get(host);
      if (!record.hasPurgatory()
          && !record.getDown()
          && !record.getDraining()
          && state.hostLoads[host] - spareCounts[host] < getCopyLimit(host, lastResort)) {
        hosts.add(host);
      }
    }
    hosts.sort(Placement.createHostOrder(state.roster, domain, state.hostLoads));
    if (hosts.size() > 1) {
      hosts.remove(state.roster.getStandbys(domain).getFirst());
      // A wait for a transfer slot is better than a transfer that silences the domain's validator.
      if (!isDedicatedStandby(hosts.getFirst())) {
        hosts.removeIf(this::isDedicatedStandby);
      }
    }
    return hosts;
  }

  /** A receiver's core limits a transfer, so an idle host is preferred to a less loaded one. */
  int selectVacancyHost(List<Integer> hosts) {
    return hosts.stream()
        .filter(host -> transferCounts[host] < MAX_TRANSFERS_PER_HOST)
        .min(
            Comparator.<Integer, Boolean>comparing(this::isDedicatedStandby)
                .thenComparingInt(host -> transferCounts[host]))
        .orElse(NO_HOST);
  }

  int selectMoveBackHost(List<Integer> hosts) {
    return hosts.stream()
        .filter(host -> transferCounts[host] < MAX_MOVE_BACK_TRANSFERS_PER_HOST)
        .findFirst()
        .orElse(NO_HOST);
  }

  /** Returns the hosts that can take a spare, and then still a member. */
  List<Integer> findSpareHosts(int domain) {
    return findEligibleHosts(domain, /* lastResort= */ false).stream()
        .filter(host -> !isDedicatedStandby(host))
        .filter(host -> state.hostLoads[host] + 1 < getCopyLimit(host, /* lastResort= */ false))
        .toList();
  }

  /**
   * A spare stays for long, so it waits for a least loaded host, which builds one at a time. The
   * host of a former member may still have the copy, and then needs no transfer.
   */
  int selectSpareHost(GroupState group, List<Integer> hosts) {
    int minLoad = state.hostLoads[hosts.getFirst()];
    return hosts.stream()
        .filter(host -> state.hostLoads[host] == minLoad && transferCounts[host] == 0)
        .min(Comparator.comparing(host -> !isFormerHost(group, host)))
        .orElse(NO_HOST);
  }

  private static boolean isFormerHost(GroupState group, int host) {
    return group.formerMembers.stream().anyMatch(former -> former.getMember().getHost() == host);
  }

  private int getCopyLimit(int host, boolean lastResort) {
    int capacity = state.roster.getHost(host).getCapacity();
    HostRecord.Builder record = state.hosts.get(host);
    return !lastResort && state.getActiveMs() < record.getCopyLimitEndMs()
        ? Math.min(capacity, record.getCopyLimit())
        : capacity;
  }

  private boolean isDedicatedStandby(int host) {
    return state.roster.isStandby(host)
        && Placement.hasDedicatedStandbys(state.roster, state.roster.getDomainOf(host));
  }
}
