package io.cordon.node;

import io.cordon.protocol.Quota;
import io.cordon.protocol.TokenBucket;
import io.cordon.protocol.proto.ClientMessage;

/**
 * The reply bytes that one host grants to anonymous queries: a limit for each source address and a
 * limit for all of them.
 */
final class QueryBudget {
  private static final int MIN_COST_BYTES = 16 << 10;

  /** Every new client asks several hosts for the state, which is cached. */
  private static final int MIN_STATE_COST_BYTES = 2 << 10;

  private static final int HOST_BYTES_PER_SECOND = 16 << 20;

  private final TokenBucket hostBucket;
  private final Quota sourceLimiter;

  QueryBudget(int sourceBytesPerSecond, long nowMs) {
    this.sourceLimiter = new Quota(sourceBytesPerSecond);
    this.hostBucket = new TokenBucket(HOST_BYTES_PER_SECOND, HOST_BYTES_PER_SECOND, nowMs);
  }

  /** Takes the minimum cost of a query if both limits allow it. */
  boolean tryAdmitQuery(long sourceId, ClientMessage call, long nowMs) {
    return sourceLimiter.tryAcquire(sourceId, getMinCostBytes(call), nowMs)
        && hostBucket.tryAcquire(getMinCostBytes(call), nowMs);
  }

  void chargeReply(long sourceId, ClientMessage call, int byteCount, long nowMs) {
    // A small reply is covered by the minimum cost.
    int excessBytes = Math.max(0, byteCount - getMinCostBytes(call));
    sourceLimiter.chargeTokens(sourceId, excessBytes, nowMs);
    hostBucket.chargeTokens(excessBytes);
  }

  private static int getMinCostBytes(ClientMessage call) {
    return call.hasStateQuery() ? MIN_STATE_COST_BYTES : MIN_COST_BYTES;
  }
}
