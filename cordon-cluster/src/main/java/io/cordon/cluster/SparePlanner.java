package io.cordon.cluster;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.DomainRecord;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Places each group's spare. If more of its members are in <em>unresponsive</em> domains than it
 * has candidates for, it gets further, early spares, whose transfers then run during the suspicion
 * timeout instead of after it. They are cancelled if the domains return.
 */
final class SparePlanner {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Admission admission;
  private final HostSelector hostSelector;

  /** Recomputed for each plan. */
  private final BitSet unresponsiveDomains = new BitSet();

  SparePlanner(
      ClusterState state, ViewChanges viewChanges, Admission admission, HostSelector hostSelector) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.admission = admission;
    this.hostSelector = hostSelector;
  }

  /** Places and cancels early spares. It follows the candidates for vacancies. */
  void planEarlySpares() {
    long nowMs = state.getActiveMs();
    unresponsiveDomains.clear();
    for (int domain : state.roster.getActiveDomains()) {
      DomainRecord.Builder record = state.domains.get(domain);
      if (!record.getSilent()
          && nowMs >= record.getGraceEndMs()
          && nowMs - record.getLastHeardMs() > state.timeouts.maxLagMs) {
        unresponsiveDomains.set(domain);
      }
    }
    for (GroupState group : state.groups) {
      List<Integer> domains = listUnresponsiveMemberDomains(group);
      if (!domains.isEmpty()) {
        placeEarlySpares(group, domains);
      } else if (group.candidates.size() > 1 && !group.hasVacancy()) {
        cancelEarlySpares(group);
      }
      boolean vacancyExpected =
          !domains.isEmpty() && group.candidates.stream().anyMatch(spare -> !spare.hasJoin());
      if (vacancyExpected != group.placement.getVacancyExpected()) {
        group.placement.setVacancyExpected(vacancyExpected);
        state.changes.markGroupChanged(group);
      }
    }
  }

  /** Places a spare in the first domain below the members that has room for it. */
  void planSpare(GroupState group) {
    if (!group.candidates.isEmpty() || !hostSelector.hasBackgroundSlot()) {
      return;
    }
    List<Integer> hosts = findSpareHosts(group, domain -> true);
    if (!hosts.isEmpty()) {
      addSpare(group, hostSelector.selectSpareHost(group, hosts), /* urgent= */ false);
    }
  }

  private List<Integer> listUnresponsiveMemberDomains(GroupState group) {
    return unresponsiveDomains.isEmpty()
        ? List.of()
        : group.members.stream()
            .map(member -> member.domain)
            .filter(unresponsiveDomains::get)
            .toList();
  }

  private void placeEarlySpares(GroupState group, List<Integer> memberDomains) {
    IntPredicate responsive = domain -> !unresponsiveDomains.get(domain);
    long missingCount =
        admission.countVacancies(group)
            + memberDomains.size()
            - group.candidates.stream()
                .filter(candidate -> responsive.test(candidate.getMember().getDomain()))
                .count();
    for (int i = 0; i < Math.min(missingCount, memberDomains.size()); i++) {
      DomainRecord.Builder payer =
          memberDomains.stream()
              .map(state.domains::get)
              .min(Comparator.comparingLong(DomainRecord.Builder::getEarlySpareRefillMs))
              .orElseThrow();
      long refillMs =
          Math.max(state.getActiveMs(), payer.getEarlySpareRefillMs()) + getChargeMs(group);
      if (refillMs > state.getActiveMs() + state.timeouts.decayMs) {
        return;
      }
      int host = hostSelector.selectVacancyHost(findSpareHosts(group, responsive));
      if (!addSpare(group, host, /* urgent= */ true)) {
        return;
      }
      payer.setEarlySpareRefillMs(refillMs);
    }
  }

  /**
   * A silence below the timeout has no sanction, so a budget limits the transfers that it causes: a
   * domain's even share of the members, refilled in the time in which an offence is forgotten. Its
   * free resignations allow as many.
   */
  private long getChargeMs(GroupState group) {
    int memberCount = state.groups.size() * group.placement.getTargetCount();
    return state.timeouts.decayMs
        / Math.ceilDiv(memberCount, state.roster.getActiveDomains().size());
  }

  /** Keeps the spare that would be activated first. */
  private void cancelEarlySpares(GroupState group) {
    for (CandidateRecord.Builder spare : listSpares(state, group).stream().skip(1).toList()) {
      viewChanges.cancelCandidates(group, other -> other.getMember().equals(spare.getMember()));
      hostSelector.recordCancelledSpare(spare.getMember().getHost());
    }
  }

  /** Returns the group's spares in order of use: responsive ones, then ready ones, then by rank. */
  static List<CandidateRecord.Builder> listSpares(ClusterState state, GroupState group) {
    long minHeardMs = state.getActiveMs() - state.timeouts.maxLagMs;
    return group.candidates.stream()
        .filter(CandidateRecord.Builder::getSpare)
        .sorted(
            Comparator.<CandidateRecord.Builder, Boolean>comparing(
                    spare ->
                        state.domains.get(spare.getMember().getDomain()).getLastHeardMs()
                            < minHeardMs)
                .thenComparing(spare -> !spare.hasJoin()))
        .toList();
  }

  /** Returns the hosts of the first free domain below the members that has room for a spare. */
  private List<Integer> findSpareHosts(GroupState group, IntPredicate domainFilter) {
    List<Integer> ranking = group.getRanking();
    int firstRank = group.getRank(group.getWorstMember().domain) + 1;
    for (int domain : ranking.subList(firstRank, ranking.size())) {
      if (domainFilter.test(domain)
          && group.findCandidateInDomain(domain) == null
          && admission.isEligibleDomain(group, domain, /* lastResort= */ false)) {
        List<Integer> hosts = hostSelector.findSpareHosts(domain);
        if (!hosts.isEmpty()) {
          return hosts;
        }
      }
    }
    return List.of();
  }

  private boolean addSpare(GroupState group, int host, boolean urgent) {
    if (host == HostSelector.NO_HOST) {
      return false;
    }
    hostSelector.recordSpare(host, urgent);
    viewChanges.addCandidate(group, host, /* deadlineMs= */ 0).setSpare(true);
    return true;
  }
}
