package io.cordon.replica.host;

import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.TrafficClass;
import io.cordon.protocol.runtime.Workload;

/**
 * The load signal for admission and transfers: how long work waits for this host's processor. A
 * sample is the lateness of a timer and an empty worker task, or the wait of client calls in the
 * scheduler if that is longer. No peer can raise it by withholding data.
 */
final class LoadMonitor {
  /** At this average delay, the host is short of processor time. */
  static final long SATURATED_DELAY_MS = 30;

  private static final long SAMPLE_INTERVAL_MS = 50;

  /** One pause, however long, does not reach {@link #SATURATED_DELAY_MS}. */
  private static final long MAX_SAMPLE_MS = 100;

  private static final double SAMPLE_WEIGHT = 0.125;

  private final Environment environment;
  private long dueMs;
  private long latestDelayMs;
  private double averageDelayMs;
  private boolean sampling;

  LoadMonitor(Environment environment) {
    this.environment = environment;
  }

  /** Returns the latest sample, or the age of the pending one if that is greater. */
  long getDelayMs() {
    scheduleSample();
    return Math.max(latestDelayMs, environment.getMonotonicTimeMs() - dueMs);
  }

  /** Returns the average delay as a fraction of {@link #SATURATED_DELAY_MS}. */
  double getSaturation() {
    scheduleSample();
    return averageDelayMs / SATURATED_DELAY_MS;
  }

  boolean isSaturated() {
    return getSaturation() >= 1;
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
    if (Math.max(latestDelayMs, averageDelayMs) >= SATURATED_DELAY_MS) {
      scheduleSample();
    }
  }

  private void recordDelay() {
    latestDelayMs =
        Math.max(
            environment.getMonotonicTimeMs() - dueMs,
            environment.getQueueDelayMs(TrafficClass.CLIENTS));
    averageDelayMs += SAMPLE_WEIGHT * (Math.min(MAX_SAMPLE_MS, latestDelayMs) - averageDelayMs);
    environment.getNetwork().setSaturated(Workload.REPLICAS, averageDelayMs >= SATURATED_DELAY_MS);
  }
}
