package io.cordon.replica.transfer;

import java.util.HashMap;
import java.util.Map;

/**
 * One rate of chunks for all requesters. A refused request is not queued, so the domain that asks
 * most often would get every chunk. A refusal therefore reserves a turn for the domain, after those
 * of the others that wait.
 */
final class SharedChunkRate {
  /** Exceeds the longest time after which a download repeats a refused request. */
  private static final long TURN_LIFETIME_MS = 2_000;

  /** Turns do not wait for the rate, so they are spaced to use at most half of it. */
  private static final int TURN_SPACING = 2;

  /**
   * {@code costMs} is that of the largest chunk that the domain has requested since the refusal.
   */
  private record Turn(long refusalMs, int position, long costMs) {
    long getTimeMs() {
      return refusalMs + TURN_SPACING * costMs * position;
    }

    Turn raiseCost(Turn later) {
      return new Turn(refusalMs, position, Math.max(costMs, later.costMs));
    }
  }

  private final long burstMs;
  private final Map<Integer, Turn> turnsByDomain = new HashMap<>();
  private long nextChunkMs = Long.MIN_VALUE;

  SharedChunkRate(long burstMs) {
    this.burstMs = burstMs;
  }

  /** Returns whether {@code domain} may have a chunk that uses the rate for {@code costMs}. */
  boolean requestTurn(int domain, long costMs, long nowMs) {
    if (nowMs >= nextChunkMs) {
      return true;
    }
    turnsByDomain.values().removeIf(turn -> turn.getTimeMs() < nowMs - TURN_LIFETIME_MS);
    Turn nextTurn = new Turn(nowMs, turnsByDomain.size() + 1, Math.max(1, costMs));
    return nowMs >= turnsByDomain.merge(domain, nextTurn, Turn::raiseCost).getTimeMs();
  }

  void chargeChunk(int domain, long costMs, long nowMs) {
    turnsByDomain.remove(domain);
    nextChunkMs = Math.max(nextChunkMs, nowMs - burstMs) + costMs;
  }
}
