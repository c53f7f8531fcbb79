package io.cordon.protocol.runtime;

import io.cordon.protocol.Roster;
import io.cordon.protocol.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** A rate limit for each domain, scaled by {@link TrafficBudget#scaleLimit} at its first use. */
public final class DomainLimiter {
  private final long tokensPerSecond;
  private final long burstTokens;
  private final Map<Integer, TokenBucket> bucketsByDomain = new HashMap<>();

  public DomainLimiter(long tokensPerSecond, long burstTokens) {
    this.tokensPerSecond = tokensPerSecond;
    this.burstTokens = burstTokens;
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
                TrafficBudget.scaleLimit(tokensPerSecond, domainCount),
                TrafficBudget.scaleLimit(burstTokens, domainCount),
                nowMs));
  }
}
