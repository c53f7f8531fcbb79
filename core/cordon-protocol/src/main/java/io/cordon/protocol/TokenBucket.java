package io.cordon.protocol;

/** A deterministic rate limiter that starts full. The caller supplies a monotonic time. */
public final class TokenBucket {
  private static final long MS_PER_SECOND = 1000;

  private long tokensPerSecond;
  private final long capacityMilliTokens;
  private long milliTokens;
  private long lastRefillMs;

  public TokenBucket(long tokensPerSecond, long capacity, long nowMs) {
    this.tokensPerSecond = tokensPerSecond;
    this.capacityMilliTokens = capacity * MS_PER_SECOND;
    this.milliTokens = capacityMilliTokens;
    this.lastRefillMs = nowMs;
  }

  /** Sets the rate for the time since the last {@link #tryAcquire}, and from then on. */
  public void setRate(long newTokensPerSecond) {
    tokensPerSecond = newTokensPerSecond;
  }

  /** Takes {@code tokenCount} tokens if the bucket holds that many. */
  public boolean tryAcquire(long tokenCount, long nowMs) {
    if (!hasTokens(tokenCount, nowMs)) {
      return false;
    }
    chargeTokens(tokenCount);
    return true;
  }

  public boolean hasTokens(long tokenCount, long nowMs) {
    // Time beyond that which fills the bucket could overflow the product.
    long fillTimeMs = Math.ceilDiv(capacityMilliTokens - milliTokens, Math.max(tokensPerSecond, 1));
    long elapsedMs = Math.min(nowMs - lastRefillMs, fillTimeMs);
    milliTokens = Math.min(capacityMilliTokens, milliTokens + elapsedMs * tokensPerSecond);
    lastRefillMs = nowMs;
    return milliTokens >= tokenCount * MS_PER_SECOND;
  }

  /** Empties the bucket. A debt remains. */
  public void discardTokens(long nowMs) {
    hasTokens(0, nowMs);
    milliTokens = Math.min(0, milliTokens);
  }

  /** Takes tokens for a cost that is known only afterwards. The balance can become negative. */
  public void chargeTokens(long tokenCount) {
    milliTokens -= tokenCount * MS_PER_SECOND;
  }
}
