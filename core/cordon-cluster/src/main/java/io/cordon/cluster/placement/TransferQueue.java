package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.protocol.ProtocolFeature;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The candidates that all groups request in one reconciliation. A request that gets no transfer
 * slot is dropped, and the next reconciliation repeats it, so its domain keeps its rank.
 */
final class TransferQueue {
  /** The most urgent first. */
  enum Priority {
    /** A vacancy of a group that lacks a quorum. It needs no transfer slot. */
    QUORUM,
    VACANCY,
    /** A vacancy whose domain has no transfer slot, in the best-ranked domain that has one. */
    OVERFLOW,
    /** A spare for a member whose domain is unresponsive. */
    EARLY_SPARE,
    /**
     * A further domain of a wider attempt. It needs a nearly idle host, because after a mass
     * conviction most attempts are missed for load.
     */
    ALTERNATIVE,
    /**
     * Any further candidate of a group whose vacancies all have one that advances. It guards
     * against false progress reports, and needs an idle host so that it delays no transfer.
     */
    REDUNDANT,
    /** A learner without which no checkpoint can settle. It evicts another shard's surplus. */
    REQUIRED_COPY,

    /** A further learner of a shard whose repair is urgent. */
    MISSING_COPY,
    /**
     * Any other learner of a shard that lacks copies. It substitutes for one that got no transfer
     * slot, and otherwise guards against feigned transfers, on an idle host.
     */
    ALTERNATIVE_COPY,
    /** A move or spare of a group that has no candidate. */
    FIRST_CANDIDATE,
    /** Any other move or spare. */
    FURTHER_CANDIDATE
  }

  /**
   * @param quorumMargin the group's margin once its better-ranked candidates have joined
   * @param hosts the eligible hosts of one domain, in order of preference
   * @param lastResort whether to ignore memory reports
   */
  record Request(
      Priority priority,
      int quorumMargin,
      GroupState group,
      State initialState,
      List<Integer> hosts,
      boolean lastResort) {

    Request createOverflow(List<Integer> otherHosts) {
      return new Request(
          Priority.OVERFLOW,
          quorumMargin,
          group,
          initialState,
          otherHosts,
          /* lastResort= */ false);
    }
  }

  private static final Set<Priority> COPY_PRIORITIES =
      EnumSet.range(Priority.REQUIRED_COPY, Priority.ALTERNATIVE_COPY);

  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final HostSelector hostSelector;
  private final PriorityQueue<Request> requests =
      new PriorityQueue<>(
          Comparator.comparing(Request::priority)
              .thenComparingLong(this::computeVacancyStartMs)
              .thenComparingInt(
                  request ->
                      request.quorumMargin() - request.group().placement.getMissedAttemptCount())
              .thenComparingInt(request -> request.group().shard));

