package io.cordon.client.core;

import io.cordon.client.VerifiedState;
import io.cordon.protocol.Roster;
import io.cordon.protocol.proto.Parameters;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * A client's estimate of the current log time, for deadlines and for the age of certified states.
 * It is thread-safe.
 *
 * <p>The estimate runs on the monotonic clock, so a step of the wall clock does not move it. It
 * starts at the wall time. Each reply to a state query reports one domain's log time, and once 2f +
 * 1 domains have reported, their median replaces a wall time that disagrees with it. The median
 * lies between two correct reports.
 */
public final class LogTimeEstimator {
  /** Exceeds the few rounds by which committed log time trails a correct wall clock. */
  public static final long TOLERANCE_MS = 1_000;

  /** The share of max_request_lifetime_ms that a deadline uses; the rest absorbs clock errors. */
  private static final double USABLE_LIFETIME_SHARE = 0.8;

  /** Keeps the arithmetic on a hostile report from overflowing. */
  private static final long MAX_AGE_MS = 1L << 50;

  /** The first commits after a stall have old log times, which must not shorten deadlines. */
  private static final long MIN_FALL_DURATION_MS = 2_000;

  /** Bounds on log time minus monotonic time; they differ by the query's round trip. */
  private record Report(long minOffsetMs, long maxOffsetMs) {
    long findNearestMs(long offsetMs) {
      return Math.clamp(offsetMs, minOffsetMs, maxOffsetMs);
    }
  }

  private final LongSupplier wallClock;
  private final LongSupplier monotonicClock;
  private final Map<Integer, Report> reportsByDomain = new HashMap<>();
  private final Map<Integer, Long> fallTimesMsByDomain = new HashMap<>();
  private volatile long offsetMs;
  private volatile boolean confirmed;

  /** By how much the reports' median exceeds the estimate, at most {@link #TOLERANCE_MS}. */
  private volatile long lagMs;

  /**
   * The longest timeout, minus the estimate's lead over the reports' median. Shorter timeouts
   * ignore that lead, because a stale or hostile report would make them expire.
   */
  private volatile long maxRemainingMs = Long.MAX_VALUE;

  /** Both clocks give milliseconds. */
  public LogTimeEstimator(LongSupplier wallClock, LongSupplier monotonicClock) {
    this.wallClock = wallClock;
    this.monotonicClock = monotonicClock;
    offsetMs = wallClock.getAsLong() - monotonicClock.getAsLong();
  }

  public long getLogTimeMs() {
    return monotonicClock.getAsLong() + offsetMs;
  }

  public static long getMaxTimeoutMs(Parameters parameters) {
    return (long) (parameters.getMaxRequestLifetimeMs() * USABLE_LIFETIME_SHARE);
  }

  /** Returns the log time in {@code remainingMs}, corrected for the estimate's tolerated error. */
  public long computeDeadlineMs(long remainingMs) {
    return getLogTimeMs() + lagMs + Math.min(remainingMs, maxRemainingMs);
  }

  /** Returns whether a standby has agreed with the estimate, or 2f + 1 domains have reported. */
  public boolean isConfirmed() {
    return confirmed;
  }

  /**
   * Counts the reply of {@code host}, which gave {@code state} the age {@code ageMs}.
   *
   * @return whether the reply agrees with the estimate; if not, further domains should be asked
   */
  public synchronized boolean addReport(
      int host, VerifiedState state, long ageMs, long roundTripMs) {
    Roster roster = state.getRoster();
    if (!roster.isActiveHost(host)) {
      return false;
    }
    long nowMs = monotonicClock.getAsLong();
    long minOffsetMs = state.getLogTimeMs() + Math.clamp(ageMs, 0, MAX_AGE_MS) - nowMs;
    Report report = new Report(minOffsetMs, minOffsetMs + roundTripMs);
    int domain = roster.getDomainOf(host);
    boolean fell =
        reportsByDomain.get(domain) instanceof Report previous
            && report.maxOffsetMs() < previous.minOffsetMs() - TOLERANCE_MS;
    if (!fell
        || nowMs - fallTimesMsByDomain.computeIfAbsent(domain, _ -> nowMs)
            >= MIN_FALL_DURATION_MS) {
      reportsByDomain.put(domain, report);
      fallTimesMsByDomain.remove(domain);
    }
    long wallOffsetMs = wallClock.getAsLong() - nowMs;
    long[] offsetsMs =
        roster.getActiveDomains().stream()
            .map(reportsByDomain::get)
            .filter(Objects::nonNull)
            .mapToLong(other -> other.findNearestMs(wallOffsetMs))
            .sorted()
            .toArray();
    long medianMs = offsetsMs[offsetsMs.length / 2];
    if (offsetsMs.length > 2 * roster.getMaxFaulty()) {
      offsetMs = Math.abs(medianMs - wallOffsetMs) <= TOLERANCE_MS ? wallOffsetMs : medianMs;
      confirmed = true;
    }
    offsetMs = Math.max(offsetMs, state.getLogTimeMs() - nowMs);
    lagMs = Math.clamp(medianMs - offsetMs, 0, TOLERANCE_MS);
    maxRemainingMs =
        getMaxTimeoutMs(state.getChain().getParameters())
            - Math.clamp(offsetMs - medianMs, 0, TOLERANCE_MS);
    if (Math.abs(report.findNearestMs(offsetMs) - offsetMs) > TOLERANCE_MS) {
      return false;
    }
    confirmed = true;
    return true;
  }
}
