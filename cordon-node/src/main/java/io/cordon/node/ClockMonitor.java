package io.cordon.node;

import io.cordon.protocol.Limits;
import io.cordon.protocol.LocalClusterState;
import io.cordon.protocol.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the host's wall clock with log time, and reports a difference. */
final class ClockMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ClockMonitor.class);
  private static final long CHECK_INTERVAL_MS = 1_000;

  private final Environment environment;
  private final LocalClusterState clusterState;
  private long lastLogTimeMs;
  private long lastSampleMs;
  private long offsetMs;
  private boolean wasAdvancing;

  ClockMonitor(Environment environment, LocalClusterState clusterState) {
    this.environment = environment;
    this.clusterState = clusterState;
  }

  void start() {
    environment
        .getMetrics()
        .registerGauge(
            "clock_offset_seconds", "The wall clock minus log time.", () -> offsetMs / 1_000);
    environment.scheduleRepeating(CHECK_INTERVAL_MS, this::measureOffset);
  }

  /** Returns the wall clock minus log time when the log last ran. */
  long getOffsetMs() {
    return offsetMs;
  }

  /** Two samples agree only if log time ran at its normal rate, not in a stall or a catch-up. */
  private void measureOffset() {
    long sampleMs = environment.getWallTimeMs() - clusterState.getLogTimeMs();
    boolean advancing = clusterState.getLogTimeMs() > lastLogTimeMs;
    // The first commits after a stall advance log time only to the start of the stall.
    if (advancing && wasAdvancing && Math.abs(sampleMs - lastSampleMs) < CHECK_INTERVAL_MS / 2) {
      if (isExcessive(sampleMs) && !isExcessive(offsetMs)) {
        LOG.atWarn().addKeyValue("offset_ms", sampleMs).log("the wall clock differs from log time");
      } else if (!isExcessive(sampleMs) && isExcessive(offsetMs)) {
        LOG.info("the wall clock agrees with log time again");
      }
      offsetMs = sampleMs;
    }
    lastLogTimeMs = clusterState.getLogTimeMs();
    lastSampleMs = sampleMs;
    wasAdvancing = advancing;
  }

  private static boolean isExcessive(long offsetMs) {
    return Math.abs(offsetMs) > Limits.CLOCK_WARNING_OFFSET_MS;
  }
}
