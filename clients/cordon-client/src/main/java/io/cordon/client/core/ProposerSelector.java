package io.cordon.client.core;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.Member;
import io.cordon.protocol.proto.Receipt;
import io.cordon.protocol.proto.ResultHeader;
import io.cordon.protocol.proto.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;

/**
 * Chooses the member that receives a request. Members are ranked by a hash of the shard and their
 * domain, so all clients agree, and a view change leaves the order of the others as it was.
 *
 * <p>Every client sees a shard's {@link RequestRate} in its receipts, and spreads the requests of a
 * hot shard over more of the leading members.
 */
final class ProposerSelector {
  /** At this rate, client traffic takes a tenth of a small host's core. */
  static final int REQUESTS_PER_SECOND_PER_PROPOSER = 250;

  /** A shard spreads only until each part is a third of a member's average load. */
  private static final int PARTS_PER_HOST = 3;

  private static final long RECEIPT_HALF_LIFE_MS = 1_000;
  private static final long LEARNER_MEMORY_MS = 4_000;

  private static final class Entry {
    long viewNumber = -1;
    List<Integer> rankedHosts = List.of();
    int proposerCount = 1;
    int requestCount;
    int receiptCount;
    final RequestRate rate = new RequestRate();
    long lastReceiptMs = Long.MIN_VALUE;
    long latestAnsweredSendMs = Long.MIN_VALUE / 2;

    long nextFreeHedgeMs = Long.MIN_VALUE;
    int answeringLearner = -1;
    long learnerReceiptMs = Long.MIN_VALUE / 2;
  }

  private final HostHealth health;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Integer> receiptCountsByHost = new HashMap<>();
  private long nextDecayMs = Long.MIN_VALUE;

  ProposerSelector(HostHealth health) {
    this.health = health;
  }

  /** Returns the index, among the shard's proposers, of the one for a new request. */
  int takeTurn(View view) {
    Entry entry = getEntry(view);
    return Math.floorMod(entry.requestCount++, entry.proposerCount);
  }

  /** Returns an unsuspected member, or a better-ranked one whose probe is due. */
  OptionalInt findFirstHost(View view, int turn, long nowMs) {
    int skipCount = turn;
    for (int host : getEntry(view).rankedHosts) {
      if (health.isSuspected(host) ? health.tryAcquireProbe(host, nowMs) : skipCount-- == 0) {
        return OptionalInt.of(host);
      }
    }
    return OptionalInt.empty();
  }

  /** Returns the best-ranked eligible member, if possible one that is at worst slow. */
  OptionalInt findRankedHost(View view, IntPredicate isEligible, long nowMs) {
    OptionalInt fallbackHost = OptionalInt.empty();
    for (int host : getEntry(view).rankedHosts) {
      if (isEligible.test(host)) {
        if (isAtWorstSlow(host, nowMs)) {
          return OptionalInt.of(host);
        }
        fallbackHost = OptionalInt.of(fallbackHost.orElse(host));
      }
    }
    return fallbackHost;
  }

