package io.cordon.client.core;

/**
 * This client's credits for the requests of one priority to one object. While the object sheds
 * them, only receipts earn credits. The other requests end in the client, so that the hosts spend
 * little time on refusals, however high the load is.
 */
final class SendWindow {
  private static final long SHEDDING_MS = 2_000;
  private static final int MIN_PENDING_REQUESTS = 64;
  private static final double CREDITS_PER_RECEIPT = 1.5;

  /** Receipts arrive in batches, but the short queue of a proposer needs a steady supply. */
  private static final double PACING_PERIOD_MS = 500;

  private int pendingCount;
  private double earnedCredits;
  private long releasedAtMs = Long.MIN_VALUE / 2;
  private double credits;
  private long lastShedMs = Long.MIN_VALUE / 2;

  boolean tryAcquireCredit(long nowMs) {
    double releasedCredits =
        earnedCredits * Math.min(1, (double) (nowMs - releasedAtMs) / PACING_PERIOD_MS);
    releasedAtMs = nowMs;
    earnedCredits -= releasedCredits;
    credits += releasedCredits;
    if (isShedding(nowMs) && credits < 1 && pendingCount >= MIN_PENDING_REQUESTS) {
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
    lastShedMs = nowMs;
    credits = Math.min(credits, pendingCount);
  }

  boolean isShedding(long nowMs) {
    return nowMs - lastShedMs <= SHEDDING_MS;
  }
}
