package io.cordon.cluster.placement;

import io.cordon.cluster.placement.TransferQueue.Priority;
import io.cordon.cluster.placement.TransferQueue.Request;
import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.proto.PlacementRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.protocol.ProtocolFeature;
import io.cordon.protocol.proto.Cause;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves every group toward its goal: members in its first n eligible domains, and a spare in the
 * next. It is level-triggered: each pass derives what to do from the current state alone.
 */
public final class PlacementReconciler {
  /** From then on an attempt covers any number of domains. */
  private static final int MAX_MISSED_ATTEMPTS = 8;

  /** The next attempt ends after 20 s, which leaves a transfer time within the deadline of 30 s. */
  private static final int NARROW_ATTEMPT_COUNT = 3;

  private static final int MAX_SWEEPS_PER_TURN = 6;
  private static final int MIN_GROUPS_PER_SWEEP = 50;

  private static final int SWEEPS_PER_URGENT_PLAN = 3;

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final Purgatory purgatory;
  private final HostSelector hostSelector;
  private final Promotions promotions;
  private final Substitutions substitutions;
  private final TransferQueue queue;
  private final StalledCandidates stalledCandidates;
  private final LearnerPlanner learners;
  private final Moves moves;
  private final Balancer balancer;

  public PlacementReconciler(
      ClusterState state,
      ViewChanges viewChanges,
      Purgatory purgatory,
      HostSelector hostSelector,
      Joins joins) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.purgatory = purgatory;
    this.hostSelector = hostSelector;
    promotions =
        new Promotions(
            state, viewChanges, joins, (group, domain) -> !findFreeHosts(group, domain).isEmpty());
    substitutions = new Substitutions(state, viewChanges, promotions);
    queue = new TransferQueue(state, viewChanges, hostSelector);
    stalledCandidates = new StalledCandidates(state, viewChanges, hostSelector, queue);
    learners = new LearnerPlanner(state, hostSelector, queue, this::acceptsCandidate);
    moves = new Moves(state, viewChanges, hostSelector, joins);
    balancer = new Balancer(state, viewChanges, hostSelector);
  }

  /** Publishes the commit's views, and then places and cancels candidates. */
  public void reconcileGroups(boolean sweepDue) {
    purgatory.convictOnComplaints();
    moves.updateMoves();

    List<GroupState> groups = selectGroups(sweepDue);
    groups.forEach(this::updateMembers);
    viewChanges.publishViews();
    hostSelector.countTransfers();
    groups.forEach(stalledCandidates::moveCandidates);
    learners.startPlan();
    for (GroupState group : groups) {
      Demand demand = Demand.computeDemand(state, group);
      advanceAttempt(group, demand);
      if (demand.urgentCount() > 0) {
        planVacancies(group, demand);
      } else if (demand.vacancyCount() > 0) {
        planSubstitutes(group, demand);
      } else {
        planFullGroup(group, demand);
        group.placement.clearTriedDomains();
      }
      if (demand.vacancyCount() > 0) {
        learners.requestUrgentCopies(group, demand);
      }
    }
    queue.placeCandidates(this::streamFreeDomainHosts);
    groups.forEach(this::publishUrgency);
    if (state.isEnabled(ProtocolFeature.BALANCING)) {
      balancer.balanceHosts();
    }
  }

  /**
   * With many shards, the groups without a change or a vacancy take turns. Those that may need an
   * urgent transfer share theirs, so that the queue compares their requests.
   */
  private List<GroupState> selectGroups(boolean sweepDue) {
    int turnCount = Math.min(MAX_SWEEPS_PER_TURN, state.groups.size() / MIN_GROUPS_PER_SWEEP);
    if (turnCount <= 1
        || state.changes.globalStateChanged
        || !state.isEnabled(ProtocolFeature.LEARNERS)) {
      return state.groups;
    }
    int turn = state.progress.getPlacementTurn();
    state.progress.setPlacementTurn(sweepDue ? (turn + 1) % turnCount : turn);
    boolean urgentTurn = sweepDue && turn % SWEEPS_PER_URGENT_PLAN == 0;
    List<GroupState> groups = new ArrayList<>();
    for (GroupState group : state.groups) {
      Demand demand = Demand.computeDemand(state, group);
      if (demand.vacancyCount() != 0
          || state.changes.isPlacementChanged(group)
          || (group.placement.getUrgent() || demand.unresponsiveCount() > 0
              ? urgentTurn
              : sweepDue && group.shard % turnCount == turn)) {
        groups.add(group);
      }
    }
    return groups;
  }

  /** Returns a description of a group that is not on its first n eligible domains, or null. */
  public @Nullable String findProblem() {
    hostSelector.countTransfers();
    for (GroupState group : state.groups) {
      int memberCount = 0;
      for (int domain : Penalties.rankDomains(state, group)) {
        if (Demand.hasRemainingMember(state, group, domain)) {
          memberCount++;
        } else if (memberCount < group.placement.getTargetCount()
            && !Penalties.isIneligible(state, group, domain)
            && (group.findCandidateInDomain(domain) != null
                || !findHosts(group, domain, /* lastResort= */ false).isEmpty())) {
          return "shard %d has no member in the eligible domain %d, and %d in better-ranked ones"
              .formatted(group.shard, domain, memberCount);
        }
      }
    }
    return null;
  }

  private void updateMembers(GroupState group) {
    Penalties.removeDecayedPenalties(state, group);
    ReturnBackoffs.removeDecayedBackoffs(state, group);
    while (group.members.size() > group.placement.getTargetCount()) {
      MemberState worst = Promotions.findWorstMember(group, Penalties.rankDomains(state, group));
      viewChanges.removeMember(group, worst, Cause.CAUSE_OPERATOR);
    }
    advanceAttempt(group, Demand.computeDemand(state, group));
    viewChanges.cancelCandidates(
        group,
        candidate ->
            !hostSelector.isAvailable(candidate.getMember().getHost())
                || Demand.hasRemainingMember(state, group, candidate.getMember().getDomain()));
    learners.checkDeadlines(group);
    promotions.promoteCandidates(group);
    substitutions.substituteMembers(group);
  }

  private void advanceAttempt(GroupState group, Demand demand) {
    PlacementRecord.Builder placement = group.placement;
    long nowMs = state.getActiveMs();
    if (demand.urgentCount() <= 0) {
      placement.clearAttemptDeadlineMs().clearMissedAttemptCount();
    } else if (nowMs >= placement.getAttemptDeadlineMs()) {
      int missedCount = placement.getMissedAttemptCount() + (group.hasVacancy() ? 1 : 0);
      placement
          .setMissedAttemptCount(Math.min(MAX_MISSED_ATTEMPTS, missedCount))
          .setAttemptDeadlineMs(nowMs + state.timeouts.attemptMs);
    }
  }

  /** Successive attempts cover the first 1, 3, 7, 15, ... free domains for each vacancy. */
  private void planVacancies(GroupState group, Demand demand) {
    int domainsPerVacancy = (2 << group.placement.getMissedAttemptCount()) - 1;
    int quorumWidth = -demand.quorumMargin() * domainsPerVacancy;
    int width =
        Math.min(
                demand.urgentCount() * domainsPerVacancy,
                demand.urgentCount() + countAlternatives(group))
            + demand.unresponsiveCount();
    List<Integer> skippedDomains = new ArrayList<>();
    int index = 0;
    for (int domain : Penalties.rankDomains(state, group)) {
      if (index >= width) {
        return;
      }
      if (Demand.hasRemainingMember(state, group, domain)) {
        continue;
      }
      boolean responsive = !Demand.isUnresponsive(state, domain);
      boolean counted = demand.waitsFor(group, domain);
      if (group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder candidate) {
        // A complete offender waits for worse-ranked domains, so those need their candidates.
        boolean waiting = Candidates.isComplete(candidate) && group.penalties.containsKey(domain);
        index += responsive && counted && !waiting && candidate.getState() != State.EXPIRED ? 1 : 0;
      } else if (responsive
          && requestMember(group, demand, domain, index, /* lastResort= */ false)) {
        index += counted ? 1 : 0;
      } else {
        skippedDomains.add(domain);
      }
    }
    List<Integer> hostlessDomains = new ArrayList<>();
    for (int domain : skippedDomains) {
      if (index < width && requestMember(group, demand, domain, index, /* lastResort= */ true)) {
        index++;
      } else if (acceptsCandidate(group, domain)) {
        hostlessDomains.add(domain);
      }
    }
    purgatory.releaseEarly(group, hostlessDomains, quorumWidth - index);
  }

  /**
   * Returns the most domains that an attempt must pass: one slow one for each missed attempt, and
   * the faulty ones. Those that are ineligible rank last already, but they may all be correct, so
   * the last attempt within the deadline passes f others.
   */
  private int countAlternatives(GroupState group) {
    long ineligibleCount =
        state.roster.getActiveDomains().stream()
            .filter(domain -> Penalties.isIneligible(state, group, domain))
            .count();
    int missedCount = group.placement.getMissedAttemptCount();
    int maxFaulty = state.roster.getMaxFaulty();
    int alternativeCount = missedCount + (int) Math.max(0, maxFaulty - ineligibleCount);
    return missedCount >= NARROW_ATTEMPT_COUNT && state.isEnabled(ProtocolFeature.WIDE_PLACEMENT)
        ? Math.max(maxFaulty, alternativeCount)
        : alternativeCount;
  }

  /**
   * A full group with a quorum replaces its leaving members one at a time, within the background
   * budget. Wider attempts would only add to the load that makes their transfers slow.
   */
  private void planSubstitutes(GroupState group, Demand demand) {
    if (group.candidates.stream()
            .filter(other -> demand.waitsFor(group, other.getMember().getDomain()))
            .anyMatch(
                other ->
                    Candidates.isWithinAttempt(other)
                        || hostSelector.isTransferring(other, /* urgent= */ false))
        || !hostSelector.hasBackgroundSlot()) {
      return;
    }
    for (int domain : Penalties.rankDomains(state, group)) {
      if (!Demand.hasRemainingMember(state, group, domain)
          && !Demand.isUnresponsive(state, domain)
          && group.findCandidateInDomain(domain) == null) {
        List<Integer> hosts = findHosts(group, domain, /* lastResort= */ false);
        if (!hosts.isEmpty()) {
          addRequest(getMovePriority(group), demand.quorumMargin(), group, State.AWAITED, hosts);
          return;
        }
      }
    }
  }

  /** Returns false if the domain has no eligible host. */
  private boolean requestMember(
      GroupState group, Demand demand, int domain, int index, boolean lastResort) {
    List<Integer> hosts = findHosts(group, domain, lastResort);
    if (!hosts.isEmpty()) {
      int quorumMargin = demand.quorumMargin() + index;
      Priority priority = Priority.ALTERNATIVE;
      if (quorumMargin < 0) {
        priority = Priority.QUORUM;
      } else if (demand.isCovered(state, group)) {
        priority = Priority.REDUNDANT;
      } else if (index < demand.urgentCount() + demand.unresponsiveCount()) {
        priority = Priority.VACANCY;
      }
      queue.addRequest(
          new Request(priority, quorumMargin, group, State.AWAITED, hosts, lastResort));
    }
    return !hosts.isEmpty();
  }

  private void planFullGroup(GroupState group, Demand demand) {
    List<Integer> ranking = Penalties.rankDomains(state, group);
    int worstRank = ranking.indexOf(Promotions.findWorstMember(group, ranking).domain);
    int moveCount = requestMoves(group, demand, ranking.subList(0, worstRank));
    List<Integer> lowerDomains = ranking.subList(worstRank + 1, ranking.size());
    BitSet spareDomains = learners.planLearners(group, demand, lowerDomains, moveCount);
    for (CandidateRecord.Builder candidate : group.candidates) {
      if (spareDomains.get(candidate.getMember().getDomain())
          && Candidates.pinsCheckpoint(candidate)) {
        Candidates.transitionTo(State.SPARE, state, group, candidate);
      }
    }
    viewChanges.cancelCandidates(
        group,
        other ->
            !spareDomains.get(other.getMember().getDomain())
                && lowerDomains.contains(other.getMember().getDomain()));
  }

  /**
   * Requests a candidate in each free one of the first n eligible domains, and counts them. It is
   * built as a learner, because no attempt is long enough for a background transfer.
   */
  private int requestMoves(GroupState group, Demand demand, List<Integer> higherDomains) {
    State initialState =
        state.isEnabled(ProtocolFeature.REPAIR_BY_NEED) ? State.SPARE : State.AWAITED;
    Priority priority =
        learners.isRepairUrgent(group, Candidates.countCurrentCopies(group))
            ? Priority.MISSING_COPY
            : getMovePriority(group);
    int margin = priority == Priority.MISSING_COPY ? 0 : demand.quorumMargin();
    int requestCount = 0;
    int occupiedCount = 0;
    for (int domain : higherDomains) {
      if (group.findMemberInDomain(domain) != null) {
        occupiedCount++;
      } else if (group.findCandidateInDomain(domain) instanceof CandidateRecord.Builder candidate) {
        occupiedCount += candidate.getState() == State.EXPIRED ? 0 : 1;
      } else if (occupiedCount < group.placement.getTargetCount()
          && !Penalties.isIneligible(state, group, domain)) {
        List<Integer> hosts = findHosts(group, domain, /* lastResort= */ false);
        if (!hosts.isEmpty()) {
          boolean fitsSpare =
              hosts.stream().anyMatch(host -> hostSelector.hasSpareCapacity(group, host));
          addRequest(priority, margin, group, fitsSpare ? initialState : State.AWAITED, hosts);
          occupiedCount++;
          requestCount++;
        }
      }
    }
    return requestCount;
  }

  private void addRequest(
      Priority priority,
      int quorumMargin,
      GroupState group,
      State initialState,
      List<Integer> hosts) {
    queue.addRequest(
        new Request(priority, quorumMargin, group, initialState, hosts, /* lastResort= */ false));
  }

  /**
   * A move restores the ranking of the members, so it precedes the transfers of further learners.
   */
  private Priority getMovePriority(GroupState group) {
    return state.isEnabled(ProtocolFeature.LEARNERS)
        ? Priority.FIRST_CANDIDATE
        : TransferQueue.getBackgroundPriority(group);
  }

  /** Hosts order and pace their downloads by these flags. */
  private void publishUrgency(GroupState group) {
    Demand demand = Demand.computeDemand(state, group);
    boolean urgent =
        demand.urgentCount() > 0
            || (demand.unresponsiveCount() > 0
                && group.candidates.stream().anyMatch(other -> !other.getLoaded()));
    boolean atRisk = urgent && demand.quorumMargin() < demand.unresponsiveCount();
    urgent |= learners.needsUrgentTransfers(group);

    if (urgent != group.placement.getUrgent() || atRisk != group.placement.getQuorumAtRisk()) {
      group.placement.setUrgent(urgent).setQuorumAtRisk(atRisk);
      state.changes.markGroupChanged(group);
    }
  }

  private boolean acceptsCandidate(GroupState group, int domain) {
    return state.roster.isActiveDomain(domain)
        && state.getActiveMs() - state.domains.get(domain).getLastHeardMs()
            < state.timeouts.suspicionMs
        && !Penalties.isSuspended(state, group, domain);
  }

  private List<Integer> findHosts(GroupState group, int domain, boolean lastResort) {
    return acceptsCandidate(group, domain)
        ? hostSelector.findEligibleHosts(group, domain, lastResort)
        : List.of();
  }

  private Stream<List<Integer>> streamFreeDomainHosts(GroupState group) {
    return Penalties.rankDomains(state, group).stream().map(domain -> findFreeHosts(group, domain));
  }

  /**
   * Returns no host unless the domain is eligible, responsive and without a replica of the group.
   */
  private List<Integer> findFreeHosts(GroupState group, int domain) {
    return group.findMemberInDomain(domain) != null
            || group.findCandidateInDomain(domain) != null
            || Demand.isUnresponsive(state, domain)
            || Penalties.isIneligible(state, group, domain)
        ? List.of()
        : findHosts(group, domain, /* lastResort= */ false);
  }
}
