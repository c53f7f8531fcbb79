package io.cordon.cluster;

import io.cordon.cluster.proto.DomainRecord;
import io.cordon.cluster.proto.OwedItem;
import io.cordon.protocol.proto.ObligationKind;

/** Decides which members have missed an owed item. */
final class Deadlines {
  /** Waiting for batches extends a header's deadline by at most this many suspicion timeouts. */
  private static final int MAX_EXTENSION_TIMEOUTS = 2;

  /**
   * A timeout has at least 32 rounds, so 2 extensions. {@link Budgets} lets hostile domains demand
   * 16 of the largest batches at once, and half of the extensions from then on.
   */
  private static final int MAX_BATCH_DEFERRAL_TIMEOUTS = 16;

  private static final ObligationKind BATCH = ObligationKind.OBLIGATION_KIND_BATCH;

  private final ClusterState state;
  private final Lateness lateness;

  Deadlines(ClusterState state, Lateness lateness) {
    this.lateness = lateness;
    this.state = state;
  }

  void checkDeadlines(GroupState group, long elapsedMs) {
    for (MemberState member : group.members) {
      if (member
          .getOwedItems()
          .removeIf(
              item -> item.getKind() == BATCH && item.getHeight() < group.chain.getFirstHeight())) {
        state.changes.markGroupChanged(group);
      }
      if (!member.lackedHeights.isEmpty()) {
        suspendDeadlines(group, member, elapsedMs);
      }
      for (OwedItem.Builder item : member.getOwedItems()) {
        if (isMissed(member, item)) {
          handleMissedItem(group, member, item);
        }
      }
    }
  }

  /**
   * Takes {@code delayMs} of {@link Overload} off the clock of every owed item and grace period.
   */
  void postponeDeadlines(GroupState group, long delayMs) {
    if (delayMs == 0) {
      return;
    }
    for (MemberState member : group.members) {
      if (member.graceEndMs > state.getActiveMs()) {
        member.graceEndMs += delayMs;
      }
      for (OwedItem.Builder item : member.getOwedItems()) {
        item.setDeadlineMs(item.getDeadlineMs() + delayMs);
        state.changes.markGroupChanged(group);
      }
    }
  }

  /** Gives every owed item a full timeout, because answers that were not committed are lost. */
  void restartDeadlines() {
    for (GroupState group : state.groups) {
      for (MemberState member : group.members) {
        member.getOwedItems().forEach(item -> restartDeadline(group, item));
      }
    }
  }

  private void restartDeadline(GroupState group, OwedItem.Builder item) {
    item.setDeadlineMs(
        Math.max(item.getDeadlineMs(), state.getActiveMs() + state.timeouts.suspicionMs));
    state.changes.markGroupChanged(group);
  }

  /**
   * Stops the clock of the headers that depend on a batch which its voters have yet to publish. One
   * correct voter publishes it within a few rounds, so a false claim gains only that long.
   */
  private void suspendDeadlines(GroupState group, MemberState member, long elapsedMs) {
    member.lackedHeights.headSet(group.chain.getFirstHeight()).clear();
    long blockedHeight =
        member.lackedHeights.stream()
            .filter(height -> isUnavailable(group, height))
            .findFirst()
            .orElse(Long.MAX_VALUE);
    for (OwedItem.Builder item : member.getOwedItems()) {
      long extensionMs =
          Math.min(
              elapsedMs,
              MAX_EXTENSION_TIMEOUTS * state.timeouts.suspicionMs - item.getExtensionMs());
      if (item.getKind() != BATCH && item.getHeight() >= blockedHeight && extensionMs > 0) {
        item.setDeadlineMs(item.getDeadlineMs() + extensionMs)
            .setExtensionMs(item.getExtensionMs() + extensionMs);
        state.changes.markGroupChanged(group);
      }
    }
  }

  private static boolean isUnavailable(GroupState group, long height) {
    OrderedBatch ordered = group.chain.findByHeight(height);
    return ordered != null
        && (ordered.voterMask == 0
            || group.members.stream().anyMatch(member -> member.owesItem(BATCH, height)));
  }

  private boolean isMissed(MemberState member, OwedItem.Builder item) {
    long nowMs = state.getActiveMs();
    if (nowMs < item.getDeadlineMs()) {
      return false;
    }
    DomainRecord.Builder domain = state.domains.get(member.domain);
    long graceEndMs =
        Math.max(
            member.graceEndMs,
            Math.max(domain.getGraceEndMs(), state.hosts.get(member.host).getGraceEndMs()));
    long dueMs = Math.max(item.getDeadlineMs(), graceEndMs);
    // Wait briefly for a block after the deadline; without one the domain's silence is the cause.
    if (nowMs < dueMs
        || (domain.getLastBlockMs() < dueMs && nowMs < dueMs + state.timeouts.maxIncrementMs)) {
      return false;
    }
    long saturatedUntilMs =
        item.getKind() == BATCH
            ? domain.getBatchesSaturatedUntilMs()
            : domain.getHeadersSaturatedUntilMs();
    int deferredTimeouts = item.getKind() == BATCH ? MAX_BATCH_DEFERRAL_TIMEOUTS : 1;
    long timeoutMs = state.timeouts.suspicionMs;
    return nowMs >= Math.min(saturatedUntilMs, dueMs + deferredTimeouts * timeoutMs)
        && nowMs >= Math.min(domain.getInterruptedUntilMs(), dueMs + timeoutMs);
  }

  private void handleMissedItem(GroupState group, MemberState member, OwedItem.Builder item) {
    if (group.isOwedByAll(item.getKind(), item.getHeight())) {
      // The cause is common, such as overload or a hung service, and replacing all members would
      // not remove it.
      group.extendDeadlines(
          item.getKind(), item.getHeight(), state.getActiveMs() + state.timeouts.suspicionMs);
      state.changes.markGroupChanged(group);
    } else {
      lateness.addMissedItem(group, member, item);
    }
  }
}
