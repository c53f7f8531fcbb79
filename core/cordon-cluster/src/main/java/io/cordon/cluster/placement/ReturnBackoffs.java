package io.cordon.cluster.placement;

import io.cordon.cluster.proto.ReturnBackoff;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Timeouts;

/**
 * Delays the return of a substituted member, by shard and domain. The domain keeps its rank and its
 * copy. Without the delay, hostile domains of the first ranks would substitute for each other.
 */
final class ReturnBackoffs {
  /**
   * A member that witnesses have found late first waits four times as long, and then quadruples
   * that.
   */
  private static final int BLOCKING_DOUBLINGS = 2;

  private ReturnBackoffs() {}

  static void recordSubstitution(
      ClusterState state, GroupState group, MemberState member, boolean blocking) {
    int earlierCount =
        group.backoffs.get(member.domain) instanceof ReturnBackoff earlier
            ? countLevels(state, earlier)
            : 0;
    int level = blocking ? Math.max(1, earlierCount) + BLOCKING_DOUBLINGS : earlierCount + 1;
    long nowMs = state.getActiveMs();
    group.backoffs.put(
        member.domain,
        ReturnBackoff.newBuilder()
            .setDomain(member.domain)
            .setLevel(level)
            .setStartMs(nowMs)
            .setEndMs(nowMs + Timeouts.doubleDuration(state.timeouts.observationMs, level - 1))
            .build());
  }

  static boolean isWaiting(ClusterState state, GroupState group, int domain) {
    return state.getActiveMs() < getEndMs(group, domain);
  }

  /** Even as the last resort, a substituted member stays a learner for attemptMs. */
  static boolean isSuspended(ClusterState state, GroupState group, int domain) {
    return group.backoffs.get(domain) instanceof ReturnBackoff backoff
        && state.getActiveMs() < backoff.getStartMs() + state.timeouts.attemptMs;
  }

  static long getEndMs(GroupState group, int domain) {
    return group.backoffs.get(domain) instanceof ReturnBackoff backoff ? backoff.getEndMs() : 0;
  }

  static void removeDecayedBackoffs(ClusterState state, GroupState group) {
    group.backoffs.values().removeIf(backoff -> countLevels(state, backoff) == 0);
  }

  private static int countLevels(ClusterState state, ReturnBackoff backoff) {
    return state.timeouts.decayOffences(
        backoff.getLevel(), state.getActiveMs() - backoff.getEndMs());
  }
}
