package io.cordon.replica.host;

/**
 * Decides whether one object's batches ask the log to wait for all votes. The wait costs about half
 * a round and saves every member the batch's signature checks, so only a busy host asks for it.
 */
public final class VoteWaitPolicy {
  /** Verifying this many signatures takes about a tenth of a core. */
  static final int MIN_HOST_REQUESTS_PER_SECOND = 1_500;

  static final int MIN_BATCH_REQUESTS = 8;

  /** After these, a member is probably silent. An entry that has all votes anyway resumes waits. */
  static final int MAX_CONSECUTIVE_MISSES = 16;

  /** The requests that all copies of a host executed in the last complete second. */
  static final class HostRate {
    private long second;
    private long currentCount;
    private long previousCount;

    void recordRequests(int requestCount, long nowMs) {
      advanceTo(nowMs);
      currentCount += requestCount;
    }

    long getRequestsPerSecond(long nowMs) {
      advanceTo(nowMs);
      return previousCount;
    }

    private void advanceTo(long nowMs) {
      long nowSecond = Math.floorDiv(nowMs, 1_000);
      if (nowSecond != second) {
        previousCount = nowSecond == second + 1 ? currentCount : 0;
        currentCount = 0;
        second = nowSecond;
      }
    }
  }

  private final HostRate hostRate;
  private int missCount;

  public VoteWaitPolicy(HostRate hostRate) {
    this.hostRate = hostRate;
  }

  public void recordExecuted(boolean authenticated, int requestCount, long nowMs) {
    hostRate.recordRequests(requestCount, nowMs);
    missCount = authenticated ? 0 : Math.min(missCount + 1, MAX_CONSECUTIVE_MISSES);
  }

  public boolean shouldAwaitAllVotes(int batchRequestCount, long nowMs) {
    return batchRequestCount >= MIN_BATCH_REQUESTS
        && missCount < MAX_CONSECUTIVE_MISSES
        && hostRate.getRequestsPerSecond(nowMs) >= MIN_HOST_REQUESTS_PER_SECOND;
  }
}
