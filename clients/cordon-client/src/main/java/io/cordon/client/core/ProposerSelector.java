package io.cordon.client.core;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.ManagerMessage;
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
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Chooses the member that receives a request. Members are ranked by a hash of the shard and their
 * domain, so all clients agree, and a view change leaves the order of the others as it was.
 *
 * <p>Every client gets a shard's {@link RequestRate} with its receipts, and spreads the requests of
 * a hot shard over more of the leading members. If they propose for little else, the holders take
 * turns in time; see {@link ProposerRotation}.
 */
final class ProposerSelector {
  /** At this rate, client traffic takes a tenth of a small host's core. */
  static final int REQUESTS_PER_SECOND_PER_PROPOSER = 250;

  /** A shard spreads only until each part is a third of a member's average load. */
  private static final int PARTS_PER_HOST = 3;

  /** Rotating proposers send about as many batches as this many that propose at once. */
  private static final int MIN_ROTATING_PROPOSERS = 3;

  private static final int SHEDDING_HOSTS_PER_MEMBER = 2;
  private static final int REQUESTS_PER_LOAD_QUERY = 16;

  /** Each proposer builds its own proofs, so a shard that needs endorsers does not rotate. */
  private static final long ENDORSER_MEMORY_MS = 10_000;

  private static final long RECEIPT_HALF_LIFE_MS = 1_000;
  private static final long LEARNER_MEMORY_MS = 4_000;

  private static final class Entry {
    long viewNumber = -1;
    List<Integer> rankedHosts = List.of();
    int proposerCount = 1;

    /** The hosts of the rotation, members first, or none if the shard's proposers are fixed. */
    List<Integer> rotatingHosts = List.of();

    /** The order of {@link #rotatingHosts} for the last slot that was ranked, or empty. */
    List<Integer> slotHosts = List.of();

    int slot;
    int requestCount;
    long lastTurnMs;
    int receiptCount;
    final RequestRate rate = new RequestRate();
    long lastReceiptMs = Long.MIN_VALUE;
    long latestAnsweredSendMs = Long.MIN_VALUE / 2;

    long endorserReceiptMs = Long.MIN_VALUE / 2;
    long nextFreeHedgeMs = Long.MIN_VALUE;
    int answeringLearner = -1;
    long learnerReceiptMs = Long.MIN_VALUE / 2;
  }

  private final HostHealth health;
  private final ProposerRotation rotation;
  private final IntFunction<List<Integer>> freeLearners;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Integer> receiptCountsByHost = new HashMap<>();
  private long nextDecayMs = Long.MIN_VALUE;

  /** {@code freeLearners} lists a shard's complete learners whose hosts have no member. */
  ProposerSelector(HostHealth health, IntFunction<List<Integer>> freeLearners) {
    this.health = health;
    this.freeLearners = freeLearners;
    rotation = new ProposerRotation(health);
  }

  /** Returns the number that selects one of the shard's fixed proposers for a new request. */
  int takeTurn(View view, long nowMs) {
    getEntry(view).lastTurnMs = nowMs;
    return getEntry(view).requestCount++;
  }

  /**
   * Returns the best host of the current slot that returns receipts or whose probe is due, or
   * nothing if the shard's proposers are fixed.
   */
  OptionalInt findSlotOwner(View view, IntPredicate isExcluded, long nowMs) {
    Entry entry = getEntry(view);
    if (entry.rotatingHosts.isEmpty()) {
      return OptionalInt.empty();
    }
    int slot = rotation.getSlot(entry.rate.getRequestsPerSecond(), nowMs);
    if (slot != entry.slot || entry.slotHosts.isEmpty()) {
      entry.slot = slot;
      entry.slotHosts = rotation.rankHosts(entry.rotatingHosts, view.getShard(), slot, nowMs);
    }
    return findUsableHost(entry.slotHosts, isExcluded, nowMs);
  }

  /**
   * As {@link #findSlotOwner}, for a shard that sheds requests. Its proposers' short queues need a
   * steady supply, so each request is a slot, and fewer hosts take part.
   */
  OptionalInt findSheddingOwner(View view, int turn, long nowMs) {
    List<Integer> hosts = getEntry(view).rotatingHosts;
    int hostCount = Math.min(hosts.size(), SHEDDING_HOSTS_PER_MEMBER * view.getMembersCount());
    return findUsableHost(
        rotation.rankHosts(hosts.subList(0, hostCount), view.getShard(), turn, nowMs),
        _ -> false,
        nowMs);
  }

