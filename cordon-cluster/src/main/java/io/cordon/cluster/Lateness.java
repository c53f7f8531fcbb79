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
 * blocks receipts is substituted long before its deadline, without purgatory. If one misses a
 * deadline, the deadline is <em>deferred</em> and the member substituted, provided that it may
 * still be loading its state or that a quorum depends on its host. Deferrals are bounded, and admit
 * no hostile member.
 */
final class Lateness {
  /** A correct member's inline header is in the log after about six rounds. */
  private static final int BLOCKING_ROUNDS = 7;

  /** Other members can have used up the group's time, so a displacement needs a wider margin. */
  private static final int DISPLACEMENT_ROUNDS = 10;

  /**
   * Applies while the domain's blocks are full of owed headers. The bursts that {@link Budgets}
   * allows 13 of 40 domains fill them for about 31 rounds, and must not cost a member its seat.
   * Hostile members can fill their own, so the wait is at most one suspicion timeout, and delays
   * neither the substitutes nor the group's blocking time.
   */
  private static final int SATURATED_DISPLACEMENT_ROUNDS = 48;

  /** Time without blocked receipts cancels this fraction of as much time with them. */
  private static final int BLOCKING_DECAY_DIVISOR = 8;

  private static final ObligationKind INLINE_HEADER = ObligationKind.OBLIGATION_KIND_INLINE_HEADER;

  private record MissedItem(GroupState group, MemberState member, OwedItem.Builder item) {}

  private final ClusterState state;

  /** Empty outside a sweep. */
  private final List<MissedItem> missedItems = new ArrayList<>();

  Lateness(ClusterState state) {
    this.state = state;
  }

  /** Returns whether the member counts as a vacancy. */
  static boolean needsSubstitute(ClusterState state, MemberState member) {
    return member.isOverdue()
        || (member.lastBlockingMs != 0
            && state.getActiveMs() < member.lastBlockingMs + state.timeouts.blockedMs);
  }

  /**
   * Returns whether a substitute may displace the member. One that has caught up stays. A pause
   * blocks receipts once, and for less than the limit, so it causes transfers but no removal.
   */
  static boolean isLate(ClusterState state, MemberState member) {
    return member.isOverdue()
        || (member.lastBlockingMs == state.progress.getLastSweepMs()
            && isLateHost(state, member.host));
  }

  /** Returns whether the host has recently been late for longer than a pause explains. */
  static boolean isLateHost(ClusterState state, int host) {
    return state.getActiveMs() < state.hosts.get(host).getLateUntilMs();
  }

  /**
   * Challenged headers and batches are never deferred: disputes and other members wait for them.
   */
  static long getRemainingDeferralMs(MemberState member, OwedItem.Builder item, Timeouts timeouts) {
    if (item.getKind() != INLINE_HEADER
        && item.getKind() != ObligationKind.OBLIGATION_KIND_CHECKPOINT_HEADER) {
      return 0;
    }
    long limitMs = member.starting ? timeouts.startDeferralMs : timeouts.quorumDeferralMs;
    return Math.max(0, limitMs - item.getDeferredMs());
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
    long blockingAgeMs = getBlockingAgeMs(BLOCKING_ROUNDS);
    List<MemberState> blockers =
        state.progress.getOverloaded()
            ? List.of()
            : group.members.stream()
                .filter(member -> isBlockingReceipts(group, member, blockingAgeMs))
                .toList();
    long changeMs = blockers.isEmpty() ? -elapsedMs / BLOCKING_DECAY_DIVISOR : elapsedMs;
    long blockingMs =
        Math.clamp(group.placement.getBlockingMs() + changeMs, 0, state.timeouts.maxBlockingMs);
    group.placement.setBlockingMs(blockingMs);
    // A slow log detects blocking later, and a pause is no longer for it.
    long detectionDelayMs = blockingAgeMs - state.timeouts.blockingAgeMs;
    boolean exceedsPause =
        blockingMs
            >= Math.max(
                state.timeouts.maxIncrementMs, state.timeouts.maxBlockingMs - detectionDelayMs);
    for (MemberState member : blockers) {
      markBlocking(group, member);
      blockingHosts.set(member.host);
      if (exceedsPause && isBlockingReceipts(group, member, getDisplacementAgeMs(member))) {
        markLateHost(member.host);
      }
    }
  }

  private long getBlockingAgeMs(int roundCount) {
    return Math.max(state.timeouts.blockingAgeMs, roundCount * state.progress.getMeanRoundMs());
  }

  private long getDisplacementAgeMs(MemberState member) {
    long ageMs = getBlockingAgeMs(DISPLACEMENT_ROUNDS);
    if (state.getActiveMs() >= state.domains.get(member.domain).getHeadersSaturatedUntilMs()) {
      return ageMs;
    }
    long maxToleratedAgeMs =
        Math.min(state.timeouts.suspicionMs, getBlockingAgeMs(SATURATED_DISPLACEMENT_ROUNDS));
    return Math.max(ageMs, maxToleratedAgeMs + 1);
  }

  private void markBlocking(GroupState group, MemberState member) {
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

  void addMissedItem(GroupState group, MemberState member, OwedItem.Builder item) {
    missedItems.add(new MissedItem(group, member, item));
  }

  /** Defers or sanctions the sweep's missed items. A conviction removes all of a host's members. */
  void resolveMissedItems() {
    if (missedItems.isEmpty()) {
      return;
    }
    BitSet neededHosts = findNeededHosts();
    for (MissedItem missed : missedItems) {
      MemberState member = missed.member();
      OwedItem.Builder item = missed.item();
      long deferralMs =
          Math.min(
              state.timeouts.suspicionMs / 2, getRemainingDeferralMs(member, item, state.timeouts));
      // Joins wait for a dispute, so no substitute would come.
      if (deferralMs > 0
          && (member.starting || neededHosts.get(member.host))
          && !missed.group().checkpoints.hasDispute()) {
        item.setDeadlineMs(state.getActiveMs() + deferralMs)
            .setDeferredMs(item.getDeferredMs() + deferralMs);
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
          .filter(MemberState::isOverdue)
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

  private boolean isBlockingReceipts(GroupState group, MemberState member, long minAgeMs) {
    for (OwedItem.Builder item : member.getOwedItems()) {
      if (isBlockingReceipt(group, member, item, minAgeMs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * More than n - q answers show that the log is not the cause, and fewer than q are no receipt.
   */
  private boolean isBlockingReceipt(
      GroupState group, MemberState member, OwedItem.Builder item, long minAgeMs) {
    Timeouts timeouts = state.timeouts;
    long ageMs =
        state.getActiveMs() + timeouts.suspicionMs + item.getDeferredMs() - item.getDeadlineMs();
    if (item.getKind() != INLINE_HEADER
        || ageMs < minAgeMs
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
  private boolean mayBeRestarting(MemberState member) {
    long stallEndMs = member.graceEndMs - state.timeouts.graceMs;
    return state.progress.getRecentlyOverloaded()
        || state.getActiveMs() < stallEndMs + state.timeouts.stallMs;
  }
}