  /** Returns the proposer among the members that are at worst slow. */
  OptionalInt findUsualHost(View view, int turn, long nowMs) {
    int hostCount = 0;
    for (int host : getEntry(view).rankedHosts) {
      if (isAtWorstSlow(host, nowMs) && hostCount++ == turn) {
        return OptionalInt.of(host);
      }
    }
    return hostCount == 0 ? OptionalInt.empty() : findUsualHost(view, turn % hostCount, nowMs);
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
   * Allows one hedge without budget in each {@code intervalMs} to a shard that has had no receipt
   * since {@code sendMs}. Blocked shards spend the budget, and others must still find a proposer.
   */
  boolean tryAcquireFreeHedge(int shard, long sendMs, long intervalMs, long nowMs) {
    Entry entry = getEntry(shard);
    // One request must get successive hedges, or each would only reach the second member.
    long delayMs = nowMs - sendMs < 2 * intervalMs ? 0 : intervalMs;
    if (hasReceiptSince(shard, sendMs) || nowMs < entry.nextFreeHedgeMs + delayMs) {
      return false;
    }
    entry.nextFreeHedgeMs = nowMs + intervalMs;
    return true;
  }

  boolean hasReceiptSince(int shard, long timeMs) {
    return getEntry(shard).lastReceiptMs >= timeMs;
  }

  /**
   * Returns a host outside the view that has recently returned a receipt for {@code shard}, or -1.
   */
  int getAnsweringLearner(int shard, long nowMs) {
    return nowMs - getEntry(shard).learnerReceiptMs <= LEARNER_MEMORY_MS
        ? getEntry(shard).answeringLearner
        : -1;
  }

  /** In a {@code saturated} group, a further proposer would only start another queue. */
  void recordReceipt(Receipt receipt, int host, boolean saturated, long sendMs, long nowMs) {
    if (nowMs >= nextDecayMs) {
      nextDecayMs = nowMs + RECEIPT_HALF_LIFE_MS;
      receiptCountsByHost.replaceAll((_, count) -> count / 2);
      entries.forEach(entry -> entry.receiptCount /= 2);
    }
    receiptCountsByHost.merge(host, 1, Integer::sum);
    ResultHeader header = receipt.getHeader();
    Entry entry = getEntry(header.getShard());
    entry.receiptCount++;
    entry.lastReceiptMs = nowMs;
    if (entry.rate.recordReceipt(header.getHeight(), nowMs, receipt.getPath().getLeafCount())) {
      int neededCount =
          1 + (int) (entry.rate.getRequestsPerSecond() / REQUESTS_PER_SECOND_PER_PROPOSER);
      entry.proposerCount =
          Math.max(
              1,
              Math.min(neededCount, saturated ? entry.proposerCount : countUsefulProposers(entry)));
    }
    if (!entry.rankedHosts.contains(host)) {
      entry.answeringLearner = host;
      entry.learnerReceiptMs = nowMs;
    }
    entry.latestAnsweredSendMs = Math.max(entry.latestAnsweredSendMs, sendMs);
  }

  /**
   * Returns by how much the shard's latest request with a receipt is younger than {@code sendMs}.
   */
  long getOvertakenMs(int shard, long sendMs) {
    return getEntry(shard).latestAnsweredSendMs - sendMs;
  }

  /** Further proposers would not balance the members' load, and only make batches smaller. */
  private int countUsefulProposers(Entry entry) {
    int memberCount = entry.rankedHosts.size();
    long groupCount =
        entry.rankedHosts.stream()
            .mapToLong(host -> receiptCountsByHost.getOrDefault(host, 0))
            .sum();
    return groupCount == 0
        ? memberCount
        : (int)
            Math.min(
                memberCount,
                Math.ceilDiv((long) PARTS_PER_HOST * memberCount * entry.receiptCount, groupCount));
  }

  private boolean isAtWorstSlow(int host, long nowMs) {
    return !health.isSuspected(host) || health.isDelivering(host, nowMs);
  }

  private boolean isBetter(int host, int otherHost, long nowMs) {
    boolean delivering = health.hasRecentReceipt(host, nowMs);
    return delivering == health.hasRecentReceipt(otherHost, nowMs)
        ? health.getFailureCount(host) < health.getFailureCount(otherHost)
        : delivering;
  }

  private Entry getEntry(int shard) {
    while (entries.size() <= shard) {
      entries.add(new Entry());
    }
    return entries.get(shard);
  }

  private Entry getEntry(View view) {
    Entry entry = getEntry(view.getShard());
    if (entry.viewNumber != view.getNumber()) {
      entry.viewNumber = view.getNumber();
      entry.rankedHosts =
          view.getMembersList().stream()
              .sorted(
                  Comparator.comparing(
                      Member::getDomain, Views.createProposerOrder(view.getShard())))
              .map(Member::getHost)
              .toList();
    }
    return entry;
  }
}
