package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.ComplaintLevel;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import io.cordon.protocol.proto.Removal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Makes ready candidates members, in order of rank. */
final class Promotions {
  /** Stalling domains can delay a replacement by as many attempts anyway. */
  private static final int RESERVED_ATTEMPT_COUNT = 4;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Joins joins;
  private final BiPredicate<GroupState, Integer> freeDomainFilter;

  /**
   * @param freeDomainFilter whether a domain has no replica of a group, and can take a candidate
   */
  Promotions(
      ClusterState state,
      ViewChanges viewChanges,
      Joins joins,
      BiPredicate<GroupState, Integer> freeDomainFilter) {
    this.freeDomainFilter = freeDomainFilter;
    this.state = state;
    this.viewChanges = viewChanges;
    this.joins = joins;
  }

  /**
   * A hostile candidate can claim to be ready without a transfer. So a ready candidate waits while
   * better-ranked ones that are within their attempt could fill all vacancies.
   */
  void promoteCandidates(GroupState group) {
    if (group.candidates.isEmpty()) {
      return;
    }
    List<Integer> ranking = Penalties.rankDomains(state, group);
    if (isAtGoal(group, ranking)) {
      return;
    }
    if (state.isEnabled(ProtocolFeature.LEARNERS)) {
      promoteLearners(group, ranking);
    }
    List<CandidateRecord.Builder> candidates = listByRank(group, ranking);
    activateSpares(group, candidates, ranking);
    int awaitedCount = 0;
    for (CandidateRecord.Builder candidate : candidates) {
      if (!Candidates.pinsCheckpoint(candidate)) {
        continue;
      }
      Demand demand = Demand.computeDemand(state, group);
      if (!joins.isReady(group, candidate)) {
        awaitedCount +=
            Candidates.isWithinAttempt(candidate)
                    && demand.waitsFor(group, candidate.getMember().getDomain())
                ? 1
                : 0;
      } else if (mayJoin(group, candidate, demand, awaitedCount)
          && !areVacanciesReserved(group, candidate, demand, ranking)) {
        promoteCandidate(group, candidate, ranking);
      }
    }
  }

  /** Returns whether the members stay, and every candidate ranks after them and only follows. */
  private boolean isAtGoal(GroupState group, List<Integer> ranking) {
    if (Demand.computeDemand(state, group).vacancyCount() > 0) {
      return false;
    }
    for (int domain : ranking.subList(0, ranking.indexOf(findWorstMember(group, ranking).domain))) {
      if (group.findCandidateInDomain(domain) != null) {
        return false;
      }
    }
    return group.candidates.stream().noneMatch(Candidates::pinsCheckpoint);
  }

  private static List<CandidateRecord.Builder> listByRank(GroupState group, List<Integer> ranking) {
    return ranking.stream().map(group::findCandidateInDomain).filter(Objects::nonNull).toList();
  }

  /**
   * A complete learner is already voting, so it joins in the commit that opens the vacancy. One
   * that lags joins only if no other is left, and only in place of a member that is missing or
   * withholds. One within its backoff comes after that.
   */
  private void promoteLearners(GroupState group, List<Integer> ranking) {
    List<CandidateRecord.Builder> lagging = new ArrayList<>();
    List<CandidateRecord.Builder> waiting = new ArrayList<>();
    long minPlacedMs = isVacancyOverdue(group) ? Long.MAX_VALUE : Long.MIN_VALUE;
    for (CandidateRecord.Builder learner : listPromotableLearners(group, ranking, minPlacedMs)) {
      if (isWaiting(group, learner)) {
        waiting.add(learner);
      } else if (isLagging(learner)) {
        lagging.add(learner);
      } else {
        Demand demand = Demand.computeDemand(state, group);
        if (mayJoin(group, learner, demand, /* awaitedCount= */ 0)
            && (demand.vacancyCount() > 0 || isPrompt(learner))) {
          promoteCandidate(group, learner, ranking);
        }
      }
    }
    lagging.sort(Comparator.comparingLong(CandidateRecord.Builder::getReportedHeight).reversed());
    for (CandidateRecord.Builder learner : lagging) {
      if (acceptsLaggingLearner(group, learner, ranking)) {
        promoteCandidate(group, learner, ranking);
      }
    }
    waiting.sort(
        Comparator.comparing(this::isLagging)
            .thenComparingLong(
                learner -> ReturnBackoffs.getEndMs(group, learner.getMember().getDomain())));
    for (CandidateRecord.Builder learner : waiting) {
      if (isLagging(learner)
          ? acceptsLaggingLearner(group, learner, ranking)
          : Demand.computeDemand(state, group).vacancyCount() > 0) {
        promoteCandidate(group, learner, ranking);
      }
    }
  }

