package io.cordon.replica.probe;

import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.proto.Member;
import java.util.HashMap;
import java.util.Map;

/** Decides when a member has been late for long enough that its witness complains. */
final class LatenessPolicy {
  /** A host that is 80% busy works off a pause in four times its duration. */
  private static final int CATCH_UP_FACTOR = 4;

  private final long suspicionMs;

  /** Holds one pause of half the suspicion timeout. */
  private final long maxSilenceMs;

  /** Its tolerated level depends on the member's oldest item. */
  private final LatenessBuckets shortTermBuckets;

  /** Holds about ten pauses, and not periodic ones. */
  private final LatenessBuckets longTermBuckets;

  /** The lateness since the member last made progress. A host with a backlog does not fill it. */
  private final LatenessBuckets silenceBuckets;

  /**
   * The time for which headers have exceeded their margin. It holds the time in which a member
   * whose service hangs can say so, and hardly leaks, so that answers just within the allowance
   * fill it too.
   */
  private final LatenessBuckets headerBuckets;

  /**
   * By shard, the active time until which a complaint has used up most of the tolerance. Otherwise
   * members could withhold in turn, each for a whole pause.
   */
  private final Map<Integer, Long> outageEndMsByShard = new HashMap<>();

  LatenessPolicy(long suspicionMs) {
    this.suspicionMs = suspicionMs;
    maxSilenceMs = suspicionMs * 3 / 4;
    shortTermBuckets =
        new LatenessBuckets((1 + CATCH_UP_FACTOR) * maxSilenceMs, /* leakDivisor= */ 4);
    longTermBuckets = new LatenessBuckets(suspicionMs * 4, /* leakDivisor= */ 64);
    silenceBuckets = new LatenessBuckets(maxSilenceMs, /* leakDivisor= */ 4);
    headerBuckets = new LatenessBuckets(suspicionMs * 3 / 16, /* leakDivisor= */ 32);
  }

  /**
   * Adds {@code delayMs}, and returns whether the member of {@code domain} should be substituted.
   */
  boolean addHeaderDelay(int shard, int domain, long delayMs, long activeTimeMs) {
    return headerBuckets.addLateness(shard, domain, delayMs, activeTimeMs);
  }

  /**
   * Adds {@code lateMs}, and returns whether the member of {@code domain} exceeds the tolerance.
   */
  boolean addLateness(int shard, int domain, long overdueMs, long lateMs, long activeTimeMs) {
    shortTermBuckets.addLateness(shard, domain, lateMs, activeTimeMs);
    return longTermBuckets.addLateness(shard, domain, lateMs, activeTimeMs)
        || shortTermBuckets.getLatenessMs(shard, domain)
            >= getToleranceMs(shard, overdueMs, activeTimeMs);
  }

  /** As {@link #addLateness}, for the time since {@link #recordProgress}. */
  boolean addSilence(int shard, int domain, long lateMs, long activeTimeMs) {
    silenceBuckets.addLateness(shard, domain, lateMs, activeTimeMs);
    return silenceBuckets.getLatenessMs(shard, domain)
        >= getToleranceMs(shard, /* overdueMs= */ maxSilenceMs, activeTimeMs);
  }

  void recordProgress(int shard, int domain) {
    silenceBuckets.emptyBucket(shard, domain);
  }

  /** Returns whether the member has been silent for longer than one with a backlog usually is. */
  boolean isSilent(int shard, int domain) {
    return silenceBuckets.getLatenessMs(shard, domain) >= suspicionMs / 8;
  }

  boolean isWithholding(int shard, int domain) {
    return silenceBuckets.getLatenessMs(shard, domain) >= maxSilenceMs;
  }

  /** The domain of {@code member} gets no free pause when it returns to the group. */
  void recordComplaint(int shard, Member member, long activeTimeMs) {
    longTermBuckets.fillBucket(shard, member, activeTimeMs);
    outageEndMsByShard.put(shard, activeTimeMs + suspicionMs * 3 / 2);
  }

  void refillAbsentDomains(LocalClusterState clusterState) {
    longTermBuckets.refillAbsentDomains(clusterState);
  }

  /**
   * Returns for how long a member may be late whose oldest item is {@code overdueMs} overdue. One
   * that answers nothing gets one pause. One that works off a backlog keeps its oldest item recent,
   * so that requests still get receipts, and gets longer.
   */
  private long getToleranceMs(int shard, long overdueMs, long activeTimeMs) {
    long pauseMs =
        activeTimeMs < outageEndMsByShard.getOrDefault(shard, 0L) ? suspicionMs / 4 : maxSilenceMs;
    return pauseMs + CATCH_UP_FACTOR * Math.max(0, pauseMs - overdueMs);
  }
}