  TransferQueue(ClusterState state, ViewChanges viewChanges, HostSelector hostSelector) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.hostSelector = hostSelector;
  }

  static Priority getBackgroundPriority(GroupState group) {
    return group.candidates.isEmpty() ? Priority.FIRST_CANDIDATE : Priority.FURTHER_CANDIDATE;
  }

  void addRequest(Request request) {
    requests.add(request);
  }

  /**
   * @param freeDomainHosts gives the eligible hosts of each domain that could take a further
   *     candidate of a group, in order of rank
   */
  void placeCandidates(Function<GroupState, Stream<List<Integer>>> freeDomainHosts) {
    if (!requests.isEmpty()) {
      hostSelector.countTransfers();
    }
    while (requests.poll() instanceof Request request) {
      if (request.priority() == Priority.OVERFLOW) {
        placeOverflow(request, freeDomainHosts);
      } else if (!tryPlaceCandidate(request, selectHost(request))
          && request.priority() == Priority.VACANCY
          && request.group().placement.getMissedAttemptCount() > 0
          && state.isEnabled(ProtocolFeature.WIDE_PLACEMENT)) {
        requests.add(request.createOverflow(List.of()));
      }
    }
  }

  private void placeOverflow(
      Request request, Function<GroupState, Stream<List<Integer>>> freeDomainHosts) {
    GroupState group = request.group();
    if (!Demand.computeDemand(state, group).isCovered(state, group)) {
      int host =
          freeDomainHosts
              .apply(group)
              .mapToInt(hosts -> selectHost(request.createOverflow(hosts)))
              .filter(selected -> selected != HostSelector.NO_HOST)
              .findFirst()
              .orElse(HostSelector.NO_HOST);
      tryPlaceCandidate(request, host);
    }
  }

  private boolean tryPlaceCandidate(Request request, int host) {
    if (host == HostSelector.NO_HOST
        // An overflow can take the domain of a later request.
        || request.group().findCandidateInDomain(state.roster.getDomainOf(host)) != null
        || (request.priority() == Priority.EARLY_SPARE && !tryChargeEarlySpare(request.group()))) {
      return false;
    }
    freeCapacity(request.group(), host, request.lastResort());
    CandidateRecord.Builder candidate = viewChanges.addCandidate(request.group(), host);
    Candidates.transitionTo(request.initialState(), state, request.group(), candidate);
    hostSelector.recordCandidate(
        candidate, /* urgent= */ request.priority().compareTo(Priority.ALTERNATIVE_COPY) <= 0);
    return true;
  }

  /** Evicts candidates from {@code host}, which has member capacity, until {@code group} fits. */
  void freeCapacity(GroupState group, int host, boolean lastResort) {
    while (hostSelector.isFull(group, host, lastResort)) {
      evictCandidate(host);
    }
  }

  /**
   * Returns when the group's first attempt began, for a request of priority VACANCY or OVERFLOW,
   * and otherwise 0.
   */
  private long computeVacancyStartMs(Request request) {
    GroupState group = request.group();
    return request.priority() != Priority.VACANCY && request.priority() != Priority.OVERFLOW
        ? 0
        : group.placement.getAttemptDeadlineMs()
            - (group.placement.getMissedAttemptCount() + 1) * state.timeouts.attemptMs;
  }

  /** Returns whether the complete copies and the transfers that advance are fewer than f + 3. */
  private boolean requiresCopy(GroupState group) {
    int copyCount = group.members.size();
    for (CandidateRecord.Builder candidate : group.candidates) {
      boolean counted =
          Candidates.isComplete(candidate)
              ? Candidates.hasCurrentCopy(candidate)
              : Demand.hasRecentProgress(state, candidate);
      copyCount += counted ? 1 : 0;
    }
    return copyCount <= state.getRequiredHolderCount(group);
  }

  private int selectHost(Request request) {
    // Most requests of a broad repair get no transfer slot, and this finds that cheaply.
    if (COPY_PRIORITIES.contains(request.priority())
        && !hostSelector.hasCopySlot(request.hosts())) {
      return HostSelector.NO_HOST;
    }
    boolean spare = request.initialState() == State.SPARE;
    List<Integer> hosts =
        request.hosts().stream()
            .filter(
                host ->
                    request.priority() == Priority.REQUIRED_COPY
                        ? hostSelector.hasRequiredCopyCapacity(request.group(), host)
                        : spare
                            ? hostSelector.hasSpareCapacity(request.group(), host)
                            : !hostSelector.isFull(request.group(), host, request.lastResort()))
            .toList();
    if (hosts.isEmpty() && !spare) {
      hosts =
          request.hosts().stream()
              .filter(
                  host ->
                      hostSelector.hasMemberCapacity(request.group(), host, request.lastResort()))
              .toList();
    }

    return switch (request.priority()) {
      case QUORUM -> hostSelector.selectUrgentHost(hosts, Integer.MAX_VALUE);
      case VACANCY, OVERFLOW, EARLY_SPARE -> hostSelector.selectVacancyHost(hosts);
      case REQUIRED_COPY, MISSING_COPY, ALTERNATIVE_COPY ->
          hostSelector.selectCopyHost(request.group(), hosts, requiresCopy(request.group()));
      case ALTERNATIVE -> hostSelector.selectAlternativeHost(request.group(), hosts);
      case REDUNDANT -> hostSelector.selectUrgentHost(hosts, /* maxTransferCount= */ 1);
      case FIRST_CANDIDATE, FURTHER_CANDIDATE ->
          hostSelector.selectBackgroundHost(request.group(), hosts);
    };
  }

  private void evictCandidate(int host) {
    GroupState owner =
        (state.isEnabled(ProtocolFeature.LEARNERS)
                ? hostSelector.streamSurplusOwners(host).findFirst()
                : Optional.<GroupState>empty())
            .or(() -> hostSelector.streamEvictableOwners(host).findFirst())
            .orElseThrow();
    viewChanges.cancelCandidates(owner, candidate -> candidate.getMember().getHost() == host);
    hostSelector.recordEviction(host);
  }

  /**
   * A silence below the timeout has no sanction, so a budget limits the transfers that it causes: a
   * domain's even share of the members per decayMs. Its free resignations allow as many.
   */
  private boolean tryChargeEarlySpare(GroupState group) {
    DomainRecord.Builder payer =
        group.members.stream()
            .filter(member -> Demand.isUnresponsive(state, member.domain))
            .map(member -> state.domains.get(member.domain))
            .min(Comparator.comparingLong(DomainRecord.Builder::getEarlySpareRefillMs))
            .orElseThrow();
    int memberCount = state.groups.size() * group.placement.getTargetCount();
    long chargeMs =
        state.timeouts.decayMs / Math.ceilDiv(memberCount, state.roster.getActiveDomains().size());
    long refillMs = Math.max(state.getActiveMs(), payer.getEarlySpareRefillMs()) + chargeMs;
    if (refillMs > state.getActiveMs() + state.timeouts.decayMs) {
      return false;
    }
    payer.setEarlySpareRefillMs(refillMs);
    return true;
  }
}
