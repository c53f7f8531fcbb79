package io.cordon.node;

import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Environment;
import java.util.OptionalLong;

/**
 * Decides whether log time may lack a downtime of the cluster. Once the wall clock has agreed with
 * log time, the monotonic clock measures the time that passes, so a later step does not count.
 */
final class DowntimeDetector {
  private final Environment environment;

  /** The wall clock minus the monotonic clock when the former first agreed with log time. */
  private OptionalLong agreedOffsetMs = OptionalLong.empty();

  private boolean clockAhead;

  DowntimeDetector(Environment environment) {
    this.environment = environment;
  }

  void compareClock(long logTimeMs) {
    long monotonicMs = environment.getMonotonicTimeMs();
    long offsetMs = environment.getWallTimeMs() - monotonicMs;
    long lagMs = monotonicMs + Math.min(offsetMs, agreedOffsetMs.orElse(offsetMs)) - logTimeMs;
    if (agreedOffsetMs.isEmpty() && Math.abs(lagMs) <= Limits.MAX_CLOCK_STEP_MS) {
      agreedOffsetMs = OptionalLong.of(offsetMs);
    }
    clockAhead = lagMs > Limits.MAX_CLOCK_STEP_MS;
  }

  boolean isClockAhead() {
    return clockAhead;
  }
}
