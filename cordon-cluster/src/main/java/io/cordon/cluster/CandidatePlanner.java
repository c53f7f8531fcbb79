package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.PlacementRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Places candidates, for vacancies, to move replicas back to better-ranked domains, and as spares.
 */
final class CandidatePlanner {
  private static final int MAX_DOUBLINGS = 4;

  /** With four attempts, a vacancy then lasts at most 28 s at the default timeout. */
  private static final int MAX_EXTENSIONS = 2;

  /** Candidates may collude with the members that block a group, and its requests cannot wait. */
  private static final int BLOCKED_EXTRA_CANDIDATES = 3;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Admission admission;
  private final HostSelector hostSelector;
  private final SparePlanner sparePlanner;

  CandidatePlanner(
      ClusterState state, ViewChanges viewChanges, Admission admission, HostSelector hostSelector) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.admission = admission;
    this.hostSelector = hostSelector;
    sparePlanner = new SparePlanner(state, viewChanges, admission, hostSelector);
  }

  /** Serves vacancies, those nearest to losing a quorum first, then moves and spares. */
  void placeCandidates() {
    hostSelector.countTransfers();
    boolean transfersSlow = countLateDomains() > state.roster.getMaxFaulty();
    List<GroupState> vacantGroups = new ArrayList<>();
    List<GroupState> fullGroups = new ArrayList<>();
    for (GroupState group : state.groups) {
      boolean vacant = admission.countVacancies(group) > 0;
      advanceAttempt(group, vacant, transfersSlow);
      (vacant ? vacantGroups : fullGroups).add(group);
    }
    vacantGroups.sort(Comparator.comparingInt(group -> group.members.size() - group.getQuorum()));
    for (GroupState group : vacantGroups) {
      if (planGroup(group, false) > 0) {
        planGroup(group, true);
      }
    }
    boolean hasSpares = state.cluster.getParameters().getSpareCount() > 0;
    if (hasSpares) {
      sparePlanner.planEarlySpares();
    }
    for (GroupState group : fullGroups) {
      if (group.getRank(group.getWorstMember().domain) >= group.members.size()) {
        planGroup(group, false);
      }
      if (hasSpares) {
        sparePlanner.planSpare(group);
      }
    }
  }

  /** Counts the domains whose candidate for a vacancy has missed its attempt. */
  private int countLateDomains() {
    BitSet lateDomains = new BitSet();
    for (GroupState group : state.groups) {
      for (CandidateRecord.Builder candidate : group.candidates) {
        if (group.hasVacancy()
            && !candidate.getSpare()
            && !candidate.hasJoin()
            && state.getActiveMs() >= candidate.getDeadlineMs()) {
          lateDomains.set(candidate.getMember().getDomain());
        }
      }
    }
    return lateDomains.cardinality();
  }

  /**
   * @param transfersSlow more than f domains are late, so the cause is load, and more candidates
   *     would add to it. That extends the attempt.
   */
  private void advanceAttempt(GroupState group, boolean vacant, boolean transfersSlow) {
    PlacementRecord.Builder placement = group.placement;
    if (vacant != group.hasVacancy()) {
      state.changes.markGroupChanged(group);
    }
    long nowMs = state.getActiveMs();
    if (!vacant) {
      placement.clearAttemptDeadlineMs().clearMissedAttemptCount().clearExtensionCount();
    } else if (!group.hasVacancy()) {
      placement.setAttemptDeadlineMs(nowMs + state.timeouts.attemptMs);
    } else if (nowMs >= placement.getAttemptDeadlineMs()) {
      if (transfersSlow && placement.getExtensionCount() < MAX_EXTENSIONS) {
        extendAttempt(group, nowMs + state.timeouts.suspicionMs);
        return;
      }
      placement.setMissedAttemptCount(
          Math.min(MAX_DOUBLINGS, placement.getMissedAttemptCount() + 1));
      placement.setAttemptDeadlineMs(nowMs + state.timeouts.attemptMs);
    }
  }

  private static void extendAttempt(GroupState group, long deadlineMs) {
    for (CandidateRecord.Builder candidate : group.candidates) {
      if (candidate.getDeadlineMs() >= group.placement.getAttemptDeadlineMs()) {
        candidate.setDeadlineMs(deadlineMs);
      }
    }
    group
        .placement
        .setAttemptDeadlineMs(deadlineMs)
        .setExtensionCount(group.placement.getExtensionCount() + 1);
  }

  /**
   * Gives a candidate to each of the first n eligible domains, and to as many further ones as the
   * current attempt tries in parallel. Returns how many more domains the attempt could have tried.
   *
   * @param lastResort whether to use domains that are in backoff for this object
   */
  private int planGroup(GroupState group, boolean lastResort) {
    int vacancyCount = admission.countVacancies(group);
    int extraCount =
        vacancyCount > 0 && !lastResort && admission.isBlocked(group) && !hostSelector.isBusy()
            ? BLOCKED_EXTRA_CANDIDATES
            : 0;
    int openCount = (vacancyCount << group.placement.getMissedAttemptCount()) + extraCount;
    int eligibleCount = 0;
    for (int domain : group.getRanking()) {
      if (openCount <= 0 && eligibleCount >= group.placement.getTargetCount()) {
        break;
      }
      CandidateRecord.Builder candidate = group.findCandidateInDomain(domain);
      if (admission.hasRemainingMember(group, domain)) {
        eligibleCount++;
      } else if (candidate != null) {
        eligibleCount++;
        openCount -=
            state.getActiveMs() < candidate.getDeadlineMs() && Admission.isAwaited(group, domain)
                ? 1
                : 0;
      } else if (admission.isEligibleDomain(group, domain, lastResort)) {
        List<Integer> hosts = hostSelector.findEligibleHosts(domain, lastResort);
        if (!hosts.isEmpty()) {
          // A domain without a free transfer slot keeps its turn, and the attempt's deadline runs.
          startTransfer(group, hosts, openCount > 0, lastResort);
          eligibleCount++;
          openCount -= lastResort || Admission.isAwaited(group, domain) ? 1 : 0;
        }
      }
    }
    return openCount - extraCount;
  }

  private void startTransfer(
      GroupState group, List<Integer> hosts, boolean forVacancy, boolean lastResort) {
    if (!forVacancy && !hostSelector.hasBackgroundSlot()) {
      return;
    }
    List<Integer> freeHosts =
        hosts.stream().filter(host -> !hostSelector.isFull(host, lastResort)).toList();
    List<Integer> choices = freeHosts.isEmpty() ? hosts : freeHosts;
    int host =
        forVacancy
            ? hostSelector.selectVacancyHost(choices)
            : hostSelector.selectMoveBackHost(choices);
    if (host == HostSelector.NO_HOST) {
      return;
    }
    while (hostSelector.isFull(host, lastResort)) {
      cancelSpare(host);
    }
    hostSelector.recordTransfer(host, forVacancy);
    viewChanges.addCandidate(
        group,
        host,
        forVacancy
            ? group.placement.getAttemptDeadlineMs()
            : state.getActiveMs() + state.timeouts.attemptMs);
  }

  private void cancelSpare(int host) {
    Predicate<CandidateRecord.Builder> onHost =
        candidate -> candidate.getSpare() && candidate.getMember().getHost() == host;
    GroupState owner =
        state.groups.stream()
            .filter(group -> group.candidates.stream().anyMatch(onHost))
            .findFirst()
            .orElseThrow();
    viewChanges.cancelCandidates(owner, onHost);
    hostSelector.recordCancelledSpare(host);
  }
}
