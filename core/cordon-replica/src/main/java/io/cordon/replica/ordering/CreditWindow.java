package io.cordon.replica.ordering;

import io.cordon.replica.host.ReplicaContext;
import java.util.LinkedHashMap;

/**
 * Limits one proposer's calls without a receipt to those that it completes in a target latency,
 * plus a floor. By Little's law, a backlog then lasts about that latency, wherever it is: on this
 * host, at the other signers or in the log. Proposers that compete for a host each have their floor
 * in its backlog, and so get equal rates.
 */
final class CreditWindow {
  /** The latency up to which credits are issued. */
  enum Target {
    IDLE(/* minLatencyMs= */ 1_500, /* hostFloor= */ 256),
    BUSY(/* minLatencyMs= */ 1_200, /* hostFloor= */ 48),
    OVERLOAD(/* minLatencyMs= */ 600, /* hostFloor= */ 0);

    private final long minLatencyMs;
    private final int hostFloor;

    Target(long minLatencyMs, int hostFloor) {
      this.minLatencyMs = minLatencyMs;
      this.hostFloor = hostFloor;
    }
  }

  /** Without a receipt for this long, the shard is stalled. */
  static final long STALL_MS = 1_200;

  private static final double RATE_PERIOD_MS = 1_500;

  private static final double PROVEN_PERIOD_MS = 16_000;
  private static final double INHERITED_SHARE = 0.5;
  private static final int MIN_BASE_ROUNDS = 4;
  private static final int BASE_FACTOR = 4;
  private static final long OVERLOAD_BACKLOG_MS = 300;
  private static final int OVERLOAD_ROUNDS = 7;
  private static final double ORDER_SAMPLE_WEIGHT = 0.25;
  private static final double USUAL_LATENCY_FACTOR = 1.25;
  private static final double USUAL_LATENCY_PERIOD_MS = 4_000;

  /** A standby's own requests slow the log, which must not enlarge its window without limit. */
  private static final long MAX_STANDBY_ROUND_MS = 100;

  private static final long MAX_LATENCY_MS = 4_000;
  private static final long MAX_MEASURED_BASE_MS = 500;
  private static final long BLOCKED_MS = 3_000;
  private static final long LOST_AFTER_MS = 2_000;
  private static final long MAX_GAP_IN_BATCH_MS = 2;
  private static final int MAX_FLOOR_FACTOR = 5;
  private static final int MIN_CREDITS = 6;
  private static final int MAX_CREDITS = 16_384;
  private static final int MIN_QUEUE_CREDITS = 4_096;
  private static final long QUEUE_DURATION_MS = 3_000;

  private final ReplicaContext context;
  private final LinkedHashMap<ClientCall, Long> admissionTimesMs = new LinkedHashMap<>();

  /** The credits of the certified calls, decayed with {@link #RATE_PERIOD_MS}. */
  private double completedCredits;

  /** The same for the executed requests of the other proposers. */
  private double executedCount;

  /** The same for all proposers. */
  private double shardRequestCount;

  /** The recent maximum of {@link #completedCredits} plus a share of {@link #executedCount}. */
  private double provenCredits;

  private long executedAtMs;
  private long progressMs;
  private long decayedAtMs;
  private long lastReceiptMs = Long.MIN_VALUE / 2;
  private long lastGapMs = 1;
  private long stallEndMs = Long.MIN_VALUE;

  /** The latency of the last certified call, or 0 if it waited through a stall. */
  private long lastLatencyMs;

  private int usedCredits;
  private boolean backlogged;

  /** The average latency while no call waits for credits, even on a saturated host. */
  private double usualLatencyMs;

  private double orderLatencyMs;
  private long totalCompletedCredits;

  CreditWindow(ReplicaContext context) {
    this.context = context;
    decayedAtMs = context.getNowMs();
    executedAtMs = decayedAtMs;
  }

  long getTotalCompletedCredits() {
    return totalCompletedCredits;
  }

  /** Returns the credits that complete in {@code durationMs}, at the recent rate. */
  double countCompletedCredits(long durationMs) {
    return completedCredits * durationMs / RATE_PERIOD_MS;
  }

  /** The same at the proven rate, which covers a turn of a rotating proposer and a failover. */
  double countProvenCredits(long durationMs) {
    return Math.max(completedCredits, provenCredits) * durationMs / RATE_PERIOD_MS;
  }

  /** Returns the recent rate of all proposers together. */
  int getShardRequestsPerSecond() {
    return (int) (shardRequestCount * 1e3 / RATE_PERIOD_MS);
  }

  int getQueueCapacity() {
    return Math.clamp(
        (int) countCompletedCredits(QUEUE_DURATION_MS), MIN_QUEUE_CREDITS, MAX_CREDITS);
  }

  void setBacklogged(boolean value) {
    backlogged = value;
    context.load.setBacklog(this, value);
  }

  void acquireCredits(ClientCall call) {
    if (usedCredits == 0) {
      decayCompletedCredits();
    }
    admissionTimesMs.put(call, context.getNowMs());
    usedCredits += call.getCredits();
  }

  void releaseCredits(ClientCall call) {
    if (admissionTimesMs.remove(call) != null) {
      usedCredits -= call.getCredits();
    }
  }

