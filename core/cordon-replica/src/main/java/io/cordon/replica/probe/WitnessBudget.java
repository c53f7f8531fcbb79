package io.cordon.replica.probe;

import io.cordon.protocol.Quota;
import io.cordon.replica.proto.Demand;
import io.cordon.replica.proto.ProbeRequest;
import java.util.Collection;

/**
 * Limits the work that the replicas of one domain can cause through this witness. A domain's
 * witness hosts divide its shards, so each has its share of the budget.
 */
final class WitnessBudget {
  /** The bursts must cover the largest charge at this share. */
  private static final int MAX_SHARE_COUNT = 8;

  private static final int MAX_DEMANDS_PER_CHARGE = 8;

  /** Small handovers cost their messages, not their bytes. */
  private static final int MIN_HANDOVER_KIB = 96;

  private static final int BYTES_PER_DEMAND = 16 << 10;

  /** Demanded votes slow the log, which must not raise their number in a round. */
  private static final long MAX_ROUND_MS = 100;

  private final ProbeContext context;
  private final Quota demands =
      new Quota(/* tokensPerSecond= */ 24, MAX_SHARE_COUNT * MAX_DEMANDS_PER_CHARGE);
  private final Quota handoverKib =
      new Quota(/* tokensPerSecond= */ 1 << 10, MAX_SHARE_COUNT * ProbedCopy.MAX_GAP_KIB);

  /** A request waits for the next commit, and so does this budget. */
  private final Quota requestKib =
      new Quota(/* tokensPerSecond= */ 1 << 10, /* burstTokens= */ 1 << 10);

  private final Quota stopQueries =
      new Quota(/* tokensPerSecond= */ 2, /* burstTokens= */ 4 * MAX_SHARE_COUNT);
  private long budgetTimeMs;
  private long lastRound;
  private long lastRoundTimeMs;

  WitnessBudget(ProbeContext context) {
    lastRoundTimeMs = context.getNowMs();
    this.context = context;
  }

  /** Returns false while the domain of {@code requesterHost} is in debt for its demands. */
  boolean hasCredit(int requesterHost) {
    return requesterHost == context.host().host()
        || demands.tryAcquire(context.getRoster(), requesterHost, 0, getBudgetTimeMs());
  }

  /** Bounds the memory of the requests that wait for a query. */
  boolean tryChargeRequest(int requesterHost, ProbeRequest request) {
    return context.getRoster().getDomainOf(requesterHost) == context.host().domain()
        || requestKib.tryAcquire(
            context.getRoster(),
            requesterHost,
            Math.ceilDiv(request.getSerializedSize(), 1 << 10),
            getBudgetTimeMs());
  }

  boolean tryChargeDemands(int requesterHost, Collection<Demand> newDemands) {
    int demandCount =
        newDemands.stream()
            .mapToInt(demand -> Math.ceilDiv(demand.getSerializedSize(), BYTES_PER_DEMAND))
            .sum();
    return requesterHost == context.host().host()
        || tryCharge(demands, requesterHost, Math.min(demandCount, MAX_DEMANDS_PER_CHARGE));
  }

  /** One query goes to every copy of a shard. */
  boolean tryChargeStopQuery(int claimantHost) {
    return tryCharge(stopQueries, claimantHost, 1);
  }

  boolean tryChargeHandover(int recipientHost, int sizeKib) {
    return tryCharge(handoverKib, recipientHost, Math.max(sizeKib, MIN_HANDOVER_KIB));
  }

  private boolean tryCharge(Quota limiter, int host, long tokenCount) {
    int shareCount =
        WitnessSelection.listWitnessHosts(context.clusterState(), context.host().domain()).size();
    long charge = tokenCount * Math.min(shareCount, MAX_SHARE_COUNT);
    boolean accepted = limiter.tryAcquire(context.getRoster(), host, charge, getBudgetTimeMs());
    double factor = context.getLoadFactor();
    if (accepted && factor > 1) {
      limiter.chargeTokens(
          context.getRoster(), host, (long) ((factor - 1) * (double) charge), getBudgetTimeMs());
    }
    return accepted;
  }

  private long getBudgetTimeMs() {
    long round = context.clusterState().getCommitIndex();
    if (round > lastRound) {
      budgetTimeMs +=
          Math.min(context.getNowMs() - lastRoundTimeMs, (round - lastRound) * MAX_ROUND_MS);
      lastRound = round;
      lastRoundTimeMs = context.getNowMs();
    }
    return budgetTimeMs;
  }
}
