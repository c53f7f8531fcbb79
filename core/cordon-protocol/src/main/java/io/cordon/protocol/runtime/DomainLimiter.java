package io.cordon.protocol.runtime;

import io.cordon.protocol.Roster;
import io.cordon.protocol.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** A rate limit for each domain, scaled by {@link #scaleLimit} at its first use. */
public final class DomainLimiter {
  /** Limits are stated for this many domains or more. */
  private static final int REFERENCE_DOMAIN_COUNT = 40;

  private final long tokensPerSecond;
  private final long burstTokens;
  private final Map<Integer, TokenBucket> bucketsByDomain = new HashMap<>();

  public DomainLimiter(long tokensPerSecond, long burstTokens) {
    this.tokensPerSecond = tokensPerSecond;
    this.burstTokens = burstTokens;
  }

  /** Scales a limit for one domain, so that f domains have the same total in smaller clusters. */
  public static long scaleLimit(long limit, int domainCount) {
    return limit * REFERENCE_DOMAIN_COUNT / Math.clamp(domainCount, 1, REFERENCE_DOMAIN_COUNT);
  }

  /** Takes tokens from the domain of {@code host} if it has that many. */
  public boolean tryAcquire(Roster roster, int host, long tokenCount, long nowMs) {
    return roster.isKnownHost(host) && getBucket(roster, host, nowMs).tryAcquire(tokenCount, nowMs);
  }

  /** Takes tokens from the domain of a known {@code host}, even if that leaves a debt. */
  public void chargeTokens(Roster roster, int host, long tokenCount, long nowMs) {
    getBucket(roster, host, nowMs).chargeTokens(tokenCount);
  }

  private TokenBucket getBucket(Roster roster, int host, long nowMs) {
    int domainCount = roster.getActiveDomains().size();
    return bucketsByDomain.computeIfAbsent(
        roster.getDomainOf(host),
        _ ->
            new TokenBucket(
                scaleLimit(tokensPerSecond, domainCount),
                scaleLimit(burstTokens, domainCount),
                nowMs));
  }
}
