package io.cordon.cluster.state;

import io.cordon.protocol.Limits;
import io.cordon.protocol.proto.Parameters;

/** Durations derived from the genesis parameters. The comments give the default values. */
public final class Timeouts {
  private static final int MAX_DOUBLINGS = 10;
  private static final long MIN_REMOVAL_MS = 20_000;

  /** Limit on a domain's silence : 4 s. */
  public final long suspicionMs;

  /** Replaces the suspicion timeout until first heard after the start or a stall: 20 s. */
  public final long graceMs;

  /** Cap on one increment of active time: 500 ms. */
  public final long maxIncrementMs;

  /** A gap in log time that counts as a log stall: 2 s. */
  public final long stallMs;

  /**
   * The stall after which hosts and members get a grace period too: 3 s. Hostile domains can stall
   * the log for as long as one correct validator pauses.
   */
  public final long longStallMs;

  /** Interval between checks of all deadlines: 100 ms. */
  public final long sweepMs;

  /** The largest lag of a block that ends a silence, or of a candidate that joins: 1 s. */
  public final long maxLagMs;

  /** Rounds that take longer than this count only this much toward suspicion: 125 ms. */
  public final long maxRoundMs;

  /** A complaint lapses after one to two of these: 16 s. */
  public final long complaintPeriodMs;

  /** One attempt to fill a vacancy: 5 s. */
  public final long attemptMs;

  /** Complaints about a new member that withholds reach a majority within this time: 10 s. */
  public final long observationMs;

  /** A vacancy's candidate without progress for this time moves to another host: 10 s. */
  public final long progressMs;

  /** A group gets more learners if settling has waited this long for a transfer: 20 s. */
  public final long fillMs;

  /** An overdue candidate, or a spare that sends no join, expires after this time: 60 s. */
  public final long candidateLifetimeMs;

  /** Progress reports keep a learner's transfer slot for this long: 2 min. */
  public final long transferSlotMs;

  /** Progress reports keep a learner from expiring for this long: 15 min, or 1.8 GB at 2 MB/s. */
  public final long maxTransferMs;

  /** Copies that are not urgent wait this long for their lost domain to return: 3 min. */
  public final long repairDelayMs;

  /** Interval between the balancer's plans: 2 s. */
  public final long balanceIntervalMs;

  /** One period of a shard's load history: 10 s. */
  public final long loadPeriodMs;

  /** Time for evidence about a disputed checkpoint to be corroborated: 20 s. */
  public final long disputeMs;

  /** A removal of hosts waits at most this long for other copies: 20 s, or more. */
  public final long removalMs;

  /** The first purgatory entry: 30 s. */
  public final long purgatoryMs;

  /**
   * Time in which a domain regains one free drain: 30 s. It exceeds observationMs for any
   * purgatoryMs, or a domain could always change hosts before complaints displace its member.
   */
  public final long drainRefillMs;

  /** Time without an offence after which one offence is forgotten: 5 min. */
  public final long decayMs;

  public Timeouts(Parameters parameters) {
    suspicionMs = parameters.getSuspicionTimeoutMs();
    graceMs = parameters.getGracePeriodMs();
    maxIncrementMs = suspicionMs / 8;
    stallMs = suspicionMs / 2;
    longStallMs = suspicionMs * 3 / 4;
    sweepMs = suspicionMs / 40;
    maxLagMs = suspicionMs / 4;
    maxRoundMs = Limits.getMaxCountedRoundMs(parameters);
    complaintPeriodMs = suspicionMs * 4;
    attemptMs = suspicionMs * 5 / 4;
    observationMs = attemptMs * 2;
    progressMs = attemptMs * 2;
    fillMs = attemptMs * 4;
    candidateLifetimeMs = suspicionMs * 15;
    transferSlotMs = candidateLifetimeMs * 2;
    maxTransferMs = candidateLifetimeMs * 15;
    repairDelayMs = candidateLifetimeMs * 3;
    balanceIntervalMs = suspicionMs / 2;
    loadPeriodMs = balanceIntervalMs * 5;
    disputeMs = suspicionMs * 5;
    removalMs = Math.max(MIN_REMOVAL_MS, attemptMs * 4);
    purgatoryMs = parameters.getPurgatoryMs();
    drainRefillMs = Math.max(purgatoryMs, observationMs * 3);
    decayMs = Math.max(purgatoryMs * 10, drainRefillMs);
  }

  /** Returns {@code durationMs} doubled once per earlier offence, up to a limit. */
  public static long doubleDuration(long durationMs, int offenceCount) {
    return durationMs << Math.min(offenceCount, MAX_DOUBLINGS);
  }

  /** Returns the offences that are still counted after {@code elapsedMs} without one. */
  public int decayOffences(int offenceCount, long elapsedMs) {
    return (int)
        Math.max(0, Math.min(offenceCount, MAX_DOUBLINGS + 1) - Math.max(0, elapsedMs) / decayMs);
  }
}
