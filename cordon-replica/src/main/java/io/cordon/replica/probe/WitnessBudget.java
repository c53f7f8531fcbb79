package io.cordon.replica.probe;

import io.cordon.protocol.runtime.DomainLimiter;
import io.cordon.replica.proto.Demand;
import java.util.Collection;

/**
 * Limits the work that the replicas of one domain can cause through this witness. A domain's
 * witness hosts divide its objects, so each has its share of the budget.
 */
final class WitnessBudget {
  /** The bursts must cover the largest charge at this share. */
  private static final int MAX_SHARE_COUNT = 8;

  private static final int MAX_DEMANDS_PER_CHARGE = 16;
  private static final int BYTES_PER_DEMAND = 16 << 10;

  private final ProbeContext context;
  private final DomainLimiter demands =
      new DomainLimiter(/* tokensPerSecond= */ 24, MAX_SHARE_COUNT * MAX_DEMANDS_PER_CHARGE);
  private final DomainLimiter handoverKib =
      new DomainLimiter(/* tokensPerSecond= */ 1 << 10, /* burstTokens= */ 8 << 10);

  WitnessBudget(ProbeContext context) {
    this.context = context;
  }

  boolean tryChargeDemands(int askerHost, Collection<Demand> newDemands) {
    int demandCount =
        newDemands.stream()
            .mapToInt(demand -> Math.ceilDiv(demand.getSerializedSize(), BYTES_PER_DEMAND))
            .sum();
    return tryCharge(demands, askerHost, Math.min(demandCount, MAX_DEMANDS_PER_CHARGE));
  }

  boolean tryChargeHandover(int recipientHost, int sizeKib) {
    return tryCharge(handoverKib, recipientHost, sizeKib);
  }

  private boolean tryCharge(DomainLimiter limiter, int host, long tokenCount) {
    int shareCount =
        WitnessSelection.listWitnessHosts(context.clusterState(), context.host().domain()).size();
    long charge = tokenCount * Math.min(shareCount, MAX_SHARE_COUNT);
    boolean accepted = limiter.tryAcquire(context.getRoster(), host, charge, context.getNowMs());
    if (accepted && context.isSaturated()) {
      // A saturated host does a quarter of the work. The other witnesses still relay.
      limiter.chargeTokens(context.getRoster(), host, 3 * charge, context.getNowMs());
    }
    return accepted;
  }
}