  /** Returns a host of the rotation that only {@code seed} selects, whatever the hosts report. */
  OptionalInt findArbitraryHost(View view, long seed, IntPredicate isExcluded) {
    List<Integer> hosts =
        getEntry(view).rotatingHosts.stream().filter(host -> !isExcluded.test(host)).toList();
    return hosts.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(hosts.get(new SplittableRandom(seed).nextInt(hosts.size())));
  }

  /** Returns a host of the rotation whose load is unknown, for a few of the turns. */
  OptionalInt takeHostToQuery(View view, int turn, long nowMs) {
    List<Integer> hosts = getEntry(view).rotatingHosts;
    return hosts.isEmpty() || turn % REQUESTS_PER_LOAD_QUERY != 0
        ? OptionalInt.empty()
        : rotation.takeHostToQuery(hosts, nowMs);
  }

  /** Returns an unsuspected member, or a better-ranked one whose probe is due. */
  OptionalInt findFirstHost(View view, int turn, long nowMs) {
    Entry entry = getEntry(view);
    int skipCount = Math.floorMod(turn, entry.proposerCount);
    for (int host : entry.rankedHosts) {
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
    Entry entry = getEntry(view);
    int index = Math.floorMod(turn, entry.proposerCount);
    int hostCount = 0;
    for (int host : entry.rankedHosts) {
      if (isAtWorstSlow(host, nowMs) && hostCount++ == index) {
        return OptionalInt.of(host);
      }
    }
    return hostCount == 0 ? OptionalInt.empty() : findUsualHost(view, index % hostCount, nowMs);
  }

  /** Takes the untrusted load figures of a reply. */
  void recordReports(int host, ManagerMessage reply, long nowMs) {
    if (reply.hasReceipt() || reply.hasAuditResult()) {
      rotation.recordLoad(host, reply.getBusyPercent(), nowMs);
    }
    int shard = reply.getReceipt().getHeader().getShard();
    if (reply.hasReceipt() && Integer.compareUnsigned(shard, entries.size()) < 0) {
      getEntry(shard).rate.recordReport(host, reply.getShardRequestsPerSecond());
    }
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

  boolean isRotating(int shard) {
    return !getEntry(shard).rotatingHosts.isEmpty();
  }

  /** Returns whether the shard rotates, and has had a new request since {@code timeMs}. */
  boolean isRotatingSince(int shard, long timeMs) {
    return isRotating(shard) && getEntry(shard).lastTurnMs >= timeMs;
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

  /**
   * In a {@code saturated} group, a further fixed proposer would only start another queue. Rotation
   * starts all the same, because at its rates the few proposers may be all that is saturated.
   */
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
    rotation.recordLatency(host, nowMs - sendMs, nowMs);
    rotation.recordLogTime(receipt.getResult().getLogTimeMs(), nowMs);
    if (receipt.getEndorsementsList().stream().anyMatch(item -> item.getReplicaId() == 0)) {
      entry.endorserReceiptMs = nowMs;
      setRotating(header.getShard(), false);
    }
    entry.rate.acceptReport(host);
    if (entry.rate.updateEstimate(nowMs)) {
      int neededCount = 1 + entry.rate.getRequestsPerSecond() / REQUESTS_PER_SECOND_PER_PROPOSER;
      int usefulCount = countUsefulProposers(entry);
      entry.proposerCount =
          Math.max(1, Math.min(neededCount, saturated ? entry.proposerCount : usefulCount));
      setRotating(
          header.getShard(),
          Math.min(neededCount, usefulCount) >= MIN_ROTATING_PROPOSERS
              && usefulCount == entry.rankedHosts.size()
              && nowMs - entry.endorserReceiptMs >= ENDORSER_MEMORY_MS);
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

  private void setRotating(int shard, boolean rotating) {
    Entry entry = getEntry(shard);
    entry.slotHosts = List.of();
    entry.rotatingHosts =
        rotating
            ? Stream.concat(entry.rankedHosts.stream(), freeLearners.apply(shard).stream()).toList()
            : List.of();
  }

  private OptionalInt findUsableHost(List<Integer> hosts, IntPredicate isExcluded, long nowMs) {
    for (int host : hosts) {
      if (!isExcluded.test(host)
          && (isAtWorstSlow(host, nowMs) || health.tryAcquireProbe(host, nowMs))) {
        return OptionalInt.of(host);
      }
    }
    return OptionalInt.empty();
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
      setRotating(view.getShard(), isRotating(view.getShard()));
    }
    return entry;
  }
}
