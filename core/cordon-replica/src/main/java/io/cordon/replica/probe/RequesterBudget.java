package io.cordon.replica.probe;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the shards of one host whose stalled batches go to other domains' witnesses. While the
 * host's own witness obtains the answers in time, others only repeat its work. Doing that for many
 * shards would use up the processor time and the budgets that blocked shards need.
 */
public final class RequesterBudget {
  private static final long URGENCY_LIFETIME_MS = 500;

  private static final long BROADCAST_INTERVAL_MS = 1_000;

  /**
   * A host's shards share the rate of this many. A slow member stalls a whole copyset, and probes
   * for each of its shards would keep that member saturated. See journal/slow-hosts.md.
   */
  private static final double FULL_RATE_SHARDS = 2;

  /** The shards in which the local witness has found a member late since its last delivery. */
  private final BitSet lateShards = new BitSet();

  /** The domains that any shard of the host has asked in the tick {@link #askedTick}. */
  private final BitSet askedDomains = new BitSet();

  /** By shard and domain, until when the local witness's last finding of a silent member counts. */
  private final Map<Integer, Map<Integer, Long>> silenceEndTimesMs = new HashMap<>();

  /** The shards that have asked in {@link #sharedTick}, and their number in the tick before. */
  private final BitSet sharingShards = new BitSet();

  /** By shard, until when the local witness's last finding of a blocked group counts. */
  private final Map<Integer, Long> blockingEndTimesMs = new HashMap<>();

  private long nextBroadcastMs = Long.MIN_VALUE;
  private int sharingCount;
  private long sharedTick;
  private long askedTick;
  private int urgentShard;
  private long urgentEndMs = Long.MIN_VALUE;
  private int timelyShard;
  private long timelyShardRound = -1;

  /** Records that the local witness gets nothing from the late member of {@code domain}. */
  void recordSilence(int shard, int domain, long nowMs) {
    silenceEndTimesMs
        .computeIfAbsent(shard, _ -> new HashMap<>())
        .put(domain, nowMs + URGENCY_LIFETIME_MS);
  }

  /** Records that the local witness finds fewer than q members of {@code shard} on time. */
  void recordBlocking(int shard, long nowMs) {
    blockingEndTimesMs.put(shard, nowMs + URGENCY_LIFETIME_MS);
  }

  /** Returns whether the blocked {@code shard} may ask all witnesses at once. */
  boolean tryAcquireBroadcast(int shard, long nowMs) {
    if (nowMs < nextBroadcastMs
        || nowMs >= blockingEndTimesMs.getOrDefault(shard, Long.MIN_VALUE)) {
      return false;
    }
    nextBroadcastMs = nowMs + BROADCAST_INTERVAL_MS;
    return true;
  }

  /** Returns the domains in which the member of {@code shard} is silent. */
  Set<Integer> getSilentDomains(int shard, long nowMs) {
    Map<Integer, Long> endTimesMs = silenceEndTimesMs.get(shard);
    if (endTimesMs == null) {
      return Set.of();
    }
    endTimesMs.values().removeIf(endMs -> nowMs >= endMs);
    return Set.copyOf(endTimesMs.keySet());
  }

  /**
   * Returns whether {@code shard} may ask at the full rate on a busy host too. One shard with a
   * silent member suffices, because complaints add up over a host's members.
   */
  boolean tryAcquireUrgency(int shard, long nowMs) {
    if (getSilentDomains(shard, nowMs).isEmpty() || (shard != urgentShard && nowMs < urgentEndMs)) {
      return false;
    }
    urgentShard = shard;
    urgentEndMs = nowMs + URGENCY_LIFETIME_MS;
    return true;
  }

  /**
   * Records that {@code shard} asks other domains in {@code tick}, and returns the share of the
   * full rate that it may use.
   */
  double acquireRateShare(int shard, long tick) {
    if (tick != sharedTick) {
      sharingCount = tick == sharedTick + 1 ? sharingShards.cardinality() : 0;
      sharingShards.clear();
      sharedTick = tick;
    }
    sharingShards.set(shard);
    return Math.min(1, FULL_RATE_SHARDS / Math.max(sharingCount, sharingShards.cardinality()));
  }

  void setLate(int shard, boolean late) {
    lateShards.set(shard, late);
  }

  /**
   * Returns the first of {@code domains} that another shard has asked in this tick, so that both
   * requests share a frame, and otherwise the first one.
   */
  int selectDomain(List<Integer> domains, long tick) {
    if (tick != askedTick) {
      askedTick = tick;
      askedDomains.clear();
    }
    int domain = domains.stream().filter(askedDomains::get).findFirst().orElse(domains.getFirst());
    askedDomains.set(domain);
    return domain;
  }

  /** Admits each late shard, and on a host with idle processor time one other in each round. */
  boolean admitsShard(int shard, long round, boolean idle) {
    if (lateShards.get(shard)) {
      return true;
    }
    if (timelyShardRound != round) {
      timelyShardRound = round;
      timelyShard = shard;
    }
    return idle && shard == timelyShard;
  }
}
