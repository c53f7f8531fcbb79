package io.cordon.client.core;

import io.cordon.client.VerifiedState;
import io.cordon.protocol.Limits;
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

  /** Each object's head height, by the monotonic time at which it was known. */
  private final TreeMap<Long, long[]> heightsByTime = new TreeMap<>();

  boolean needsHeads(long nowMs) {
    return heightsByTime.higherKey(nowMs - MIN_SAMPLE_INTERVAL_MS) == null;
  }

  void addHeads(VerifiedState detailedState, long nowMs) {
    long[] heights =
        heightsByTime.isEmpty()
            ? new long[detailedState.getObjectCount()]
            : heightsByTime.lastEntry().getValue().clone();
    Arrays.setAll(
        heights, object -> Math.max(heights[object], detailedState.getHead(object).getHeight()));
    heightsByTime.put(nowMs, heights);
    if (heightsByTime.floorKey(nowMs - MAX_RECEIPT_DELAY_MS) instanceof Long oldestNeededMs) {
      heightsByTime.headMap(oldestNeededMs).clear();
    }
  }

  /** Returns the height that the receipt of a request first sent at {@code sendMs} must exceed. */
  long getFloorHeight(int object, long sendMs, long nowMs) {
    var entry = heightsByTime.floorEntry(Math.max(sendMs, nowMs - MAX_RECEIPT_DELAY_MS));
    return entry == null ? 0 : entry.getValue()[object];
  }
}
