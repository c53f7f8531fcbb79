package io.cordon.client.core;

/** Moves one step towards each sample, so it settles where half of the samples are on each side. */
final class MedianLatency {
  private static final long MAX_MS = 2_000;

  private final double minStep;
  private double medianMs;
  private long sampleCount;

  /** A sample changes the estimate by at least the fraction {@code minStep}. */
  MedianLatency(long initialMs, double minStep) {
    this.medianMs = (double) initialMs;
    this.minStep = minStep;
  }

  void addSample(long latencyMs) {
    sampleCount++;
    double factor = 1 + Math.max(minStep, 1.0 / (double) (sampleCount + 2));
    medianMs = Math.clamp(latencyMs > medianMs ? medianMs * factor : medianMs / factor, 1, MAX_MS);
  }

  double getMedianMs() {
    return medianMs;
  }
}
