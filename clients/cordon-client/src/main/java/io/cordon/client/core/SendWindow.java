package io.cordon.client.core;

import io.cordon.protocol.TokenBucket;

/**
 * This client's credits for the requests of one priority to one shard. While the shard sheds them,
 * only receipts earn credits. The other requests end in the client, so that the hosts spend little
 * time on refusals, however high the load is.
 */
final class SendWindow {
  private static final long SHEDDING_MS = 2_000;

  /** Each request that is sent renews this, for as long as the backlogs are remembered. */
  private static final long BACKLOG_SHEDDING_MS = 250;

  private static final long THROTTLING_MS = 1_000;
  private static final int MIN_PENDING_REQUESTS = 64;
  private static final double CREDITS_PER_RECEIPT = 1.5;

  /** Receipts arrive in batches, but the short queue of a proposer needs a steady supply. */
  private static final double PACING_PERIOD_MS = 500;

  private final TokenBucket spareCredits;
  private int pendingCount;
  private double earnedCredits;
  private long releasedAtMs = Long.MIN_VALUE / 2;
  private double credits;
  private long lastThrottleMs = Long.MIN_VALUE / 2;
  private long sheddingEndMs = Long.MIN_VALUE;

  /** All windows of a client share {@code spareCredits}, which need no receipt. */
  SendWindow(TokenBucket spareCredits) {
    this.spareCredits = spareCredits;
  }

  boolean tryAcquireCredit(long nowMs) {
    double releasedCredits =
        earnedCredits * Math.min(1, (double) (nowMs - releasedAtMs) / PACING_PERIOD_MS);
    releasedAtMs = nowMs;
    earnedCredits -= releasedCredits;
    credits += releasedCredits;
    if (isShedding(nowMs)
        && credits < 1
        && pendingCount >= MIN_PENDING_REQUESTS
        && !spareCredits.tryAcquire(1, nowMs)) {
      lastThrottleMs = nowMs;
      return false;
    }
    credits = Math.max(0, credits - 1);
    pendingCount++;
    return true;
  }

  void recordOutcome(boolean certified) {
    pendingCount--;
    earnedCredits += certified ? CREDITS_PER_RECEIPT : 0;
  }

  void recordShedRequest(long nowMs) {
    extendShedding(nowMs + SHEDDING_MS);
  }

  void recordBacklog(long nowMs) {
    extendShedding(nowMs + BACKLOG_SHEDDING_MS);
  }

  boolean isShedding(long nowMs) {
    return nowMs <= sheddingEndMs;
  }

  /** Returns whether the hosts see less than the load, because requests end in the client. */
  boolean isThrottling(long nowMs) {
    return isShedding(nowMs) && nowMs - lastThrottleMs <= THROTTLING_MS;
  }

  private void extendShedding(long endMs) {
    sheddingEndMs = Math.max(sheddingEndMs, endMs);
    credits = Math.min(credits, pendingCount);
  }
}
