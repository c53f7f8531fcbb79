package io.cordon.cluster;

import io.cordon.cluster.proto.OwedItem;
import io.cordon.protocol.proto.ObligationKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Decides whether a late member is convicted, or keeps serving until a substitute displaces it.
 *
 * <p>Removing a member never helps its group to answer; only a new member does. So a member that
 * blocks receipts is substituted long before its deadline, without purgatory. One that misses a
 * deadline is <em>excused</em> and substituted if it may still be loading its state, or if a quorum
 * depends on its host. Excuses are bounded, and a hostile member gains no seat by them.
 */
final class Lateness {
  /** A correct member's inline header is in the log after about six rounds. */
  private static final int BLOCKING_ROUNDS = 10;

  /** Time without blocked receipts cancels this fraction of as much time with them. */
  private static final int BLOCKING_DECAY_DIVISOR = 8;

  private static final ObligationKind INLINE_HEADER = ObligationKind.OBLIGATION_KIND_INLINE_HEADER;

  private record MissedItem(GroupState group, Replica member, OwedItem.Builder item) {}

  private final ClusterState state;

  /** Empty outside a sweep. */
  private final List<MissedItem> missedItems = new ArrayList<>();

  Lateness(ClusterState state) {
    this.state = state;
  }

  /** Returns whether the member counts as a vacancy. */
  static boolean needsSubstitute(ClusterState state, Replica member) {
    return member.isOverdue()
        || (member.lastBlockingMs != 0
            && state.getActiveMs() < member.lastBlockingMs + state.timeouts.blockedMs);
  }

  /**
   * Returns whether a substitute may displace the member. One that has caught up stays. A pause
   * blocks receipts once, and for less than the limit, so it costs transfers but no seat.
   */
  static boolean isLate(ClusterState state, Replica member) {
    return member.isOverdue()
        || (member.lastBlockingMs == state.progress.getLastSweepMs()
            && isLateHost(state, member.host));
  }

  /** Returns whether the host has recently been late for longer than a pause explains. */
  static boolean isLateHost(ClusterState state, int host) {
    return state.getActiveMs() < state.hosts.get(host).getLateUntilMs();
  }

  /** Challenged headers and batches are never excused: disputes and other members wait for them. */
  static long getRemainingExcuseMs(Replica member, OwedItem.Builder item, Timeouts timeouts) {
    if (item.getKind() != INLINE_HEADER
        && item.getKind() != ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER) {
      return 0;
    }
    long limitMs = member.starting ? timeouts.startExcuseMs : timeouts.quorumExcuseMs;
    return Math.max(0, limitMs - item.getExcusedMs());
  }

  /**
   * Hosts that block one group would block each other group whose quorum needs them. Waiting for
   * that would add its client's hedges and its proposer's stall to the outage.
   */
  void findBlockingMembers(long elapsedMs) {
    BitSet blockingHosts = new BitSet();
    state.groups.forEach(group -> chargeBlockingTime(group, elapsedMs, blockingHosts));
    for (int host = 0; host < state.hosts.size(); host++) {
      if (isLateHost(state, host)) {
        blockingHosts.set(host);
      }
    }
    if (blockingHosts.isEmpty() || state.progress.getOverloaded()) {
      return;
    }
    for (GroupState group : state.groups) {
      if (lacksQuorumWithout(group, blockingHosts)) {
        group.members.stream()
            .filter(member -> blockingHosts.get(member.host))
            .forEach(member -> markBlocking(group, member));
      }
    }
  }

  private void chargeBlockingTime(GroupState group, long elapsedMs, BitSet blockingHosts) {
    List<Replica> blockers =
        state.progress.getOverloaded()
            ? List.of()
            : group.members.stream().filter(member -> isBlockingReceipts(group, member)).toList();
    long changeMs = blockers.isEmpty() ? -elapsedMs / BLOCKING_DECAY_DIVISOR : elapsedMs;
    long blockingMs =
        Math.clamp(group.placement.getBlockingMs() + changeMs, 0, state.timeouts.maxBlockingMs);
    group.placement.setBlockingMs(blockingMs);
    for (Replica member : blockers) {
      markBlocking(group, member);
      blockingHosts.set(member.host);
      if (blockingMs == state.timeouts.maxBlockingMs) {
        markLateHost(member.host);
      }
    }
  }

