package io.cordon.client.core;

import io.cordon.protocol.Views;
import io.cordon.protocol.proto.View;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a request may be sent again. The delay follows the median latency, which a minority
 * of slow hosts cannot raise, and a budget keeps hedges to a fraction of the batches.
 */
final class HedgePolicy {
  static final int BUDGET_CAPACITY = 2_000;
  static final double BUDGET_PER_REQUEST = 0.1;

  /**
   * A hedge usually becomes a batch of its own, and every copy stores, votes for and signs that.
   */
  private static final double BUDGET_PER_BATCH = 0.15;

  /** The budget holds the gain of about this period, so a light load cannot multiply itself. */
  private static final double BUDGET_PERIOD_MS = 5_000;

  private static final int MIN_BUDGET_CAPACITY = 64;
  private static final int MAX_OVERDRAFT = 256;
  private static final double BUDGET_PER_MS = 0.005;
  private static final long INITIAL_MEDIAN_MS = 100;
  private static final double MIN_MEDIAN_STEP = 1.0 / 64;
  private static final double MIN_HOST_MEDIAN_STEP = 1.0 / 16;
  private static final long HOST_MEDIAN_LIFETIME_MS = 4_000;
  private static final long GROUP_DELAY_LIFETIME_MS = 100;
  private static final double DELAY_FACTOR = 1.5;
  private static final long DELAY_MARGIN_MS = 25;
  private static final long MAX_DELAY_MS = 2_000;
  private static final long MAX_UNPROVEN_DELAY_MS = 400;
  private static final long MAX_SILENCE_MS = 1_000;

  private record Batch(int shard, int host) {}

  private record HostLatency(MedianLatency median, long expiryMs) {}

  private record GroupDelay(long delayMs, long expiryMs) {}

  private final Set<Batch> chargedBatches = new HashSet<>();
  private final MedianLatency latency = new MedianLatency(INITIAL_MEDIAN_MS, MIN_MEDIAN_STEP);
  private final Map<Integer, HostLatency> latenciesByHost = new HashMap<>();
  private final Map<Integer, GroupDelay> delaysByShard = new HashMap<>();
  private double budget = MIN_BUDGET_CAPACITY;
  private double recentGain;
  private long lastRefillMs;

  HedgePolicy(long nowMs) {
    lastRefillMs = nowMs;
  }

  void recordLatency(int host, long latencyMs, long nowMs) {
    latency.addSample(latencyMs);
    MedianLatency median =
        latenciesByHost.get(host) instanceof HostLatency known
            ? known.median()
            : new MedianLatency((long) latency.getMedianMs(), MIN_HOST_MEDIAN_STEP);
    median.addSample(latencyMs);
    latenciesByHost.put(host, new HostLatency(median, nowMs + HOST_MEDIAN_LIFETIME_MS));
  }

  void recordReceipt(int batchSize, long nowMs) {
    refillBudget(nowMs);
    double gainedBudget = Math.min(BUDGET_PER_REQUEST, BUDGET_PER_BATCH / batchSize);
    recentGain += gainedBudget;
    budget += gainedBudget;
  }

  /**
   * Returns the delay for a host that answers. The members of a group wait for the same signers, so
   * if a quorum of them is slow, another proposer would only add batches. Only a hostile quorum can
   * raise the delay above that of a correct member.
   */
  long getHedgeDelayMs(View view, long nowMs) {
    GroupDelay delay = delaysByShard.get(view.getShard());
    if (delay == null || nowMs >= delay.expiryMs()) {
      delay =
          new GroupDelay(
              computeDelayMs(computeQuorumLatencyMs(view, nowMs)), nowMs + GROUP_DELAY_LIFETIME_MS);
      delaysByShard.put(view.getShard(), delay);
    }
    return Math.max(delay.delayMs(), getUsualDelayMs());
  }

  /** Returns the delay for a group that is as fast as most. */
  private long getUsualDelayMs() {
    return computeDelayMs(latency.getMedianMs());
  }

  /** Returns the highest median that q members have recently reached, or 0. */
  private double computeQuorumLatencyMs(View view, long nowMs) {
    double[] mediansMs = new double[view.getMembersCount()];
    Arrays.setAll(
        mediansMs,
        index ->
            latenciesByHost.get(view.getMembers(index).getHost()) instanceof HostLatency known
                    && nowMs < known.expiryMs()
                ? known.median().getMedianMs()
                : 0);
    Arrays.sort(mediansMs);
    return Views.hasQuorum(view) ? mediansMs[mediansMs.length - Views.getQuorum(view)] : 0;
  }

  private static long computeDelayMs(double medianMs) {
    return Math.min(MAX_DELAY_MS, (long) (medianMs * DELAY_FACTOR) + DELAY_MARGIN_MS);
  }

  /**
   * Returns the delay for a host that has not shown that it answers. Members can raise the median
   * of all hosts by signing late, and a few silent proposers would then use up a request's timeout.
   */
  long getUnprovenHedgeDelayMs() {
    return Math.min(MAX_UNPROVEN_DELAY_MS, getUsualDelayMs());
  }

  /** Returns the silence after which a host's requests go to the next member without budget. */
  long getMaxSilenceMs() {
    return Math.min(MAX_SILENCE_MS, getUsualDelayMs());
  }

  boolean tryAcquireHedge(long nowMs) {
    refillBudget(nowMs);
    if (budget < 1) {
      return false;
    }
    budget--;
    return true;
  }

  /**
   * Takes the budget for a request that is presumed lost. Those that leave together for one
   * proposer make one batch, and are charged once. They may overdraw the budget, so that hedges
   * cannot starve them.
   */
  boolean tryAcquireRetry(int shard, int host, long nowMs) {
    refillBudget(nowMs);
    Batch batch = new Batch(shard, host);
    if (!chargedBatches.contains(batch) && budget >= 1 - MAX_OVERDRAFT) {
      budget--;
      chargedBatches.add(batch);
    }
    return chargedBatches.contains(batch);
  }

  private void refillBudget(long nowMs) {
    double elapsedMs = (double) (nowMs - lastRefillMs);
    if (elapsedMs > 0) {
      chargedBatches.clear();
    }
    lastRefillMs = nowMs;
    recentGain /= 1 + elapsedMs / BUDGET_PERIOD_MS;
    budget =
        Math.min(
            budget + elapsedMs * BUDGET_PER_MS,
            Math.clamp(recentGain, MIN_BUDGET_CAPACITY, BUDGET_CAPACITY));
  }
}
