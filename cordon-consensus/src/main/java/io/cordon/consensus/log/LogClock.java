package io.cordon.consensus.log;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.runtime.Environment;

/**
 * The source of a validator's block timestamps, whose median is log time.
 *
 * <p>Log time never decreases and deletes expired records, so it must not follow a wall clock that
 * steps. This clock runs on the monotonic clock and slews toward the wall clock. It steps forward
 * only to the first wall time that is at most {@link Limits#MAX_CLOCK_STEP_MS} ahead; to the
 * committed log time; and to a time that operators have confirmed.
 */
final class LogClock {
  /** The clock gains or loses at most 1 ms in this time. */
  private static final long SLEW_INTERVAL_MS = 100;

  /** Committed log time trails a correct wall clock by less than this while the log runs. */
  private static final long COMMIT_DELAY_MS = 1_000;

  private final Environment environment;
  private final Genesis genesis;
  private boolean started;

  /** The wall clock has been plausible since the start, so the downtime has been counted. */
  private boolean synchronizedOnce;

  private long timeMs;
  private long monotonicTimeMs;

  LogClock(Environment environment, Genesis genesis) {
    this.environment = environment;
    this.genesis = genesis;
  }

  /** Returns the timestamp of the next block, given the state after the last commit. */
  long createTimestampMs(long logTimeMs, long confirmedTimeMs) {
    long minimumMs = Math.max(logTimeMs, genesis.getMinLogTimeMs());
    long confirmedMs = Math.max(confirmedTimeMs, genesis.getConfirmedTimeMs());
    long wallTimeMs = environment.getWallTimeMs();
    long nowMs = environment.getMonotonicTimeMs();
    boolean hasRecords = minimumMs > 0 || confirmedMs > 0;
    if (!synchronizedOnce && (!hasRecords || isPlausibleDowntime(wallTimeMs - minimumMs))) {
      timeMs = wallTimeMs;
      synchronizedOnce = true;
    } else if (started) {
      advanceTime(nowMs, wallTimeMs, minimumMs);
    } else {
      // An unknown downtime must still be a gap in log time, which starts the grace period.
      timeMs = minimumMs + genesis.getParameters().getSuspicionTimeoutMs();
    }
    if (timeMs < confirmedMs) {
      boolean plausible = wallTimeMs - confirmedMs <= Limits.MAX_CLOCK_STEP_MS;
      timeMs = Math.max(timeMs, plausible ? wallTimeMs : confirmedMs);
    }
    timeMs = Math.max(timeMs, minimumMs);
    monotonicTimeMs = nowMs;
    started = true;
    return timeMs;
  }

  /** Returns the time without adjusting the clock, or the wall time before the first block. */
  long getTimeMs() {
    return started
        ? timeMs + environment.getMonotonicTimeMs() - monotonicTimeMs
        : environment.getWallTimeMs();
  }

  private static boolean isPlausibleDowntime(long downtimeMs) {
    return downtimeMs >= -COMMIT_DELAY_MS && downtimeMs <= Limits.MAX_CLOCK_STEP_MS;
  }

  private void advanceTime(long nowMs, long wallTimeMs, long logTimeMs) {
    timeMs += nowMs - monotonicTimeMs;
    long offsetMs = wallTimeMs - timeMs;
    if (offsetMs < -COMMIT_DELAY_MS && Math.abs(wallTimeMs - logTimeMs) <= COMMIT_DELAY_MS) {
      // The wall clock was ahead at the start, the median ignored it, and it has been corrected.
      timeMs = wallTimeMs;
    } else if (offsetMs <= Limits.MAX_CLOCK_STEP_MS) {
      long slewMs = nowMs / SLEW_INTERVAL_MS - monotonicTimeMs / SLEW_INTERVAL_MS;
      timeMs += Math.clamp(offsetMs, -slewMs, slewMs);
    }
  }
}
