package io.cordon.cluster.placement;

import io.cordon.cluster.proto.DomainPenalty;
import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.state.ClusterState;
import io.cordon.cluster.state.GroupState;
import io.cordon.cluster.state.MemberState;
import io.cordon.cluster.state.Timeouts;
import io.cordon.protocol.proto.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts offences by shard and domain, so that further hosts gain a domain nothing. From its second
 * offence the domain is <em>ineligible</em> for the shard: it ranks after all eligible domains, for
 * a time that doubles with each offence. A slow transfer is no offence, because the sources can
 * cause it.
 */
public final class Penalties {
  /** The first offence is free, so that a lost disk or host is replaced within its domain. */
  static final int INELIGIBLE_OFFENCE_COUNT = 2;

  /**
   * A domain whose members leave this many hosts in a series is ineligible for every shard that it
   * has no member of. Otherwise each group would spend an attempt to find that it stalls.
   */
  private static final int UNRELIABLE_HOST_COUNT = 3;

  private Penalties() {}

  static void recordRemoval(ClusterState state, GroupState group, MemberState member, Cause cause) {
    if (Demand.isDisplaceable(member) || cause == Cause.CAUSE_EXPIRED) {
      addOffences(state, group, member.domain, INELIGIBLE_OFFENCE_COUNT);
    } else if (cause == Cause.CAUSE_RESIGNED || cause == Cause.CAUSE_HOST_SILENT) {
      addOffences(state, group, member.domain, 1);
      recordOffendingHost(state, member.host);
    }
  }

  /**
   * A domain has one free drain for each host, which covers a rolling reboot at any speed, and
   * regains one per drainRefillMs. Any other drain is an offence for each replica of {@code host}.
   */
  public static void recordDrain(ClusterState state, int host) {
    int domain = state.roster.getDomainOf(host);
    DomainRecord.Builder record = state.domains.get(domain);
    long nowMs = state.getActiveMs();
    long chargeMs = state.timeouts.drainRefillMs;
    long refillMs = Math.max(nowMs, record.getDrainRefillMs()) + chargeMs;
    if (refillMs <= nowMs + chargeMs * state.roster.getActiveHosts(domain).size()) {
      record.setDrainRefillMs(refillMs);
      return;
    }
    recordOffendingHost(state, host);
    for (GroupState group : state.groups) {
      if (group.members.stream().anyMatch(member -> member.host == host)
          || group.candidates.stream().anyMatch(other -> other.getMember().getHost() == host)) {
        addOffences(state, group, domain, 1);
      }
    }
  }

  static void addOffences(ClusterState state, GroupState group, int domain, int offenceCount) {
    group.penalties.put(
        domain,
        DomainPenalty.newBuilder()
            .setDomain(domain)
            .setOffenceCount(countOffences(state, group.penalties.get(domain)) + offenceCount)
            .setLastOffenceMs(state.getActiveMs())
            .build());
  }

  static void removeDecayedPenalties(ClusterState state, GroupState group) {
    group.penalties.values().removeIf(penalty -> countOffences(state, penalty) == 0);
  }

  public static boolean isIneligible(ClusterState state, GroupState group, int domain) {
    return getRemainingMs(state, group, domain) > 0;
  }

  /** Returns whether the domain has been ineligible, and its offences have not yet decayed. */
  static boolean wasIneligible(GroupState group, int domain) {
    return group.penalties.get(domain) instanceof DomainPenalty penalty
        && penalty.getOffenceCount() >= INELIGIBLE_OFFENCE_COUNT;
  }

  /** Even as the last resort, an ineligible domain gets no candidate for attemptMs. */
  static boolean isSuspended(ClusterState state, GroupState group, int domain) {
    return group.penalties.get(domain) instanceof DomainPenalty penalty
        && state.getActiveMs()
            < Math.min(
                getEndMs(state, penalty), penalty.getLastOffenceMs() + state.timeouts.attemptMs);
  }

  /** Returns the eligible domains by rank, followed by the others by their remaining time. */
  static List<Integer> rankDomains(ClusterState state, GroupState group) {
    if (group.penalties.keySet().stream().noneMatch(domain -> isIneligible(state, group, domain))
        && group.members.stream().noneMatch(Demand::isDisplaceable)
        && state.getActiveMs() >= state.progress.getUnreliableEndMs()) {
      return group.getRanking();
    }
    List<Integer> ranking = new ArrayList<>(group.getRanking().size());
    List<Integer> ineligibleDomains = new ArrayList<>();
    long[] remainingMs = new long[state.domains.size()];
    for (Integer domain : group.getRanking()) {
      remainingMs[domain] = getRemainingMs(state, group, domain);
      (remainingMs[domain] == 0 ? ranking : ineligibleDomains).add(domain);
    }
    ineligibleDomains.sort(Comparator.comparingLong(domain -> remainingMs[domain]));
    ranking.addAll(ineligibleDomains);
    return ranking;
  }

  private static void recordOffendingHost(ClusterState state, int host) {
    DomainRecord.Builder record = state.domains.get(state.roster.getDomainOf(host));
    if (state.getActiveMs() >= record.getOffenceSeriesEndMs()) {
      record.clearOffendingHosts();
    }
    record.setOffenceSeriesEndMs(state.getActiveMs() + state.timeouts.purgatoryMs);
    if (!record.getOffendingHostsList().contains(host)) {
      record.addOffendingHosts(host);
    }
    if (record.getOffendingHostsCount() >= UNRELIABLE_HOST_COUNT) {
      state.progress.setUnreliableEndMs(
          Math.max(state.progress.getUnreliableEndMs(), record.getOffenceSeriesEndMs()));
    }
  }

  private static long getRemainingMs(ClusterState state, GroupState group, int domain) {
    MemberState member = group.findMemberInDomain(domain);
    if (member != null && Demand.isDisplaceable(member)) {
      return Long.MAX_VALUE;
    }
    long endMs =
        group.penalties.get(domain) instanceof DomainPenalty penalty ? getEndMs(state, penalty) : 0;
    DomainRecord.Builder record = state.domains.get(domain);
    if (member == null || Demand.isLeaving(state, member)) {
      endMs = Math.max(endMs, record.getSlowEndMs());
      if (record.getOffendingHostsCount() >= UNRELIABLE_HOST_COUNT) {
        endMs = Math.max(endMs, record.getOffenceSeriesEndMs());
      }
    }
    return Math.max(0, endMs - state.getActiveMs());
  }

  private static long getEndMs(ClusterState state, DomainPenalty penalty) {
    int doublingCount = penalty.getOffenceCount() - INELIGIBLE_OFFENCE_COUNT;
    return penalty.getLastOffenceMs()
        + (doublingCount < 0
            ? 0
            : Timeouts.doubleDuration(state.timeouts.purgatoryMs, doublingCount));
  }

  private static int countOffences(ClusterState state, @Nullable DomainPenalty penalty) {
    return penalty == null
        ? 0
        : state.timeouts.decayOffences(
            penalty.getOffenceCount(), state.getActiveMs() - getEndMs(state, penalty));
  }
}
