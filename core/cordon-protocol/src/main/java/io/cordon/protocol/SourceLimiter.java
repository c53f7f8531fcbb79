package io.cordon.protocol;

/**
 * A {@link TokenBucket} for each of a bounded number of recent sources, such as domains or
 * connections.
 */
public final class SourceLimiter {
  private static final int DEFAULT_MAX_SOURCES = 4096;

  private final LruCache<Long, TokenBucket> buckets;
  private final long tokensPerSecond;
  private final long capacity;

  /** Creates a limiter with a burst of one second. */
  public SourceLimiter(long tokensPerSecond) {
    this(tokensPerSecond, tokensPerSecond, DEFAULT_MAX_SOURCES);
  }

  /**
   * Beyond {@code maxSources}, the least recently seen source is forgotten and starts full again.
   */
  public SourceLimiter(long tokensPerSecond, long capacity, int maxSources) {
    this.buckets = new LruCache<>(maxSources);
    this.tokensPerSecond = tokensPerSecond;
    this.capacity = capacity;
  }

  public boolean tryAcquire(long source, long tokenCount, long nowMs) {
    return getBucket(source, nowMs).tryAcquire(tokenCount, nowMs);
  }

  /** See {@link TokenBucket#chargeTokens}. */
  public void chargeTokens(long source, long tokenCount, long nowMs) {
    getBucket(source, nowMs).chargeTokens(tokenCount);
  }

  private TokenBucket getBucket(long source, long nowMs) {
    TokenBucket bucket = buckets.get(source);
    if (bucket == null) {
      bucket = new TokenBucket(tokensPerSecond, capacity, nowMs);
      buckets.put(source, bucket);
    }
    return bucket;
  }
}