  /** Also releases much older calls, whose batches or headers are probably lost. */
  void recordReceipt(ClientCall call) {
    totalCompletedCredits += call.getCredits();
    long gapMs = context.getNowMs() - lastReceiptMs;
    lastReceiptMs += gapMs;
    if (gapMs >= STALL_MS && lastGapMs < STALL_MS / 2) {
      // A stall says nothing about the rate after it.
      decayedAtMs = lastReceiptMs;
      stallEndMs = lastReceiptMs;
    } else {
      progressMs += gapMs < STALL_MS ? gapMs : 0;
      decayCompletedCredits();
    }
    if (gapMs > MAX_GAP_IN_BATCH_MS) {
      lastGapMs = gapMs;
    }
    if (admissionTimesMs.get(call) instanceof Long admittedAtMs) {
      long latencyMs = Math.max(1, lastReceiptMs - admittedAtMs);
      context.load.recordLatency(latencyMs);
      lastLatencyMs = admittedAtMs >= stallEndMs ? latencyMs : 0;
      if (!backlogged && gapMs < STALL_MS) {
        usualLatencyMs += gapMs / USUAL_LATENCY_PERIOD_MS * (latencyMs - usualLatencyMs);
      }
      // A batch's receipts stand for work that was spread over the gap before them.
      double periodCount = Math.min(lastGapMs, latencyMs) / RATE_PERIOD_MS;
      double weight =
          Math.min(
              -StrictMath.expm1(-periodCount) / periodCount,
              getLatencyMs(Target.BUSY) / (double) latencyMs);
      completedCredits += weight * call.getCredits();
      while (admissionTimesMs.firstEntry().getValue() < admittedAtMs - LOST_AFTER_MS) {
        releaseCredits(admissionTimesMs.firstEntry().getKey());
      }
      releaseCredits(call);
    }
  }

  /** Takes the time from one of this proposer's batches to its order entry. */
  void recordOrderLatency(long latencyMs) {
    orderLatencyMs += ORDER_SAMPLE_WEIGHT * (Math.min(latencyMs, BLOCKED_MS) - orderLatencyMs);
  }

  void recordExecuted(int requestCount, boolean isOwnBatch) {
    long elapsedMs = context.getNowMs() - executedAtMs;
    executedAtMs += elapsedMs;
    double decay = StrictMath.exp(-elapsedMs / RATE_PERIOD_MS);
    executedCount = executedCount * decay + (isOwnBatch ? 0 : requestCount);
    shardRequestCount = shardRequestCount * decay + requestCount;
    provenCredits =
        Math.max(
            provenCredits * StrictMath.exp(-elapsedMs / PROVEN_PERIOD_MS),
            completedCredits + INHERITED_SHARE * executedCount);
  }

  /** The shards of this host that wait for credits share the floor. */
  int getSize(Target target) {
    // Fewer calls would not shorten long rounds, in which the window also grows slowly.
    int floorFactor =
        target == Target.OVERLOAD
            ? 1
            : Math.clamp(
                context.feed.getRoundIntervalMs() / MAX_STANDBY_ROUND_MS, 1, MAX_FLOOR_FACTOR);
    int floor =
        Math.max(
            MIN_CREDITS,
            floorFactor * target.hostFloor / Math.max(1, context.load.getBacklogCount()));
    // Neither a slow log nor a change of the proposer makes the window start from the floor.
    double credits =
        target == Target.OVERLOAD ? completedCredits : Math.max(completedCredits, provenCredits);
    // A fault raises the latency at any load, and fewer calls would only leave the hosts idle.
    long latencyMs =
        target == Target.OVERLOAD || context.load.isSaturated()
            ? getLatencyMs(target)
            : Math.max(getLatencyMs(target), Math.min(2 * lastLatencyMs, BLOCKED_MS));
    return Math.min(MAX_CREDITS, floor + (int) (credits * latencyMs / RATE_PERIOD_MS));
  }

  int getFreeCredits(Target target) {
    return getSize(target) - usedCredits;
  }

  /** Returns a clock that advances with each receipt, except the first after a stall. */
  long getProgressMs() {
    return progressMs;
  }

  /** Returns whether calls have waited for longer than a tolerated pause, without any receipt. */
  boolean isBlocked() {
    return usedCredits > 0
        && context.getNowMs() - Math.max(lastReceiptMs, admissionTimesMs.firstEntry().getValue())
            >= BLOCKED_MS;
  }

  long getLastReceiptMs() {
    return lastReceiptMs;
  }

  /** A target below the latency without a backlog would shrink the window to its floor. */
  private long getLatencyMs(Target target) {
    boolean standby = context.clusterState.getRoster().isStandby(context.localHost);
    long roundMs = context.feed.getRoundIntervalMs();
    long baseMs = Math.min(MAX_MEASURED_BASE_MS, context.load.getBaseLatencyMs());
    long latencyMs;
    if (target == Target.OVERLOAD) {
      latencyMs = Math.max(baseMs + OVERLOAD_BACKLOG_MS, standby ? 0 : OVERLOAD_ROUNDS * roundMs);
      latencyMs = Math.max(latencyMs, (long) (USUAL_LATENCY_FACTOR * usualLatencyMs));
      latencyMs = Math.max(latencyMs, 2 * Math.min(MAX_LATENCY_MS, context.load.getMinLatencyMs()));
      latencyMs = Math.min(latencyMs, getLatencyMs(Target.BUSY));
      if (!standby) {
        // The wait for the order is no backlog, however slow the log or hostile members make it.
        latencyMs = Math.max(latencyMs, (long) orderLatencyMs + OVERLOAD_BACKLOG_MS);
      }
    } else {
      roundMs = standby ? Math.min(roundMs, MAX_STANDBY_ROUND_MS) : roundMs;
      latencyMs = BASE_FACTOR * Math.max(baseMs, MIN_BASE_ROUNDS * roundMs);
    }
    return Math.clamp(latencyMs, target.minLatencyMs, MAX_LATENCY_MS);
  }

  private void decayCompletedCredits() {
    long elapsedMs = context.getNowMs() - decayedAtMs;
    if (elapsedMs > 0) {
      decayedAtMs += elapsedMs;
      completedCredits *= StrictMath.exp(-elapsedMs / RATE_PERIOD_MS);
    }
  }
}
