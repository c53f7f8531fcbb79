package io.cordon.client.core;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.View;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Chooses the member that receives a request. Members are ranked by a hash of the object and their
 * domain, so all clients agree, and a view change leaves the order of the others as it was.
 *
 * <p>Every client sees the size of an object's batches in its receipts. Large batches mean that the
 * object is hot, and spread its requests over more of the leading members.
 */
final class ProposerSelector {
  static final int SPREAD_ABOVE_BATCH_SIZE = 64;

  private static final int MERGE_BELOW_BATCH_SIZE = 24;
  private static final long SPREAD_CHANGE_INTERVAL_MS = 500;
  private static final double BATCH_SIZE_WEIGHT = 1.0 / 64;

  private static final class Entry {
    long viewNumber = -1;
    List<Integer> rankedHosts = List.of();
    int proposerCount = 1;
    int requestCount;
    double meanBatchSize;
    long nextChangeMs = Long.MIN_VALUE;
    long lastReceiptMs = Long.MIN_VALUE;
    long latestAnsweredSendMs = Long.MIN_VALUE / 2;
    long memberAnsweredSendMs = Long.MIN_VALUE / 2;
    long nextFreeHedgeMs = Long.MIN_VALUE;
    int answeringLearner = -1;
  }

  private final HostHealth health;
  private final Entry[] entries;

  ProposerSelector(int objectCount, HostHealth health) {
    this.health = health;
    entries = new Entry[objectCount];
    Arrays.setAll(entries, _ -> new Entry());
  }

  /** Returns the host for a request's first attempt. The view must have a member. */
  int selectFirstHost(View view, long nowMs) {
    return selectFirstHost(view, OptionalInt::empty, nowMs);
  }

  /** As above, but {@code fallback} can name a host to prefer if every member is suspected. */
  int selectFirstHost(View view, Supplier<OptionalInt> fallback, long nowMs) {
    Entry entry = getEntry(view);
    int skipCount = Math.floorMod(entry.requestCount++, entry.proposerCount);
    for (int host : entry.rankedHosts) {
      if (health.isSuspected(host) ? health.tryAcquireProbe(host, nowMs) : skipCount-- == 0) {
        return host;
      }
    }
    int host = selectNextHost(view, _ -> false, nowMs).orElseThrow();
    return health.isSuspected(host) ? fallback.get().orElse(host) : host;
  }

  /**
   * Returns the best host not yet tried: an unsuspected one, else one that is only slow, and among
   * equals the one with fewest failures. Members that sign late make every correct proposer slow.
   */
  OptionalInt selectNextHost(View view, IntPredicate isTried, long nowMs) {
    int bestHost = -1;
    for (int host : getEntry(view).rankedHosts) {
      if (isTried.test(host)) {
        continue;
      }
      if (!health.isSuspected(host)) {
        return OptionalInt.of(host);
      }
      if (bestHost < 0 || isBetter(host, bestHost, nowMs)) {
        bestHost = host;
      }
    }
    return bestHost < 0 ? OptionalInt.empty() : OptionalInt.of(bestHost);
  }

  /**
   * Allows one hedge without budget in each {@code intervalMs} to an object that has had no receipt
   * since {@code sendMs}. Blocked objects spend the budget, and others must still find a proposer.
   */
  boolean tryAcquireFreeHedge(int object, long sendMs, long intervalMs, long nowMs) {
    Entry entry = entries[object];
    // One request must get successive hedges, or each would only reach the second member.
    long delayMs = nowMs - sendMs < 2 * intervalMs ? 0 : intervalMs;
    if (hasReceiptSince(object, sendMs) || nowMs < entry.nextFreeHedgeMs + delayMs) {
      return false;
    }
    entry.nextFreeHedgeMs = nowMs + intervalMs;
    return true;
  }

  boolean hasReceiptSince(int object, long timeMs) {
    return entries[object].lastReceiptMs >= timeMs;
  }

  /** Returns when the latest request was sent for which a member returned the receipt. */
  long getMemberAnsweredSendMs(int object) {
    return entries[object].memberAnsweredSendMs;
  }

  /** Returns the last host outside the view that returned a receipt for {@code object}, or -1. */
  int getAnsweringLearner(int object) {
    return entries[object].answeringLearner;
  }

  void recordReceipt(int object, int host, long sendMs) {
    if (entries[object].rankedHosts.contains(host)) {
      entries[object].memberAnsweredSendMs = sendMs;
    } else {
      entries[object].answeringLearner = host;
    }
    entries[object].latestAnsweredSendMs = Math.max(entries[object].latestAnsweredSendMs, sendMs);
  }

  /**
   * Returns by how much the object's latest request with a receipt is younger than {@code sendMs}.
   */
  long getOvertakenMs(int object, long sendMs) {
    return entries[object].latestAnsweredSendMs - sendMs;
  }

  void recordBatchSize(int object, int batchSize, long nowMs) {
    Entry entry = entries[object];
    entry.lastReceiptMs = nowMs;
    entry.meanBatchSize += (batchSize - entry.meanBatchSize) * BATCH_SIZE_WEIGHT;
    if (nowMs < entry.nextChangeMs) {
      return;
    }
    entry.nextChangeMs = nowMs + SPREAD_CHANGE_INTERVAL_MS;
    if (entry.meanBatchSize > SPREAD_ABOVE_BATCH_SIZE) {
      entry.proposerCount =
          Math.max(1, Math.min(entry.rankedHosts.size(), entry.proposerCount + 1));
    } else if (entry.meanBatchSize < MERGE_BELOW_BATCH_SIZE) {
      entry.proposerCount = Math.max(1, entry.proposerCount - 1);
    }
  }

  /**
   * As {@link #selectFirstHost}, among the members that satisfy {@code isUsable}. Overloaded
   * proposers are slow and so suspected, but further ones would only add batches.
   */
  int selectOverloadedHost(View view, IntPredicate isUsable, long nowMs) {
    Entry entry = getEntry(view);
    List<Integer> hosts =
        entry.rankedHosts.stream().filter(isUsable::test).limit(entry.proposerCount).toList();
    return hosts.isEmpty()
        ? selectFirstHost(view, nowMs)
        : hosts.get(Math.floorMod(entry.requestCount++, hosts.size()));
  }

  private boolean isBetter(int host, int otherHost, long nowMs) {
    boolean delivering = health.hasRecentReceipt(host, nowMs);
    return delivering == health.hasRecentReceipt(otherHost, nowMs)
        ? health.getFailureCount(host) < health.getFailureCount(otherHost)
        : delivering;
  }

  private Entry getEntry(View view) {
    Entry entry = entries[view.getObject()];
    if (entry.viewNumber != view.getNumber()) {
      entry.viewNumber = view.getNumber();
      entry.rankedHosts =
          view.getMembersList().stream()
              .sorted(
                  Comparator.comparing(
                      Member::getDomain, Views.createProposerOrder(view.getObject())))
              .map(Member::getHost)
              .toList();
    }
    return entry;
  }
}
