package io.cordon.node;

import io.cordon.consensus.log.LogClock;
import io.cordon.protocol.Limits;
import io.cordon.protocol.runtime.Environment;
import java.util.OptionalLong;

/**
 * Decides whether log time may lack a downtime of the cluster. Once the wall clock has agreed with
 * log time, the monotonic clock measures the time that passes, so a later step does not count.
 *
 * <p>A wall clock that any commit is ahead of has lost time. Its agreement with an earlier commit,
 * as in a replay, or with the last one after a stall, says nothing about the downtime.
 *
 * <p>A machine can boot with the time that it saved at its shutdown, which agrees with log time. So
 * a step still counts for {@link Limits#MAX_CLOCK_STEP_MS} after a restart. Log time does not
 * follow it, so even a short one needs confirmation.
 *
 * <p>A process that starts after that step cannot observe it. So while more than f domains report a
 * downtime, every host whose wall clock is ahead reports it too, until operators confirm the time.
 */
final class DowntimeDetector {
  private final Environment environment;
  private final long processStartMs;

  /** A running log trails a correct clock by less than this. */
  private final long maxIgnoredStepMs;

  /** The wall clock minus the monotonic clock when the former first agreed with log time. */
  private OptionalLong agreedOffsetMs = OptionalLong.empty();

  /** The lowest offset with which the wall clock would not have been behind any commit. */
  private long minOffsetMs = Long.MIN_VALUE;

  /** The monotonic time until which an agreement is provisional. */
  private long provisionalEndMs = Long.MIN_VALUE;

  private OptionalLong lastOffsetMs = OptionalLong.empty();
  private long lastComparisonMs = Long.MAX_VALUE;

  /** The wall clock stepped forward while that still counted, and log time has not reached it. */
  private boolean steppedForward;

  private boolean clockAhead;

  /** The wall clock was over {@link #maxIgnoredStepMs} ahead at the last comparison. */
  private boolean exceedsLogTime;

  private boolean downtimeReported;
  private boolean downtimeConfirmed;
  private long lastConfirmedTimeMs;

  DowntimeDetector(Environment environment, long suspicionTimeoutMs) {
    maxIgnoredStepMs = Math.max(Limits.CLOCK_WARNING_OFFSET_MS, suspicionTimeoutMs);
    this.environment = environment;
    processStartMs = environment.getMonotonicTimeMs();
  }

  /** Follows the replay of the stored log, which has a commit only after a restart. */
  void finishRecovery() {
    if (minOffsetMs != Long.MIN_VALUE) {
      provisionalEndMs = environment.getMonotonicTimeMs() + Limits.MAX_CLOCK_STEP_MS;
    }
  }

  /**
   * A correction while the manager was stopped is no step for this process. So if it started soon
   * after the cluster's restart at {@code restartTimeMs}, a wall clock that is ahead of {@code
   * clockTimeMs}, the time of the {@link LogClock}, counts as one.
   */
  void compareClockAfterRestart(long restartTimeMs, long clockTimeMs) {
    long monotonicMs = environment.getMonotonicTimeMs();
    long startDelayMs = clockTimeMs - (monotonicMs - processStartMs) - restartTimeMs;
    steppedForward |=
        monotonicMs < provisionalEndMs
            && startDelayMs > 0
            && startDelayMs < Limits.MAX_CLOCK_STEP_MS
            && environment.getWallTimeMs() - clockTimeMs > maxIgnoredStepMs;
  }

  void compareClock(long logTimeMs) {
    long monotonicMs = environment.getMonotonicTimeMs();
    long offsetMs = environment.getWallTimeMs() - monotonicMs;
    minOffsetMs = Math.max(minOffsetMs, logTimeMs - monotonicMs - LogClock.COMMIT_DELAY_MS);
    if (monotonicMs < provisionalEndMs || agreedOffsetMs.orElse(minOffsetMs) < minOffsetMs) {
      agreedOffsetMs = OptionalLong.empty();
    }
    long lagMs = monotonicMs + Math.min(offsetMs, agreedOffsetMs.orElse(offsetMs)) - logTimeMs;
    if (agreedOffsetMs.isEmpty() && offsetMs >= minOffsetMs && lagMs <= Limits.MAX_CLOCK_STEP_MS) {
      agreedOffsetMs = OptionalLong.of(offsetMs);
    }
    // A stall has no comparisons, so a step can be as old as the last one.
    steppedForward |=
        lastComparisonMs < provisionalEndMs
            && offsetMs - lastOffsetMs.orElse(offsetMs) > maxIgnoredStepMs;
    exceedsLogTime = monotonicMs + offsetMs - logTimeMs > maxIgnoredStepMs;
    steppedForward &= exceedsLogTime;
    lastOffsetMs = OptionalLong.of(offsetMs);
    lastComparisonMs = monotonicMs;
    clockAhead = steppedForward || lagMs > Limits.MAX_CLOCK_STEP_MS;
  }

  /** Follows a commit. {@code reported} is whether more than f domains report a downtime. */
  void observeReports(boolean reported, long confirmedTimeMs) {
    // An older confirmation does not step log time to the wall clocks.
    downtimeConfirmed |=
        confirmedTimeMs > lastConfirmedTimeMs
            && environment.getWallTimeMs() - confirmedTimeMs <= Limits.MAX_CLOCK_STEP_MS;
    downtimeConfirmed &= downtimeReported;
    downtimeReported = reported;
    lastConfirmedTimeMs = confirmedTimeMs;
  }

  boolean isClockAhead() {
    return clockAhead || (downtimeReported && !downtimeConfirmed && exceedsLogTime);
  }
}
