package io.cordon.protocol;

/**
 * A rate and a burst for each source, such as a domain, an address or a client. The methods that
 * take a host charge its domain, whose limits are scaled by {@link #scaleLimit} at its first use.
 */
public final class Quota {
  private static final int DEFAULT_MAX_SOURCES = 4096;

  /** Limits for domains are stated for this many domains or more. */
  private static final int REFERENCE_DOMAIN_COUNT = 40;

  private final LruCache<Long, TokenBucket> buckets;
  private final long tokensPerSecond;
  private final long burstTokens;

  /** Creates a quota with a burst of one second. */
  public Quota(long tokensPerSecond) {
    this(tokensPerSecond, tokensPerSecond);
  }

  public Quota(long tokensPerSecond, long burstTokens) {
    this(tokensPerSecond, burstTokens, DEFAULT_MAX_SOURCES);
  }

  /**
   * Beyond {@code maxSources}, the least recently seen source is forgotten and starts full again.
   */
  public Quota(long tokensPerSecond, long burstTokens, int maxSources) {
    this.buckets = new LruCache<>(maxSources);
    this.tokensPerSecond = tokensPerSecond;
    this.burstTokens = burstTokens;
  }

  /** Scales a limit for one domain, so that f domains have the same total in smaller clusters. */
  public static long scaleLimit(long limit, int domainCount) {
    return limit * REFERENCE_DOMAIN_COUNT / Math.clamp(domainCount, 1, REFERENCE_DOMAIN_COUNT);
  }

  /** Takes tokens from {@code source} if it has that many. */
  public boolean tryAcquire(long source, long tokenCount, long nowMs) {
    return getBucket(source, REFERENCE_DOMAIN_COUNT, nowMs).tryAcquire(tokenCount, nowMs);
  }

  /** Takes tokens from the domain of {@code host} if it has that many. */
  public boolean tryAcquire(Roster roster, int host, long tokenCount, long nowMs) {
    return roster.isKnownHost(host) && getBucket(roster, host, nowMs).tryAcquire(tokenCount, nowMs);
  }

  /** Takes tokens from {@code source}, even if that leaves a debt. A negative count is a refund. */
  public void chargeTokens(long source, long tokenCount, long nowMs) {
    getBucket(source, REFERENCE_DOMAIN_COUNT, nowMs).chargeTokens(tokenCount);
  }

  /** The same for the domain of a known {@code host}. */
  public void chargeTokens(Roster roster, int host, long tokenCount, long nowMs) {
    getBucket(roster, host, nowMs).chargeTokens(tokenCount);
  }

  private TokenBucket getBucket(Roster roster, int host, long nowMs) {
    return getBucket(roster.getDomainOf(host), roster.getActiveDomains().size(), nowMs);
  }

  private TokenBucket getBucket(long source, int domainCount, long nowMs) {
    TokenBucket bucket = buckets.get(source);
    if (bucket == null) {
      bucket =
          new TokenBucket(
              scaleLimit(tokensPerSecond, domainCount),
              scaleLimit(burstTokens, domainCount),
              nowMs);
      buckets.put(source, bucket);
    }
    return bucket;
  }
}
