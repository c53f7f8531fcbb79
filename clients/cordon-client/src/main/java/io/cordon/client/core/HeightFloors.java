package io.cordon.client.core;

import io.cordon.client.VerifiedState;
import io.cordon.protocol.Limits;
import io.cordon.protocol.ShardMap;
import java.util.Arrays;
import java.util.TreeMap;

/**
 * Keeps recent certified heads, below which a receipt is refused. Otherwise a captured group could
 * name a height so old that no member can still prove its header wrong.
 */
final class HeightFloors {
  /** A receipt may arrive this long after the client has learned that its height is ordered. */
  private static final long MAX_RECEIPT_DELAY_MS = Limits.AUDIT_WINDOW_MS / 3;

  /** Bounds the heads that frequent state queries transfer. */
  private static final long MIN_SAMPLE_INTERVAL_MS = 1_000;

  private record Heads(ShardMap shardMap, long[] heightsByShard) {}

  /** By the monotonic time at which they were known. */
  private final TreeMap<Long, Heads> headsByTime = new TreeMap<>();

  boolean needsHeads(long nowMs) {
    return headsByTime.higherKey(nowMs - MIN_SAMPLE_INTERVAL_MS) == null;
  }

  void addHeads(VerifiedState detailedState, long nowMs) {
    ShardMap shardMap = detailedState.getShardMap();
    long[] heights = new long[shardMap.getShardCount()];
    if (!headsByTime.isEmpty()) {
      // The state can be older than the last one, and so have fewer shards.
      Heads last = headsByTime.lastEntry().getValue();
      shardMap = last.heightsByShard().length > heights.length ? last.shardMap() : shardMap;
      heights = Arrays.copyOf(last.heightsByShard(), shardMap.getShardCount());
    }
    for (int shard = 0; shard < detailedState.getShardCount(); shard++) {
      heights[shard] = Math.max(heights[shard], detailedState.getHead(shard).getHeight());
    }
    headsByTime.put(nowMs, new Heads(shardMap, heights));
    if (headsByTime.floorKey(nowMs - MAX_RECEIPT_DELAY_MS) instanceof Long oldestNeededMs) {
      headsByTime.headMap(oldestNeededMs).clear();
    }
  }

  /**
   * Returns the height that the receipt of a request first sent at {@code sendMs} must exceed. A
   * shard that was split off later continues above the shard that had {@code object}.
   */
  long getFloorHeight(int shard, int object, long sendMs, long nowMs) {
    var entry = headsByTime.floorEntry(Math.max(sendMs, nowMs - MAX_RECEIPT_DELAY_MS));
    if (entry == null) {
      return 0;
    }
    long[] heights = entry.getValue().heightsByShard();
    return heights[shard < heights.length ? shard : entry.getValue().shardMap().getShardOf(object)];
  }
}
