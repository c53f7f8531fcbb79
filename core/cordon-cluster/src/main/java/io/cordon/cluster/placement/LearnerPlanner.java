package io.cordon.cluster.placement;

import io.cordon.cluster.placement.TransferQueue.Priority;
import io.cordon.cluster.placement.TransferQueue.Request;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.Endorsements;
import io.cordon.protocol.ProtocolFeature;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives a full group its learners, in the eligible domains that rank next after its members.
 * Learners follow the ranking, or they would accumulate in the domains that never fail.
 *
 * <p>A learner that does not report is never displaced, because others can starve it. It expires,
 * and the next domain gets a learner too. One that only lags keeps its position, so that an
 * overload adds no copy.
 */
final class LearnerPlanner {
  /** A shard runs one background transfer at a time for this many sources. */
  private static final int COPIES_PER_BACKGROUND_TRANSFER = 10;

  private final ClusterState state;
  private final HostSelector hostSelector;
  private final TransferQueue queue;
  private final BiPredicate<GroupState, Integer> domainFilter;

  // The eligible hosts by domain, computed once in each plan. The queue checks their capacity
  // again.
  private final Map<HostQuery, List<Integer>> learnerHosts = new HashMap<>();
  private @Nullable LostDomains lostDomains;

  private record HostQuery(int domain, int objectCount, boolean required) {}

  /** {@code domainFilter} tells whether a domain can take a candidate of a group. */
  LearnerPlanner(
      ClusterState state,
      HostSelector hostSelector,
      TransferQueue queue,
      BiPredicate<GroupState, Integer> domainFilter) {
    this.state = state;
    this.hostSelector = hostSelector;
    this.queue = queue;
    this.domainFilter = domainFilter;
  }

  void startPlan() {
    learnerHosts.clear();
    lostDomains = state.isEnabled(ProtocolFeature.REPAIR_BY_NEED) ? new LostDomains(state) : null;
  }

  /** Learners that keep a checkpoint from settling expire after the suspicion timeout. */
  void checkDeadlines(GroupState group) {
    long nowMs = state.getActiveMs();
    // A group that its members block certifies nothing, so its silent learners would look current.
    long expectedHeight = group.checkpoints.getLatestReportedHeight(group.getQuorum());
    for (CandidateRecord.Builder candidate : group.candidates) {
      Candidates.checkReports(state, group, candidate, expectedHeight);
      FailingHosts.checkTransfer(state, candidate);
      Candidates.checkDeadline(state, group, candidate);
      if (candidate.getState() == State.SPARE
          && Candidates.isComplete(candidate)
          && nowMs - candidate.getCaughtUpMs() > state.timeouts.suspicionMs
          && (lacksReports(group) || blocksVacancy(group, candidate))) {
        Candidates.transitionTo(State.EXPIRED, state, group, candidate);
        // Otherwise learners could cause transfers without end by reporting now and then.
        group.placement.setNextTrimMs(nowMs + state.timeouts.decayMs);
      }
    }
  }

  /**
   * A learner that lags and sends no report cannot join, and occupies its domain until it expires.
   */
  private boolean blocksVacancy(GroupState group, CandidateRecord.Builder learner) {
    return state.isEnabled(ProtocolFeature.VACANCY_EXPIRY)
        && state.getActiveMs() - learner.getLastReportMs() > state.timeouts.suspicionMs
        && Demand.computeDemand(state, group).vacancyCount() > 0;
  }

  /** A silent member keeps a checkpoint from becoming final, so a certified one counts too. */
  private boolean lacksReports(GroupState group) {
    return group.checkpoints.awaitsCopies()
        || group.countHolders(group.checkpoints.getLatestHeight())
            < state.getRequiredHolderCount(group);
  }

