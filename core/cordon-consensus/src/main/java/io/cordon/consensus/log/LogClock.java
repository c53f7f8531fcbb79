package io.cordon.consensus.log;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Genesis;
import io.cordon.protocol.runtime.Environment;
import io.cordon.protocol.runtime.HostContext;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The source of a validator's block timestamps, whose median is log time.
 *
 * <p>Log time never decreases and deletes expired records, so it must not follow a wall clock that
 * steps. This clock runs on the monotonic clock and slews toward the wall clock. It steps forward
 * only to the first wall time that is at most {@link Limits#MAX_CLOCK_STEP_MS} ahead; to the
 * committed log time; and to a time that operators have confirmed.
 *
 * <p>It runs on every host from the start of the process, so a host that becomes the validator
 * continues with the time that its predecessor had.
 *
 * <p>Each wall time that it steps to at the start is provisional. If the other domains' timestamps
 * do not follow it, the cluster had no such downtime, and the clock steps back to them.
 */
public final class LogClock {
  /** The clock gains or loses at most 1 ms in this time. */
  private static final long SLEW_INTERVAL_MS = 100;

  /** Committed log time trails a correct wall clock by less than this while the log runs. */
  public static final long COMMIT_DELAY_MS = 1_000;

  /**
   * The domain's first blocks can have parents from before a downtime, for three rounds. The other
   * five are slack.
   */
  private static final int PROVISIONAL_PROPOSALS = 8;

  private final Environment environment;
  private final Genesis genesis;
  private final LongSupplier confirmedTimeMs;
  private final long processStartMs;
  private boolean started;
  private long committedTimeMs;
  private long lastConfirmedMs;

  /** This clock's time when it first used the latest confirmation, which a later commit ends. */
  private long confirmationUseTimeMs;

  /** A plausible wall time has been used or committed, so the downtime has been counted. */
  private boolean synchronizedOnce;

  private OptionalLong firstPlausibleWallTimeMs = OptionalLong.empty();

  private int proposalCount;
  private long firstProposalTimeMs;
  private long timeMs;
  private long monotonicTimeMs;

  LogClock(HostContext context, LongSupplier confirmedTimeMs) {
    this.environment = context.environment();
    this.genesis = context.cluster().getGenesis();
    this.confirmedTimeMs = confirmedTimeMs;
    this.processStartMs = environment.getMonotonicTimeMs();
  }

  /** Returns the timestamp of the next block. */
  public long createTimestampMs() {
    adjustTime();
    synchronizedOnce = firstPlausibleWallTimeMs.isPresent();
    return timeMs;
  }

  /**
   * Follows a commit. Until one is later than the start of this process, the log may be stalled,
   * and a correction of the wall clock still counts.
   */
  public void observeLogTime(long logTimeMs) {
    if (logTimeMs > committedTimeMs) {
      committedTimeMs = logTimeMs;
      adjustTime();
      synchronizedOnce |=
          logTimeMs - COMMIT_DELAY_MS > firstPlausibleWallTimeMs.orElse(Long.MAX_VALUE);
    }
  }

  /** A host that is not a standby sees no proposals, so each later log time counts as one. */
  public void observeFeedTime(long logTimeMs) {
    if (logTimeMs > committedTimeMs) {
      observeLogTime(logTimeMs);
      observeProposal(() -> logTimeMs);
    }
  }

  /**
   * Follows a proposal of this domain for a new round. {@code medianTimestampMs} gives the median
   * of the latest round with Q blocks.
   */
  public void observeProposal(LongSupplier medianTimestampMs) {
    if (proposalCount == PROVISIONAL_PROPOSALS) {
      return;
    }
    adjustTime();
    if (++proposalCount == 1) {
      firstProposalTimeMs = timeMs;
    } else if (proposalCount == PROVISIONAL_PROPOSALS) {
      // The current time is no reference: it is ahead of the median after every stall.
      long medianMs = medianTimestampMs.getAsLong();
      if (medianMs < firstProposalTimeMs - COMMIT_DELAY_MS) {
        timeMs = medianMs;
        synchronizedOnce = firstPlausibleWallTimeMs.isPresent();
      }
    }
  }

  /**
   * Returns whether the next timestamp shows a downtime as a gap in log time, which starts the
   * grace period. Without a plausible wall clock, that gap must pass while this process runs.
   */
  public boolean hasCountedDowntime() {
    return !started
        || firstPlausibleWallTimeMs.isPresent()
        || environment.getMonotonicTimeMs() - processStartMs
            >= genesis.getParameters().getSuspicionTimeoutMs();
  }

  private void adjustTime() {
    long minimumMs = Math.max(committedTimeMs, genesis.getMinLogTimeMs());
    // A restore confirms only the downtime before the first commit. Its clock may be far ahead.
    long restoreTimeMs = committedTimeMs == 0 ? genesis.getConfirmedTimeMs() : 0;
    long confirmedMs = Math.max(confirmedTimeMs.getAsLong(), restoreTimeMs);
    long wallTimeMs = environment.getWallTimeMs();
    long nowMs = environment.getMonotonicTimeMs();
    boolean hasRecords = minimumMs > 0 || confirmedMs > 0;
    if (!synchronizedOnce && (!hasRecords || isPlausibleDowntime(wallTimeMs - minimumMs))) {
      if (firstPlausibleWallTimeMs.isPresent() && wallTimeMs - getTimeMs() > COMMIT_DELAY_MS) {
        // The validator may have kept the earlier wall time, so this one is provisional too.
        proposalCount = 0;
      }
      timeMs = wallTimeMs;
      firstPlausibleWallTimeMs =
          OptionalLong.of(Math.min(wallTimeMs, firstPlausibleWallTimeMs.orElse(wallTimeMs)));
    } else if (started) {
      advanceTime(nowMs, wallTimeMs, minimumMs);
    }
    boolean isNewConfirmation = confirmedMs != lastConfirmedMs;
    boolean isConfirmationOpen = isNewConfirmation || committedTimeMs <= confirmationUseTimeMs;
    // Signing a confirmation can take longer than a short downtime did.
    if ((isConfirmationOpen && timeMs < confirmedMs)
        || (started && confirmedMs > lastConfirmedMs)) {
      boolean plausible = wallTimeMs - confirmedMs <= Limits.MAX_CLOCK_STEP_MS;
      timeMs = Math.max(timeMs, plausible ? wallTimeMs : confirmedMs);
    }
    lastConfirmedMs = confirmedMs;
    timeMs = Math.max(timeMs, minimumMs);
    if (isNewConfirmation) {
      confirmationUseTimeMs = timeMs;
    }
    monotonicTimeMs = nowMs;
    started = true;
  }

  /**
   * Returns the time without adjusting the clock, or the wall time before the first block or
   * commit.
   */
  public long getTimeMs() {
    return started
        ? timeMs + environment.getMonotonicTimeMs() - monotonicTimeMs
        : environment.getWallTimeMs();
  }

  /**
   * Returns the current log time, given that of a commit that was applied {@code commitAgeMs} ago.
   * The age of a commit from before the start of this process lacks the downtime, which only this
   * clock has counted.
   */
  public long estimateLogTimeMs(long commitTimeMs, long commitAgeMs) {
    long uptimeMs = environment.getMonotonicTimeMs() - processStartMs;
    return started && commitTimeMs < getTimeMs() - uptimeMs
        ? getTimeMs()
        : commitTimeMs + commitAgeMs;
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
      // A lead that the median ignores would step log time once such hosts are its majority.
      long maxLeadMs = genesis.getParameters().getSuspicionTimeoutMs();
      timeMs +=
          Math.clamp(offsetMs, -slewMs, Math.clamp(logTimeMs + maxLeadMs - timeMs, 0, slewMs));
    }
  }
}
