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
  static boolean isLate(ClusterState state, GroupState group, Replica member) {
    return member.isOverdue()
        || (member.lastBlockingMs == state.progress.getLastSweepMs()
            && group.placement.getBlockingMs() == state.timeouts.maxBlockingMs);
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

  void findBlockingMembers(GroupState group, long elapsedMs) {
    boolean blocked = false;
    for (Replica member : group.members) {
      if (!state.progress.getOverloaded() && isBlockingReceipts(group, member)) {
        member.lastBlockingMs = state.getActiveMs();
        group.placement.setBlockedUntilMs(state.getActiveMs() + state.timeouts.blockedMs);
        blocked = true;
      }
    }
    long changeMs = blocked ? elapsedMs : -elapsedMs / BLOCKING_DECAY_DIVISOR;
    group.placement.setBlockingMs(
        Math.clamp(group.placement.getBlockingMs() + changeMs, 0, state.timeouts.maxBlockingMs));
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
      if (group.members.stream().filter(member -> !lateHosts.get(member.host)).count()
          < group.getQuorum()) {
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
