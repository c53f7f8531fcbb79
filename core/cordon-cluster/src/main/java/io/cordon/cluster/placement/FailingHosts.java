package io.cordon.cluster.placement;

import io.cordon.cluster.proto.CandidateRecord;
import io.cordon.cluster.proto.CandidateRecord.State;
import io.cordon.cluster.proto.HostRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.ProtocolFeature;

/**
 * Finds the hosts that run but cannot keep or build copies, as with a failing disk. Such a host has
 * the fewest copies of its domain, so it would otherwise get every new one. The mark is no
 * sanction: it selects only among the hosts of one domain.
 */
final class FailingHosts {
  private FailingHosts() {}

  static boolean isFailing(ClusterState state, int host) {
    return state.getActiveMs() < state.hosts.get(host).getFailureEndMs();
  }

  /** After a first offence the host keeps the shard, because it can repair its copy cheaply. */
  static void recordResignation(ClusterState state, GroupState group, int domain, long replicaId) {
    if (group.penalties.containsKey(domain)) {
      recordFailure(
          state,
          group.findMember(replicaId) instanceof MemberState member
              ? member.host
              : group.getCandidateHost(domain));
    }
  }

  /** Marks the host of a candidate that is about to expire without a state or recent progress. */
  static void checkTransfer(ClusterState state, CandidateRecord.Builder candidate) {
    if (!candidate.getLoaded()
        && state.getActiveMs() >= candidate.getDeadlineMs()
        && (candidate.getState() == State.SPARE || candidate.getState() == State.OVERDUE)
        && state.getActiveMs() >= candidate.getLastReportMs() + state.timeouts.progressMs) {
      recordFailure(state, candidate.getMember().getHost());
    }
  }

  /** The mark lasts decayMs, doubled for each recent one. Further failures do not extend it. */
  static void recordFailure(ClusterState state, int host) {
    if (isFailing(state, host) || !state.isEnabled(ProtocolFeature.LEARNERS)) {
      return;
    }
    HostRecord.Builder record = state.hosts.get(host);
    long nowMs = state.getActiveMs();
    int failureCount =
        state.timeouts.decayOffences(record.getFailureCount(), nowMs - record.getFailureEndMs());
    record
        .setFailureCount(failureCount + 1)
        .setFailureEndMs(nowMs + Timeouts.doubleDuration(state.timeouts.decayMs, failureCount));
  }
}
