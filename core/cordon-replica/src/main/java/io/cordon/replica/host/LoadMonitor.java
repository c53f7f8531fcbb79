package io.cordon.replica.host;

import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.protocol.runtime.Workload;
import java.util.HashSet;
import java.util.Set;

/**
 * The load signal for admission and transfers: how long work waits for this host's processor. A
 * sample is the lateness of a timer and an empty worker task, or the wait of client calls in the
 * scheduler if that is longer. No peer can raise it by withholding data.
 */
public final class LoadMonitor {
  /** At this average delay, the host is short of processor time. */
  static final long SATURATED_DELAY_MS = 30;

  /** At this average delay, the host's processor is rarely idle. */
  static final long BUSY_DELAY_MS = 5;

  private static final long SAMPLE_INTERVAL_MS = 50;

  /** One pause, however long, does not reach {@link #SATURATED_DELAY_MS}. */
  private static final long MAX_SAMPLE_MS = 100;

  private static final double SAMPLE_WEIGHT = 0.125;

  private static final double BASE_LATENCY_PERIOD_MS = 4_000;
  private static final double EXECUTION_PERIOD_MS = 500;

  /** A batch costs about as much as this many requests. See journal/batch-cost.md. */
  private static final int SMALL_BATCH_REQUESTS = 4;

  private static final double BATCH_SAMPLE_WEIGHT = 1.0 / 128;

  /** Keeps the first seconds of an overload from raising the base latency much. */
  private static final double MAX_BASE_STEP_MS = 200;

  private static final long IDLE_SAMPLE_INTERVAL_MS = 500;

  /** Covers several turns of a rotating proposer. */
  private static final double BUSY_SHARE_PERIOD_MS = 2_000;

  private final Environment environment;
  private final Set<Object> backloggedQueues = new HashSet<>();
  private double baseLatencyMs;
  private double sampledMs;
  private long minLatencyMs = Long.MAX_VALUE;
  private long latencySampledAtMs = Long.MIN_VALUE / 2;

  private long idleSampledAtMs;
  private long idleTimeMs;
  private double idleProcessorCount;
  private double busyShare;

  private long dueMs;
  private long latestDelayMs;
  private double averageDelayMs;
  private boolean sampling;
  private double executionShare;
  private long executionChangedAtMs;
  private boolean executing;
  private double averageBatchRequests = 2 * SMALL_BATCH_REQUESTS;

  LoadMonitor(Environment environment) {
    this.environment = environment;
    executionChangedAtMs = environment.getMonotonicTimeMs();
    idleSampledAtMs = executionChangedAtMs;
    idleTimeMs = environment.getIdleTimeMs();
  }

  /**
   * Returns how many processors were idle between the last two samples, less as work starts to
   * wait, and 0 if the host is saturated. Only calls take samples.
   */
  public double getSpareProcessorCount() {
    long elapsedMs = environment.getMonotonicTimeMs() - idleSampledAtMs;
    if (elapsedMs >= IDLE_SAMPLE_INTERVAL_MS) {
      long newIdleTimeMs = environment.getIdleTimeMs();
      idleProcessorCount = (double) Math.max(0, newIdleTimeMs - idleTimeMs) / elapsedMs;
      idleTimeMs = newIdleTimeMs;
      idleSampledAtMs += elapsedMs;
      // An execution that waits for the disk leaves the processor idle.
      double sample = Math.max(1 - idleProcessorCount, computeExecutionShare());
      busyShare -= StrictMath.expm1(-elapsedMs / BUSY_SHARE_PERIOD_MS) * (sample - busyShare);
    }
    return idleProcessorCount * Math.max(0, 1 - getSaturation());
  }

  /** Returns the recent load in percent of one processor, for the clients' choice of proposers. */
  public int getBusyPercent() {
    getSpareProcessorCount();
    return (int) (100 * busyShare);
  }

  /** Returns the latest sample, or the age of the pending one if that is greater. */
  long getDelayMs() {
    scheduleSample();
    return Math.max(latestDelayMs, environment.getMonotonicTimeMs() - dueMs);
  }

  /** Starts no sample, so an idle host can call it on a timer. */
  double getAverageDelayMs() {
    return averageDelayMs;
  }

  /** Returns the average delay as a fraction of {@link #SATURATED_DELAY_MS}. */
  public double getSaturation() {
    scheduleSample();
    return averageDelayMs / SATURATED_DELAY_MS;
  }