  private boolean acceptsLaggingLearner(
      GroupState group, CandidateRecord.Builder learner, List<Integer> ranking) {
    return group.members.size() < group.placement.getTargetCount()
        || (selectDisplaced(group, learner, ranking) instanceof MemberState member
            && Demand.isWithholding(state, member));
  }

  /**
   * Returns the learners that may replace a member without an offence: the prompt ones by rank, the
   * others, and then those within their backoff by its end.
   */
  List<CandidateRecord.Builder> listSubstitutes(GroupState group) {
    List<Removal> removals = state.changes.viewChanges.getOrDefault(group.shard, List.of());
    long nowMs = state.getActiveMs();
    long minPlacedMs = nowMs - RESERVED_ATTEMPT_COUNT * state.timeouts.attemptMs;
    return listPromotableLearners(group, Penalties.rankDomains(state, group), minPlacedMs).stream()
        .filter(
            learner -> !ReturnBackoffs.isSuspended(state, group, learner.getMember().getDomain()))
        .filter(learner -> group.findMemberInDomain(learner.getMember().getDomain()) == null)
        // A replica changes its role at most once in a commit.
        .filter(
            learner ->
                removals.stream()
                    .noneMatch(
                        removal -> removal.getMember().getHost() == learner.getMember().getHost()))
        .sorted(
            Comparator.<CandidateRecord.Builder>comparingLong(
                    learner ->
                        Math.max(
                            nowMs, ReturnBackoffs.getEndMs(group, learner.getMember().getDomain())))
                .thenComparing(this::isLagging)
                .thenComparing(learner -> !isPrompt(learner)))
        .toList();
  }

  /** No learner waits for a transfer that started before {@code minPlacedMs}: it may be feigned. */
  private List<CandidateRecord.Builder> listPromotableLearners(
      GroupState group, List<Integer> ranking, long minPlacedMs) {
    List<CandidateRecord.Builder> filling = new ArrayList<>();
    List<CandidateRecord.Builder> learners = new ArrayList<>();
    for (CandidateRecord.Builder learner : listByRank(group, ranking)) {
      if (!Candidates.isComplete(learner)) {
        if (learner.getPlacedMs() >= minPlacedMs) {
          filling.add(learner);
        }
      } else if (isPromotable(group, learner)
          && filling.stream().noneMatch(better -> mayHaveOvertaken(learner, better))) {
        learners.add(learner);
      }
    }
    return learners;
  }

  /**
   * A host that has just left purgatory has usually restarted, and still compiles its code. It
   * could not propose the requests of a listed shard's many objects.
   */
  private boolean isCold(CandidateRecord.Builder candidate) {
    long releaseMs = state.hosts.get(candidate.getMember().getHost()).getLastReleaseMs();
    return state.cluster.hasObjectDirectories()
        && releaseMs > 0
        && state.getActiveMs() < releaseMs + state.timeouts.purgatoryMs;
  }

  /** No vacancy waits for a better-ranked transfer beyond {@link #RESERVED_ATTEMPT_COUNT}. */
  private boolean isVacancyOverdue(GroupState group) {
    return state.isEnabled(ProtocolFeature.SUBSTITUTION)
        && group.placement.getMissedAttemptCount() >= RESERVED_ATTEMPT_COUNT;
  }

  boolean isWaiting(GroupState group, CandidateRecord.Builder learner) {
    return ReturnBackoffs.isWaiting(state, group, learner.getMember().getDomain());
  }

  private static boolean isReturning(GroupState group, CandidateRecord.Builder candidate) {
    int domain = candidate.getMember().getDomain();
    return Penalties.wasIneligible(group, domain) || group.backoffs.containsKey(domain);
  }

  /**
   * Returns whether the complete {@code learner} needs no join and is eligible. One that lags must
   * have reported a checkpoint since it fell behind, or it may have stopped.
   */
  private boolean isPromotable(GroupState group, CandidateRecord.Builder learner) {
    int domain = learner.getMember().getDomain();
    long nowMs = state.getActiveMs();
    return (!Candidates.pinsCheckpoint(learner) || hasMissedJoin(learner))
        && (!isLagging(learner)
            || learner.getLastReportMs()
                > Math.max(learner.getCaughtUpMs(), nowMs - state.timeouts.progressMs))
        && state.domains.get(domain).getLastHeardMs() >= nowMs - joins.getMaxLagMs()
        && nowMs >= state.hosts.get(learner.getMember().getHost()).getUnresponsiveEndMs()
        && !Penalties.isIneligible(state, group, domain);
  }

