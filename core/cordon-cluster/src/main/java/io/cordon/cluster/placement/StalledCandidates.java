package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.state.Candidates;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.ProtocolFeature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Moves a candidate that reports no progress to another host of its domain. The successor has the
 * same state and deadline, so a domain gains nothing by stalling.
 */
final class StalledCandidates {
  private final ClusterState state;
  private final ViewChanges viewChanges;
  private final HostSelector hostSelector;
  private final TransferQueue queue;

  StalledCandidates(
      ClusterState state, ViewChanges viewChanges, HostSelector hostSelector, TransferQueue queue) {
    this.state = state;
    this.viewChanges = viewChanges;
    this.hostSelector = hostSelector;
    this.queue = queue;
  }

  void moveCandidates(GroupState group) {
    if (!state.isEnabled(ProtocolFeature.CANDIDATE_PROGRESS)) {
      return;
    }
    for (CandidateRecord.Builder candidate : List.copyOf(group.candidates)) {
      if (candidate.getState() == State.SPARE) {
        // Its timeout starts when the group needs it, or when it expires.
        candidate.clearLastProgressMs();
      } else if (candidate.getLastProgressMs() == 0) {
        candidate.setLastProgressMs(state.getActiveMs());
      } else if (state.getActiveMs() - candidate.getLastProgressMs()
          >= getTimeoutMs(group, candidate)) {
        moveCandidate(group, candidate);
      }
    }
  }

  /** Hostile domains can stall without end, and each move costs two records and a transfer. */
  private long getTimeoutMs(GroupState group, CandidateRecord.Builder candidate) {
    return hasVacancy(group)
        ? Timeouts.doubleDuration(state.timeouts.progressMs, candidate.getCycleCount())
        : Timeouts.doubleDuration(
            state.timeouts.candidateLifetimeMs,
            candidate.getCycleCount() + candidate.getTriedHostsCount());
  }

  private boolean hasVacancy(GroupState group) {
    return Demand.computeDemand(state, group).vacancyCount() > 0;
  }

  private void moveCandidate(GroupState group, CandidateRecord.Builder stalled) {
    int domain = stalled.getMember().getDomain();
    int cycleCount = stalled.getCycleCount();
    List<Integer> triedHosts = new ArrayList<>(stalled.getTriedHostsList());
    triedHosts.add(stalled.getMember().getHost());
    Optional<Integer> selected = selectHost(group, domain, triedHosts);
    if (selected.isEmpty()) {
      cycleCount++;
      triedHosts = List.of(stalled.getMember().getHost());
      selected = selectHost(group, domain, triedHosts);
    }
    if (selected.isEmpty()) {
      return;
    }
    // A vacancy's short timeout can pass for load alone.
    if (!stalled.getLoaded() && !hasVacancy(group)) {
      FailingHosts.recordFailure(state, stalled.getMember().getHost());
    }
    viewChanges.cancelCandidates(group, other -> other.getMember().getDomain() == domain);
    queue.freeCapacity(group, selected.get(), /* lastResort= */ false);
    CandidateRecord.Builder successor = viewChanges.addCandidate(group, selected.get());
    Candidates.transitionTo(stalled.getState(), state, group, successor);
    successor
        .setPlacedMs(stalled.getPlacedMs())
        .setDeadlineMs(stalled.getDeadlineMs())
        .addAllTriedHosts(triedHosts)
        .setCycleCount(cycleCount);
    hostSelector.countTransfers();
  }

  /** Without a vacancy, the host must qualify for a spare, and must not be the first standby. */
  private Optional<Integer> selectHost(GroupState group, int domain, List<Integer> triedHosts) {
    boolean hasVacancy = hasVacancy(group);
    int firstStandby = state.roster.getStandbys(domain).getFirst();
    return hostSelector
        .findEligibleHosts(group, domain, /* lastResort= */ false, triedHosts)
        .stream()
        .filter(
            host ->
                hasVacancy || (host != firstStandby && hostSelector.hasSpareCapacity(group, host)))
        .min(
            Comparator.<Integer, Boolean>comparing(host -> !HostSelector.isFormerHost(group, host))
                .thenComparing(host -> hostSelector.isFull(group, host, /* lastResort= */ false)));
  }
}