  public boolean isSaturated() {
    return getSaturation() >= 1;
  }

  public boolean isBusy() {
    scheduleSample();
    return averageDelayMs >= BUSY_DELAY_MS;
  }

  /** Records whether any of the host's copies has an execution task from now on. */
  void setExecuting(boolean isExecuting) {
    executionShare = computeExecutionShare();
    executionChangedAtMs = environment.getMonotonicTimeMs();
    executing = isExecuting;
  }

  /** Returns whether the host has had an execution task for most of the recent time. */
  public boolean isMostlyExecuting() {
    return computeExecutionShare() >= 0.5;
  }

  /** Takes the size of a batch that one of the host's copies has executed. */
  public void recordBatch(int requestCount) {
    if (requestCount > 0) {
      averageBatchRequests += BATCH_SAMPLE_WEIGHT * (requestCount - averageBatchRequests);
    }
  }

  /** Returns whether the number of batches, and not of requests, causes most of the host's work. */
  public boolean hasSmallBatches() {
    return averageBatchRequests < SMALL_BATCH_REQUESTS;
  }

  private double computeExecutionShare() {
    long elapsedMs = environment.getMonotonicTimeMs() - executionChangedAtMs;
    double target = executing ? 1 : 0;
    return target + (executionShare - target) * StrictMath.exp(-elapsedMs / EXECUTION_PERIOD_MS);
  }

  /** Records whether requests wait for credits in the admission queue {@code queue}. */
  public void setBacklog(Object queue, boolean backlogged) {
    if (backlogged) {
      backloggedQueues.add(queue);
    } else {
      backloggedQueues.remove(queue);
    }
  }

  /** Takes the time from a call's admission to its receipt. */
  public void recordLatency(long latencyMs) {
    long nowMs = environment.getMonotonicTimeMs();
    if (backloggedQueues.isEmpty() && averageDelayMs < SATURATED_DELAY_MS) {
      long weightMs = Math.min(MAX_SAMPLE_MS, nowMs - latencySampledAtMs);
      sampledMs = Math.clamp(sampledMs + (double) weightMs, 1, BASE_LATENCY_PERIOD_MS);
      baseLatencyMs += weightMs / sampledMs * Math.min(MAX_BASE_STEP_MS, latencyMs - baseLatencyMs);
    }
    latencySampledAtMs = nowMs;
    minLatencyMs = Math.min(minLatencyMs, latencyMs);
  }

  /** Returns the average latency of the last seconds without a backlog or saturation. */
  public long getBaseLatencyMs() {
    return (long) baseLatencyMs;
  }

  /** Returns the lowest latency so far, which is high in a cluster that has just started. */
  public long getMinLatencyMs() {
    return minLatencyMs;
  }

  public int getBacklogCount() {
    return backloggedQueues.size();
  }

  /** Sampling continues while the signal is read or is high, so an idle host has no timer. */
  private void scheduleSample() {
    if (!sampling) {
      sampling = true;
      dueMs = environment.getMonotonicTimeMs() + SAMPLE_INTERVAL_MS;
      environment.schedule(SAMPLE_INTERVAL_MS, this::startSample);
    }
  }

  private void startSample() {
    environment.compute(() -> true, _ -> finishSample());
    watchSample(dueMs);
  }

  /** A pending task counts in each interval, or a worse shortage would be detected later. */
  private void watchSample(long sampleDueMs) {
    environment.schedule(
        MAX_SAMPLE_MS,
        () -> {
          if (sampling && dueMs == sampleDueMs) {
            recordDelay();
            watchSample(sampleDueMs);
          }
        });
  }

  private void finishSample() {
    sampling = false;
    recordDelay();
    if (latestDelayMs >= SATURATED_DELAY_MS || averageDelayMs >= BUSY_DELAY_MS) {
      scheduleSample();
    }
  }

  private void recordDelay() {
    latestDelayMs =
        Math.max(
            environment.getMonotonicTimeMs() - dueMs,
            environment.getQueueDelayMs(TrafficClass.CLIENTS));
    averageDelayMs += SAMPLE_WEIGHT * (Math.min(MAX_SAMPLE_MS, latestDelayMs) - averageDelayMs);
    environment.getNetwork().setSaturated(Workload.REPLICAS, averageDelayMs >= BUSY_DELAY_MS);
  }
}