  /** A learner that is behind sends no join, so the group waits for one only during the attempt. */
  private boolean hasMissedJoin(CandidateRecord.Builder learner) {
    return state.isEnabled(ProtocolFeature.SUBSTITUTION)
        && learner.getState() == State.OVERDUE
        && (isLagging(learner) || !learner.hasJoin());
  }

  /** Returns whether the complete {@code learner} reports about as soon as a quorum of holders. */
  private boolean isPrompt(CandidateRecord.Builder learner) {
    return !state.isEnabled(ProtocolFeature.SUBSTITUTION)
        || learner.getCaughtUpMs() >= state.getActiveMs() - state.timeouts.maxLagMs / 4;
  }

  boolean isLagging(CandidateRecord.Builder learner) {
    return Candidates.isComplete(learner)
        && learner.getCaughtUpMs() < state.getActiveMs() - joins.getMaxLagMs();
  }

  /**
   * Returns whether a false claim to be complete could be all that puts {@code learner} before
   * {@code better}.
   */
  private boolean mayHaveOvertaken(
      CandidateRecord.Builder learner, CandidateRecord.Builder better) {
    return better.getState() != State.EXPIRED
        && !Demand.isUnresponsive(state, better.getMember().getDomain())
        && better.getPlacedMs() <= learner.getPlacedMs() + state.timeouts.attemptMs;
  }

  static MemberState findWorstMember(GroupState group, List<Integer> ranking) {
    return Collections.max(
        group.members, Comparator.comparingInt(member -> ranking.indexOf(member.domain)));
  }

  /**
   * Asks the learners that the group needs for a join. Without {@link ProtocolFeature#LEARNERS},
   * one for each vacancy waits for nobody.
   */
  private void activateSpares(
      GroupState group, List<CandidateRecord.Builder> candidates, List<Integer> ranking) {
    int vacancyCount = Demand.computeDemand(state, group).vacancyCount();
    long activatedCount =
        candidates.stream().filter(other -> other.getState() == State.ACTIVATED).count();
    List<CandidateRecord.Builder> spares =
        candidates.stream()
            .filter(spare -> spare.getState() == State.SPARE && !isLagging(spare))
            .filter(
                spare ->
                    vacancyCount > 0
                        || (!needsEveryCopy(group)
                            && !isWaiting(group, spare)
                            && !isCold(spare)
                            && (spare.getLoaded()
                                || !state.isEnabled(ProtocolFeature.REPAIR_BY_NEED))
                            && selectDisplaced(group, spare, ranking) != null))
            .sorted(
                Comparator.<CandidateRecord.Builder, Boolean>comparing(
                        spare -> Demand.isUnresponsive(state, spare.getMember().getDomain()))
                    .thenComparing(spare -> !spare.getLoaded()))
            .toList();
    for (CandidateRecord.Builder spare : spares) {
      State next =
          activatedCount++ < vacancyCount && !state.isEnabled(ProtocolFeature.LEARNERS)
              ? State.ACTIVATED
              : State.AWAITED;
      Candidates.transitionTo(next, state, group, spare);
    }
  }

  private boolean mayJoin(
      GroupState group, CandidateRecord.Builder candidate, Demand demand, int awaitedCount) {
    if (demand.vacancyCount() > 0) {
      return awaitedCount < demand.vacancyCount() || candidate.getState() == State.ACTIVATED;
    }
    // Domains that were ineligible or substituted return one at a time, or together they could
    // block again.
    return !needsEveryCopy(group)
        && !isWaiting(group, candidate)
        && !isCold(candidate)
        && (!isReturning(group, candidate)
            || state.getActiveMs() >= group.placement.getNextReturnMs());
  }

  /**
   * Without {@link ProtocolFeature#SUBSTITUTION}, a member that is displaced for its rank is no
   * holder until it has joined as a learner.
   */
  private boolean needsEveryCopy(GroupState group) {
    return !state.isEnabled(ProtocolFeature.SUBSTITUTION)
        && Candidates.countCurrentCopies(group) <= state.getRequiredHolderCount(group)
        && group.candidates.stream()
            .anyMatch(other -> other.getState() == State.SPARE && !Candidates.isComplete(other));
  }

