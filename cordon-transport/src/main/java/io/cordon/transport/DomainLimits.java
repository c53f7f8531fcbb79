package io.cordon.transport;

import io.cordon.protocol.runtime.Channel;
import io.cordon.protocol.runtime.TrafficBudget;

/**
 * The limits of all connections of one kind with one domain. They are per domain because a domain
 * is the unit of compromise: it gains nothing from having more hosts.
 */
final class DomainLimits {
  private static final long MIB = 1 << 20;

  // Each of D domains gets 1/D of these rates, which also cover the traffic that has credit.
  private static final long TOTAL_CONTROL_BYTES_PER_SECOND = 160 * MIB;
  private static final long TOTAL_BULK_BYTES_PER_SECOND = 320 * MIB;
  private static final long CONTROL_BURST_BYTES = 8 * MIB;

  /** Large, so that a state transfer from a domain that has been quiet runs at link speed. */
  private static final long BULK_BURST_BYTES = 64 * MIB;

  private final ConnectionKind kind;
  private final boolean ownDomain;
  private final ConnectionLimits limits;
  private final TrafficBudget budget;

  DomainLimits(ConnectionKind kind, boolean ownDomain, int domainCount, int hostCount) {
    budget =
        new TrafficBudget(
            kind == ConnectionKind.BULK, domainCount, hostCount, IoLoop.getMonotonicTimeMs());
    this.kind = kind;
    this.ownDomain = ownDomain;
    if (ownDomain) {
      limits = createLimits(ByteBudget.createUnlimited(), 48 * MIB, 192 * MIB);
    } else if (kind == ConnectionKind.BULK) {
      limits = createLimits(new ByteBudget(24 * MIB), 20 * MIB, 32 * MIB);
    } else {
      limits = createLimits(new ByteBudget(8 * MIB), 6 * MIB, 16 * MIB);
    }
    setShape(domainCount, hostCount);
  }

  ConnectionLimits getLimits() {
    return limits;
  }

  void applyBudget(Link link) {
    if (!ownDomain) {
      link.setAccount(budget.openAccount(IoLoop.getMonotonicTimeMs()));
    }
  }

  /** A host trusts its own domain, so only the others have a rate limit. */
  void setShape(int domainCount, int hostCount) {
    budget.setShape(domainCount, hostCount);
    if (!ownDomain) {
      boolean bulk = kind == ConnectionKind.BULK;
      long totalRate = bulk ? TOTAL_BULK_BYTES_PER_SECOND : TOTAL_CONTROL_BYTES_PER_SECOND;
      limits
          .inboundRate()
          .setRate(
              totalRate / Math.max(1, domainCount), bulk ? BULK_BURST_BYTES : CONTROL_BURST_BYTES);
    }
  }

  private ConnectionLimits createLimits(
      ByteBudget inboundBudget, long maxQueuedBytes, long maxDomainQueuedBytes) {
    return new ConnectionLimits(
        this::getMaxMessageBytes,
        new RateLimit(),
        inboundBudget,
        maxQueuedBytes,
        new ByteBudget(maxDomainQueuedBytes));
  }

  private int getMaxMessageBytes(Channel channel) {
    boolean allowed =
        ConnectionKind.getKindOf(channel) == kind && (ownDomain || !channel.isDomainLocal());
    return allowed ? channel.getMaxMessageBytes() : ConnectionLimits.FORBIDDEN;
  }
}