  /** Returns whether the group's transfers precede those of shards with copies to spare. */
  boolean needsUrgentTransfers(GroupState group) {
    if (state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)) {
      return countMissingCopies(group) > 0
          || (isRepairUrgent(group, Candidates.countCurrentCopies(group))
              && group.candidates.stream()
                  .anyMatch(
                      learner ->
                          hostSelector.isTransferring(learner, /* urgent= */ true)
                              || hostSelector.isAdvancingLearner(learner)));
    }
    return countMissingCopies(group) > 0
        || (state.getRequiredHolderCount(group) > 0
            && group.countHolders(group.checkpoints.getPreviousHeight())
                <= state.getRequiredHolderCount(group)
            && group.candidates.stream()
                .anyMatch(learner -> hostSelector.isTransferring(learner, /* urgent= */ true)));
  }

  /** A {@code copy_count} that waives the f + 2 copies makes only vacancies urgent. */
  boolean isRepairUrgent(GroupState group, int copyCount) {
    return state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)
        && state.getRequiredHolderCount(group) > 0
        && copyCount < state.getUrgentCopyCount(group);
  }

  /** The copies that end proofs do not wait until a group with a vacancy is whole. */
  void requestUrgentCopies(GroupState group, Demand demand) {
    if (countMissingCopies(group) > Math.max(0, demand.urgentCount())) {
      List<Integer> freeDomains =
          Penalties.rankDomains(state, group).stream()
              .filter(domain -> group.findMemberInDomain(domain) == null)
              .toList();
      planLearners(group, demand, freeDomains, /* moveCount= */ 0);
    }
  }

  /** Returns how many more complete copies the group needs before a checkpoint can settle. */
  private int countMissingCopies(GroupState group) {
    return Math.max(0, state.getRequiredHolderCount(group) - Candidates.countCurrentCopies(group));
  }

  /**
   * Requests the missing learners, and returns those of {@code lowerDomains} whose candidate stays.
   *
   * @param moveCount the candidates that this plan has requested in better-ranked domains
   */
  BitSet planLearners(GroupState group, Demand demand, List<Integer> lowerDomains, int moveCount) {
    int configuredCount = state.getCopyCount(group) - group.placement.getTargetCount();
    int earlyCount = configuredCount == 0 ? 0 : demand.unresponsiveCount();
    int suspectedCount =
        demand.suspectedCount() > 0 && !Candidates.hasCorrectQuorum(state, group)
            ? demand.suspectedCount()
            : 0;
    int learnerCount =
        Math.max(
            Math.max(configuredCount, earlyCount + suspectedCount),
            countLearnersForOverdueFill(group));
    // Where the responsive learners can replace the unresponsive members, a silence starts no
    // transfer.
    boolean needsResponsive =
        earlyCount > 0
            && (configuredCount <= 1
                || findUsableDomains(group, /* responsiveOnly= */ true).cardinality() < earlyCount);
    BitSet usableDomains = findUsableDomains(group, needsResponsive);
    int minRankCount = 0;
    if (needsProofs(group)) {
      minRankCount = countRanksWithoutProofs(group);
      group.placement.setNextTrimMs(state.getActiveMs() + state.timeouts.decayMs);
    }
    int maxPlacedCount = learnerCount > configuredCount ? Integer.MAX_VALUE : getRepairLimit(group);
    int maxLowerCount =
        learnerCount - countHigherCandidates(group, usableDomains, lowerDomains, moveCount);
    int slotCount = demand.vacancyCount() > 0 ? 0 : countBackgroundSlots(group) - moveCount;
    BitSet keptDomains = new BitSet();
    int requestCount = 0;
    int foundCount = 0;
    int loadedCount = 0;
    for (int domain : lowerDomains) {
      if (foundCount + requestCount >= learnerCount && group.getRank(domain) >= minRankCount) {
        break;
      }
      if (group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder candidate) {
        keptDomains.set(domain);
        foundCount += usableDomains.get(domain) ? 1 : 0;
        loadedCount += usableDomains.get(domain) && hasState(candidate) ? 1 : 0;
        continue;
      }
      int placedCount = usableDomains.cardinality() + requestCount;
      if (placedCount < maxPlacedCount
          && (foundCount + requestCount < maxLowerCount || group.getRank(domain) < minRankCount)
          && planLearner(
              group, demand, domain, placedCount, earlyCount, requestCount < slotCount)) {
        requestCount++;
      }
    }
    // A worse-ranked learner stays until its successor has the state.
    int surplusCount =
        state.getActiveMs() < group.placement.getNextTrimMs()
            ? Integer.MAX_VALUE
            : learnerCount - loadedCount;
    usableDomains.andNot(keptDomains);
    keepSurplus(group, usableDomains, surplusCount, keptDomains);
    return keptDomains;
  }

  /** Returns false if {@code domain} can take no learner. It otherwise keeps its rank. */
  private boolean planLearner(
      GroupState group,
      Demand demand,
      int domain,
      int placedCount,
      int earlyCount,
      boolean hasSlot) {
    int copyCount = group.members.size() + placedCount;
    int copyMargin = copyCount - state.getRequiredHolderCount(group);
    List<Integer> hosts = findLearnerHosts(group, domain, /* required= */ copyMargin < 0);
    if (hosts.isEmpty()) {
      return false;
    }
    int uncoveredCount = earlyCount - placedCount;
    if (copyMargin < 0) {
      requestLearner(Priority.REQUIRED_COPY, placedCount, group, hosts);
    } else if (uncoveredCount > 0) {
      requestLearner(Priority.EARLY_SPARE, demand.quorumMargin() - uncoveredCount, group, hosts);
    } else if (copyMargin == 0) {
      requestLearner(Priority.MISSING_COPY, placedCount, group, hosts);
    } else if (countMissingCopies(group) > 0) {
      requestLearner(Priority.ALTERNATIVE_COPY, placedCount, group, hosts);
    } else if (isRepairUrgent(group, copyCount)) {
      requestLearner(Priority.MISSING_COPY, placedCount, group, hosts);
    } else if (hasSlot) {
      requestLearner(
          TransferQueue.getBackgroundPriority(group), demand.quorumMargin(), group, hosts);
    }
    return true;
  }

  /** Returns the number of learners from which the group waits for lost domains. */
  private int getRepairLimit(GroupState group) {
    int copyCount = state.getCopyCount(group);
    int repairCount = lostDomains == null ? copyCount : lostDomains.getRepairCopyCount(group);
    return repairCount < copyCount
            && countRecentCopies(group) >= state.getRequiredHolderCount(group)
        ? repairCount - group.placement.getTargetCount()
        : Integer.MAX_VALUE;
  }

  /**
   * Returns the members, and the complete learners that have been caught up within repairDelayMs.
   * An overload does not lower that number, but feigned transfers and reports of old heights do.
   */
  private long countRecentCopies(GroupState group) {
    long oldestMs = state.getActiveMs() - state.timeouts.repairDelayMs;
    return group.members.size()
        + group.candidates.stream()
            .filter(learner -> Candidates.isComplete(learner) && learner.getCaughtUpMs() > oldestMs)
            .count();
  }

  /** Each will make a member a learner, so no worse-ranked domain needs a copy in its place. */
  private int countHigherCandidates(
      GroupState group, BitSet usableDomains, List<Integer> lowerDomains, int moveCount) {
    if (!state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)) {
      return 0;
    }
    BitSet higherDomains = (BitSet) usableDomains.clone();
    lowerDomains.forEach(higherDomains::clear);
    if (countMissingCopies(group) == 0) {
      return higherDomains.cardinality() + moveCount;
    }
    // Settling must not wait for a transfer that may be feigned.
    return (int)
        group.candidates.stream()
            .filter(Candidates::isComplete)
            .filter(learner -> higherDomains.get(learner.getMember().getDomain()))
            .count();
  }

  private int countBackgroundSlots(GroupState group) {
    int slotCount =
        state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)
            ? Math.ceilDiv(state.getCopyCount(group), COPIES_PER_BACKGROUND_TRANSFER)
            : 1;
    for (CandidateRecord.Builder candidate : group.candidates) {
      slotCount -= hostSelector.isTransferring(candidate, /* urgent= */ false) ? 1 : 0;
    }
    return slotCount;
  }

  /** Of 2f + 2 domains, f + 2 finish their transfers. */
  private int countLearnersForOverdueFill(GroupState group) {
    return isFillOverdue(group)
        ? countDomainsWithoutProofs() - group.placement.getTargetCount()
        : 0;
  }

  /** Returns whether members have complained for fillMs that too few learners sign. */
  private boolean needsProofs(GroupState group) {
    return state.getActiveMs() < group.placement.getProofEndMs()
        && state.getActiveMs() >= group.placement.getProofStartMs() + state.timeouts.fillMs;
  }

  /**
   * Returns the ranks of the first 2f + 2 active domains, of which f + 2 are correct. A count of
   * learners would let hostile domains pass their share to correct ones by resigning.
   */
  private int countRanksWithoutProofs(GroupState group) {
    return group.getRanking().stream()
        .filter(state.roster::isActiveDomain)
        .limit(countDomainsWithoutProofs())
        .mapToInt(domain -> group.getRank(domain) + 1)
        .max()
        .orElse(0);
  }

  /** Returns 2f + 2. */
  private int countDomainsWithoutProofs() {
    return Endorsements.getRequiredDomainCount(state.roster) + state.roster.getMaxFaulty();
  }

  /** Returns whether settling has waited long for a learner's transfer, which may be feigned. */
  private boolean isFillOverdue(GroupState group) {
    long overdueMs = state.getActiveMs() - state.timeouts.fillMs;
    return (group.checkpoints.awaitsCopies() || group.placement.getLacksHolders())
        && countMissingCopies(group) > 0
        && group.candidates.stream()
            .anyMatch(
                learner -> !Candidates.isComplete(learner) && learner.getPlacedMs() < overdueMs);
  }

  private boolean hasState(CandidateRecord.Builder candidate) {
    return state.isEnabled(ProtocolFeature.LEARNERS)
        ? Candidates.isComplete(candidate)
        : candidate.getLoaded();
  }

  private void keepSurplus(
      GroupState group, BitSet surplusDomains, int maxCount, BitSet keptDomains) {
    if (!surplusDomains.isEmpty()) {
      group.candidates.stream()
          .filter(other -> other.getState() == State.SPARE)
          .sorted(Comparator.comparing(other -> !hasState(other)))
          .map(other -> other.getMember().getDomain())
          .filter(surplusDomains::get)
          .limit(maxCount)
          .forEach(keptDomains::set);
    }
  }

  private BitSet findUsableDomains(GroupState group, boolean responsiveOnly) {
    BitSet domains = new BitSet();
    for (CandidateRecord.Builder candidate : group.candidates) {
      int domain = candidate.getMember().getDomain();
      domains.set(
          domain,
          (candidate.getState() != State.EXPIRED || isOnlyLagging(group, candidate))
              && !(responsiveOnly && Demand.isUnresponsive(state, domain)));
    }
    return domains;
  }

  /**
   * Returns whether the expired {@code learner} still reports, and further copies would not help
   * checkpoints to settle. Of 2f + 2 copies, f + 2 are correct and catch up.
   */
  private boolean isOnlyLagging(GroupState group, CandidateRecord.Builder learner) {
    return state.isEnabled(ProtocolFeature.REPAIR_BY_NEED)
        && Candidates.isComplete(learner)
        && state.getActiveMs() < learner.getLastReportMs() + state.timeouts.progressMs
        && (state.getCopyCount(group) >= countDomainsWithoutProofs() || !lacksReports(group));
  }

  private void requestLearner(
      Priority priority, int margin, GroupState group, List<Integer> hosts) {
    queue.addRequest(
        new Request(priority, margin, group, State.SPARE, hosts, /* lastResort= */ false));
  }

  private List<Integer> findLearnerHosts(GroupState group, int domain, boolean required) {
    if (Demand.isUnresponsive(state, domain)
        || !domainFilter.test(group, domain)
        || Penalties.isIneligible(state, group, domain)) {
      return List.of();
    }
    return learnerHosts.computeIfAbsent(
        new HostQuery(domain, group.getObjectCount(), required),
        _ -> hostSelector.findLearnerHosts(group, domain, required));
  }
}