  /**
   * Returns whether {@code candidate} must leave the vacancies to better-ranked domains whose
   * transfer advances or waits for a slot. A group without a quorum cannot afford that wait.
   */
  private boolean areVacanciesReserved(
      GroupState group, CandidateRecord.Builder candidate, Demand demand, List<Integer> ranking) {
    if (!state.isEnabled(ProtocolFeature.CANDIDATE_PROGRESS)
        || candidate.getState() == State.ACTIVATED
        || demand.vacancyCount() <= 0
        || demand.lacksQuorum()
        || group.placement.getMissedAttemptCount() >= RESERVED_ATTEMPT_COUNT) {
      return false;
    }
    int rank = ranking.indexOf(candidate.getMember().getDomain());
    if (group.penalties.containsKey(candidate.getMember().getDomain())) {
      // Otherwise a member could resign to admit a worse-ranked one for the quorum, and return.
      for (MemberState member : group.members) {
        if (!Demand.isDisplaceable(member)) {
          rank = Math.max(rank, ranking.indexOf(member.domain));
        }
      }
    }
    long reservedCount =
        ranking.subList(0, rank).stream()
            .filter(domain -> !isWorseOffender(group, domain, candidate))
            .filter(domain -> reservesVacancy(group, demand, domain))
            .count();
    return reservedCount
        >= (demand.urgentCount() > 0 ? demand.urgentCount() : demand.vacancyCount());
  }

  /** Domains with an offence on record keep their order among themselves. */
  private boolean isWorseOffender(GroupState group, int domain, CandidateRecord.Builder candidate) {
    return state.isEnabled(ProtocolFeature.LEARNERS)
        && group.penalties.containsKey(domain)
        && group.getRank(domain) > group.getRank(candidate.getMember().getDomain())
        && !Penalties.isIneligible(state, group, candidate.getMember().getDomain());
  }

  /** Substitutes have no attempts, so the time of each counts from its placement. */
  private boolean reservesVacancy(GroupState group, Demand demand, int domain) {
    if (!(group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder other)) {
      return demand.urgentCount() > 0 && freeDomainFilter.test(group, domain);
    }
    return Demand.isAdvancing(state, other)
        && !joins.isReady(group, other)
        && demand.waitsFor(group, domain)
        && (demand.urgentCount() > 0
            || state.getActiveMs()
                < other.getPlacedMs() + RESERVED_ATTEMPT_COUNT * state.timeouts.attemptMs);
  }

  private void promoteCandidate(
      GroupState group, CandidateRecord.Builder candidate, List<Integer> ranking) {
    MemberState displaced = group.findMemberInDomain(candidate.getMember().getDomain());

    if (displaced == null && group.members.size() == group.placement.getTargetCount()) {
      displaced = selectDisplaced(group, candidate, ranking);
      if (displaced == null) {
        return;
      }
    }
    if (displaced != null
        && displaced.uncappedLevel.isAtLeast(ComplaintLevel.DISPLACE)
        && state.roster.getActiveHosts(displaced.domain).size() == 1
        && viewChanges.canDemote(group, displaced)) {
      // A late member stays a holder, unless another host of its domain could take its copy.
      displaced.complaintLevel = ComplaintLevel.NONE;
      ReturnBackoffs.recordSubstitution(state, group, displaced, /* blocking= */ true);
      viewChanges.demoteMember(group, displaced, Cause.CAUSE_SUBSTITUTED);
    } else if (displaced != null
        && !Demand.isLeaving(state, displaced)
        && state.getCopyCount(group) > group.placement.getTargetCount()
        && viewChanges.canDemote(group, displaced)) {
      viewChanges.demoteMember(group, displaced, Cause.CAUSE_DISPLACED);
    } else if (displaced != null) {
      viewChanges.removeMember(
          group,
          displaced,
          Demand.isDisplaceable(displaced) ? Cause.CAUSE_COMPLAINTS : Cause.CAUSE_DISPLACED);
    }
    viewChanges.promoteCandidate(group, candidate);

    if (isReturning(group, candidate)) {
      group.placement.setNextReturnMs(state.getActiveMs() + state.timeouts.observationMs);
    }
  }

  /** Returns the member of a full group that {@code candidate} would replace, or null. */
  private @Nullable MemberState selectDisplaced(
      GroupState group, CandidateRecord.Builder candidate, List<Integer> ranking) {
    MemberState worst = findWorstMember(group, ranking);
    int domain = candidate.getMember().getDomain();
    boolean ranksBetter = ranking.indexOf(domain) < ranking.indexOf(worst.domain);
    return group.members.stream()
        .filter(member -> Demand.isLeaving(state, member))
        .filter(member -> !Demand.isReplacementIneffective(state, member, domain))
        .max(Comparator.comparing(member -> member.complaintLevel))
        .orElse(ranksBetter && !Demand.isLeaving(state, worst) ? worst : null);
  }
}
