package io.cordon.node;

import io.cordon.protocol.Quota;
import io.cordon.protocol.TokenBucket;

/**
 * The reply bytes that one host grants to anonymous queries: a limit for each source address and a
 * limit for all of them.
 */
final class QueryBudget {
  private static final int MIN_COST_BYTES = 16 << 10;
  private static final int HOST_BYTES_PER_SECOND = 16 << 20;

  private final TokenBucket hostBucket;
  private final Quota sourceLimiter;

  QueryBudget(int sourceBytesPerSecond, long nowMs) {
    this.sourceLimiter = new Quota(sourceBytesPerSecond);
    this.hostBucket = new TokenBucket(HOST_BYTES_PER_SECOND, HOST_BYTES_PER_SECOND, nowMs);
  }

  /** Takes the minimum cost of a query if both limits allow it. */
  boolean tryAdmitQuery(long sourceId, long nowMs) {
    return sourceLimiter.tryAcquire(sourceId, MIN_COST_BYTES, nowMs)
        && hostBucket.tryAcquire(MIN_COST_BYTES, nowMs);
  }

  void chargeReply(long sourceId, int byteCount, long nowMs) {
    // A small reply is covered by the minimum cost.
    int excessBytes = Math.max(0, byteCount - MIN_COST_BYTES);
    sourceLimiter.chargeTokens(sourceId, excessBytes, nowMs);
    hostBucket.chargeTokens(excessBytes);
  }
}
