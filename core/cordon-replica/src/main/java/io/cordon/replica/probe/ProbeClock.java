package io.cordon.replica.probe;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.OrderStatus;
import io.cordon.protocol.proto.Parameters;

/**
 * A witness's clock. It advances with the commits that the witness's validator reports, so neither
 * a slow log nor a pause of the witness counts against an accused member.
 */
final class ProbeClock {
  /** A reading of the clock. */
  record Instant(long timeMs, long round) {
    Instant addTime(long durationMs) {
      return new Instant(timeMs + durationMs, round);
    }
  }

  /** A vote or report that is submitted at once commits in about five rounds. */
  private static final int LOG_ALLOWANCE_ROUNDS = 12;

  private final long allowanceMs;
  private final long maxRoundMs;
  private final long checkpointIntervalMs;
  private OrderStatus lastStatus = OrderStatus.getDefaultInstance();
  private Instant now = new Instant(0, 0);
  private Instant epochStart = now;

  ProbeClock(Parameters parameters) {
    allowanceMs = parameters.getSuspicionTimeoutMs() / 8;
    checkpointIntervalMs = parameters.getCheckpointIntervalMs();
    maxRoundMs = Limits.getMaxCountedRoundMs(parameters);
  }

  /**
   * Returns the time that counts since the previous status. None does on a {@code starved} host,
   * where answers wait in the queue.
   */
  long advanceTo(OrderStatus status, boolean starved) {
    long roundCount = Math.max(0, status.getCommitIndex() - lastStatus.getCommitIndex());
    long elapsedMs =
        starved
            ? 0
            : Math.clamp(
                status.getActiveTimeMs() - lastStatus.getActiveTimeMs(),
                0,
                Math.min(allowanceMs, roundCount * maxRoundMs));
    now = new Instant(now.timeMs() + elapsedMs, status.getCommitIndex());
    if (status.getEpoch() != lastStatus.getEpoch()) {
      epochStart = now;
    }
    lastStatus = status;
    return elapsedMs;
  }

  /**
   * Returns the time that a gap adds to an allowance. It covers a handover whose first voter fails.
   */
  long getGapAllowanceMs() {
    return 2 * allowanceMs;
  }

  /**
   * Returns the further allowance for a report or a batch. Any one member can have those demanded,
   * so a crashed host must be reported down before they fill its bucket.
   */
  long getCrashAllowanceMs() {
    return 2 * allowanceMs;
  }

  /**
   * Returns the further allowance for any report, which a lagging member sends once an interval.
   */
  long getReportAllowanceMs() {
    return Math.clamp(checkpointIntervalMs, getCrashAllowanceMs(), getBacklogAllowanceMs());
  }

  /** Returns the time in which witnesses hand over the largest backlog that the log allows. */
  long getBacklogAllowanceMs() {
    return 24 * allowanceMs;
  }

  /** Returns how long a member may take for a header without delaying its group. */
  long getHeaderMarginMs() {
    return allowanceMs / 2;
  }

  /** Returns how long after its stall a proposer waits for a vote that other holders have cast. */
  long getVoteMarginMs() {
    return allowanceMs / 5;
  }

  long getAgeMs(Instant start) {
    return now.timeMs() - start.timeMs();
  }

  Instant getNow() {
    return now;
  }

  /** Returns by how much a message that was demanded at {@code start} is late, or 0. */
  long getMessageOverdueMs(Instant start) {
    return Math.max(0, now.timeMs() - start.timeMs() - allowanceMs);
  }

  /**
   * As {@link #getMessageOverdueMs}, for a record in the log. The end of an epoch loses submitted
   * ones.
   */
  long getRecordOverdueMs(Instant start) {
    return now.round() - Math.max(start.round(), epochStart.round()) > LOG_ALLOWANCE_ROUNDS
        ? getMessageOverdueMs(start)
        : 0;
  }

  boolean isRecordLate(Instant start) {
    return getRecordOverdueMs(start) > 0;
  }

  /** Returns whether the suspicion timeout, which exceeds every tolerated delay, has passed. */
  boolean hasTimedOut(Instant start) {
    return now.timeMs() - start.timeMs() > 8 * allowanceMs;
  }
}