  private void markBlocking(GroupState group, Replica member) {
    member.lastBlockingMs = state.getActiveMs();
    group.placement.setBlockedUntilMs(state.getActiveMs() + state.timeouts.blockedMs);
  }

  private void markLateHost(int host) {
    state.hosts.get(host).setLateUntilMs(state.getActiveMs() + state.timeouts.suspicionMs);
  }

  private static boolean lacksQuorumWithout(GroupState group, BitSet hosts) {
    return group.members.stream().filter(member -> !hosts.get(member.host)).count()
        < group.getQuorum();
  }

  void addMissedItem(GroupState group, Replica member, OwedItem.Builder item) {
    missedItems.add(new MissedItem(group, member, item));
  }

  /**
   * Excuses or sanctions the sweep's missed items. A conviction removes all of a host's members.
   */
  void judgeMissedItems() {
    if (missedItems.isEmpty()) {
      return;
    }
    BitSet neededHosts = findNeededHosts();
    for (MissedItem missed : missedItems) {
      Replica member = missed.member();
      OwedItem.Builder item = missed.item();
      long excuseMs =
          Math.min(
              state.timeouts.suspicionMs / 2, getRemainingExcuseMs(member, item, state.timeouts));
      // Joins wait for a dispute, so no substitute would come.
      if (excuseMs > 0
          && (member.starting || neededHosts.get(member.host))
          && !missed.group().checkpoints.hasDispute()) {
        item.setDeadlineMs(state.getActiveMs() + excuseMs)
            .setExcusedMs(item.getExcusedMs() + excuseMs);
        state.changes.markGroupChanged(missed.group());
        if (!member.starting && !state.progress.getRecentlyOverloaded()) {
          markLateHost(member.host);
        }
      } else if (item.getExtensionMs() > 0
          || (item.getKind() != ObligationKind.OBLIGATION_KIND_BATCH
              && member.lackedHeights.floor(item.getHeight()) != null)) {
        // Voters that withhold data can cause this miss, so it costs what a resignation costs.
        state.changes.resignedReplicaIds.add(member.id);
      } else {
        state.changes.defaultingHosts.add(member.host);
      }
    }
    missedItems.clear();
  }

  /** Returns the hosts of the groups that would lack a quorum if all late hosts were convicted. */
  private BitSet findNeededHosts() {
    BitSet lateHosts = new BitSet();
    missedItems.forEach(missed -> lateHosts.set(missed.member().host));
    for (GroupState group : state.groups) {
      group.members.stream()
          .filter(Replica::isOverdue)
          .forEach(member -> lateHosts.set(member.host));
    }
    BitSet neededHosts = new BitSet();
    for (GroupState group : state.groups) {
      if (lacksQuorumWithout(group, lateHosts)) {
        group.members.forEach(member -> neededHosts.set(member.host));
      }
    }
    return neededHosts;
  }

  private boolean isBlockingReceipts(GroupState group, Replica member) {
    for (OwedItem.Builder item : member.getOwedItems()) {
      if (isBlockingReceipt(group, member, item)) {
        return true;
      }
    }
    return false;
  }

  /**
   * More than n - q answers show that the log is not the cause, and fewer than q are no receipt.
   */
  private boolean isBlockingReceipt(GroupState group, Replica member, OwedItem.Builder item) {
    Timeouts timeouts = state.timeouts;
    long ageMs =
        state.getActiveMs() + timeouts.suspicionMs + item.getExcusedMs() - item.getDeadlineMs();
    if (item.getKind() != INLINE_HEADER
        || ageMs
            < Math.max(timeouts.blockingAgeMs, BLOCKING_ROUNDS * state.progress.getMeanRoundMs())
        || (member.starting && mayBeRestarting(member))) {
      return false;
    }
    long answerCount =
        group.members.stream()
            .filter(
                other ->
                    other.isAccountable(item.getHeight())
                        && !other.owesItem(INLINE_HEADER, item.getHeight()))
            .count();
    return answerCount > group.getView().getReplicaCount() - group.getQuorum()
        && answerCount < group.getQuorum();
  }

  /**
   * Transfers would slow a restart of the cluster, which shows as overload soon after the stall.
   */
  private boolean mayBeRestarting(Replica member) {
    long stallEndMs = member.graceEndMs - state.timeouts.graceMs;
    return state.progress.getRecentlyOverloaded()
        || state.getActiveMs() < stallEndMs + state.timeouts.stallMs;
  }
}
